package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Vector;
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
 * It may keep more than it must, and where keys hardly repeat it stops looking.
 */
public final class TopPerKey {
    /** Fewer surplus rows than this are not worth dropping, until the end. */
    private static final int LEAST_SURPLUS = 4096;

    /** If under an eighth of so many rows repeat a key, looking the rest up would cost more than sending them. */
    private static final int TRIAL_ROWS = 1 << 18;

    /** For each key, its count and its cutoff. */
    private static final int BYTES_PER_KEY = 16;

    /** Rows, with the number of each one's key, and its leading word. */
    private record Candidates(Batch rows, int[] groups, long[] words) {
        Candidates gather(int[] chosen, int count) {
            int[] theirGroups = new int[count];
            long[] theirWords = new long[count];
            for (int i = 0; i < count; i++) {
                theirGroups[i] = groups[chosen[i]];
                theirWords[i] = words[chosen[i]];
            }
            return new Candidates(rows.gather(chosen, count), theirGroups, theirWords);
        }

        long bytes() {
            return Batches.bytes(rows) + (long) rows.size() * (Integer.BYTES + Long.BYTES);
        }
    }

    private final Plan.Window window;

    /** Without the keys, by which DISTINCT ON sorts first. */
    private final List<SortKey> order;

    private final long limit;
    private final Reservation memory;
    private final GroupHashTable keys;
    private final List<Candidates> held = new ArrayList<>();
    private final List<Batch> unexamined = new ArrayList<>();
    private long examinedRows;
    private long heldRows;
    private long heldBytes;

    /** About how many of the held rows a sort would drop. */
    private long surplus;

    /** How many rows the last cut left. Ranks that tie can make that more than the limit for each key. */
    private long kept;

    /** How many rows of each key have been held. Unused if the limit is one. */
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
        if (examinedRows >= TRIAL_ROWS && examinedRows - keys.size() < examinedRows / 8) {
            unexamined.add(rows);
            charge(rows.size(), Batches.bytes(rows));
            return;
        }
        examinedRows += rows.size();
        int[] groups = groupsOf(rows);
        long[] words = RowOrder.leadingWords(rows, order);
        if (limit == 1) {
            for (int row = 0; row < rows.size(); row++) {
                cutoffs[groups[row]] = Math.min(cutoffs[groups[row]], words[row]);
            }
        }
        Candidates contenders = withinCutoffs(new Candidates(rows, groups, words));
        hold(contenders);
        countSurplus(contenders);
        if (surplus >= Math.max(LEAST_SURPLUS, heldRows / 2)) {
            cutBack();
        }
    }

    public long rows() {
        return heldRows - surplus;
    }

    public List<Batch> drain() {
        if (surplus > heldRows / 4 && unexamined.isEmpty()) {
            cutBack();
        }
        List<Batch> all = new ArrayList<>(unexamined);
        held.forEach(candidates -> all.add(candidates.rows));
        return all;
    }

    private int[] groupsOf(Batch rows) {
        int known = keys.size();
        int[] groups = new int[rows.size()];
        keys.insert(rows.columns(window.partition()), rows.size(), groups);
        int from = cutoffs.length == 0 ? 0 : known;
        counts = limit == 1 ? counts : Room.ensure(counts, keys.size());
        cutoffs = Room.ensure(cutoffs, keys.size());
        Arrays.fill(cutoffs, from, keys.size(), Long.MAX_VALUE);
        return groups;
    }

    private Candidates withinCutoffs(Candidates all) {
        int[] chosen = new int[all.groups.length];
        int count = 0;
        for (int row = 0; row < chosen.length; row++) {
            chosen[count] = row;
            count += all.words[row] <= cutoffs[all.groups[row]] ? 1 : 0;
        }
        return count == chosen.length ? all : all.gather(chosen, count);
    }

    private void countSurplus(Candidates added) {
        if (limit == 1) {
            surplus = Math.max(0, heldRows - Math.max(keys.size(), kept));
            return;
        }
        for (int group : added.groups) {
            surplus += ++counts[group] > limit ? 1 : 0;
        }
    }

    private void hold(Candidates candidates) {
        if (candidates.rows.size() > 0) {
            held.add(candidates);
        }
        charge(candidates.rows.size(), candidates.rows.size() > 0 ? candidates.bytes() : 0);
    }

    private void charge(int rows, long bytes) {
        heldRows += rows;
        heldBytes += bytes;
        // Sorting the rows, or dealing them into buckets, takes as much again.
        memory.resize(2 * heldBytes + keys.retainedBytes() + (long) BYTES_PER_KEY * cutoffs.length);
    }

    /** When one row of each key is wanted, the cutoffs are always exact, and only ties call for a sort. */
    private void cutBack() {
        Candidates all =
                joined(limit == 1 ? held.stream().map(this::withinCutoffs).toList() : held);
        held.clear();
        heldRows = 0;
        heldBytes = 0;
        surplus = 0;
        hold(limit == 1 && all.rows.size() - keys.size() < all.rows.size() / 4 ? all : best(all));
        kept = heldRows;
    }

    private static Candidates joined(List<Candidates> parts) {
        Batch rows = Batches.concatenate(parts.stream().map(Candidates::rows).toList());
        Candidates all = new Candidates(rows, new int[rows.size()], new long[rows.size()]);
        int at = 0;
        for (Candidates part : parts) {
            System.arraycopy(part.groups, 0, all.groups, at, part.groups.length);
            System.arraycopy(part.words, 0, all.words, at, part.words.length);
            at += part.groups.length;
        }
        return all;
    }

    /** Sorts by the keys' numbers, which is quicker than by the keys. */
    private Candidates best(Candidates all) {
        int size = all.rows.size();
        List<Vector> columns = new ArrayList<>(all.rows.columns());
        int groupColumn = columns.size();
        columns.add(new LongVector(Arrays.stream(all.groups).asLongStream().toArray(), null, size));
        List<SortKey> sortKeys = new ArrayList<>(window.sortKeys());
        // A key of doubles stays, since -0 and 0 are one key, and yet break a tie.
        sortKeys.removeIf(key ->
                window.partition().contains(key.column()) && !(columns.get(key.column()) instanceof DoubleVector));
        sortKeys.addFirst(new SortKey(groupColumn, false, false));
        Batch numbered = new Batch(size, columns);
        int[] rows = RowOrder.of(numbered, sortKeys, size);
        WindowCall.Position.Kind kind = ((WindowCall.Position) window.calls().getFirst()).kind();
        Batch sorted = numbered.gather(rows, size);
        long[] positions = new Partitions(sorted, List.of(groupColumn), order).number(kind);
        int count = 0;
        for (int i = 0; i < size; i++) {
            int row = rows[i];
            if (positions[i] <= limit) {
                rows[count++] = row;
            }
            // Whatever sorts after the last wanted row, or after an unwanted one, is not wanted.
            if (positions[i] == limit || positions[i] > limit && positions[i - 1] < limit) {
                cutoffs[all.groups[row]] = Math.min(cutoffs[all.groups[row]], all.words[row]);
            }
        }
        return all.gather(rows, count);
    }
}
