package dev.tideline.plan.rewrite;

import dev.tideline.plan.estimate.Samples;
import dev.tideline.columns.Column;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Estimates;
import java.util.List;

/**
 * Turns a literal translation of a query into a cheaper plan for the same rows. There is no search:
 * each rewrite runs once, in the order below. The only choices are between a plan that streams and one that does not.
 *
 * <p>A rewrite may spare work, and with it an error in a value that the answer does not need. None
 * may raise an error that the original plan would not have raised.
 */
public final class Rewriter {
    private Rewriter() {}

    public static Plan rewrite(Plan original, Snapshot snapshot) {
        return rewrite(original, snapshot, Samples.NONE);
    }

    public static Plan rewrite(Plan original, Snapshot snapshot, Samples samples) {
        Estimates estimates = new Estimates(snapshot, samples, _ -> false);
        Bounds bounds = new Bounds(snapshot);
        Plan best = rewrite(original, snapshot, bounds, estimates);
        Plan onePass = Plans.transformUp(original, step -> DistinctInOnePass.apply(step, bounds));
        if (onePass != original) {
            best = unlessItCostsAStream(best, rewrite(onePass, snapshot, bounds, estimates), snapshot);
        }
        return named(best, original.columns());
    }

    private static Plan rewrite(Plan original, Snapshot snapshot, Bounds bounds, Estimates estimates) {

        Plan plan = Plans.transformUp(original, step -> NotInAsAntiJoin.apply(SortRemoval.apply(step), bounds));
        plan = new PushFilters(bounds).apply(SimplifyOuterJoins.apply(plan));
        plan = unlessItCostsAStream(plan, Plans.transformUp(plan, DropEmptyInputs::apply), snapshot);
        plan = Plans.transformUp(plan, step -> FuseGroupings.apply(MergeProjections.apply(step), bounds));
        plan = Plans.transformUp(plan, step -> FilterBeforeExtreme.apply(step, bounds));
        plan = Plans.transformUp(plan, new SemiJoinReduction(snapshot, estimates)::apply);
        Plan ordered = new OrderJoins(estimates).apply(plan);
        plan = Plans.transformUp(ordered, new PushSemiJoins(bounds, estimates)::apply);
        if (!plan.equals(ordered)) {
            // Some input has shrunk, so another order may now be better.
            plan = new OrderJoins(estimates).apply(plan);
        }
        plan = Plans.transformUp(plan, step -> KeysForProducts.apply(step, bounds));
        plan = new KeysForOuterJoins(bounds, estimates).apply(plan);
        Plan usual = groupedEarlyUnlessItStreams(plan, snapshot, estimates);
        Plan sideBySide = Plans.transformUp(plan, CountsSideBySide::apply);
        if (!sideBySide.equals(plan)) {
            Plan streaming = groupedEarlyUnlessItStreams(sideBySide, snapshot, estimates);
            usual = Streams.areLost(streaming, usual, snapshot) ? streaming : usual;
        }
        return usual;
    }

    private static Plan unlessItCostsAStream(Plan plan, Plan cheaper, Snapshot snapshot) {
        return cheaper == plan || Streams.areLost(plan, cheaper, snapshot) ? plan : cheaper;
    }

    /** A grouping beneath a join saves probes, but waits for all its input. Only sparing a shuffle is worth a stream. */
    private static Plan groupedEarlyUnlessItStreams(Plan plan, Snapshot snapshot, Estimates estimates) {
        Bounds bounds = new Bounds(snapshot);
        Plan eager = GroupBeforeJoin.whereItPays(plan, bounds, estimates);
        Plan sparing = GroupBeforeJoin.whereItSparesAShuffle(plan, bounds, estimates);
        Plan cheapest = finish(eager, bounds, estimates);
        if (eager.equals(sparing)) {
            return cheapest;
        }
        Plan earliest = finish(sparing, bounds, estimates);
        return Streams.areLost(earliest, cheapest, snapshot) ? earliest : cheapest;
    }

    private static Plan finish(Plan plan, Bounds bounds, Estimates estimates) {
        Plan pruned = PruneColumns.apply(plan);
        plan = Plans.transformUp(pruned, new BroadcastSmallSide(estimates)::apply);
        plan = plan == pruned ? plan : PruneColumns.apply(plan);
        return Plans.transformUp(plan, step -> {
            step = MergeProjections.apply(step);
            step = DropDefaults.apply(step);
            step = InnerAsSemiJoin.apply(step);
            step = ExtremeAsSemiJoin.apply(step);
            step = DistinctRightSide.apply(step, estimates);
            step = NarrowSums.apply(step, bounds);
            return TopRows.apply(step);
        });
    }

    static Plan named(Plan plan, List<Column> columns) {
        if (plan instanceof Plan.Project project) {
            return new Plan.Project(project.input(), project.expressions(), columns);
        }
        return plan.columns().equals(columns) ? plan : new Plan.Project(plan, Expressions.references(columns), columns);
    }
}
