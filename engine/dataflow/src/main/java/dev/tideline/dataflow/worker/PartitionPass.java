package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.piles.KeyPiles;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitData.Morsel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;

/**
 * One read of a partition, for all the key ranges of it that this node expects to do. It deals the rows into
 * {@link KeyPiles}, from which each of those splits then takes its own. The pass is made in short steps, which any of
 * the job's drivers may take, and nothing of it leaves the node: a replica that takes a range over makes its own.
 * Thread-safe.
 */
final class PartitionPass {
    /** Operators get this part of the largest split at a time, which keeps their tables in the processor's cache. */
    private static final int SLICES_PER_LARGEST_SPLIT = 64;

    /** Dealing into more would leave too few rows in each block on disk. */
    private static final int MOST_PILES = 1024;

    /** A pass should keep this many rows for each untiled one that it looks at. */
    private static final int ROWS_PER_UNTILED_ROW = 2;

    private static final int MOST_STEP_ROWS = 1 << 20;
    private static final int LEAST_STEPS_PER_CORE = 4;

    private final SplitData.Scan partition;
    private final KeyRange range;
    private final MemoryBudget budget;
    private final Executor background;
    private final long sliceRows;
    private final long pileWidth;
    private final int stepRows;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** By the id of the node that takes their rows. */
    private final Map<Integer, KeyPiles> piles = new ConcurrentHashMap<>();

    private volatile RuntimeException failure;

    // Guarded by this.
    private final ArrayDeque<Task> steps = new ArrayDeque<>();
    private int unfinishedSteps;
    private long nanos;
    private boolean hasBegun;
    private Optional<PassFiltering> filtering = Optional.empty();

    /** @param split any of those that it is for */
    PartitionPass(SplitData.Scan split, Host host, MemoryBudget budget, Executor background) {
        this.partition = split;
        this.range = worthReading(split);
        this.budget = budget.child();
        this.background = background;
        this.sliceRows = Math.max(1, host.sizes().mostSplitRows() / SLICES_PER_LARGEST_SPLIT);
        long wanted = Math.min(1 + 2 * split.storedRows() / sliceRows, MOST_PILES * KeyRange.POSITIONS / range.width());
        this.pileWidth = Math.min(split.range().width(), Math.max(1, KeyRange.POSITIONS / Long.highestOneBit(wanted)));
        long stripes = split.storedRows() / host.cores() / LEAST_STEPS_PER_CORE / Chunk.MAX_ROWS;
        this.stepRows = Math.clamp(stripes * Chunk.MAX_ROWS, Chunk.MAX_ROWS, MOST_STEP_ROWS);
        addSteps(split);
    }

    /** Whether it has, or will have, all of this split's rows. */
    boolean serves(SplitData.Scan split) {
        return failure == null && split.partition() == partition.partition() && range.contains(split.range());
    }

    /** Whether every step is done, or one has failed. */
    boolean hasEnded() {
        return ended.isDone();
    }

    /** Starts reading for the next steps. Returns what a driver must wait for: the disk, or other drivers' last steps. Or null. */
    synchronized CompletableFuture<?> prepare(ReadAhead readAhead) {
        return steps.isEmpty() && hasBegun ? ended : readAhead.prepare(steps);
    }

    /** Some morsels of one scan, which the caller must deal into its piles. Null if all have been taken. */
    Task takeStep(Fragment fragment, UnaryOperator<SplitData.Scan> withFreshRows) {
        Task step;
        boolean isOver;
        synchronized (this) {
            if (!hasBegun) {
                hasBegun = true;
                begin(fragment, withFreshRows);
            }
            step = steps.poll();
            isOver = unfinishedSteps == 0 || failure != null;
        }
        if (isOver) {
            ended.complete(null);
        }
        return step;
    }

    /** Which fresh rows the partition has is known only once they have been borrowed. */
    private void begin(Fragment fragment, UnaryOperator<SplitData.Scan> withFreshRows) {
        try {
            addSteps(withFreshRows.apply(new SplitData.Scan(partition.partition(), List.of())));
            filtering = fragment.passFilter().map(sides -> new PassFiltering(sides, fragment, range, steps));
        } catch (SegmentUnavailableException missing) {
            failure = missing;
        }
    }

    /** Empty unless one side of a join may filter the other, and the pass is under way. */
    synchronized Optional<PassFiltering> filtering() {
        return filtering;
    }

