package dev.tideline.cli.output;

import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import java.math.BigDecimal;

/** Measures the values of a NUMERIC, to find a type for them that other tools read as numbers. */
final class DigitsNeeded {
    private boolean isEmpty = true;
    private int wholeDigits;
    private int printedScale;
    private int exactScale;

    void add(BigDecimal number) {
        isEmpty = false;
        printedScale = Math.max(printedScale, number.scale());
        if (number.signum() != 0) {
            wholeDigits = Math.max(wholeDigits, number.precision() - number.scale());
            exactScale = Math.max(exactScale, number.stripTrailingZeros().scale());
        }
    }

    boolean fitsADecimal() {
        return wholeDigits + exactScale <= Type.MAX_PRECISION;
    }

    /** Any other type of number would round some value, and a file that is loaded again must give the same rows. */
    Type type() {
        if (!fitsADecimal()) {
            return Type.TEXT;
        }
        int room = Type.MAX_PRECISION - wholeDigits;
        return Type.decimal(Type.MAX_PRECISION, isEmpty ? Numerics.QUOTIENT_SCALE : Math.min(printedScale, room));
    }
}
