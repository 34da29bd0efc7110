package dev.tideline.plan.estimate;

import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Interval arithmetic on integers and decimals. It is what proves that an expression cannot overflow. */
final class ExactRanges {
    private ExactRanges() {}

    static Range of(Call call, Range[] arguments, boolean nullable, boolean mayFail) {
        Range unknown = new Range(null, null, true, nullable, true);
        Type leftType = call.arguments().getFirst().type();
        Type rightType = call.arguments().getLast().type();
        boolean numbers = Casts.isExact(call.type()) && Casts.isExact(leftType) && Casts.isExact(rightType);
        if (!numbers && !shiftsTime(call, arguments)) {
            return unknown;
        }
        BigDecimal[] lefts = ends(arguments[0], leftType);
        BigDecimal[] rights = ends(arguments[arguments.length - 1], rightType);
        boolean divides = call.function() == Function.DIVIDE || call.function() == Function.MODULO;
        if (divides && rights[0].signum() * rights[1].signum() <= 0) {
            return unknown;
        }
        if (call.function() == Function.MODULO) {
            return unknown.withMayFail(mayFail || !leftType.equals(call.type()));
        }
        // The extremes lie at the corners, or for ABS at zero.
        int scale = call.type().scale();
        SortedSet<BigInteger> corners = new TreeSet<>();
        for (BigDecimal left : lefts) {
            for (BigDecimal right : rights) {
                corners.add(apply(call.function(), left, right, scale, RoundingMode.FLOOR));
                corners.add(apply(call.function(), left, right, scale, RoundingMode.CEILING));
            }
        }
        if (call.function() == Function.ABS) {
            corners.add(BigInteger.ZERO);
        }
        if (!fits(corners.first(), call.type()) || !fits(corners.last(), call.type())) {
            return unknown;
        }
        return new Range(box(corners.first(), call.type()), box(corners.last(), call.type()), true, nullable, mayFail);
    }

    /** Dates and timestamps are counts, so adding to finite ones is integer arithmetic. */
    private static boolean shiftsTime(Call call, Range[] arguments) {
        return (call.function() == Function.ADD || call.function() == Function.SUBTRACT)
                && IntStream.range(0, arguments.length)
                        .allMatch(index -> arguments[index].low() instanceof Long
                                && arguments[index].high() instanceof Long
                                && !Ranges.mayBeInfinite(
                                        arguments[index],
                                        call.arguments().get(index).type()));
    }

    /** Whether any total of up to this many such values fits the type. */
    static boolean totalFits(Range range, Type type, double rows, Type totalType) {
        if (!Casts.isExact(type) || !Casts.isExact(totalType) || Double.isInfinite(rows)) {
            return false;
        }
        BigDecimal[] ends = ends(range, type);
        double largest = ends[0].abs()
                .max(ends[1].abs())
                .movePointRight(totalType.scale())
                .doubleValue();
        // Halving the limit leaves far more room than rounding to doubles can use.
        return largest * rows < greatest(totalType).doubleValue() / 2;
    }

    /** Where the values of a type lie, and so their averages, as values of another that holds them all. */
    static Range ofType(Type type, Type wider) {
        Call cast = new Call(Function.CAST, List.of(new Reference(0, type)), wider);
        return of(cast, new Range[] {Range.ANY}, true, false).withMayFail(false);
    }

    /** Where any total of up to this many such values lies. */
    static Range ofTotal(Range range, Type type, double rows, Type totalType) {
        if (!totalFits(range, type, rows, totalType)) {
            return Range.ANY;
        }
        BigDecimal[] ends = ends(range, type);
        // The count was worked out in doubles, so it is given some slack.
        BigInteger count = new BigDecimal(Math.ceil(rows * 1.5)).toBigInteger();
        BigInteger low = ends[0].unscaledValue().min(BigInteger.ZERO).multiply(count);
        BigInteger high = ends[1].unscaledValue().max(BigInteger.ZERO).multiply(count);
        return fits(low, totalType) && fits(high, totalType)
                ? new Range(box(low, totalType), box(high, totalType), true, true, false)
                : Range.ANY;
    }

    private static BigInteger apply(
            Function function, BigDecimal left, BigDecimal right, int scale, RoundingMode rounding) {
        BigDecimal result = switch (function) {
            case ADD -> left.add(right);
            case SUBTRACT -> left.subtract(right);
            case MULTIPLY -> left.multiply(right);
            case DIVIDE -> left.divide(right, scale, rounding);
            case NEGATE -> left.negate();
            case ABS -> left.abs();
            case CAST -> left;
            default -> throw new IllegalArgumentException("Not arithmetic: " + function);
        };
        return result.setScale(scale, rounding).unscaledValue();
    }

    /** They have the type's scale, so those of a NUMERIC are rounded outwards. */
    private static BigDecimal[] ends(Range range, Type type) {
        BigDecimal low =
                range.low() == null ? new BigDecimal(least(type), type.scale()) : Numerics.number(range.low(), type);
        BigDecimal high = range.high() == null
                ? new BigDecimal(greatest(type), type.scale())
                : Numerics.number(range.high(), type);
        if (type.isNumeric()) {
            // An open end lies beyond the greatest value of that scale.
            low = range.low() == null ? low.subtract(low.ulp()) : low.setScale(type.scale(), RoundingMode.FLOOR);
            high = range.high() == null ? high.add(high.ulp()) : high.setScale(type.scale(), RoundingMode.CEILING);
        }
        return new BigDecimal[] {low, high};
    }

    private static Object box(BigInteger unscaled, Type type) {
        if (type.isNumeric()) {
            return Numerics.pack(new BigDecimal(unscaled, type.scale()));
        }
        return type.layout() == Type.Layout.WIDE ? unscaled : (Object) unscaled.longValueExact();
    }

    private static boolean fits(BigInteger unscaled, Type type) {
        return unscaled.compareTo(least(type)) >= 0 && unscaled.compareTo(greatest(type)) <= 0;
    }

    private static BigInteger least(Type type) {
        return type.isInteger() ? greatest(type).not() : greatest(type).negate();
    }

    private static BigInteger greatest(Type type) {
        return switch (type.kind()) {
            case SMALLINT -> BigInteger.valueOf(Short.MAX_VALUE);
            case INTEGER -> BigInteger.valueOf(Integer.MAX_VALUE);
            case BIGINT -> BigInteger.valueOf(Long.MAX_VALUE);
            case DATE -> BigInteger.valueOf(Ranges.SAFE_DAYS);
            case TIMESTAMP, TIMESTAMPTZ -> BigInteger.valueOf(Ranges.SAFE_DAYS * Ranges.MICROSECONDS_PER_DAY);
            default -> BigInteger.TEN.pow(type.wholeDigits() + type.scale()).subtract(BigInteger.ONE);
        };
    }
}
