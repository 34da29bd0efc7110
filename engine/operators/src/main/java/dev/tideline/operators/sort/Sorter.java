package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.Sink;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * ORDER BY. With a limit, it cuts what it holds back to the best rows from time to time, and turns
 * away at the door any row whose first key is worse than all of those. What does not fit in
 * memory goes to disk as sorted runs, which are merged at the end.
 */
public final class Sorter implements Sink {
    /** Fewer surplus rows than this are not worth a sort. */
    private static final int MIN_SURPLUS = 1024;

    /** A column's texts are put together in one array. If it is larger than this, the heap needs much room around it. */
    private static final long SMALL_TEXT_BYTES = 16 << 20;

    private final List<SortKey> keys;
    private final long limit;
    private List<Integer> runColumns = List.of();
    private final RevocableMemory memory;
    private final SortedRuns runs;
    private final Consumer<Runnable> whenThereIsRoom;
    private final Sink out;
    private final List<Batch> held = new ArrayList<>();
    private BooleanSupplier mustPause = () -> false;
    private boolean sending;
    private long heldRows;
    private long heldBytes;
    private long heldTextBytes;

    /** Null until it holds as many rows as are wanted. */
    private Cutoff cutoff;

    public Sorter(Plan.Sort sort, MemoryBudget budget, Sink out) {
        this(sort, budget, null, out);
    }

    /** @param whenThereIsRoom runs the next step of a merge once the rows of the last have been taken; null for at once */
    public Sorter(Plan.Sort sort, MemoryBudget budget, Consumer<Runnable> whenThereIsRoom, Sink out) {
        this.out = out;
        this.whenThereIsRoom = whenThereIsRoom;
        keys = sort.keys();
        limit = sort.limit();
        memory = budget.revocable();
        runs = new SortedRuns(keys, limit, budget);
    }

    /** Has its batches end, where they can, between rows that differ in these columns, which must be its first keys. */
    public Sorter keepingTogether(List<Integer> columns) {
        runColumns = columns;
        return this;
    }

    /** Has even rows that fit in memory wait for room whenever this holds. The steps above may make them far longer. */
    public Sorter pausingIf(BooleanSupplier condition) {
        mustPause = condition;
        return this;
    }

    @Override
    public void accept(Batch batch) {
        if (limit == 0) {
            return;
        }
        hold(cutoff == null ? batch : cutoff.contenders(batch));
        if (heldRows - limit >= Math.max(limit, MIN_SURPLUS)) {
            Batch all = takeAll();
            Batch best = all.gather(RowOrder.of(all, keys, (int) limit), (int) limit);
            hold(best);
            if (!keys.isEmpty()) {
                cutoff = new Cutoff(keys, best);
            }
        }
        // Sorting takes as much again, and cannot stop halfway to ask for it.
        long sortingBytes = Math.max(heldBytes, heldRows * RowOrder.BYTES_PER_ROW);
        if (!memory.tryResize(heldBytes + sortingBytes + 3 * Math.max(0, heldTextBytes - SMALL_TEXT_BYTES))) {
            spill();
        }
    }

    @Override
    public void finish() {
        if (runs.isEmpty()) {
            sending = true;
            send(sorted());
        } else {
            spill();
            send(runs.merge());
        }
    }

    /** See {@link dev.tideline.operators.Operator#peek}. */
    public Optional<List<Batch>> peek(int mostRows) {
        return !sending && runs.isEmpty() && heldRows <= mostRows ? Optional.of(List.copyOf(held)) : Optional.empty();
    }

    private void spill() {
        runs.add(this::sortHeld);
    }

    private void sortHeld(Consumer<Batch> run) {
        sorted().forEachRemaining(run);
        memory.resize(0);
    }

    /** Takes the rows that are held. Each batch is made only when it is asked for. */
    private Iterator<Batch> sorted() {
        if (heldRows == 0) {
            return Collections.emptyIterator();
        }
        Batch all = takeAll();
        int wanted = (int) Math.min(limit, all.size());
        int[] order = RowOrder.of(all, keys, wanted);
        return new Iterator<>() {
            private int to;

            @Override
            public boolean hasNext() {
                return to < wanted;
            }

            @Override
            public Batch next() {
                int from = to;
                to = wanted - from <= Batch.USUAL_ROWS ? wanted : startOfRun(all, order, from + Batch.USUAL_ROWS);
                return all.gather(Arrays.copyOfRange(order, from, to), to - from);
            }
        };
    }

    private void send(Iterator<Batch> sorted) {
        while (sorted.hasNext()) {
            out.accept(sorted.next());
            if (sorted.hasNext() && mustPause.getAsBoolean()) {
                whenThereIsRoom.accept(() -> send(sorted));
                return;
            }
        }
        memory.resize(0);
        out.finish();
    }

    /** Where the run of rows at this place begins, unless that is over half a batch earlier. */
    private int startOfRun(Batch all, int[] order, int place) {
        int before = place - Batch.USUAL_ROWS / 2;
        if (!Changes.differ(runColumns, all, order[before], all, order[place])) {
            return place;
        }
        int start = place;
        while (start - before > 1) {
            int middle = before + start >>> 1;
            if (Changes.differ(runColumns, all, order[middle], all, order[place])) {
                before = middle;
            } else {
                start = middle;
            }
        }
        return start;
    }

    private void send(RunMerger merger) {
        while (merger.step(out::accept)) {
            if (whenThereIsRoom != null) {
                whenThereIsRoom.accept(() -> send(merger));
                return;
            }
        }
        runs.close();
        out.finish();
    }

    private void hold(Batch batch) {
        if (batch.size() > 0) {
            held.add(batch);
            heldRows += batch.size();
            heldBytes += Batches.bytes(batch);
            heldTextBytes += Batches.textBytes(batch);
        }
    }

    private Batch takeAll() {
        if (heldRows > Integer.MAX_VALUE / 2) {
            throw Room.exhausted();
        }
        Batch all = Batches.concatenate(held);
        held.clear();
        heldRows = 0;
        heldBytes = 0;
        heldTextBytes = 0;
        return all;
    }
}
