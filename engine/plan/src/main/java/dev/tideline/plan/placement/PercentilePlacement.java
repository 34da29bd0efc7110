package dev.tideline.plan.placement;

import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.Operation.Aggregate.OnSight;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.List;
import java.util.Optional;

/**
 * A group's values must meet to give its percentiles: on the gateway if they are few, and else on reducers. Values that
 * repeat are counted before they travel. Groups that are too few or too uneven to spread by hash are first narrowed to
 * the values near their percentiles.
 */
final class PercentilePlacement {
    /** Counting costs a lookup for each row, which only many repeats repay. */
    private static final int LEAST_REPEATS = 8;

    /** Narrowing leaves a few ranges of each group, so there must be many more ranges than groups. */
    private static final int MOST_NARROWED_GROUPS = 256;

    /** A round leaves each group a range at either end, and about three for each percentile. */
    private static final int RANGES_LEFT_AT_ENDS = 2;

    private static final int RANGES_LEFT_PER_PERCENTILE = 3;

    /** What a round aims to divide the rows by. More would take a larger sample, and a longer search for each row. */
    private static final int SHRINKAGE = 50;

    private static final int LEAST_RANGES = 32;
    private static final int MOST_RANGES = 8192;
    private static final int MOST_ROUNDS = 6;

    /** Sorting this many on the gateway takes less time than another round's stages. */
    private static final int TIMES_USUAL_GATEWAY_ROWS = 10;

    private final PhysicalPlanner planner;
    private final Step step;
    private final Plan.Grouped grouped;
    private final PercentileStep detached;
    private final double rows;
    private final double groups;

    PercentilePlacement(PhysicalPlanner planner, Step step) {
        this.planner = planner;
        this.step = step;
        this.grouped = (Plan.Grouped) step.plan();
        this.detached = new PercentileStep(Plans.detached(grouped));
        this.rows = planner.estimates.rows(grouped.input());
        this.groups = planner.estimates.distinct(grouped.input(), grouped.keys());
    }

    PhysicalNode place() {
        PhysicalNode input = planner.place(step.input().wanted(false));
        boolean keyed = !grouped.keys().isEmpty();
        boolean large = planner.large.contains(grouped);
        if (input.isOnGateway() && (!keyed || !large || planner.mustStay(input))) {
            return node(input, false).thinkingSmall(keyed ? List.of(grouped) : List.of());
        }
        if (keyed) {
            Optional<PhysicalNode> together =
                    new CoLocation(planner, !planner.isSmall(grouped.input())).together(step, input, grouped.keys());
            if (together.isPresent()) {
                return node(together.get(), false);
            }
        }
        double values = planner.estimates.distinct(grouped.input(), detached.operands());
        boolean counts = values * LEAST_REPEATS <= rows;
        double travelling = counts ? values : rows;
        OutputForm form = counts ? GroupingPlacement.partials(grouped) : OutputForm.Rows.ALL;
        if (!large && (keyed ? travelling <= planner.capacity.mostGatewayRows() : !planner.isWorthRanges(travelling))) {
            return node(planner.nodes.gather(input, form, false), counts).thinkingSmall(List.of(grouped));
        }
        boolean fewLargeGroups = groups <= MOST_NARROWED_GROUPS && planner.isWorthRanges(travelling);
        if (!keyed || !input.isOnGateway() && (fewLargeGroups || planner.large.isSkewed(grouped))) {
            PhysicalNode near = narrowed(input);
            return node(
                    keyed
                            ? planner.nodes.shuffle(near, OutputForm.Rows.ALL, keysOfStates(), false)
                            : planner.nodes.gather(near, OutputForm.Rows.ALL, false),
                    true);
        }
        return node(planner.nodes.shuffle(input, form, counts ? keysOfStates() : grouped.keys(), false), counts);
    }

    /** What one round leaves is spread over the workers for the next, so only the first reads the whole input. */
    private PhysicalNode narrowed(PhysicalNode input) {
        double rangesLeft = groups
                * (RANGES_LEFT_AT_ENDS
                        + RANGES_LEFT_PER_PERCENTILE * grouped.calls().size());
        long mostRanges = Math.clamp(planner.capacity.mostBroadcastRows(), LEAST_RANGES, MOST_RANGES);
        int ranges = (int) Math.min(SHRINKAGE * rangesLeft, mostRanges);
        double shareLeft = Math.min(1, rangesLeft / ranges);
        double fewEnough = grouped.keys().isEmpty()
                ? TIMES_USUAL_GATEWAY_ROWS * planner.capacity.mostGatewayRows()
                : groups * planner.capacity.mostBroadcastRows();

        Operation narrow = new Operation.Narrow(detached, ranges);
        double left = rows * shareLeft;
        PhysicalNode node = planner.nodes.helper(narrow, left, List.of(operands(input)));
        // Of many groups only the hot ones shrink, and further rounds would shuffle all the others again.
        for (int round = 1; round < MOST_ROUNDS && shareLeft < 0.25 && left > fewEnough; round++) {
            List<Integer> keysAndValue = Plans.positions(0, grouped.keys().size() + 1);
            left *= shareLeft;
            node = planner.nodes.helper(
                    narrow, left, List.of(planner.nodes.shuffle(node, OutputForm.Rows.ALL, keysAndValue, false)));
        }
        return node;
    }

    private PhysicalNode operands(PhysicalNode input) {
        return Plans.select(detached.grouping().input(), detached.operands()) instanceof Plan.Project operands
                ? planner.nodes.helper(new Operation.Project(operands), rows, List.of(input))
                : input;
    }

    private List<Integer> keysOfStates() {
        return Plans.positions(0, grouped.keys().size());
    }

    private PhysicalNode node(PhysicalNode input, boolean counted) {
        return planner.nodes.of(
                grouped, new Operation.Aggregate(detached.grouping(), counted, OnSight.NONE, Optional.empty()), input);
    }
}
