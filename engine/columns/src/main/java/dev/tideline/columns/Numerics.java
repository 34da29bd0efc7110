package dev.tideline.columns;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * The values of a NUMERIC, a decimal whose scale varies by value. Each is packed into an ASCII text: its sign, the power
 * of ten of its first digit, and its digits without trailing zeros. Equal numbers have the same text, and texts sort as
 * their numbers do. So whatever only compares, hashes, stores or sends values takes them for text.
 */
public final class Numerics {
    public static final int MOST_WHOLE_DIGITS = 1000;

    /** As in PostgreSQL, a quotient or a power has no more digits after the point than this. */
    public static final int MOST_ROUNDED_SCALE = 1000;

    /** Quotients and averages share their digits, so that one ratio is one value however it is written. */
    public static final int QUOTIENT_SCALE = 18;

    /** What the text of a quotient takes. */
    static final int USUAL_PACKED_BYTES = 28;

    /** As in PostgreSQL, even a product is rounded here. */
    private static final int MOST_SCALE = 16_383;

    static final char NEGATIVE = 'M';
    static final char ZERO_LETTER = 'N';
    private static final String ZERO = String.valueOf(ZERO_LETTER);
    static final char POSITIVE = 'P';

    /** Ends a negative number's inverted digits, so that one with further digits sorts first. */
    static final char END = '~';

    static final int EXPONENT_BIAS = 1 << 17;
    static final int FIRST_DIGIT = 4;
    private static final MathContext FIRST_DIGIT_ONLY = new MathContext(1, RoundingMode.DOWN);

    private Numerics() {}

    /** Fails if the number is too large. */
    public static String pack(BigDecimal number) {
        if (number.signum() == 0 || magnitude(number) < -MOST_SCALE - 1) {
            return ZERO;
        }
        if (number.scale() > MOST_SCALE) {
            return pack(number.setScale(MOST_SCALE, RoundingMode.HALF_UP));
        }
        if (magnitude(number) >= MOST_WHOLE_DIGITS) {
            throw outOfRange();
        }
        boolean negative = number.signum() < 0;
        int exponent = EXPONENT_BIAS + (int) magnitude(number) * number.signum();
        String digits = number.abs().scaleByPowerOfTen(number.scale()).toString();
        int length = digits.length();
        while (digits.charAt(length - 1) == '0') {
            length--;
        }
        StringBuilder text = new StringBuilder(FIRST_DIGIT + length + 1).append(negative ? NEGATIVE : POSITIVE);
        for (int shift = 12; shift >= 0; shift -= 6) {
            text.append((char) ('0' + (exponent >> shift & 63)));
        }
        for (int at = 0; at < length; at++) {
            text.append(negative ? inverted(digits.charAt(at)) : digits.charAt(at));
        }
        return (negative ? text.append(END) : text).toString();
    }

    /** For a number that was written out, which is never rounded. */
    public static String packExactly(BigDecimal number) {
        if (number.scale() > MOST_SCALE) {
            throw new SqlException(
                    SqlState.OVERFLOW, "A NUMERIC has at most %,d digits after its point.".formatted(MOST_SCALE));
        }
        return pack(number);
    }

    /** The number, without trailing zeros. */
    public static BigDecimal unpack(String packed) {
        if (packed.equals(ZERO)) {
            return BigDecimal.ZERO;
        }
        boolean negative = packed.charAt(0) == NEGATIVE;
        char[] digits = new char[packed.length() - FIRST_DIGIT - (negative ? 1 : 0)];
        for (int at = 0; at < digits.length; at++) {
            char digit = packed.charAt(FIRST_DIGIT + at);
            digits[at] = negative ? inverted(digit) : digit;
        }
        int magnitude = magnitude(negative, packed.charAt(1), packed.charAt(2), packed.charAt(3));
        BigDecimal size = new BigDecimal(digits).scaleByPowerOfTen(magnitude + 1 - digits.length);
        return negative ? size.negate() : size;
    }

    /** One entry, right to 15 digits if it is well within the range of doubles. */
    public static double roughly(Dictionary entries, int code) {
        if (entries.numbers() instanceof FixedPoints numbers) {
            return (double) numbers.whole[code]
                    + (double) numbers.upper[code] * 1e-18
                    + (double) numbers.lower[code] * 1e-36;
        }
        byte[] text = entries.bytes();
        int from = entries.offsets()[code];
        if (text[from] == ZERO_LETTER) {
            return 0;
        }
        boolean negative = text[from] == NEGATIVE;
        int count = Math.min(Type.MAX_LONG_PRECISION, entries.length(code) - FIRST_DIGIT - (negative ? 1 : 0));
        long digits = 0;
        for (int at = from + FIRST_DIGIT; at < from + FIRST_DIGIT + count; at++) {
            digits = 10 * digits + (negative ? text[at] - '9' : text[at] - '0');
        }
        int magnitude = magnitude(negative, text[from + 1], text[from + 2], text[from + 3]);
        return (double) digits * Math.pow(10, magnitude + 1 - count);
    }

