package dev.tideline.plan.certify;

import dev.tideline.algebra.Motion;
import dev.tideline.columns.Type;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.Monotonic;
import java.util.List;

/**
 * How expressions move as the columns that they read rise or fall. A moving value can also turn from NULL into a
 * number, so only functions that give NULL for NULL keep a direction. That is why COALESCE and IS NULL are not here.
 *
 * @param finite whether moving doubles are known never to be NaN or infinite
 * @param neverNull whether moving columns are known to have a value from the start
 */
record Motions(List<Motion> columns, boolean finite, boolean neverNull) {
    boolean staysTrue(Expression condition) {
        return stays(true, condition);
    }

    /** Whether the condition, once it has this truth value, keeps it. */
    private boolean stays(boolean truth, Expression condition) {
        Motion upwards = truth ? Motion.RISING : Motion.FALLING;
        if (moves(of(condition), upwards)) {
            return true;
        }
        if (!(condition instanceof Call(Function function, List<Expression> arguments, Type _))) {
            return false;
        }
        return switch (function) {
            case NOT -> stays(!truth, arguments.getFirst());
            case AND, OR -> arguments.stream().allMatch(argument -> stays(truth, argument));
            case GREATER, GREATER_OR_EQUAL -> moves(gap(arguments), upwards);
            case LESS, LESS_OR_EQUAL -> moves(gap(arguments.reversed()), upwards);
            case IS_NOT_NULL -> truth && of(arguments.getFirst()) != Motion.UNKNOWN;
            default -> false;
        };
    }

    Motion of(Expression expression) {
        if (expression instanceof Reference reference) {
            return columns.get(reference.column());
        }
        if (!(expression instanceof Call call)) {
            return Motion.FIXED;
        }
        List<Motion> arguments = call.arguments().stream().map(this::of).toList();
        Motion all = arguments.stream().reduce(Motion.FIXED, Motions::together);
        if (all == Motion.FIXED) {
            return all;
        }
        if (Monotonic.of(call).orElse(null) instanceof Monotonic.Slope slope) {
            return !slope.reverses() ? all : isQuantity(call.type()) ? opposite(all) : Motion.UNKNOWN;
        }
        if (call.function() == Function.LEAST || call.function() == Function.GREATEST) {
            // They skip NULLs, so a first value can only raise a GREATEST. But it might replace a fixed infinity.
            Motion byFirstValue = call.function() == Function.GREATEST ? Motion.RISING : Motion.FALLING;
            boolean mustStayFinite = finite && call.type().layout() == Type.Layout.DOUBLE;
            return neverNull || all == byFirstValue && !mustStayFinite ? all : Motion.UNKNOWN;
        }
        if (!isQuantity(call.type()) || !isQuantity(call.arguments().getFirst().type())) {
            return Motion.UNKNOWN;
        }
        return switch (call.function()) {
            case CAST, ADD -> all;
            case SUBTRACT -> together(arguments.getFirst(), opposite(arguments.getLast()));
            // The table has every other constant factor. Zero is safe only for doubles that are known to be finite.
            case MULTIPLY -> call.arguments().stream().anyMatch(Motions::isZero) ? all : Motion.UNKNOWN;
            default -> Motion.UNKNOWN;
        };
    }

    /** NaN is the greatest double, and still is when negated. Infinities of both signs add up to it. */
    private boolean isQuantity(Type type) {
        return type.layout() == Type.Layout.DOUBLE ? finite : Casts.isExact(type) || type.isTime();
    }

    /** How far the first is above the second. */
    private Motion gap(List<Expression> pair) {
        return together(of(pair.getFirst()), opposite(of(pair.getLast())));
    }

    private static boolean isZero(Expression factor) {
        return factor instanceof Literal constant && constant.sign() == 0;
    }

    static boolean moves(Motion motion, Motion direction) {
        return motion == Motion.FIXED || motion == direction;
    }

    static Motion together(Motion left, Motion right) {
        return left == Motion.FIXED ? right : moves(right, left) ? left : Motion.UNKNOWN;
    }

    private static Motion opposite(Motion motion) {
        return motion == Motion.RISING ? Motion.FALLING : motion == Motion.FALLING ? Motion.RISING : motion;
    }
}
