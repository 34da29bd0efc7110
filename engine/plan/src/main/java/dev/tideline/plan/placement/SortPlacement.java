package dev.tideline.plan.placement;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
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
        boolean settlesEarly = step.prospect().exists()
                && Plans.scanBeneath(step.input().plan()).isPresent();
        PhysicalNode input = planner.place(step.input());
        if (input.isOnGateway()) {
            return node(input);
        }
        if (!large && (settlesEarly || !planner.isWorthRanges(planner.estimates.rows(step.plan())))) {
            return hopefully(input);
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

    private PhysicalNode node(PhysicalNode input) {
        return planner.nodes.of(step.plan(), new Operation.Sort(sort, Optional.empty()), input);
    }

    /** On the gateway, until it proves too large for that. */
    private PhysicalNode hopefully(PhysicalNode rows) {
        return node(planner.nodes.gather(rows, form, false))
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