    /** A packed number as clients read it, with at least so many digits after the point. */
    public static byte[] plainText(byte[] packed, int from, int to, int leastScale) {
        boolean negative = packed[from] == NEGATIVE;
        int sign = negative ? 1 : 0;
        int digits = packed[from] == ZERO_LETTER ? 0 : to - from - FIRST_DIGIT - sign;
        int magnitude = digits == 0 ? 0 : magnitude(negative, packed[from + 1], packed[from + 2], packed[from + 3]);
        int point = sign + Math.max(1, magnitude + 1);
        int scale = Math.max(leastScale, digits - 1 - magnitude);
        byte[] text = new byte[scale > 0 ? point + 1 + scale : point];
        Arrays.fill(text, (byte) '0');
        for (int digit = 0, at = point - 1 - magnitude; digit < digits; digit++, at++) {
            char stored = (char) packed[from + FIRST_DIGIT + digit];
            text[at < point ? at : at + 1] = (byte) (negative ? inverted(stored) : stored);
        }
        if (negative) {
            text[0] = '-';
        }
        if (scale > 0) {
            text[point] = '.';
        }
        return text;
    }

    /** From the three characters of a packed exponent. */
    private static int magnitude(boolean negative, int first, int second, int third) {
        int exponent = first - '0' << 12 | second - '0' << 6 | third - '0';
        return negative ? EXPONENT_BIAS - exponent : exponent - EXPONENT_BIAS;
    }

    /** Whether {@link #pack} could have given this text. */
    public static boolean isPacked(String text) {
        return text.equals(ZERO)
                || text.length() <= FIRST_DIGIT + MOST_WHOLE_DIGITS + MOST_SCALE + 1
                        && text.matches("P[0-o]{3}\\d+|M[0-o]{3}\\d+~")
                        && magnitude(unpack(text)) < MOST_WHOLE_DIGITS
                        && pack(unpack(text)).equals(text);
    }

    /** A boxed integer, DECIMAL or NUMERIC, with at least its type's scale. */
    public static BigDecimal number(Object value, Type type) {
        return switch (value) {
            case Long unscaled -> BigDecimal.valueOf(unscaled, type.scale());
            case BigInteger unscaled -> new BigDecimal(unscaled, type.scale());
            default -> {
                BigDecimal number = unpack((String) value);
                yield number.scale() < type.scale() ? number.setScale(type.scale()) : number;
            }
        };
    }

    /**
     * Rounds once, half away from zero. A small quotient has PostgreSQL's digits, 17 to 20 significant ones. For one
     * least scale, a greater quotient is never rounded to a lesser value.
     */
    public static BigDecimal quotient(BigDecimal dividend, BigDecimal divisor, int leastScale) {
        boolean isBelowOne = dividend.abs().compareTo(divisor.abs()) < 0;
        int scale =
                scaleOfQuotient(isBelowOne ? dividend.divide(divisor, FIRST_DIGIT_ONLY) : BigDecimal.ONE, leastScale);
        return dividend.divide(divisor, scale, RoundingMode.HALF_UP);
    }

    /**
     * Likewise, and with all the digits of a dividend that is a NUMERIC. Its trailing zeros are not known, so a quotient
     * that ends soon after them is exact: the average of ten equal values is that value.
     */
    public static BigDecimal quotientOfNumeric(BigDecimal dividend, BigDecimal divisor, int leastScale) {
        int scale = Math.max(leastScale, dividend.stripTrailingZeros().scale());
        int further = Math.min(scale + divisor.precision(), MOST_ROUNDED_SCALE);
        BigDecimal longer = dividend.divide(divisor, further, RoundingMode.DOWN);
        return longer.multiply(divisor).compareTo(dividend) == 0 ? longer : quotient(dividend, divisor, scale);
    }

    /** @param rough has the quotient's first digit in the right place. PostgreSQL judges that in groups of four. */
    public static int scaleOfQuotient(BigDecimal rough, int leastScale) {
        return rough.signum() == 0
                ? Math.clamp(leastScale, 0, MOST_ROUNDED_SCALE)
                : scaleOfQuotient(magnitude(rough), leastScale);
    }

    /** @param magnitude the power of ten of the quotient's first digit */
    static int scaleOfQuotient(long magnitude, int leastScale) {
        return Math.clamp(Math.max(16 - 4 * Math.floorDiv(magnitude, 4), leastScale), 0, MOST_ROUNDED_SCALE);
    }

    public static SqlException outOfRange() {
        return new SqlException(
                SqlState.OVERFLOW, "A NUMERIC has at most %,d digits before its point.".formatted(MOST_WHOLE_DIGITS));
    }

    /** The power of ten of the first digit. */
    private static long magnitude(BigDecimal number) {
        return (long) number.precision() - number.scale() - 1;
    }

    private static char inverted(char digit) {
        return (char) ('0' + '9' - digit);
    }
}
