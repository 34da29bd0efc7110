package dev.tideline.plan.placement;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.List;
import java.util.Optional;

/** Where a window runs: where its partitions lie, on the gateway if its input is small, and else on reducers. */
final class WindowPlacement {
    private final PhysicalPlanner planner;
    private final Step step;
    private final Plan.Window window;

    WindowPlacement(PhysicalPlanner planner, Step step) {
        this.planner = planner;
        this.step = step;
        this.window = (Plan.Window) step.plan();
    }

    /**
     * The window, detached, with ties broken by the whole row if their order could show. A task may run twice, with its
     * rows arriving in another order, and later stages may read a part of each result.
     */
    static Plan.Window repeatable(Plan.Window window) {
        Plan.Window detached = Plans.detached(window);
        return window.isRepeatable()
                ? detached
                : new Plan.Window(
                        detached.input(),
                        window.partition(),
                        window.order(),
                        Plans.positions(0, Plans.width(window.input())),
                        window.calls());
    }

    PhysicalNode place() {
        if (step.certificate().release() instanceof Release.ByPartition) {
            return new PartitionChain(planner, step).place();
        }
        if (step.release() instanceof Release.ByRange range) {
            return sealed(range);
        }
        PhysicalNode input = planner.place(step.input());
        boolean small = planner.mustStay(input)
                || !planner.large.contains(window) && (input.isOnGateway() || planner.isSmall(window.input()));
        if (window.partition().isEmpty()) {
            return node(Plans.detached(window), gather(input, false), Optional.empty());
        }
        if (!input.isOnGateway()
                && input.gives().satisfies(Distribution.together(window.partition()))
                && !step.early()) {
            return node(repeatable(window), input, Optional.empty());
        }
        return node(repeatable(window), small ? gather(input, false) : shuffle(input, false), Optional.empty());
    }

    /** The gateway keeps only the rows that are not settled yet, so it starts there however many there are in all. */
    private PhysicalNode sealed(Release.ByRange range) {
        PhysicalNode input = ScanPlacement.recut(
                planner.scans.chain(window.input()), new Operation.Scan.LowestFirst(range.ordinal()));
        return node(
                repeatable(window),
                planner.large.contains(window) ? shuffle(input, true) : gather(input, true),
                Optional.of(range));
    }

    private PhysicalNode gather(PhysicalNode input, boolean eager) {
        return planner.nodes.gather(input, OutputForm.Rows.ALL, eager);
    }

    private PhysicalNode shuffle(PhysicalNode input, boolean eager) {
        return planner.nodes.shuffle(input, OutputForm.Rows.ALL, window.partition(), eager);
    }

    private PhysicalNode node(Plan.Window detached, PhysicalNode input, Optional<Release> seal) {
        PhysicalNode node = planner.nodes.of(window, new Operation.Window(detached, seal), input);
        return node.isOnGateway() && !window.partition().isEmpty() ? node.thinkingSmall(List.of(window)) : node;
    }
}
