package dev.tideline.sql.typing;

import dev.tideline.columns.ArrayText;
import dev.tideline.columns.NumberText;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.text.ValueText;
import dev.tideline.plan.Expression.Literal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/** Constants, typed as PostgreSQL types them. */
public final class Literals {
    public static final Literal FALSE = new Literal(0L, Type.BOOLEAN);
    public static final Literal UNKNOWN = new Literal(null, Type.BOOLEAN);

    private static final Pattern PLAIN_NUMBER = Pattern.compile("[+-]?\\d{1,38}(\\.\\d{1,38})?([eE][+-]?\\d{1,2})?");

    private Literals() {}

    public static Literal bigint(long value) {
        return new Literal(value, Type.BIGINT);
    }

    public static Literal text(String value) {
        return new Literal(value, Type.TEXT);
    }

    /** The narrowest of INTEGER, BIGINT, DECIMAL and NUMERIC that holds it. */
    public static Literal number(BigDecimal value, boolean writtenAsInteger) {
        int bits = value.unscaledValue().bitLength();
        if (writtenAsInteger && bits < Long.SIZE) {
            return new Literal(value.longValue(), bits < Integer.SIZE ? Type.INTEGER : Type.BIGINT);
        }
        return decimal(value);
    }

    static Literal decimal(String text) {
        return decimal(NumberText.parseNumber(Type.numeric(0), NumberText.withoutSpaces(text)));
    }

    /** An array of them, printed with the zeros that they all have. */
    static Literal decimals(String text) {
        Object array = ValueText.parse(Type.arrayOf(Type.numeric(0)), text);
        int scale = ArrayText.split(Utf8Span.of(text)).stream()
                .filter(Objects::nonNull)
                .mapToInt(element -> decimal(element.toString()).type().scale())
                .min()
                .orElse(0);
        return new Literal(array, Type.arrayOf(Type.numeric(scale)));
    }

    /** A double with the digits that PostgreSQL's cast keeps, or a text with all of its own. */
    static Optional<Literal> asDecimal(Literal constant) {
        BigDecimal value = switch (constant.value()) {
            case Double number
            when Double.isFinite(number) ->
                new BigDecimal(
                                number,
                                new MathContext(constant.type().equals(Type.REAL) ? 6 : 15, RoundingMode.HALF_EVEN))
                        .stripTrailingZeros();
            case String text when PLAIN_NUMBER.matcher(text).matches() -> new BigDecimal(text);
            case null, default -> null;
        };
        return Optional.ofNullable(value).map(Literals::decimal);
    }

    private static boolean fitsDecimal(BigDecimal value) {
        long wholeDigits = Math.max(0, (long) value.precision() - value.scale());
        return wholeDigits + Math.max(0, value.scale()) <= Type.MAX_PRECISION;
    }

    private static Literal decimal(BigDecimal value) {
        if (!fitsDecimal(value)) {
            return new Literal(Numerics.packExactly(value), Type.numeric(Math.max(0, value.scale())));
        }
        BigDecimal plain = value.scale() < 0 ? value.setScale(0) : value;
        return exact(plain.unscaledValue(), Type.decimal(Math.max(plain.precision(), plain.scale()), plain.scale()));
    }

    static Literal exact(BigInteger unscaled, Type type) {
        return new Literal(type.layout() == Type.Layout.WIDE ? unscaled : (Object) unscaled.longValueExact(), type);
    }
}
