package dev.tideline.plan.placement;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A limit stays with a sort by ranges. So does a large one without an order, if its rows are not on their way to the
 * client: it is given an order, so that a task that is done again picks the same rows. Any other runs on the gateway.
 */
final class LimitPlacement {
    private final PhysicalPlanner planner;
    private final Step step;
    private final Plan.Limit limit;
    private final long needed;

    LimitPlacement(PhysicalPlanner planner, Step step) {
        this.planner = planner;
        this.step = step;
        this.limit = Plans.detached((Plan.Limit) step.plan());
        this.needed = limit.count() > Long.MAX_VALUE - limit.offset() ? Long.MAX_VALUE : limit.offset() + limit.count();
    }

    PhysicalNode place() {
        // The limit may be all that ends a recursion, so it must not wait for the last round.
        boolean endsRecursion = planner.large.isRecursion(step.input().plan())
                || needed < Long.MAX_VALUE && streamsFromRecursion(step.input().wanted(true));
        PhysicalNode input = planner.place(endsRecursion ? step.input().wanted(true) : step.input());
        if (input.isOnGateway() || input.operation() instanceof Operation.Sort) {
            return node(limit, input);
        }
        if (input.operation() instanceof Operation.Limit(var inner)) {
            long skipped = Math.min(limit.offset(), inner.count());
            long offset = inner.offset() + Math.min(skipped, Long.MAX_VALUE - inner.offset());
            return node(
                    new Plan.Limit(limit.input(), offset, Math.min(limit.count(), inner.count() - skipped)),
                    input.input());
        }
        if (step.early()
                || endsRecursion
                || planner.resumed.orElse(null) == step.plan()
                || planner.large.isResumed(step.plan())
                || input.isSorted()
                || !planner.isWorthRanges(Math.min(needed, input.origin().rows()))) {
            return node(limit, planner.nodes.gather(input, new OutputForm.Rows(needed), true));
        }
        Plan.Sort anyOrder = SortPlacement.total(new Plan.Sort(limit.input(), List.of(), needed));
        return node(
                limit,
                planner.nodes.helper(
                        new Operation.Sort(anyOrder, Optional.empty()),
                        Math.min(needed, input.origin().rows()),
                        List.of(planner.nodes.ranges(input, anyOrder.keys(), needed))));
    }

    /** Whether a recursion gives its rows to steps that can all pass some on before it ends. */
    private boolean streamsFromRecursion(Step rows) {
        return planner.large.isRecursion(rows.plan())
                || rows.plan() instanceof Plan.Recursion
                || !(rows.release() instanceof Release.AtEnd)
                        && IntStream.range(0, rows.certificate().inputs().size())
                                .mapToObj(rows::input)
                                .anyMatch(input -> input.early() && streamsFromRecursion(input));
    }

    private PhysicalNode node(Plan.Limit detached, PhysicalNode input) {
        return planner.nodes.of(step.plan(), new Operation.Limit(detached), input);
    }
}
