package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Estimates;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * A semi or anti join keeps or drops a left row by a few of its columns, as a filter does. So it may move down to
 * the input that supplies those columns, unless an outer join pads that input with NULLs. It moves if there are
 * far fewer rows to test there, and then the joins above it have less to do as well.
 */
record PushSemiJoins(Bounds bounds, Estimates estimates) {
    private static final double LEAST_GAIN = 2;
    private static final double SMALL_SHARE = 0.1;

    /** A join that is thought to drop so few rows may drop none, and is better spared the others. */
    private static final double SAME_SIZE = 1.25;

    Plan apply(Plan plan) {
        return plan instanceof Plan.Join semi
                        && !semi.kind().keepsRightColumns()
                        && !semi.keys().isEmpty()
                        && !Plans.readsFound(semi)
                ? lowered(semi, mostRowsTested(semi)).orElse(plan)
                : plan;
    }

    /** One that drops nearly all rows spares the joins that it passes so much that it may even test more. */
    private double mostRowsTested(Plan.Join semi) {
        double rows = estimates.rows(semi.left());
        return estimates.hasSamples() && estimates.rows(semi) < SMALL_SHARE * rows
                ? rows * LEAST_GAIN
                : rows / LEAST_GAIN;
    }

    /** The same rows, with the semi join at the smallest input beneath that has at most so many rows. */
    private Optional<Plan> lowered(Plan.Join semi, double mostRows) {
        BitSet used = leftColumnsUsed(semi);
        return switch (semi.left()) {
            case Plan.Project project
            when used.stream().allMatch(column -> project.expressions().get(column) instanceof Reference) ->
                onto(semi, 0, column -> ((Reference) project.expressions().get(column)).column(), mostRows);
            case Plan.Join join
            when join.kind() != JoinKind.FULL && used.length() <= Plans.width(join.left()) ->
                onto(semi, 0, column -> column, mostRows);
            case Plan.Join join
            when join.kind() == JoinKind.INNER && used.nextSetBit(0) >= Plans.width(join.left()) ->
                onto(semi, 1, column -> column - Plans.width(join.left()), mostRows);
            default -> Optional.empty();
        };
    }

    /** Moves the semi join onto one input of its left side, or further down. */
    private Optional<Plan> onto(Plan.Join semi, int side, IntUnaryOperator newColumn, double mostRows) {
        Plan left = semi.left();
        Plan input = left.inputs().get(side);
        int width = Plans.width(left);
        Expression residual = Expressions.remap(
                semi.residual(),
                column -> column < width ? newColumn.applyAsInt(column) : column - width + Plans.width(input));
        List<Plan.Join.Key> keys = Lists.map(
                semi.keys(), key -> new Plan.Join.Key(newColumn.applyAsInt(key.left()), key.right(), key.nullsMatch()));
        // Down there it also meets rows that a join would have dropped.
        if (bounds.mayFail(new Plan.Join(JoinKind.INNER, input, semi.right(), keys, Expression.TRUE), residual)) {
            return Optional.empty();
        }
        Plan.Join moved = new Plan.Join(semi.kind(), input, semi.right(), keys, residual);
        double rows = estimates.rows(input);
        return lowered(moved, Math.min(SAME_SIZE * rows, mostRows))
                .or(() -> rows <= mostRows ? Optional.of(moved) : Optional.empty())
                .map(filtered -> Plans.withInputs(
                        left,
                        Lists.map(
                                Plans.positions(0, left.inputs().size()),
                                index ->
                                        index == side ? filtered : left.inputs().get(index))));
    }

    private static BitSet leftColumnsUsed(Plan.Join semi) {
        BitSet used = Expressions.columnsUsed(semi.residual()).get(0, Plans.width(semi.left()));
        semi.keys().forEach(key -> used.set(key.left()));
        return used;
    }
}
