package dev.tideline.dataflow.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.operators.sort.RowOrder;
import dev.tideline.operators.state.Reservation;
import dev.tideline.plan.Plan;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Merges runs by a series of small sorts. The last row read from a run is its fence, before which nothing unread
 * in it can come. So every row up to the least fence may leave, and at most one block of each run is left over.
 */
final class Merge {
    /** A run with blocks still to read. */
    private record Open(Queue<SortedRuns.Block> blocks, Batch fence) {}

    private final Plan.Sort sort;
    private final long stepBytes;
    private final Reservation memory;
    private final Queue<Queue<SortedRuns.Block>> unopened;
    private final List<Open> open = new ArrayList<>();
    private final List<Batch> unsent = new ArrayList<>();
    private long rowsWanted;

    Merge(Plan.Sort sort, List<Queue<SortedRuns.Block>> runs, long stepBytes, Reservation memory) {
        this.sort = sort;
        this.stepBytes = stepBytes;
        this.memory = memory;
        this.unopened = new ArrayDeque<>(runs);
        this.rowsWanted = sort.limit();
    }

    /** Gives the next rows, and says whether more follow. It reads as much as was left over, so few are sorted twice. */
    boolean step(Consumer<Batch> out) throws IOException {
        memory.throwIfAbandoned();
        while (!unopened.isEmpty()) {
            readBlock(unopened.remove());
        }
        long wanted = Math.max(unsent.stream().mapToLong(Batches::bytes).sum(), stepBytes);
        memory.resize(6 * wanted);
        for (long read = 0; read < wanted && !open.isEmpty(); read += Batches.bytes(unsent.getLast())) {
            readBlock(open.remove(leastFence()).blocks());
        }
        boolean last = open.isEmpty();
        if (!last) {
            unsent.add(open.get(leastFence()).fence());
        }
        Batch pool = Batches.concatenate(unsent);
        unsent.clear();
        int[] order = RowOrder.of(pool, sort.keys(), pool.size());
        // The sort is stable and the fence went in last, so it comes after its equals.
        int certain = 0;
        while (certain < order.length && (last || order[certain] != order.length - 1)) {
            certain++;
        }
        int count = (int) Math.min(certain, rowsWanted);
        rowsWanted -= count;
        for (int from = 0; from < count; from += Batch.USUAL_ROWS) {
            out.accept(gather(pool, order, from, Math.min(from + Batch.USUAL_ROWS, count)));
        }
        if (last || rowsWanted == 0) {
            memory.resize(0);
            return false;
        }
        unsent.add(gather(pool, order, certain + 1, order.length));
        return true;
    }

    private void readBlock(Queue<SortedRuns.Block> run) throws IOException {
        Batch rows = run.remove().read();
        unsent.add(rows);
        if (!run.isEmpty()) {
            open.add(new Open(run, Batches.slice(rows, rows.size() - 1, 1)));
        }
    }

    private int leastFence() {
        Batch fences = Batches.concatenate(open.stream().map(Open::fence).toList());
        return RowOrder.of(fences, sort.keys(), 1)[0];
    }

    private static Batch gather(Batch pool, int[] order, int from, int to) {
        return pool.gather(Arrays.copyOfRange(order, from, to), to - from);
    }
}
