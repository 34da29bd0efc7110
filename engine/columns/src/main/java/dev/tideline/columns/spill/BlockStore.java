package dev.tideline.columns.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.MemoryBudget;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** A {@link Spill} as operators use it. What the disk will not take stays in memory, if it fits. One thread at a time. */
public final class BlockStore implements AutoCloseable {
    private static final long MOST_BLOCK_BYTES = 256 << 10;

    /** Rows this long are worth a block each. */
    private static final long LONG_ROW_BYTES = 4 << 10;

    /** A merge holds one block of each of its runs. */
    private static final int BLOCKS_IN_WORKING_MEMORY = 64;

    private final MemoryBudget budget;
    private Spill file;

    public BlockStore(MemoryBudget budget) {
        this.budget = budget.child();
    }

    /** Writes the batch as one block. */
    public StoredBlock write(Batch rows) {
        Cancellation.check();
        Spill spill = file = file == null ? new Spill(budget) : file;
        try {
            Spill.Block block = spill.write(rows);
            return () -> read(spill, block);
        } catch (IOException _) {
            // The disk may be full, and yet the pool may have room.
        }
        budget.reserve(Batches.heldBytes(rows));
        return () -> rows;
    }

    /** Writes the rows in order, joined or cut into blocks of a good size. */
    public void writeAll(List<Batch> batches, Consumer<StoredBlock> out) {
        long blockBytes = Math.min(budget.workingBytes() / BLOCKS_IN_WORKING_MEMORY, MOST_BLOCK_BYTES);
        for (int first = 0, end = 0; first < batches.size(); first = end) {
            long bytes = 0;
            do {
                bytes += Batches.rowBytes(batches.get(end++));
            } while (end < batches.size() && bytes < blockBytes / 2);
            Batch rows = Batches.concatenate(batches.subList(first, end));
            long blocks = Math.ceilDiv(1 + bytes, Math.max(1, blockBytes));
            int leastRows = bytes > LONG_ROW_BYTES * rows.size() ? 1 : 2;
            int blockRows = (int) Math.max(leastRows, Math.ceilDiv(rows.size(), blocks));
            for (int from = 0; from < rows.size(); from += blockRows) {
                out.accept(write(Batches.slice(rows, from, Math.min(blockRows, rows.size() - from))));
            }
        }
    }

    /** What the disk had free for spilling at a recent write, or 0 if that is not known. */
    public long roomBytes() {
        return file == null ? 0 : file.roomBytes();
    }

    @Override
    public void close() {
        budget.close();
    }

    private static Batch read(Spill spill, Spill.Block block) {
        Cancellation.checkBetweenBatches();
        try {
            return spill.read(block);
        } catch (IOException failure) {
            throw new SpillLostException(failure);
        }
    }
}
