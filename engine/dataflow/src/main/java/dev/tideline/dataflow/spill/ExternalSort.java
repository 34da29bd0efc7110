package dev.tideline.dataflow.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.spill.Spill;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.operators.state.Reservation;
import dev.tideline.plan.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ORDER BY for more rows than fit. Sorted runs go to disk, and are merged at the end. A merge holds a block of each
 * run, so whenever there are too many of one length they become a single run of the next.
 */
public final class ExternalSort implements Sink {
    private static final Logger LOG = LoggerFactory.getLogger(ExternalSort.class);
    private static final int BLOCKS_PER_RUN = 192;
    private static final int MOST_RUNS = 64;

    private final Plan.Sort sort;
    private final long runBytes;
    private final Supplier<Optional<Spill>> newFile;
    private final MemoryBudget budget;
    private final Consumer<Runnable> whenThereIsRoom;
    private final Runnable whenLost;
    private final Sink out;
    /** The shortest runs first. Empty while all the rows are in memory. */
    private final List<SortedRuns> levels = new ArrayList<>();

    private Sorter run;
    private long bytesInRun;
    private boolean lost;

    /**
     * @param budget for this sort alone
     * @param whenThereIsRoom runs the next step of the merge, once the rows of the last have been taken
     * @param whenLost runs if a block cannot be read, after which this sort takes and gives nothing more
     */
    public ExternalSort(
            Plan.Sort sort,
            long runBytes,
            Supplier<Optional<Spill>> newFile,
            MemoryBudget budget,
            Consumer<Runnable> whenThereIsRoom,
            Runnable whenLost,
            Sink out) {
        this.sort = sort;
        this.runBytes = runBytes;
        this.newFile = newFile;
        this.budget = budget;
        this.whenThereIsRoom = whenThereIsRoom;
        this.whenLost = whenLost;
        this.out = out;
        this.run = newRun();
    }

    @Override
    public void accept(Batch batch) {
        if (lost || batch.size() == 0) {
            return;
        }
        run.accept(batch);
        bytesInRun += Batches.bytes(batch);
        if (bytesInRun > runBytes) {
            spillRun();
            mergeFullLevels();
        }
    }

    @Override
    public void finish() {
        if (lost) {
            return;
        }
        if (levels.isEmpty()) {
            run.finish();
            out.finish();
            return;
        }
        if (bytesInRun > 0) {
            spillRun();
        }
        send(merge(levels));
    }

    private Sorter newRun() {
        Consumer<Batch> sorted = rows -> {
            if (levels.isEmpty()) {
                out.accept(rows);
            } else {
                levels.getFirst().append(rows);
            }
        };
        return new Sorter(sort, budget, Sink.of(sorted, () -> {}));
    }

    private void spillRun() {
        beginRun(0);
        run.finish();
        run = newRun();
        bytesInRun = 0;
    }

    private SortedRuns beginRun(int level) {
        if (level == levels.size()) {
            levels.add(newLevel());
        }
        levels.get(level).beginRun();
        return levels.get(level);
    }

    private SortedRuns newLevel() {
        return new SortedRuns(newFile.get(), budget, runBytes / BLOCKS_PER_RUN);
    }

    private void mergeFullLevels() {
        try {
            for (int level = 0; levels.get(level).all().size() == MOST_RUNS; level++) {
                Merge merge = merge(List.of(levels.get(level)));
                SortedRuns longer = beginRun(level + 1);
                while (merge.step(longer::append)) {
                    // The input is held back meanwhile.
                }
                levels.set(level, newLevel()).close();
            }
        } catch (IOException failure) {
            giveUp(failure);
        }
    }

    private Merge merge(List<SortedRuns> some) {
        return new Merge(
                sort,
                some.stream().flatMap(level -> level.all().stream()).toList(),
                runBytes / 8,
                new Reservation(budget));
    }

    private void send(Merge merge) {
        try {
            if (merge.step(out::accept)) {
                whenThereIsRoom.accept(() -> send(merge));
            } else {
                levels.forEach(SortedRuns::close);
                out.finish();
            }
        } catch (IOException failure) {
            giveUp(failure);
        }
    }

    private void giveUp(IOException failure) {
        LOG.warn("Spilled rows will be sorted again, since {}", failure.getMessage());
        lost = true;
        levels.forEach(SortedRuns::close);
        budget.close();
        whenLost.run();
    }
}
