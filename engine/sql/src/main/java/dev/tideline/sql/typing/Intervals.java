package dev.tideline.sql.typing;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import java.util.List;

/** The operators and functions of intervals. {@link FixedLengths} later turns the commonest into plain arithmetic. */
public final class Intervals {
    private Intervals() {}

    public static boolean is(TypedExpression term) {
        return term.is(Type.Kind.INTERVAL);
    }

    /** As in PostgreSQL, a TIME passes for the interval since midnight. Any other term is left as it is. */
    public static TypedExpression insteadOfTime(TypedExpression term) {
        return term.is(Type.Kind.TIME) ? TypedExpression.of(of(term)) : term;
    }

    static Expression of(TypedExpression term) {
        return Coercions.implicit(term, Type.INTERVAL)
                .orElseThrow(() -> Coercions.undefined("an operator on intervals", List.of(term)));
    }

    /** Arithmetic in which at least one operand is an interval. */
    static TypedExpression apply(Function function, TypedExpression left, TypedExpression right) {
        if (function == Function.ADD && Arithmetic.isTime(right) || function == Function.MULTIPLY && !is(left)) {
            return apply(function, right, left);
        }
        if (function == Function.ADD || function == Function.SUBTRACT) {
            Expression added = function == Function.ADD ? of(right) : negate(of(right));
            return TypedExpression.of(
                    Arithmetic.isTime(left)
                            ? shift(left.value(), added)
                            : call(Function.INTERVAL_ADD, of(left), added));
        }
        Expression factor = Coercions.implicit(right, Type.DOUBLE)
                .filter(_ -> function != Function.MODULO)
                .orElseThrow(() -> Arithmetic.undefined(function, left, right));
        return TypedExpression.of(call(
                function == Function.MULTIPLY ? Function.INTERVAL_MULTIPLY : Function.INTERVAL_DIVIDE,
                of(left),
                factor));
    }

    private static Expression shift(Expression time, Expression interval) {
        return time.type().equals(Type.TIMESTAMPTZ)
                ? Moments.inSession().shift(time, interval)
                : new Call(Function.SHIFT, List.of(Coercions.cast(time, Type.TIMESTAMP), interval), Type.TIMESTAMP);
    }

    static Expression negate(Expression interval) {
        return call(Function.INTERVAL_NEGATE, interval);
    }

    static Expression elapsed(Expression micros) {
        return call(Function.ELAPSED, micros);
    }

    /** The months, days and microseconds, from which {@link #fromParts} makes the interval again. */
    public static List<Expression> parts(Expression interval) {
        return List.of(field("all months", interval), field("day", interval), field("all microseconds", interval));
    }

    public static Expression fromParts(List<Expression> parts) {
        return new Call(Function.MAKE_INTERVAL, parts, Type.INTERVAL);
    }

    static Expression span(Expression interval) {
        return field("span", interval);
    }

    static TypedExpression extract(String unit, Expression interval) {
        Expression count = Coercions.cast(field(unit, interval), Type.decimal(19, 0));
        return switch (unit) {
            case "epoch", "second" ->
                Arithmetic.apply(
                        Function.MULTIPLY, TypedExpression.of(count), TypedExpression.of(Literals.decimal("0.000001")));
            case "millisecond" ->
                Arithmetic.apply(
                        Function.MULTIPLY, TypedExpression.of(count), TypedExpression.of(Literals.decimal("0.001")));
            default -> TypedExpression.of(count);
        };
    }

    static Expression truncate(String unit, Expression interval) {
        List<Expression> parts = parts(interval);
        Expression zero = Literals.bigint(0);
        return fromParts(
                switch (unit) {
                    case "year" -> List.of(roundDown(parts.get(0), 12), zero, zero);
                    case "month" -> List.of(parts.get(0), zero, zero);
                    case "day" -> List.of(parts.get(0), parts.get(1), zero);
                    case "hour" -> List.of(parts.get(0), parts.get(1), roundDown(parts.get(2), Interval.HOUR));
                    case "minute" -> List.of(parts.get(0), parts.get(1), roundDown(parts.get(2), Interval.MINUTE));
                    case "second" -> List.of(parts.get(0), parts.get(1), roundDown(parts.get(2), Interval.SECOND));
                    default -> throw SqlException.notSupported("Truncating an interval to a " + unit);
                });
    }

    /** Makes days of each 24 hours. */
    static Expression justifyHours(Expression interval) {
        Expression months = field("all months", interval);
        Expression rest = whole(Function.SUBTRACT, span(interval), whole(Function.MULTIPLY, months, Interval.MONTH));
        return fromParts(List.of(
                months, whole(Function.DIVIDE, rest, Interval.DAY), whole(Function.MODULO, rest, Interval.DAY)));
    }

    /** Makes months of each 30 days. */
    static Expression justifyDays(Expression interval) {
        List<Expression> parts = parts(interval);
        Expression days = whole(Function.ADD, whole(Function.MULTIPLY, parts.getFirst(), 30), parts.get(1));
        return fromParts(List.of(whole(Function.DIVIDE, days, 30), whole(Function.MODULO, days, 30), parts.getLast()));
    }

    /** Does both. */
    static Expression justify(Expression interval) {
        Expression span = span(interval);
        return fromParts(List.of(
                whole(Function.DIVIDE, span, Interval.MONTH),
                whole(Function.DIVIDE, whole(Function.MODULO, span, Interval.MONTH), Interval.DAY),
                whole(Function.MODULO, span, Interval.DAY)));
    }

    private static Expression roundDown(Expression count, long step) {
        return whole(Function.MULTIPLY, whole(Function.DIVIDE, count, step), step);
    }

    static Expression whole(Function function, Expression left, long right) {
        return whole(function, left, Literals.bigint(right));
    }

    static Expression whole(Function function, Expression left, Expression right) {
        return new Call(function, List.of(left, right), Type.BIGINT);
    }

    private static Expression field(String name, Expression interval) {
        return new Call(Function.INTERVAL_FIELD, List.of(Literals.text(name), interval), Type.BIGINT);
    }

    private static Expression call(Function function, Expression... arguments) {
        return new Call(function, List.of(arguments), Type.INTERVAL);
    }
}
