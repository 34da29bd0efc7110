package dev.tideline.sql.typing;

import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.Interval;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.ZoneConversion;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Moves conversions from a column to the constant that it is compared with, wherever that means
 * exactly the same. Pruning and scans recognise only a bare column, an operator and a literal.
 */
public final class BareColumns {
    private static final BigDecimal DAY = BigDecimal.valueOf(Interval.DAY);

    private BareColumns() {}

    /** Takes an expression whose constants are folded. */
    public static Expression expose(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.replaceAll(BareColumns::expose);
        return switch (call.function()) {
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                arguments.get(0) instanceof Literal && !(arguments.get(1) instanceof Literal)
                        ? comparison(mirror(call.function()), arguments.get(1), arguments.get(0))
                        : comparison(call.function(), arguments.get(0), arguments.get(1));
            case IN -> membership(arguments);
            default -> new Call(call.function(), arguments, call.type());
        };
    }

    private static Expression comparison(Function function, Expression left, Expression right) {
        if (left instanceof Call call
                && right instanceof Literal(Long time, Type _)
                && onlySource(call, time).orElse(null) instanceof Literal source) {
            return comparison(function, call.arguments().getFirst(), source);
        }
        if (left instanceof Call cast && isCast(cast) && right instanceof Literal literal) {
            Expression bare = cast.arguments().getFirst();
            if (bare.type().isTime() && literal instanceof Literal(Long day, Type type) && type.equals(Type.DATE)) {
                return withinDay(function, bare, day).orElse(Expressions.test(function, left, right));
            }
            Optional<Floor> floor = floor(literal, bare.type());
            if (floor.isPresent() && floor.get().exact()) {
                return comparison(function, bare, floor.get().literal());
            }
            if (floor.isPresent() && function != Function.EQUAL && function != Function.NOT_EQUAL) {
                boolean below = function == Function.LESS || function == Function.LESS_OR_EQUAL;
                return comparison(
                        below ? Function.LESS_OR_EQUAL : Function.GREATER,
                        bare,
                        floor.get().literal());
            }
        }
        return Expressions.test(function, left, right);
    }

    private static Expression membership(List<Expression> arguments) {
        Expression unchanged = new Call(Function.IN, arguments, Type.BOOLEAN);
        if (!(arguments.getFirst() instanceof Call cast) || !isCast(cast)) {
            return unchanged;
        }
        List<Expression> bare = new ArrayList<>(cast.arguments());
        for (Expression member : arguments.subList(1, arguments.size())) {
            Optional<Floor> floor =
                    floor((Literal) member, bare.getFirst().type()).filter(Floor::exact);
            if (floor.isEmpty()) {
                return unchanged;
            }
            bare.add(floor.get().literal());
        }
        return new Call(Function.IN, bare, Type.BOOLEAN);
    }

    /** Compares a timestamp's date with a day by comparing the timestamp with that day's bounds. */
    private static Optional<Expression> withinDay(Function function, Expression time, long day) {
        if (Math.abs(day) >= Long.MAX_VALUE / Interval.DAY - 1) {
            return Optional.empty();
        }
        Literal start = new Literal(day * Interval.DAY, time.type());
        Literal end = new Literal((day + 1) * Interval.DAY, time.type());
        return Optional.ofNullable(
                switch (function) {
                    case LESS, GREATER_OR_EQUAL -> comparison(function, time, start);
                    case LESS_OR_EQUAL -> comparison(Function.LESS, time, end);
                    case GREATER -> comparison(Function.GREATER_OR_EQUAL, time, end);
                    case EQUAL ->
                        Expressions.and(List.of(
                                comparison(Function.GREATER_OR_EQUAL, time, start),
                                comparison(Function.LESS, time, end)));
                    default -> null;
                });
    }

    /** The time that a zone converts to this result, if all earlier times give less, and all later ones more. */
    private static Optional<Literal> onlySource(Call call, long result) {
        boolean toLocal = call.function() == Function.TO_LOCAL;
        if (!toLocal && call.function() != Function.TO_MOMENT && call.function() != Function.SATURATING_TO_MOMENT
                || !(call.arguments().getLast() instanceof Literal(String name, Type _))
                || !(Zone.find(name).orElse(null) instanceof Zone zone)
                || !Ranges.FOUR_DIGIT_TIMES.covers(Range.exactly(result))) {
            return Optional.empty();
        }
        ZoneConversion conversion = toLocal ? zone.localTimes() : zone.moments();
        long source = toLocal ? zone.toMoment(result) : zone.toLocal(result);
        return conversion.apply(source) == result
                        && conversion.greatestUpTo(source - 1) < result
                        && conversion.leastFrom(source + 1) > result
                ? Optional.of(new Literal(source, call.arguments().getFirst().type()))
                : Optional.empty();
    }

    /** The greatest value of a narrower type that does not exceed a constant, and whether it equals it. */
    private record Floor(Literal literal, boolean exact) {}

    private static Optional<Floor> floor(Literal constant, Type narrow) {
        if (!isLossless(narrow, constant.type())
                || constant.value() == null
                || constant.value() instanceof Double number && !Double.isFinite(number)) {
            return Optional.empty();
        }
        if (narrow.isTime()
                && constant.value() instanceof Long time
                && InfiniteTimes.isInfinite(time, constant.type())) {
            return Optional.of(new Floor(new Literal(Long.signum(time) * InfiniteTimes.of(narrow), narrow), true));
        }
        if (narrow.isNumeric()) {
            return Optional.of(new Floor(new Literal(constant.value(), narrow), true));
        }
        BigDecimal value = constant.value() instanceof Double number
                ? new BigDecimal(number)
                : Numerics.number(constant.value(), constant.type());
        BigDecimal unit = narrow.equals(Type.DATE) ? DAY : BigDecimal.ONE;
        BigDecimal floor = value.divide(unit, narrow.scale(), RoundingMode.FLOOR);
        boolean fits = switch (narrow.kind()) {
            case SMALLINT -> floor.unscaledValue().bitLength() < Short.SIZE;
            case INTEGER -> floor.unscaledValue().bitLength() < Integer.SIZE;
            case DECIMAL -> floor.precision() <= narrow.precision();
            default -> floor.unscaledValue().bitLength() < Long.SIZE;
        };
        return fits
                ? Optional.of(new Floor(
                        Literals.exact(floor.unscaledValue(), narrow),
                        floor.multiply(unit).compareTo(value) == 0))
                : Optional.empty();
    }

    private static boolean isCast(Call call) {
        return call.function() == Function.CAST || call.function() == Function.SATURATING_CAST;
    }

    private static boolean isLossless(Type from, Type to) {
        if (to.layout() == Type.Layout.DOUBLE) {
            return from.equals(Type.SMALLINT) || from.equals(Type.INTEGER) && to.equals(Type.DOUBLE);
        }
        boolean mixes = Types.isExact(from) || from.isTime();
        return from.equals(Type.TIMESTAMPTZ) && to.equals(Type.TIMESTAMP)
                || mixes && Types.common(from, to).equals(Optional.of(to));
    }

    private static Function mirror(Function function) {
        return switch (function) {
            case LESS -> Function.GREATER;
            case LESS_OR_EQUAL -> Function.GREATER_OR_EQUAL;
            case GREATER -> Function.LESS;
            case GREATER_OR_EQUAL -> Function.LESS_OR_EQUAL;
            default -> function;
        };
    }
}
