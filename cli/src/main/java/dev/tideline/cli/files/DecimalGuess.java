package dev.tideline.cli.files;

import dev.tideline.columns.Type;

/** The decimal type for the numbers of a column, by their digits before and after the point. */
final class DecimalGuess {
    /** As many decimals as a double has that is printed without an exponent. Later files may need them. */
    private static final int ROOMY_SCALE = 20;

    private int mostWholeDigits;
    private int fewestDecimals = Integer.MAX_VALUE;
    private int mostDecimals;

    void see(int wholeDigits, int decimals) {
        mostWholeDigits = Math.max(mostWholeDigits, wholeDigits);
        fewestDecimals = Math.min(fewestDecimals, decimals);
        mostDecimals = Math.max(mostDecimals, decimals);
    }

    boolean holdsAll() {
        return mostWholeDigits + mostDecimals <= Type.MAX_PRECISION;
    }

    Type withLargestScale() {
        return Type.decimal(Type.MAX_PRECISION, Math.min(mostDecimals, Type.MAX_PRECISION));
    }

    /** Only if it holds all. Numbers that all have one scale are taken to keep it. */
    Type withSpareDecimals() {
        int spare = fewestDecimals == mostDecimals ? 0 : Math.min(ROOMY_SCALE, Type.MAX_PRECISION - mostWholeDigits);
        return Type.decimal(Type.MAX_PRECISION, Math.max(mostDecimals, spare));
    }
}
