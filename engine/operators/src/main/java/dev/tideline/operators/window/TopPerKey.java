package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.sort.RowOrder;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Drops rows whose number or rank in their partition is sure to be above a limit, since enough better ones have come.
 * It may keep more than it must, as it does wherever most keys have few rows and a sort would gain little.
 */
public final class TopPerKey {
    /** Fewer surplus rows than this are not worth a sort, until the end. */
    private static final int LEAST_SURPLUS = 4096;

    /** For each key, its count and its cutoff. */
    private static final int BYTES_PER_KEY = 16;

    private final Plan.Window window;

    /** Without the keys, by which DISTINCT ON sorts first. */
    private final List<SortKey> order;

    private final long limit;
    private final Reservation memory;
    private final GroupHashTable keys;
    private final List<Batch> held = new ArrayList<>();
    private long heldRows;
    private long heldBytes;

    /** About how many of the held rows a sort would drop. */
    private long surplus;

    private long[] counts = Room.NO_LONGS;

    /** No row whose leading word is greater than its key's cutoff is wanted. */
    private long[] cutoffs = Room.NO_LONGS;

    /** @param window has one call, which is the position to go by */
    public TopPerKey(Plan.Window window, long limit, MemoryBudget budget) {
        this.window = window;
        this.order = window.order().stream()
                .filter(key -> !window.partition().contains(key.column()))
                .toList();
        this.limit = limit;
        this.memory = new Reservation(budget);
        this.keys = GroupHashTable.of(
                window.partition().stream().map(window.input().types()::get).toList());
    }

    public void add(Batch rows) {
        int[] groups = groupsOf(rows);
        long[] words = RowOrder.leadingWords(rows, order);
        int[] chosen = new int[rows.size()];
        int count = 0;
        for (int row = 0; row < rows.size(); row++) {
            int group = groups[row];
            if (words[row] <= cutoffs[group]) {
                chosen[count++] = row;
                surplus += ++counts[group] > limit ? 1 : 0;
                cutoffs[group] = limit == 1 ? words[row] : cutoffs[group];
            }
        }
        hold(count == rows.size() ? rows : rows.gather(chosen, count));
        if (surplus >= Math.max(LEAST_SURPLUS, heldRows / 2)) {
            cutBack();
        }
    }

    public long rows() {
        return heldRows - surplus;
    }

    public List<Batch> drain() {
        if (surplus > heldRows / 4) {
            cutBack();
        }
        return held;
    }

    private int[] groupsOf(Batch rows) {
        int known = keys.size();
        int[] groups = new int[rows.size()];
        keys.insert(rows.columns(window.partition()), rows.size(), groups);
        int from = cutoffs.length == 0 ? 0 : known;
        counts = Room.ensure(counts, keys.size());
        cutoffs = Room.ensure(cutoffs, keys.size());
        Arrays.fill(cutoffs, from, keys.size(), Long.MAX_VALUE);
        return groups;
    }

    private void hold(Batch rows) {
        if (rows.size() > 0) {
            held.add(rows);
            heldRows += rows.size();
            heldBytes += Batches.bytes(rows);
        }
        // Sorting the rows, or dealing them into buckets, takes as much again.
        memory.resize(2 * heldBytes + keys.retainedBytes() + (long) BYTES_PER_KEY * counts.length);
    }

    private void cutBack() {
        Batch all = Batches.concatenate(held);
        Batch sorted = all.gather(RowOrder.of(all, window.sortKeys(), all.size()), all.size());
        WindowCall.Position.Kind kind = ((WindowCall.Position) window.calls().getFirst()).kind();
        long[] positions = new Partitions(sorted, window.partition(), window.order()).number(kind);
        int[] groups = groupsOf(sorted);
        long[] words = RowOrder.leadingWords(sorted, order);
        int[] chosen = new int[sorted.size()];
        int count = 0;
        for (int row = 0; row < sorted.size(); row++) {
            if (positions[row] <= limit) {
                chosen[count++] = row;
            }
            // Whatever sorts after the last wanted row, or after an unwanted one, is not wanted.
            if (positions[row] >= limit) {
                cutoffs[groups[row]] = Math.min(cutoffs[groups[row]], words[row]);
            }
        }
        held.clear();
        heldRows = 0;
        heldBytes = 0;
        surplus = 0;
        hold(sorted.gather(chosen, count));
    }
}
