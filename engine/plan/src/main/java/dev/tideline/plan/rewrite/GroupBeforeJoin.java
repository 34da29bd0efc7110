package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Estimates;
import dev.tideline.plan.estimate.Partitioning;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Groups a join's left input first, if all the aggregates read only that side and few groups result. Left
 * rows that agree on every column used above match the same right rows, so they can be joined as one.
 */
final class GroupBeforeJoin {
    /** Each morsel makes its own groups, so they must be far fewer than a morsel's rows. */
    private static final double MOST_GROUPS = 4096;

    private static final double LEAST_ROWS_PER_GROUP = 100;
    /** Groups that lie within one partition are made only once, so they may be many. */
    private static final double LEAST_ROWS_PER_LOCAL_GROUP = 10;

    /** A join that drops most rows is better done first, where its keys can filter the scan. */
    private static final double LEAST_SHARE_MATCHED = 0.25;

    /** A right side of up to this many rows is taken to be broadcast, so that the left rows stay where they are. */
    private static final double MOST_BROADCAST_ROWS = 200_000;

    /** With this many grouping sets, one more grouping is worth the risk that it merges few rows. */
    private static final int MANY_COPIES = 4;

    private static final double LEAST_ROWS_PER_COPIED_GROUP = 4;

    private GroupBeforeJoin() {}

    static Plan whereItPays(Plan plan, Bounds bounds, Estimates estimates) {
        return Plans.transformUp(plan, step -> apply(MergeProjections.apply(step), bounds, estimates, _ -> true));
    }

    static Plan whereItSparesAShuffle(Plan plan, Bounds bounds, Estimates estimates) {
        Predicate<Plan.Join> shuffles =
                join -> estimates.rows(join.right()) > MOST_BROADCAST_ROWS && !BroadcastSmallSide.isCoLocated(join);
        return Plans.transformUp(plan, step -> apply(MergeProjections.apply(step), bounds, estimates, shuffles));
    }

    private static Plan apply(Plan plan, Bounds bounds, Estimates estimates, Predicate<Plan.Join> chosen) {
        // A DISTINCT streams as it is. Without keys, a COUNT of nothing would become a NULL sum.
        if (!(plan instanceof Plan.Aggregate grouping)
                || grouping.calls().isEmpty()
                || grouping.keys().isEmpty()) {
            return plan;
        }
        Plan.Project between = Projector.view(grouping.input());
        if (!(between.input() instanceof Plan.Join join) || join.kind() != JoinKind.INNER || !chosen.test(join)) {
            return plan;
        }
        int leftWidth = Plans.width(join.left());
        List<Expression> keys = Lists.map(grouping.keys(), between.expressions()::get);
        BitSet used = Expressions.columnsUsed(join.residual());
        keys.forEach(key -> Expressions.addColumnsUsed(key, used));
        join.keys().forEach(key -> used.set(key.left()));
        List<Integer> earlyKeys = Lists.of(used.get(0, leftWidth));
        boolean splits = keys.stream().anyMatch(Regrouping::splitsGroups) || Regrouping.splitsGroups(join.residual());
        if (earlyKeys.isEmpty() || splits || !pays(join, earlyKeys, estimates)) {
            return plan;
        }

        Projector left = Projector.extending(join.left());
        List<AggregateCall> earlyCalls = new ArrayList<>();
        List<AggregateCall> lateCalls = new ArrayList<>();
        for (AggregateCall call : grouping.calls()) {
            List<Expression> arguments = Lists.map(call.arguments(), between.expressions()::get);
            for (Expression argument : arguments) {
                // It must not fail on a row that the join drops.
                if (!Expressions.readsOnly(argument, 0, leftWidth)
                        || copies(join) == 0 && bounds.mayFail(join.left(), argument)) {
                    return plan;
                }
            }
            AggregateCall early = new AggregateCall(call.function(), Lists.map(arguments, left::add), call.result());
            Optional<AggregateFunction> combiner = Regrouping.combiner(early, left.build(), bounds);
            if (combiner.isEmpty()) {
                return plan;
            }
            lateCalls.add(
                    new AggregateCall(combiner.get(), List.of(earlyKeys.size() + earlyCalls.size()), call.result()));
            earlyCalls.add(early);
        }

        int earlyWidth = earlyKeys.size() + earlyCalls.size();
        IntUnaryOperator moved =
                column -> column < leftWidth ? earlyKeys.indexOf(column) : column - leftWidth + earlyWidth;
        Projector joined = Projector.extending(new Plan.Join(
                JoinKind.INNER,
                new Plan.Aggregate(left.build(), earlyKeys, earlyCalls),
                join.right(),
                Lists.map(
                        join.keys(),
                        key -> new Plan.Join.Key(moved.applyAsInt(key.left()), key.right(), key.nullsMatch())),
                Expressions.remap(join.residual(), moved)));
        List<Integer> lateKeys = Lists.map(keys, key -> joined.add(Expressions.remap(key, moved)));
        return new Plan.Aggregate(joined.build(), lateKeys, lateCalls);
    }

    private static boolean pays(Plan.Join join, List<Integer> keys, Estimates estimates) {
        double rows = estimates.rows(join.left());
        double groups = estimates.distinct(join.left(), keys);
        boolean staysInPartitions = Partitioning.of(join.left())
                .filter(lying -> lying.keepsTogether(keys))
                .isPresent();
        boolean shrinks = staysInPartitions
                ? rows >= groups * LEAST_ROWS_PER_LOCAL_GROUP
                : groups <= MOST_GROUPS && rows >= groups * LEAST_ROWS_PER_GROUP;
        return sparesCopies(join, keys, estimates) || shrinks && estimates.rows(join) >= rows * LEAST_SHARE_MATCHED;
    }

    /** The guess for several keys errs far too high. So before many copies, only a key that is nearly unique by itself deters. */
    private static boolean sparesCopies(Plan.Join join, List<Integer> keys, Estimates estimates) {
        double fewGroups = estimates.rows(join.left()) / LEAST_ROWS_PER_COPIED_GROUP;
        if (copies(join) < MANY_COPIES) {
            return copies(join) > 1 && estimates.distinct(join.left(), keys) <= fewGroups;
        }
        return keys.stream().allMatch(key -> estimates.domain(join.left(), key) <= Math.max(MOST_GROUPS, fewGroups));
    }

    /** How many times the join is sure to repeat every left row. ROLLUP and CUBE repeat it for each grouping set. */
    private static int copies(Plan.Join join) {
        return join.keys().isEmpty() && Expressions.isTrue(join.residual()) && join.right() instanceof Plan.Rows sets
                ? sets.rows().size()
                : 0;
    }
}
