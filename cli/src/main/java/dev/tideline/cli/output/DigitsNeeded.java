package dev.tideline.cli.output;

import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import java.math.BigDecimal;
import java.util.Optional;

/** Measures the values of a NUMERIC, to find a type for them that other tools read as numbers. */
final class DigitsNeeded {
    /** A decimal that rounds must do at least as well as a double. */
    private static final int DOUBLE_DIGITS = 17;

    /** A double has all its digits this far from the point. */
    private static final int DOUBLE_REACH = 307;

    private boolean isEmpty = true;
    private int wholeDigits;
    private int printedScale;
    private int exactScale;

    /** Gives the least value the digits of a double, or all of its own. */
    private int leastScale;

    void add(BigDecimal number) {
        isEmpty = false;
        printedScale = Math.max(printedScale, number.scale());
        if (number.signum() != 0) {
            int whole = number.precision() - number.scale();
            int scale = number.stripTrailingZeros().scale();
            wholeDigits = Math.max(wholeDigits, whole);
            exactScale = Math.max(exactScale, scale);
            leastScale = Math.max(leastScale, Math.min(scale, DOUBLE_DIGITS - whole));
        }
    }

    /** A DECIMAL if one will do, or else a double, or else text. */
    Type type() {
        int room = Type.MAX_PRECISION - wholeDigits;
        if (exactScale <= room) {
            return Type.decimal(Type.MAX_PRECISION, isEmpty ? Numerics.QUOTIENT_SCALE : Math.min(printedScale, room));
        }
        // Rounding 9.99... up takes a digit more.
        if (leastScale < room) {
            return Type.decimal(Type.MAX_PRECISION, room - 1);
        }
        return wholeDigits <= DOUBLE_REACH && leastScale <= DOUBLE_REACH ? Type.DOUBLE : Type.TEXT;
    }

    /** What becomes of the values, unless they stay the same numbers. */
    Optional<String> loss() {
        if (wholeDigits + exactScale <= Type.MAX_PRECISION) {
            return Optional.empty();
        }
        return Optional.of(type().equals(Type.TEXT) ? "text" : "rounded to " + type());
    }
}
