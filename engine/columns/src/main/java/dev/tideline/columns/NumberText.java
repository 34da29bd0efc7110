package dev.tideline.columns;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Locale;

/** Integers and decimals as text. */
public final class NumberText {
    /** Parsing takes time quadratic in the length, and no decimal type comes near this. */
    private static final int MAX_LENGTH = 20_000;

    private NumberText() {}

    public static long parseInteger(Type type, byte[] bytes, int from, int to) {
        boolean negative = from < to && bytes[from] == '-';
        int first = negative || from < to && bytes[from] == '+' ? from + 1 : from;
        boolean valid = first < to;
        boolean overflow = false;
        // Kept negative, where a long has room for one more value.
        long value = 0;
        for (int at = first; at < to; at++) {
            valid &= Utf8.isDigit(bytes[at]);
            overflow |= value < Long.MIN_VALUE / 10;
            value = value * 10 - (bytes[at] - '0');
            overflow |= value > 0;
        }
        if (!valid) {
            throw Utf8.invalid(SqlState.INVALID_TEXT, name(type), Utf8.string(bytes, from, to));
        }
        long greatest = switch (type.kind()) {
            case SMALLINT -> Short.MAX_VALUE;
            case INTEGER -> Integer.MAX_VALUE;
            default -> Long.MAX_VALUE;
        };
        if (overflow || value < (negative ? -greatest - 1 : -greatest)) {
            throw outOfRange(type, Utf8.string(bytes, from, to));
        }
        return negative ? value : -value;
    }

    /** Extra decimal places are rounded, halves away from zero. */
    public static void parseDecimal(Type type, byte[] bytes, int from, int to, VectorBuilder out) {
        long digits = PlainNumber.digits(bytes, from, to);
        int missingPlaces = type.scale() - PlainNumber.scale(bytes, from, to);
        if (type.layout() == Type.Layout.LONG
                && digits != PlainNumber.NOT_PLAIN
                && missingPlaces >= 0
                && missingPlaces <= type.precision()
                && Math.abs(digits) < PlainNumber.powerOfTen(type.precision() - missingPlaces)) {
            out.addLong(digits * PlainNumber.powerOfTen(missingPlaces));
            return;
        }
        BigInteger unscaled = parseAnyDecimal(type, Utf8.string(bytes, from, to));
        if (type.layout() == Type.Layout.LONG) {
            out.addLong(unscaled.longValueExact());
        } else {
            out.add(unscaled);
        }
    }

    /** For a column that {@linkplain dev.tideline.columns.Column#refusesRounding refuses rounding}. */
    public static BigDecimal checkUnrounded(BigDecimal value, Type type, String column) {
        long excess = (long) value.scale() - type.scale();
        if (excess > 0
                && value.signum() != 0
                && (excess >= value.precision()
                        || value.unscaledValue()
                                        .mod(BigInteger.TEN.pow((int) excess))
                                        .signum()
                                != 0)) {
            throw new SqlException(
                    SqlState.OVERFLOW,
                    "%s has more digits than its column keeps, and nobody declared that scale. Round the value, or allow rounding with ALTER TABLE ... ALTER COLUMN \"%s\" TYPE %s. For more digits, make the table again with a cast."
                            .formatted(value, column, type));
        }
        return value;
    }

    /** Puts the point into the text of an unscaled value. */
    public static String formatDecimal(String unscaled, int scale) {
        if (scale == 0) {
            return unscaled;
        }
        int sign = unscaled.charAt(0) == '-' ? 1 : 0;
        StringBuilder text = new StringBuilder(unscaled);
        while (text.length() - sign <= scale) {
            text.insert(sign, '0');
        }
        return text.insert(text.length() - scale, '.').toString();
    }

    /** Without the spaces at its ends. Those that only Unicode knows are no spaces to PostgreSQL. */
    public static String withoutSpaces(String text) {
        int from = 0;
        int to = text.length();
        while (from < to && Utf8.isSpace(text.charAt(from))) {
            from++;
        }
        while (from < to && Utf8.isSpace(text.charAt(to - 1))) {
            to--;
        }
        return text.substring(from, to);
    }

    /** With all its digits. The type is only for the errors. */
    public static BigDecimal parseNumber(Type type, String text) {
        if (!PlainNumber.ANY_FORM.matcher(text).matches()) {
            throw isNotFinite(text)
                    ? SqlException.notSupported("The decimal " + text)
                    : Utf8.invalid(SqlState.INVALID_TEXT, "numeric", text);
        }
        if (text.length() > MAX_LENGTH) {
            throw outOfRange(type, text);
        }
        try {
            return new BigDecimal(text);
        } catch (NumberFormatException hugeExponent) {
            throw outOfRange(type, text);
        }
    }

    public static boolean isNotFinite(String text) {
        return text.matches("(?i)nan|[+-]?inf(inity)?");
    }

    static BigInteger parseAnyDecimal(Type type, String text) {
        BigDecimal value = parseNumber(type, text);
        // Settled before rounding, which would write out every digit that an exponent stands for.
        long digits = (long) value.precision() - value.scale() + type.scale();
        if (value.signum() == 0 || digits < 0) {
            return BigInteger.ZERO;
        }
        if (digits <= type.precision()) {
            BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
            if (rounded.precision() <= type.precision()) {
                return rounded.unscaledValue();
            }
        }
        throw outOfRange(type, text);
    }

    static SqlException outOfRange(Type type, String text) {
        return new SqlException(SqlState.OVERFLOW, "value \"" + text + "\" is out of range for type " + name(type));
    }

    private static String name(Type type) {
        return type.toString().toLowerCase(Locale.ROOT);
    }
}
