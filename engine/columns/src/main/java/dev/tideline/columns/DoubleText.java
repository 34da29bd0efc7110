package dev.tideline.columns;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;

/** Doubles as text. */
public final class DoubleText {
    private DoubleText() {}

    public static double parse(byte[] bytes, int from, int to) {
        long digits = PlainNumber.digits(bytes, from, to);
        if (digits != PlainNumber.NOT_PLAIN && Math.abs(digits) <= 1L << 53) {
            // Both operands are exact, so the quotient is correctly rounded.
            double magnitude = Math.abs(digits) / (double) PlainNumber.powerOfTen(PlainNumber.scale(bytes, from, to));
            return bytes[from] == '-' ? -magnitude : magnitude;
        }
        String text = Utf8.string(bytes, from, to);
        if (!PlainNumber.ANY_FORM.matcher(text).matches()) {
            return switch (text.toLowerCase(Locale.ROOT)) {
                case "nan", "+nan", "-nan" -> Double.NaN;
                case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
                case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
                default -> throw Utf8.invalid(SqlState.INVALID_TEXT, "double precision", text);
            };
        }
        double value = Double.parseDouble(text);
        if (Double.isInfinite(value) || value == 0 && text.matches("[+-]?[0.]*+[1-9].*")) {
            throw NumberText.outOfRange(Type.DOUBLE, text);
        }
        return value;
    }

    /** Rounds once, straight from the text. */
    public static double parseReal(byte[] bytes, int from, int to) {
        double wide = parse(bytes, from, to);
        if (wide == 0 || !Double.isFinite(wide)) {
            return wide;
        }
        String text = Utf8.string(bytes, from, to);
        float value = Float.parseFloat(text);
        if (value == 0 || Float.isInfinite(value)) {
            throw NumberText.outOfRange(Type.REAL, text);
        }
        return value;
    }

    /** The fewest digits that read back the same, with an exponent below 1e-4 and from 1e15, or 1e6 for a REAL. */
    public static String format(double value, boolean real) {
        String java = real ? Float.toString((float) value) : Double.toString(value);
        int plainDigits = real ? 6 : 15;
        if (!Double.isFinite(value) || java.indexOf('E') < 0 && Math.abs(value) < 1e6) {
            return java.endsWith(".0") ? java.substring(0, java.length() - 2) : java;
        }
        BigDecimal decimal = new BigDecimal(java).stripTrailingZeros();
        BigDecimal oneDigit = decimal.round(new MathContext(1));
        if (decimal.precision() == 2 && (real ? oneDigit.floatValue() : oneDigit.doubleValue()) == value) {
            // Java prints two digits even where one is enough, as for the very smallest doubles.
            decimal = oneDigit;
        }
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= -4 && exponent < plainDigits) {
            return decimal.toPlainString();
        }
        String sign = exponent < 0 ? "e-" : "e+";
        return decimal.scaleByPowerOfTen(-exponent).toPlainString()
                + sign
                + (Math.abs(exponent) < 10 ? "0" : "")
                + Math.abs(exponent);
    }
}
