package dev.tideline.plan.rewrite;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Estimates;
import dev.tideline.plan.function.Implementation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Works out {@code upper(depot.name)} or {@code date_trunc('month', calendar.day)} once for each row of the small table, and
 * not for each of the many rows that it is joined to. It then meets rows that the join drops, so it must be unable to fail.
 *
 * @param bounds must count a text that grows too long as a failure
 */
record ComputeBeforeJoin(Bounds bounds, Estimates estimates, boolean ignoresCosts) {
    /** More than a step may have if it is gathered for several readers, whose copies of it must stay alike. */
    private static final double LEAST_ROWS = 200_000;

    private static final double LEAST_REPEATS = 8;
    private static final int MOST_COLUMNS = 8;
    private static final Set<Function> CHEAP =
            Set.of(Function.CASE, Function.IN, Function.IS_NULL, Function.IS_NOT_NULL);

    Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Project project)
                || project.expressions().stream().noneMatch(ComputeBeforeJoin::isDear)
                || !readsJoin(project)
                || (!ignoresCosts && estimates.rows(project) < LEAST_ROWS)
                || Plans.readsFound(project)) {
            return plan;
        }
        double mostRows = ignoresCosts ? Double.POSITIVE_INFINITY : estimates.rows(project) / LEAST_REPEATS;
        List<Plan> inputs = new ArrayList<>(List.of(project.input()));
        List<Expression> values = Lists.map(project.expressions(), value -> moved(value, inputs, mostRows));
        return inputs.size() == 1 ? plan : new Plan.Project(inputs.getLast(), values, project.columns());
    }

    private static boolean readsJoin(Plan step) {
        return Plans.isRowByRow(step) ? readsJoin(step.inputs().getFirst()) : step instanceof Plan.Join;
    }

    /** @param inputs each has one more column than the last. A few are enough, since each is carried through the joins. */
    private Expression moved(Expression value, List<Plan> inputs, double mostRows) {
        if (!(value instanceof Call call) || inputs.size() > MOST_COLUMNS || !isDear(call)) {
            return value;
        }
        Optional<Plan> wider = withColumn(inputs.getLast(), call, mostRows);
        if (wider.isPresent()) {
            inputs.add(wider.get());
            return new Reference(Plans.width(wider.get()) - 1, call.type());
        }
        return new Call(
                call.function(), Lists.map(call.arguments(), part -> moved(part, inputs, mostRows)), call.type());
    }

    /** Arithmetic and comparisons cost no more than carrying their results would. */
    private static boolean isDear(Expression value) {
        if (!(value instanceof Call call)) {
            return false;
        }
        boolean isCheap = CHEAP.contains(call.function())
                || call.function().declaration().implementation() == Implementation.Kernel.COMPARISON;
        for (Expression argument : call.arguments()) {
            Type type = argument.type();
            if ((!isCheap && (type.layout() == Type.Layout.TEXT || type.isTime())) || isDear(argument)) {
                return true;
            }
        }
        return false;
    }

    /** The same rows with the value as a last column, if the right side of some join can supply it. */
    private Optional<Plan> withColumn(Plan step, Expression value, double mostRows) {
        return switch (step) {
            case Plan.Project project
            when Projector.onlyCopies(project) ->
                withColumn(project.input(), Expressions.substitute(value, project.expressions()), mostRows)
                        .map(wider -> new Plan.Project(
                                wider,
                                Lists.join(
                                        project.expressions(),
                                        List.of(new Reference(Plans.width(wider) - 1, value.type()))),
                                Lists.join(
                                        project.columns(),
                                        List.of(wider.columns().getLast()))));
            case Plan.Join join when join.kind() == JoinKind.INNER -> throughJoin(join, value, mostRows);
            default -> Optional.empty();
        };
    }

    private Optional<Plan> throughJoin(Plan.Join join, Expression value, double mostRows) {
        int leftWidth = Plans.width(join.left());
        int width = Plans.width(join);
        if (Expressions.readsOnly(value, 0, leftWidth)) {
            Expression residual =
                    Expressions.remap(join.residual(), column -> column < leftWidth ? column : column + 1);
            List<Integer> order = Lists.join(Plans.positions(0, leftWidth), Plans.positions(leftWidth + 1, width + 1));
            order.add(leftWidth);
            return withColumn(join.left(), value, mostRows)
                    .map(left ->
                            Plans.select(new Plan.Join(join.kind(), left, join.right(), join.keys(), residual), order));
        }
        if (!Expressions.readsOnly(value, leftWidth, width) || estimates.rows(join.right()) > mostRows) {
            return Optional.empty();
        }
        Expression overRight = Expressions.remap(value, column -> column - leftWidth);
        if (bounds.mayFail(join.right(), overRight)) {
            return Optional.empty();
        }
        Projector right = Projector.extending(join.right());
        right.add(overRight);
        return Optional.of(Plans.withInputs(join, List.of(join.left(), right.build())));
    }
}
