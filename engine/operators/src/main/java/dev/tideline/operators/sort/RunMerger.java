package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.spill.StoredBlock;
import dev.tideline.plan.SortKey;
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
final class RunMerger {
    /** A run with blocks still to read. */
    private record Open(Queue<StoredBlock> blocks, Batch fence) {}

    private final List<SortKey> keys;
    private final long stepBytes;
    private final RevocableMemory memory;
    private final Queue<Queue<StoredBlock>> unopened;
    private final List<Open> open = new ArrayList<>();
    private final List<Batch> unsent = new ArrayList<>();
    private long rowsWanted;

    RunMerger(List<SortKey> keys, long limit, List<Queue<StoredBlock>> runs, long stepBytes, RevocableMemory memory) {
        this.keys = keys;
        this.stepBytes = stepBytes;
        this.memory = memory;
        this.unopened = new ArrayDeque<>(runs);
        this.rowsWanted = limit;
    }

    /** Gives the next rows, and says whether more follow. It reads as much as was left over, so few are sorted twice. */
    boolean step(Consumer<Batch> out) {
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
        int[] order = RowOrder.of(pool, keys, pool.size());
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

    private void readBlock(Queue<StoredBlock> run) {
        Batch rows = run.remove().read();
        unsent.add(rows);
        if (!run.isEmpty()) {
            open.add(new Open(run, Batches.slice(rows, rows.size() - 1, 1)));
        }
    }

    private int leastFence() {
        Batch fences = Batches.concatenate(open.stream().map(Open::fence).toList());
        return RowOrder.of(fences, keys, 1)[0];
    }

    private static Batch gather(Batch pool, int[] order, int from, int to) {
        return pool.gather(Arrays.copyOfRange(order, from, to), to - from);
    }
}
