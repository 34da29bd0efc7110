package dev.tideline.plan.rewrite;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.RepeatedSteps;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.estimate.Estimates;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A join drops the groups whose keys its other input lacks, so they need not be made. If that input gets its keys
 * from a few rows of one table, a semi join with those rows goes beneath the grouping, where it can filter the scan.
 */
record SemiJoinReduction(Snapshot snapshot, Estimates estimates) {
    private static final double MOST_SHARE_KEPT = 0.2;

    /** Every node gets each of the keys, so each must spare many rows. */
    private static final double LEAST_ROWS_PER_KEY = 20;

    Plan apply(Plan plan) {
        RepeatedSteps repeated = RepeatedSteps.of(plan);
        return Plans.transformUp(
                plan,
                step -> atJoin(
                        step,
                        side -> repeated.copies(side).size()
                                > repeated.copies(step).size()));
    }

    /** @param isShared whether a step has other readers. Its groups are then all made anyway, and should be made once. */
    private Plan atJoin(Plan plan, Predicate<Plan> isShared) {
        if (!(plan instanceof Plan.Join join)
                || join.kind() == JoinKind.FULL
                || join.kind() == JoinKind.NOT_IN
                || Plans.readsFound(join)) {
            return plan;
        }
        Plan left = join.left();
        Plan right = join.right();
        for (Plan.Join.Key key : join.keys()) {
            if (!key.nullsMatch()) {
                right = narrowed(right, key.right(), join.left(), key.left(), isShared);
                left = join.kind() == JoinKind.INNER
                        ? narrowed(left, key.left(), join.right(), key.right(), isShared)
                        : left;
            }
        }
        return left == join.left() && right == join.right() ? plan : Plans.withInputs(join, List.of(left, right));
    }

    private Plan narrowed(Plan side, int column, Plan other, int otherColumn, Predicate<Plan> isShared) {
        return switch (side) {
            case Plan.Filter _ -> Plans.mapInputs(side, input -> narrowed(input, column, other, otherColumn, isShared));
            case Plan.Project project
            when project.expressions().get(column) instanceof Reference copy ->
                Plans.mapInputs(side, input -> narrowed(input, copy.column(), other, otherColumn, isShared));
            case Plan.Grouped grouped
            when column < grouped.keys().size() && !isShared.test(grouped) ->
                sources(other, otherColumn)
                        .min(Comparator.comparingDouble(estimates::rows))
                        .map(keys -> new Plan.Join(
                                JoinKind.SEMI,
                                grouped.input(),
                                keys,
                                List.of(new Plan.Join.Key(grouped.keys().get(column), 0, false)),
                                Expression.TRUE))
                        .filter(semi -> pays(semi) && waitsAnyway(grouped))
                        .map(semi -> Plans.withInputs(grouped, List.of(semi)))
                        .orElse(side);
            default -> side;
        };
    }

    private boolean pays(Plan.Join semi) {
        double rows = estimates.rows(semi.left());
        return estimates.rows(semi) <= MOST_SHARE_KEPT * rows
                && rows >= LEAST_ROWS_PER_KEY * estimates.rows(semi.right());
    }

    /** A join beneath a grouping would break its seal. */
    private boolean waitsAnyway(Plan.Grouped grouped) {
        Release release = Certifier.certify(grouped, snapshot, false).release();
        return !(release instanceof Release.AtOnce) && !release.prospect().exists();
    }

    /** Filtered tables, each cut down to one column that has every value, other than NULL, of this one. */
    private static Stream<Plan> sources(Plan plan, int column) {
        return switch (plan) {
            case Plan.Filter filter
            when filter.input() instanceof Plan.Scan -> Stream.of(Plans.select(plan, List.of(column)));
            case Plan.Filter filter -> sources(filter.input(), column);
            case Plan.Project project
            when project.expressions().get(column) instanceof Reference copy -> sources(project.input(), copy.column());
            case Plan.Join join -> sources(join, column, Plans.width(join.left()));
            default -> Stream.empty();
        };
    }

    private static Stream<Plan> sources(Plan.Join join, int column, int leftWidth) {
        boolean onLeft = column < leftWidth;
        Stream<Plan> own = onLeft ? sources(join.left(), column) : sources(join.right(), column - leftWidth);
        if (join.kind() != JoinKind.INNER && join.kind() != JoinKind.SEMI) {
            return own;
        }
        return Stream.concat(
                own,
                join.keys().stream()
                        .filter(key -> column == (onLeft ? key.left() : leftWidth + key.right()))
                        .flatMap(
                                key -> onLeft ? sources(join.right(), key.right()) : sources(join.left(), key.left())));
    }
}
