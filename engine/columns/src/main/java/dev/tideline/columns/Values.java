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
            case String text -> compareAsUtf8(text, (String) right);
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

    /** Below the surrogates, characters are in the order of their bytes. */
    private static int compareAsUtf8(String left, String right) {
        for (int at = 0; at < Math.min(left.length(), right.length()); at++) {
            char one = left.charAt(at);
            char other = right.charAt(at);
            if (one != other) {
                return Math.max(one, other) < Character.MIN_SURROGATE
                        ? one - other
                        : Arrays.compareUnsigned(utf8(left), utf8(right));
            }
        }
        return left.length() - right.length();
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
