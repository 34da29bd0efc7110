package dev.tideline.plan.certify;

import dev.tideline.algebra.Motion;
import dev.tideline.columns.Type;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/**
 * Recognises conditions on a group that, once true, stay true as its aggregates move. A moving value can
 * also turn from NULL into a number, so only functions that give NULL for NULL keep a direction. That is
 * why COALESCE and IS NULL are not here.
 */
final class Thresholds {
    private Thresholds() {}

    static boolean staysTrue(Expression condition, List<Motion> columns) {
        return stays(true, condition, columns);
    }

    /** Whether the condition, once it has this truth value, keeps it. */
    private static boolean stays(boolean truth, Expression condition, List<Motion> columns) {
        Motion upwards = truth ? Motion.RISING : Motion.FALLING;
        if (moves(motion(condition, columns), upwards)) {
            return true;
        }
        if (!(condition instanceof Call(Function function, List<Expression> arguments, Type _))) {
            return false;
        }
        return switch (function) {
            case NOT -> stays(!truth, arguments.getFirst(), columns);
            case AND, OR -> arguments.stream().allMatch(argument -> stays(truth, argument, columns));
            case GREATER, GREATER_OR_EQUAL -> moves(gap(arguments, columns), upwards);
            case LESS, LESS_OR_EQUAL -> moves(gap(arguments.reversed(), columns), upwards);
            case IS_NOT_NULL -> truth && motion(arguments.getFirst(), columns) != Motion.UNKNOWN;
            default -> false;
        };
    }

    private static boolean moves(Motion motion, Motion direction) {
        return motion == Motion.FIXED || motion == direction;
    }

    /** How far the first is above the second. */
    private static Motion gap(List<Expression> pair, List<Motion> columns) {
        return sum(motion(pair.getFirst(), columns), opposite(motion(pair.getLast(), columns)));
    }

    private static Motion motion(Expression expression, List<Motion> columns) {
        if (expression instanceof Reference reference) {
            return columns.get(reference.column());
        }
        if (!(expression instanceof Call call)
                || call.arguments().stream().allMatch(argument -> motion(argument, columns) == Motion.FIXED)) {
            return Motion.FIXED;
        }
        List<Expression> arguments = call.arguments();
        if (Casts.keepsOrder(call)) {
            return motion(arguments.getFirst(), columns);
        }
        // NaN is the greatest double, and still is when negated, so arithmetic on doubles keeps no direction.
        if (!Casts.isExact(call.type()) || !Casts.isExact(arguments.getFirst().type())) {
            return Motion.UNKNOWN;
        }
        return switch (call.function()) {
            case NEGATE -> opposite(motion(arguments.getFirst(), columns));
            case ADD -> sum(motion(arguments.getFirst(), columns), motion(arguments.getLast(), columns));
            case SUBTRACT -> gap(arguments, columns);
            case MULTIPLY ->
                scaled(arguments.getFirst() instanceof Literal ? arguments.reversed() : arguments, columns);
            default -> Motion.UNKNOWN;
        };
    }

    private static Motion scaled(List<Expression> factors, List<Motion> columns) {
        if (!(factors.getLast() instanceof Literal(Number factor, Type _))) {
            return Motion.UNKNOWN;
        }
        Motion motion = motion(factors.getFirst(), columns);
        return factor.doubleValue() < 0 ? opposite(motion) : motion;
    }

    private static Motion sum(Motion left, Motion right) {
        return left == Motion.FIXED ? right : moves(right, left) ? left : Motion.UNKNOWN;
    }

    private static Motion opposite(Motion motion) {
        return motion == Motion.RISING ? Motion.FALLING : motion == Motion.FALLING ? Motion.RISING : motion;
    }

    static String describe(Plan.Having having, List<Motion> motions) {
        List<String> claims = new ArrayList<>();
        for (int i = 0; i < having.calls().size(); i++) {
            boolean rises = motions.get(having.keys().size() + i) == Motion.RISING;
            claims.add(having.calls().get(i).print(having.input().columns()) + (rises ? " only rises" : " only falls"));
        }
        return claims.isEmpty() ? "it reads only keys" : String.join(" and ", claims);
    }
}
