package dev.tideline.dataflow.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.sort.RowOrder;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.operators.state.Reservation;
import dev.tideline.plan.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ORDER BY for more rows than fit. Sorted runs go to disk in blocks, and each block's first row stays in
 * memory as its fence. Blocks are read back in the order of their fences, so every row up to the next unread
 * fence may leave, and at most one block of each run is left over. Merging is thus a series of small sorts.
 */
public final class ExternalSort implements Sink {
    private interface Block {
        Batch read() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(ExternalSort.class);
    private static final int BLOCKS_PER_RUN = 256;

    private final Plan.Sort sort;
    private final long runBytes;
    private final Optional<Spill> spill;
    private final MemoryBudget budget;
    private final Consumer<Runnable> whenThereIsRoom;
    private final Runnable whenLost;
    private final Sink out;
    private final Reservation merging;
    private final List<Block> blocks = new ArrayList<>();
    private final List<Batch> fencesOfRuns = new ArrayList<>();
    private Sorter run;
    private long bytesInRun;
    private long rowsInRun;
    private long rowsWanted;

    /**
     * @param budget for this sort alone
     * @param whenThereIsRoom runs the next step of the merge, once the rows of the last have been taken
     * @param whenLost runs if a block cannot be read, after which this sort gives nothing more
     */
    public ExternalSort(
            Plan.Sort sort,
            long runBytes,
            Optional<Spill> spill,
            MemoryBudget budget,
            Consumer<Runnable> whenThereIsRoom,
            Runnable whenLost,
            Sink out) {
        this.whenLost = whenLost;
        this.sort = sort;
        this.runBytes = runBytes;
        this.spill = spill;
        this.budget = budget;
        this.whenThereIsRoom = whenThereIsRoom;
        this.out = out;
        this.merging = new Reservation(budget);
        this.rowsWanted = sort.limit();
        this.run = newRun();
    }

    @Override
    public void accept(Batch batch) {
        run.accept(batch);
        bytesInRun += Batches.bytes(batch);
        rowsInRun += batch.size();
        if (bytesInRun > runBytes) {
            endRun();
        }
    }

    @Override
    public void finish() {
        endRun();
        if (blocks.isEmpty()) {
            out.finish();
        } else {
            Batch fences = Batches.concatenate(fencesOfRuns);
            merge(fences, RowOrder.of(fences, sort.keys(), fences.size()), 0, Batches.slice(fences, 0, 0));
        }
    }

    private Sorter newRun() {
        return new Sorter(sort, budget, Sink.of(this::store, () -> {}));
    }

    private void endRun() {
        run.finish();
        run = newRun();
        bytesInRun = 0;
        rowsInRun = 0;
    }

    private void store(Batch sorted) {
        if (blocks.isEmpty() && bytesInRun <= runBytes) {
            // The first run is also the last, and never touches the disk.
            out.accept(sorted);
            return;
        }
        int blockRows = (int) Math.max(2, rowsInRun / BLOCKS_PER_RUN);
        int[] firstRows = new int[Math.ceilDiv(sorted.size(), blockRows)];
        for (int block = 0; block < firstRows.length; block++) {
            int from = firstRows[block] = block * blockRows;
            blocks.add(keep(Batches.slice(sorted, from, Math.min(blockRows, sorted.size() - from))));
        }
        Batch fences = Spill.detached(sorted.gather(firstRows, firstRows.length));
        budget.reserve(2 * Batches.bytes(fences) + 32L * fences.size());
        fencesOfRuns.add(fences);
    }

    /** One step. It reads at least as much as was left over, so that no row is sorted many times. */
    private void merge(Batch fences, int[] blockOrder, int firstUnread, Batch leftOver) {
        List<Batch> parts = new ArrayList<>(List.of(leftOver));
        int next = firstUnread;
        long wanted = Math.max(Batches.bytes(leftOver), runBytes / 8);
        merging.resize(6 * wanted);
        for (long read = 0; read < wanted && next < blockOrder.length; next++) {
            try {
                parts.add(blocks.get(blockOrder[next]).read());
            } catch (IOException failure) {
                LOG.warn("Spilled rows will be sorted again, since {}", failure.getMessage());
                blocks.clear();
                fencesOfRuns.clear();
                budget.close();
                whenLost.run();
                return;
            }
            read += Batches.bytes(parts.getLast());
        }
        boolean last = next == blockOrder.length;
        if (!last) {
            parts.add(Batches.slice(fences, blockOrder[next], 1));
        }
        Batch pool = Batches.concatenate(parts);
        int[] order = RowOrder.of(pool, sort.keys(), pool.size());
        // The sort is stable and the fence went in last, so it comes after its equals.
        int certain = 0;
        while (certain < order.length && (last || order[certain] != order.length - 1)) {
            certain++;
        }
        emit(pool, order, (int) Math.min(certain, rowsWanted));
        if (last || rowsWanted == 0) {
            merging.resize(0);
            out.finish();
            return;
        }
        Batch rest = pool.gather(Arrays.copyOfRange(order, certain + 1, order.length), order.length - certain - 1);
        int unread = next;
        whenThereIsRoom.accept(() -> merge(fences, blockOrder, unread, rest));
    }

    private void emit(Batch pool, int[] order, int count) {
        rowsWanted -= count;
        for (int from = 0; from < count; from += Batch.USUAL_ROWS) {
            int size = Math.min(Batch.USUAL_ROWS, count - from);
            out.accept(pool.gather(Arrays.copyOfRange(order, from, from + size), size));
        }
    }

    private Block keep(Batch rows) {
        try {
            Spill disk = spill.orElseThrow(() -> new IOException("the disk keeps damaging them"));
            Spill.Block block = disk.write(rows);
            return () -> disk.read(block);
        } catch (IOException failure) {
            Spill.keepInMemory(budget, Batches.bytes(rows), failure);
            return () -> rows;
        }
    }
}
