package dev.tideline.sql.bind;

import dev.tideline.algebra.Motion;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Checks a recursion that keeps one best value for each key. Dropping a worse row is safe only if a
 * better row derives at least as much: the same keys, with values that are no worse.
 */
final class Improvement {
    private final Plan.Recursion recursion;
    private final Plan.Recursion.Best best;

    private Improvement(Plan.Recursion recursion) {
        this.recursion = recursion;
        this.best = recursion.best().orElseThrow();
    }

    static void check(Plan.Recursion recursion) {
        Improvement improvement = new Improvement(recursion);
        List<Motion> outputs = improvement.motions(recursion.step());
        for (int column = 0; column < outputs.size(); column++) {
            require(outputs.get(column), column == improvement.best.column() ? Motion.RISING : Motion.FIXED);
        }
    }

    /** How each of the plan's columns moves as the found value rises. */
    private List<Motion> motions(Plan plan) {
        List<Motion> motions = new ArrayList<>(Collections.nCopies(Plans.width(plan), Motion.FIXED));
        if (Linearity.reads(plan, recursion.id()) == 0) {
            return motions;
        }
        Motion passesBetterRows = best.least() ? Motion.FALLING : Motion.RISING;
        List<Motion> inputs = new ArrayList<>();
        plan.inputs().forEach(input -> inputs.addAll(motions(input)));
        switch (plan) {
            case Plan.WorkTable _ -> motions.set(best.column(), Motion.RISING);
            case Plan.Project project -> {
                return project.expressions().stream()
                        .map(value -> motion(value, inputs))
                        .toList();
            }
            case Plan.Filter filter -> require(motion(filter.condition(), inputs), passesBetterRows);
            case Plan.Join join -> {
                for (Plan.Join.Key key : join.keys()) {
                    require(inputs.get(key.left()), Motion.FIXED);
                }
                boolean onlyFilters = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
                require(motion(join.residual(), inputs), onlyFilters ? passesBetterRows : Motion.FIXED);
            }
            default -> {}
        }
        int carried = plan instanceof Plan.Union ? inputs.size() : Math.min(inputs.size(), motions.size());
        for (int column = 0; column < carried; column++) {
            int output = column % motions.size();
            motions.set(output, together(motions.get(output), inputs.get(column)));
        }
        return motions;
    }

    /** A condition rises when it turns true. */
    private Motion motion(Expression expression, List<Motion> columns) {
        if (!(expression instanceof Call call)) {
            return expression instanceof Reference reference ? columns.get(reference.column()) : Motion.FIXED;
        }
        List<Motion> arguments = call.arguments().stream()
                .map(argument -> motion(argument, columns))
                .toList();
        Motion all = arguments.stream().reduce(Motion.FIXED, Improvement::together);
        if (all == Motion.FIXED) {
            return all;
        }
        return switch (call.function()) {
            case ADD, AND, OR -> all;
            // These turn a NULL, the worst of values, into a number.
            case LEAST, GREATEST -> recursion.columns().get(best.column()).nullable() ? Motion.UNKNOWN : all;
            case SUBTRACT, GREATER, GREATER_OR_EQUAL -> together(arguments.get(0), opposite(arguments.get(1)));
            case LESS, LESS_OR_EQUAL -> together(opposite(arguments.get(0)), arguments.get(1));
            case NEGATE, NOT -> opposite(all);
            case CAST ->
                keepsOrder(call.type())
                                && keepsOrder(call.arguments().getFirst().type())
                        ? all
                        : Motion.UNKNOWN;
            case MULTIPLY -> call.arguments().stream().anyMatch(Improvement::isPositive) ? all : Motion.UNKNOWN;
            default -> Motion.UNKNOWN;
        };
    }

    private static boolean keepsOrder(Type type) {
        return !type.equals(Type.TEXT) && !type.equals(Type.BOOLEAN);
    }

    private static boolean isPositive(Expression expression) {
        return expression instanceof Literal(Number number, Type _) && number.doubleValue() > 0;
    }

    private static Motion together(Motion left, Motion right) {
        return left == Motion.FIXED || left == right ? right : right == Motion.FIXED ? left : Motion.UNKNOWN;
    }

    private static Motion opposite(Motion motion) {
        return motion == Motion.RISING ? Motion.FALLING : motion == Motion.FALLING ? Motion.RISING : motion;
    }

    private static void require(Motion motion, Motion allowed) {
        if (motion != Motion.FIXED && motion != allowed) {
            throw new SqlException(
                    SqlState.INVALID_RECURSION,
                    "With USING KEY a better value must pass the same conditions, reach the same keys and give a value"
                            + " that is no worse. No rule proves that of this recursive term.");
        }
    }
}
