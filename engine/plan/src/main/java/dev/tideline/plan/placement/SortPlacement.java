package dev.tideline.plan.placement;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certify.OverGroups;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.ScanProgress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * A large sort is cut into ranges, which reducers sort. Any other runs on the gateway, and so at first does one whose rows
 * can leave early, because segments' bounds show that nothing can precede them.
 */
final class SortPlacement {
    private final PhysicalPlanner planner;
    private final Step step;
    private final Plan.Sort sort;
    private final OutputForm form;

    SortPlacement(PhysicalPlanner planner, Step step) {
        this.planner = planner;
        this.step = step;
        this.sort = total(Plans.detached((Plan.Sort) step.plan()));
        this.form = sort.limit() == Plan.Sort.ALL ? OutputForm.Rows.ALL : new OutputForm.Top(sort);
    }

    PhysicalNode place() {
        boolean large = mayMove() && planner.large.contains(step.plan());
        if (!large && step.release() instanceof Release.ByBounds bounds) {
            SortKey first = sort.keys().getFirst();
            Optional<OverGroups> groups = OverGroups.of(step.input().certificate(), first.column());
            if (groups.isEmpty()) {
                return ofRows(bounds, first);
            }
            // Many groups belong on reducers, where they do not leave in the order of their keys.
            if (new GroupingPlacement(planner, new Step(groups.get().grouping(), true)).hasFewGroups()) {
                return ofGroups(groups.get(), first);
            }
        }
        PhysicalNode input = planner.place(step.input());
        if (input.isOnGateway()) {
            return node(input, Optional.empty());
        }
        if (!large && !planner.isWorthRanges(planner.estimates.rows(step.plan()))) {
            return hopefully(input, Optional.empty());
        }
        PhysicalNode sorted = planner.nodes.of(
                step.plan(),
                new Operation.Sort(sort, Optional.empty()),
                planner.nodes.ranges(input, sort.keys(), Plan.Sort.ALL));
        return sort.limit() == Plan.Sort.ALL
                ? sorted
                : planner.nodes.helper(
                        new Operation.Limit(new Plan.Limit(sort.input(), 0, sort.limit())),
                        sorted.origin().rows(),
                        List.of(sorted));
    }

    private PhysicalNode ofRows(Release.ByBounds bounds, SortKey first) {
        PhysicalNode rows = planner.scans.chain(step.input().plan());
        PhysicalNode inOrder = first.descending()
                ? rows
                : ScanPlacement.recut(
                        rows, new Operation.Scan.LowestFirst(bounds.ordinals().getFirst()));
        return hopefully(inOrder, Optional.of(bounds));
    }

    private PhysicalNode ofGroups(OverGroups groups, SortKey first) {
        PhysicalNode rows = planner.place(step.input().wanted(true));
        if (ScanProgress.scansOf(rows).isEmpty()) {
            return node(planner.nodes.gather(rows, form, false), Optional.empty());
        }
        return node(
                first.descending() ? ScanPlacement.recut(rows, new Operation.Scan.RowRanges()) : rows,
                Optional.of(new Release.ByRanges(groups.scans())));
    }

    private PhysicalNode node(PhysicalNode input, Optional<Release> seal) {
        return planner.nodes.of(step.plan(), new Operation.Sort(sort, seal), input);
    }

    /** On the gateway, until it proves too large for that. */
    private PhysicalNode hopefully(PhysicalNode rows, Optional<Release> seal) {
        return node(planner.nodes.gather(rows, form, seal.isPresent()), seal)
                .thinkingSmall(mayMove() ? List.of(step.plan()) : List.of());
    }

    /** If a few top rows are too large for the gateway, shuffling all the others would not help. */
    private boolean mayMove() {
        return sort.limit() > planner.capacity.mostGatewayRows();
    }

    /** The same sort, with its ties settled by all the other columns. */
    static Plan.Sort total(Plan.Sort sort) {
        List<SortKey> keys = new ArrayList<>(sort.keys());
        BitSet sorted = new BitSet();
        keys.forEach(key -> sorted.set(key.column()));
        for (int column = sorted.nextClearBit(0);
                column < sort.columns().size();
                column = sorted.nextClearBit(column + 1)) {
            keys.add(new SortKey(column, false, false));
        }
        return new Plan.Sort(sort.input(), keys, sort.limit());
    }
}
