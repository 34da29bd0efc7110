package dev.tideline.operators.group;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Type;
import dev.tideline.operators.key.GroupHashTable;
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
    private final boolean hasDearKeys;
    private Groups groups;

    /** States that were not worth looking up. */
    private final List<Batch> unmerged = new ArrayList<>();

    private long unmergedBytes;
    private int unmergedRows;
    /** Null unless merging may be given up. */
    private MergeRate rate;

    /** Not null once no more groups are made. Rows of those that there are still merge, so a hot key stays one state. */
    private GroupHashTable.Finder frozen;

    private HitRate hits;

    public PartialGrouping(Plan.Grouped plan, MemoryBudget budget) {
        factory = Groups.factory(plan);
        hasDearKeys = plan.keyColumns().stream()
                        .filter(key -> key.type().layout() == Type.Layout.TEXT)
                        .count()
                > 2;
        memory = new Reservation(budget);
        groups = factory.get();
    }

    /** For states that reducers will merge anyway. If keys hardly repeat, it gives a key several states rather than hash it twice. */
    public static PartialGrouping beforeShuffle(Plan.Grouped plan, MemoryBudget budget) {
        PartialGrouping grouping = new PartialGrouping(plan, budget);
        grouping.rate = new MergeRate(grouping.hasDearKeys);

        return grouping;
    }

    /** Keeps none of the batch's arrays, which a scan goes on to reuse. */
    public void addRows(Batch rows) {
        if (frozen != null && hits.skips(rows.size())) {
            keepLifted(rows);
        } else if (frozen != null) {
            groups.addRowsOfKnownKeys(rows, frozen, hits, this::keepLifted);
        } else {
            groups.addRows(rows);
            freezeIfPoor(rows.size());
        }
        memory.resize(Reservation.withRoomToDouble(groups.retainedBytes()) + unmergedBytes);
    }

    private void freezeIfPoor(int moreRows) {
        if (rate != null
                && rate.isPoor(moreRows, groups.size())
                && !groups.table().isBitmap()
                && !groups.table().hasFewPossibleKeys()) {
            frozen = groups.table().finder();
            hits = new HitRate();
        }
    }

    private void keepLifted(Batch rows) {
        keepUnmerged(factory.get().lifted(rows));
    }

    private void keepUnmerged(Batch partials) {
        unmerged.add(partials);
        unmergedRows += partials.size();
        unmergedBytes += Batches.bytes(partials);
    }

    /** Merges what another partial grouping of the same plan drained. */
    public void addPartials(Batch partials) {
        if (frozen != null) {
            keepUnmerged(partials);
        } else {
            groups.addPartials(partials);
            freezeIfPoor(partials.size());
        }
        memory.resize(Reservation.withRoomToDouble(groups.retainedBytes()) + unmergedBytes);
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
        int step = groups.perBatch();
        for (int from = 0; from < groups.size(); from += step) {
            int count = Math.min(step, groups.size() - from);
            partials.add(groups.partials(Room.sequence(from, count), count));
        }
        groups = factory.get();
        frozen = null;
        rate = rate == null ? null : new MergeRate(hasDearKeys);
        memory.resize(0);
        return partials;
    }
}
