package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.spill.BlockStore;
import dev.tideline.columns.spill.StoredBlock;
import dev.tideline.plan.SortKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * A sort's runs on disk. A merge holds a block of each run, so whenever there are too many of one length they become a
 * single run of the next.
 */
final class SortedRuns implements AutoCloseable {
    private static final int MOST_RUNS = 64;

    /** Runs that have been through equally many merges. They share a file. */
    private record Level(BlockStore store, List<Queue<StoredBlock>> runs) {}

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
        for (int level = 0; levels.get(level).runs.size() == MOST_RUNS; level++) {
            RunMerger merger = merge(List.of(levels.get(level)));
            write(level + 1, longer -> {
                while (merger.step(longer)) {
                    // The input is held back meanwhile.
                }
            });
            levels.set(level, newLevel()).store.close();
        }
    }

    RunMerger merge() {
        return merge(levels);
    }

    @Override
    public void close() {
        levels.forEach(level -> level.store.close());
        levels.clear();
    }

    private void write(int index, Consumer<Consumer<Batch>> sorted) {
        if (index == levels.size()) {
            levels.add(newLevel());
        }
        Level level = levels.get(index);
        Queue<StoredBlock> run = new ArrayDeque<>();
        sorted.accept(rows -> level.store.writeAll(List.of(rows), run::add));
        if (!run.isEmpty()) {
            level.runs.add(run);
        }
    }

    private Level newLevel() {
        return new Level(new BlockStore(budget), new ArrayList<>());
    }

    private RunMerger merge(List<Level> some) {
        List<Queue<StoredBlock>> runs =
                some.stream().flatMap(level -> level.runs.stream()).toList();
        return new RunMerger(keys, limit, runs, budget.workingBytes() / 4, budget.revocable());
    }
}
