package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * ORDER BY. With a limit, it cuts what it holds back to the best rows from time to time, and turns
 * away at the door any row whose first key is worse than all of those.
 */
public final class Sorter implements Sink {
    /** Fewer surplus rows than this are not worth a sort. */
    private static final int MIN_SURPLUS = 1024;

    private final List<SortKey> keys;
    private final long limit;
    private final Reservation memory;
    private final Sink out;
    private final List<Batch> held = new ArrayList<>();
    private long heldRows;
    private long heldBytes;

    /** No row whose leading word is greater can be in the result. */
    private long cutoff = Long.MAX_VALUE;

    private int[] inOrder = Room.NO_INTS;
    private long[] words = Room.NO_LONGS;

    public Sorter(Plan.Sort sort, MemoryBudget budget, Sink out) {
        this.out = out;
        keys = sort.keys();
        limit = sort.limit();
        memory = new Reservation(budget);
    }

    @Override
    public void accept(Batch batch) {
        if (limit == 0) {
            return;
        }
        hold(cutoff == Long.MAX_VALUE ? batch : contenders(batch));
        if (heldRows - limit >= Math.max(limit, MIN_SURPLUS)) {
            Batch all = takeAll();
            Batch best = all.gather(RowOrder.of(all, keys, (int) limit), (int) limit);
            hold(best);
            if (!keys.isEmpty()) {
                cutoff = leadingWords(best)[best.size() - 1];
            }
        }
    }

    @Override
    public void finish() {
        if (heldRows > 0) {
            Batch all = takeAll();
            int wanted = (int) Math.min(limit, all.size());
            int[] order = RowOrder.of(all, keys, wanted);
            for (int from = 0; from < wanted; from += Batch.USUAL_ROWS) {
                int count = Math.min(Batch.USUAL_ROWS, wanted - from);
                out.accept(all.gather(Arrays.copyOfRange(order, from, from + count), count));
            }
        }
        memory.resize(0);
        out.finish();
    }

    private void hold(Batch batch) {
        if (batch.size() > 0) {
            held.add(batch);
            heldRows += batch.size();
            heldBytes += Batches.bytes(batch);
            memory.resize(heldBytes);
        }
    }

    private Batch takeAll() {
        if (heldRows > Integer.MAX_VALUE / 2) {
            throw Room.exhausted();
        }
        memory.resize(heldBytes + Math.max(heldBytes, heldRows * RowOrder.BYTES_PER_ROW));
        Batch all = Batches.concatenate(held);
        held.clear();
        heldRows = 0;
        heldBytes = 0;
        return all;
    }

    private Batch contenders(Batch batch) {
        long[] leading = leadingWords(batch);
        int[] rows = Room.NO_INTS;
        int count = 0;
        for (int row = 0; row < batch.size(); row++) {
            if (leading[row] <= cutoff) {
                rows = Room.ensure(rows, count + 1);
                rows[count++] = row;
            }
        }
        return count == batch.size() ? batch : batch.gather(rows, count);
    }

    /** For each row, a number that never falls as rows come later in the order. */
    private long[] leadingWords(Batch batch) {
        SortKey key = keys.getFirst();
        Vector column = batch.column(key.column());
        if (inOrder.length < batch.size()) {
            inOrder = Room.sequence(0, batch.size());
            words = new long[batch.size()];
        }
        SortWords.spell(column, key.descending(), 0, inOrder, 0, batch.size(), words);
        boolean[] nulls = column.nulls();
        for (int row = 0; nulls != null && row < batch.size(); row++) {
            if (nulls[row]) {
                words[row] = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
            }
        }
        return words;
    }
}
