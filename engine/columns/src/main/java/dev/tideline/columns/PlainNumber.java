package dev.tideline.columns;

import java.util.regex.Pattern;

/** The usual number in a file: perhaps a minus sign, at most 18 digits, and perhaps a point among them. */
final class PlainNumber {
    /** What {@link #digits} gives for any other text. */
    static final long NOT_PLAIN = Long.MIN_VALUE;

    /** Every finite number that SQL accepts. */
    static final Pattern ANY_FORM = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");

    static final int MAX_DIGITS = 18;

    private static final long[] POWERS_OF_TEN = new long[MAX_DIGITS + 1];

    static {
        for (int exponent = 0; exponent <= MAX_DIGITS; exponent++) {
            POWERS_OF_TEN[exponent] = Math.powExact(10L, exponent);
        }
    }

    private PlainNumber() {}

    /** The number as if it had no point. */
    static long digits(byte[] bytes, int from, int to) {
        boolean negative = from < to && bytes[from] == '-';
        boolean point = false;
        int count = 0;
        long value = 0;
        for (int at = negative ? from + 1 : from; at < to; at++) {
            if (Utf8.isDigit(bytes[at])) {
                value = value * 10 + bytes[at] - '0';
                count++;
            } else if (bytes[at] == '.' && !point) {
                point = true;
            } else {
                return NOT_PLAIN;
            }
        }
        if (count == 0 || count > MAX_DIGITS) {
            return NOT_PLAIN;
        }
        return negative ? -value : value;
    }

    /** How many digits follow the point. */
    static int scale(byte[] bytes, int from, int to) {
        for (int at = to - 1; at >= from; at--) {
            if (bytes[at] == '.') {
                return to - 1 - at;
            }
        }
        return 0;
    }

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }
}
