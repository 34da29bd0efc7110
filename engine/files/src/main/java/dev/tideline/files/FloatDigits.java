package dev.tideline.files;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Which digits of a number a double has. */
public final class FloatDigits {
    /** From here on, several integers share a double, so an id that became one may have lost its last digits. */
    private static final double FIRST_INEXACT_INTEGER = 0x1p53;

    private static final float FIRST_INEXACT_REAL = 0x1p24f;

    /** Amounts have no exponent and up to so many decimals, and each counts. */
    private static final int MOST_EXACT_DECIMALS = 6;

    private FloatDigits() {}

    /** Whether an exact number is shown as itself once it has become a real or a double. */
    public static boolean keeps(BigDecimal number, Type floating) {
        if (floating.equals(Type.REAL)) {
            return Math.abs(number.floatValue()) < FIRST_INEXACT_REAL
                    && new BigDecimal(Float.toString(number.floatValue())).compareTo(number) == 0;
        }
        return Math.abs(number.doubleValue()) < FIRST_INEXACT_INTEGER && showsAsItself(number);
    }

    /** Whether it has just the shortest digits of its double. */
    public static boolean showsAsItself(BigDecimal number) {
        return BigDecimal.valueOf(number.doubleValue()).compareTo(number) == 0;
    }

    /** Whether it may be from a writer that prints more decimals than a double needs, as in 0.10000000000000001. */
    public static boolean isPrintedAtLength(String text) {
        BigDecimal number = new BigDecimal(text);
        BigDecimal digits = number.stripTrailingZeros();
        return (digits.scale() > MOST_EXACT_DECIMALS || text.contains("e") || text.contains("E"))
                && new BigDecimal(number.doubleValue())
                                .setScale(digits.scale(), RoundingMode.HALF_EVEN)
                                .compareTo(digits)
                        == 0;
    }

    public static void requireExactInteger(double number) {
        if (Math.abs(number) >= FIRST_INEXACT_INTEGER) {
            throw new SqlException(
                    SqlState.OVERFLOW,
                    "the floating-point number %s is too large to be an exact integer. Write the column as integers."
                            .formatted(ValueText.format(Type.DOUBLE, number)));
        }
    }
}
