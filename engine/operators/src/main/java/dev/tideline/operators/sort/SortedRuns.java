package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Slices;
import dev.tideline.columns.spill.BlockStore;
import dev.tideline.columns.spill.StoredBlock;
import dev.tideline.plan.SortKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A sort's runs on disk. A merge holds a block of each run, so whenever there are too many of one length they become a
 * single run of the next. A block has at least one row, so with long rows even a few runs may be too many.
 */
final class SortedRuns implements AutoCloseable {
    private static final int MOST_RUNS = 64;

    /** One block of each run may take this part of the pool. A merge needs several times as much. */
    private static final int BLOCKS_SHARE = 32;

    private static final long LEAST_BLOCKS_BYTES = 1 << 20;

    /** Runs that have been through equally many merges. They share a file. */
    private static final class Level {
        final BlockStore store;
        final List<Queue<StoredBlock>> runs = new ArrayList<>();

        /** The longest row of each run, added up. */
        long longestRowsBytes;

        Level(BlockStore store) {
            this.store = store;
        }
    }

    private final List<SortKey> keys;
    private final long limit;
    private final MemoryBudget budget;

    /** The shortest runs first. */
    private final List<Level> levels = new ArrayList<>();

    SortedRuns(List<SortKey> keys, long limit, MemoryBudget budget) {
        this.keys = keys;
        this.limit = limit;
        this.budget = budget;
    }

    boolean isEmpty() {
        return levels.isEmpty();
    }

    /** Adds a run of the rows that {@code sorted} gives. */
    void add(Consumer<Consumer<Batch>> sorted) {
        write(0, sorted);
        for (int level = 0; isFull(levels.get(level)); level++) {
            promote(level);
        }
    }

    RunMerger merge() {
        for (int level = 0; level < levels.size() - 1 && areTooWide(levels); level++) {
            promote(level);
        }
        return merge(levels);
    }

    @Override
    public void close() {
        levels.forEach(level -> level.store.close());
        levels.clear();
    }

    private boolean isFull(Level level) {
        return level.runs.size() == MOST_RUNS || level.runs.size() > 1 && areTooWide(List.of(level));
    }

    private boolean areTooWide(List<Level> some) {
        long bytes = some.stream().mapToLong(level -> level.longestRowsBytes).sum();
        return bytes > Math.max(budget.limitBytes() / BLOCKS_SHARE, LEAST_BLOCKS_BYTES);
    }

    /** Makes a level's runs one run of the next. */
    private void promote(int level) {
        if (levels.get(level).runs.isEmpty()) {
            return;
        }
        RunMerger merger = merge(List.of(levels.get(level)));
        write(level + 1, longer -> {
            while (merger.step(longer)) {
                // The input is held back meanwhile.
            }
        });
        levels.set(level, newLevel()).store.close();
    }

    private void write(int index, Consumer<Consumer<Batch>> sorted) {
        if (index == levels.size()) {
            levels.add(newLevel());
        }
        Level level = levels.get(index);
        Queue<StoredBlock> run = new ArrayDeque<>();
        AtomicLong longestRow = new AtomicLong();
        sorted.accept(rows -> {
            longestRow.accumulateAndGet(Slices.longestRow(rows), Math::max);
            level.store.writeAll(List.of(rows), run::add);
        });
        level.longestRowsBytes += longestRow.get();
        if (!run.isEmpty()) {
            level.runs.add(run);
        }
    }

    private Level newLevel() {
        return new Level(new BlockStore(budget));
    }

    private RunMerger merge(List<Level> some) {
        List<Queue<StoredBlock>> runs =
                some.stream().flatMap(level -> level.runs.stream()).toList();
        return new RunMerger(keys, limit, runs, budget.workingBytes() / 4, budget.revocable());
    }
}
