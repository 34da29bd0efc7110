package dev.tideline.operators.group;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Lifts and merges, but never finalizes: the half of a grouping that runs beside the data. */
public final class PartialGrouping {
    private final Supplier<Groups> factory;
    private final Reservation memory;
    private Groups groups;

    public PartialGrouping(Plan.Grouped plan, MemoryBudget budget) {
        factory = Groups.factory(plan);
        memory = new Reservation(budget);
        groups = factory.get();
    }

    /** Keeps none of the batch's arrays, which a scan goes on to reuse. */
    public void addRows(Batch rows) {
        groups.addRows(rows);
        memory.resizeTable(groups.retainedBytes());
    }

    /** Merges what another partial grouping of the same plan drained. */
    public void addPartials(Batch partials) {
        groups.addPartials(partials);
        memory.resizeTable(groups.retainedBytes());
    }

    /** The number of groups. */
    public int size() {
        return groups.size();
    }

    /** Hands over every group, as its keys and then its states, and starts again with none. */
    public List<Batch> drain() {
        List<Batch> partials = new ArrayList<>();
        for (int from = 0; from < groups.size(); from += Batch.USUAL_ROWS) {
            int count = Math.min(Batch.USUAL_ROWS, groups.size() - from);
            partials.add(groups.partials(Room.sequence(from, count), count));
        }
        groups = factory.get();
        memory.resize(0);
        return partials;
    }
}