    KeyPiles pilesOf(PassInput input) {
        return piles.computeIfAbsent(input.node().id(), _ -> new KeyPiles(range, pileWidth, budget, background));
    }

    void finishStep(long stepNanos) {
        boolean last;
        synchronized (this) {
            nanos += stepNanos;
            last = --unfinishedSteps == 0;
            filtering = filtering.filter(_ -> unfinishedSteps > 0);
        }
        if (last) {
            ended.complete(null);
        }
    }

    /** Every split that relies on it then fails in the same way. Their next attempts get another pass. */
    void fail(RuntimeException why, ReadAhead readAhead) {
        failure = why;
        dropSteps(readAhead);
        ended.complete(null);
    }

    /** The split's rows in slices, each with all the rows of its keys, by the id of the node that takes them. */
    List<Map<Integer, Iterable<Batch>>> slices(KeyRange split, List<PassInput> inputs) {
        if (failure != null) {
            throw failure;
        }
        List<Map<Integer, Iterable<Batch>>> slices = new ArrayList<>();
        for (long from = split.from(), to; from < split.to(); from = to) {
            long rows = 0;
            for (to = from; to < split.to() && rows < sliceRows / 2 + 1; to += pileWidth) {
                rows += rowsIn(new KeyRange(to, to + pileWidth));
            }
            Map<Integer, Iterable<Batch>> slice = new TreeMap<>();
            for (PassInput input : inputs) {
                slice.put(input.node().id(), pilesOf(input).rows(new KeyRange(from, to)));
            }
            slices.add(slice);
        }
        return slices;
    }

    /** A split's part of the time that the pass took. */
    synchronized long nanosFor(KeyRange split) {
        return (long) ((double) nanos * split.width() / range.width());
    }

    void close(ReadAhead readAhead) {
        fail(new SpillLostException(new IOException("no split needs these rows")), readAhead);
        budget.close();
    }

    private synchronized void dropSteps(ReadAhead readAhead) {
        steps.forEach(readAhead::release);
        steps.clear();
    }

    private long rowsIn(KeyRange some) {
        return piles.values().stream().mapToLong(each -> each.rowsIn(some)).sum();
    }

    private void addSteps(SplitData.Scan split) {
        cut(split.morsels(), stepRows).forEach(morsels -> addStep(morsels, Map.of()));
        split.neighbours()
                .forEach((scan, all) -> cut(all, stepRows).forEach(some -> addStep(List.of(), Map.of(scan, some))));
    }

    private void addStep(List<Morsel> morsels, Map<Integer, List<Morsel>> neighbours) {
        SplitData.Scan step = new SplitData.Scan(
                partition.partition(), morsels, List.of(), neighbours, Optional.of(new SplitData.Keys(range)));
        steps.add(Task.stepOfPass(step));
        unfinishedSteps++;
    }

    /**
     * Tiles give any range's rows cheaply, but every pass must look through all the untiled ones. So a pass covers just
     * enough of the expected ranges to repay that: all of them if nothing is tiled, and only one if everything is.
     */
    private static KeyRange worthReading(SplitData.Scan split) {
        long width = split.range().width();
        double worthwhile =
                (double) KeyRange.POSITIONS * ROWS_PER_UNTILED_ROW * split.untiledRows() / split.storedRows();
        while (width < Math.min(worthwhile, KeyRange.POSITIONS)) {
            width *= 2;
        }
        KeyRange expected = split.keys().orElseThrow().expected();
        long from = split.range().from() / width * width;
        return new KeyRange(Math.max(from, expected.from()), Math.min(from + width, expected.to()));
    }

    /** Long morsels are cut, and short ones put together. */
    private static List<List<Morsel>> cut(List<Morsel> morsels, int stepRows) {
        List<List<Morsel>> steps = new ArrayList<>();
        long rows = stepRows;
        for (Morsel morsel : morsels) {
            for (int from = morsel.fromRow(); from < morsel.toRow(); from += stepRows) {
                int to = Math.min(from + stepRows, morsel.toRow());
                if (rows + to - from > stepRows) {
                    steps.add(new ArrayList<>());
                    rows = 0;
                }
                steps.getLast().add(morsel.part(from, to));
                rows += to - from;
            }
        }
        return steps;
    }
}
