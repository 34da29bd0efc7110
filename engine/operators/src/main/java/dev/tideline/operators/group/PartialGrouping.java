package dev.tideline.operators.group;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Type;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Lifts and merges, but never finalizes: the half of a grouping that runs beside the data. */
public final class PartialGrouping {
    /** After this many rows, the repeats among them tell how many keys there are. */
    private static final int SAMPLE_ROWS = 1 << 15;

    private final Supplier<Groups> factory;
    private final Reservation memory;
    private Groups groups;

    /** States of single rows, which were not worth looking up. */
    private final List<Batch> unmerged = new ArrayList<>();

    private long unmergedBytes;
    private int unmergedRows;
    private long rowsToPass;
    private long sampledRows;
    private boolean sampling;

    public PartialGrouping(Plan.Grouped plan, MemoryBudget budget) {
        factory = Groups.factory(plan);
        memory = new Reservation(budget);
        groups = factory.get();
    }

    /** For states that reducers will merge anyway. If text keys hardly repeat, it gives a key several states rather than hash it twice. */
    public static PartialGrouping beforeShuffle(Plan.Grouped plan, MemoryBudget budget) {
        PartialGrouping grouping = new PartialGrouping(plan, budget);
        grouping.sampling =
                plan.keyColumns().stream().anyMatch(key -> key.type().layout() == Type.Layout.TEXT);
        return grouping;
    }

    /** Keeps none of the batch's arrays, which a scan goes on to reuse. */
    public void addRows(Batch rows) {
        if (unmergedRows < rowsToPass) {
            unmerged.add(factory.get().lifted(rows));
            unmergedRows += rows.size();
            unmergedBytes += Batches.bytes(unmerged.getLast());
        } else {
            groups.addRows(rows);
            sample(rows.size());
        }
        memory.resizeTable(groups.retainedBytes() + unmergedBytes);
    }

    /** Among n rows drawn from k keys, about n² / 2k are repeats. Merging saves little until the rows are about as many as the keys. */
    private void sample(int rows) {
        sampledRows += rows;
        if (sampling && sampledRows >= SAMPLE_ROWS) {
            sampling = false;
            long keys = sampledRows * sampledRows / (2 * (sampledRows - groups.size()) + 1);
            rowsToPass = keys > 4 * sampledRows ? keys : 0;
        }
    }

    /** Merges what another partial grouping of the same plan drained. */
    public void addPartials(Batch partials) {
        groups.addPartials(partials);
        memory.resizeTable(groups.retainedBytes() + unmergedBytes);
    }

    /** The number of states. */
    public int size() {
        return groups.size() + unmergedRows;
    }

    /** Hands over every group, as its keys and then its states, and starts again with none. */
    public List<Batch> drain() {
        List<Batch> partials = new ArrayList<>(unmerged);
        unmerged.clear();
        unmergedBytes = 0;
        unmergedRows = 0;
        for (int from = 0; from < groups.size(); from += Batch.USUAL_ROWS) {
            int count = Math.min(Batch.USUAL_ROWS, groups.size() - from);
            partials.add(groups.partials(Room.sequence(from, count), count));
        }
        groups = factory.get();
        memory.resize(0);
        return partials;
    }
}
