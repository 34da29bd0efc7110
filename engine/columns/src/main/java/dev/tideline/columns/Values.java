package dev.tideline.columns;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** SQL's order on boxed values. */
public final class Values {
    private Values() {}

    /** Compares two non-null values of one type. */
    public static int compare(Object left, Object right) {
        return switch (left) {
            case Long number -> Long.compare(number, (Long) right);
            case Double number -> compare(number.doubleValue(), ((Double) right).doubleValue());
            case BigInteger number -> number.compareTo((BigInteger) right);
            case String text -> text.equals(right) ? 0 : Arrays.compareUnsigned(utf8(text), utf8((String) right));
            default -> throw new IllegalArgumentException("Not a SQL value: " + left.getClass());
        };
    }

    /** As in PostgreSQL: the two zeros are equal, and NaN equals itself and exceeds all else. */
    public static int compare(double left, double right) {
        return Double.compare(left + 0.0, right + 0.0);
    }

    /** The same bits for doubles that SQL holds equal. */
    public static long canonicalBits(double value) {
        return Double.doubleToLongBits(value + 0.0);
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
