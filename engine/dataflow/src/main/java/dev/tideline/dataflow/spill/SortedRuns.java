package dev.tideline.dataflow.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.spill.Spill;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/** Sorted runs that share a file, each a series of blocks. What the disk will not take stays in memory, if it fits. */
final class SortedRuns {
    interface Block {
        Batch read() throws IOException;
    }

    private static final int BYTES_PER_BLOCK = 56;

    private final Optional<Spill> disk;
    private final MemoryBudget budget;
    private final long blockBytes;
    private final List<Queue<Block>> runs = new ArrayList<>();

    SortedRuns(Optional<Spill> disk, MemoryBudget budget, long blockBytes) {
        this.disk = disk;
        this.budget = budget.child();
        this.blockBytes = blockBytes;
    }

    List<Queue<Block>> all() {
        return runs;
    }

    void beginRun() {
        runs.add(new ArrayDeque<>());
    }

    /** Adds rows to the end of the latest run. */
    void append(Batch sorted) {
        int blockRows = Math.clamp(blockBytes * sorted.size() / (1 + Batches.rowBytes(sorted)), 2, Integer.MAX_VALUE);
        for (int from = 0; from < sorted.size(); from += blockRows) {
            budget.reserve(BYTES_PER_BLOCK);
            runs.getLast().add(keep(Batches.slice(sorted, from, Math.min(blockRows, sorted.size() - from))));
        }
    }

    void close() {
        runs.clear();
        budget.close();
        disk.ifPresent(Spill::close);
    }

    private Block keep(Batch rows) {
        try {
            if (disk.isPresent()) {
                Spill.Block block = disk.get().write(rows);
                return () -> disk.get().read(block);
            }
        } catch (IOException _) {
            // The disk may be full, and yet the budget may have room.
        }
        budget.reserve(Batches.bytes(rows));
        return () -> rows;
    }
}
