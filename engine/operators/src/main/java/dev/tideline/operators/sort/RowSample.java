package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.operators.state.Reservation;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An even sample of some rows: each draws a number, and those with the least are kept. So samples merge as top rows do.
 * It serves only to find {@link RangeBounds}, which need not be real rows, so long texts are cut short.
 */
public final class RowSample {
    private static final int MOST_CHARACTERS = 200;

    private final int size;
    private final Reservation memory;

    /** With two more columns: about how many bytes each row had, and its number. */
    private final List<Batch> held = new ArrayList<>();

    private long heldRows;
    private long heldBytes;
    private long cutoff = Long.MAX_VALUE;
    private long draws;

    public RowSample(int size, MemoryBudget budget) {
        this.size = size;
        this.memory = new Reservation(budget);
    }

    public void add(Batch rows) {
        if (rows.size() == 0) {
            return;
        }
        // Different rows start different sequences, and a simulation can still be replayed.
        draws += RowHash.of(rows.columns(), 1)[0];
        int[] chosen = new int[rows.size()];
        long[] numbers = new long[rows.size()];
        int count = 0;
        for (int row = 0; row < rows.size(); row++) {
            chosen[count] = row;
            numbers[count] = RowHash.mix(++draws);
            count += numbers[count] < cutoff ? 1 : 0;
        }
        List<Vector> columns = new ArrayList<>(rows.gather(chosen, count).columns());
        columns.replaceAll(column -> column instanceof TextVector text ? shortened(text) : column);
        columns.add(Batches.constant(Type.BIGINT, Batches.rowBytes(rows) / rows.size(), count));
        columns.add(new LongVector(Arrays.copyOf(numbers, count), null, count));
        merge(new Batch(count, columns));
    }

    /** Adds what another sample was {@linkplain #drain drained} of. */
    public void merge(Batch numbered) {
        if (numbered.size() > 0) {
            held.add(numbered);
            heldRows += numbered.size();
            memory.resize(heldBytes += Batches.bytes(numbered));
        }
        if (heldRows >= 2L * size) {
            cutBack();
        }
    }

    public long rows() {
        return Math.min(heldRows, size);
    }

    /** At most one batch. */
    public List<Batch> drain() {
        if (heldRows > 0) {
            cutBack();
        }
        return List.copyOf(held);
    }

    /** The average size of the rows, before they were cut short, in what a sample was drained of. */
    public static long rowBytes(Batch drained) {
        long[] bytes = ((LongVector) drained.column(drained.columns().size() - 2)).values();
        return Arrays.stream(bytes, 0, drained.size()).sum() / drained.size();
    }

    private void cutBack() {
        Batch all = Batches.concatenate(held);
        int numbers = all.columns().size() - 1;
        int count = Math.min(size, all.size());
        Batch least = all.gather(RowOrder.of(all, List.of(new SortKey(numbers, false, false)), count), count);
        cutoff = count < size ? cutoff : ((LongVector) least.column(numbers)).values()[count - 1];
        held.clear();
        heldRows = 0;
        heldBytes = 0;
        merge(least);
    }

    private static Vector shortened(TextVector text) {
        VectorBuilder shortened = new VectorBuilder(Type.TEXT);
        for (int row = 0; row < text.size(); row++) {
            if (!text.isNull(row) && text.dictionary().length(text.codes()[row]) > MOST_CHARACTERS) {
                int[] start = ((String) text.get(row))
                        .codePoints()
                        .limit(MOST_CHARACTERS)
                        .toArray();
                shortened.add(new String(start, 0, start.length));
            } else {
                shortened.add(text, row);
            }
        }
        return shortened.build();
    }
}
