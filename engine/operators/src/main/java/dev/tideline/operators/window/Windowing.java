package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.sort.Changes;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Plan;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Window functions. It sorts its input, and works out each call for a few whole partitions at a time. A partition that
 * does not fit in memory becomes a {@link LargePartition}.
 */
public final class Windowing implements Sink {
    /** Partition and peer boundaries, and the two edges of one frame. */
    private static final int BYTES_PER_ROW = 24;

    /** For each call, its results and the states of its segment tree. */
    private static final int BYTES_PER_CALL = 32;

    private final Plan.Window window;
    private final WantedRows wanted;
    private final MemoryBudget budget;
    private final RevocableMemory memory;
    private final Sink out;

    /** Where its input goes: to a sorter, unless it is in order already. */
    private final Sink in;

    /** Sorted rows that begin with the first of a partition. Empty while there is a large one. */
    private final List<Batch> held = new ArrayList<>();

    private long neededBytes;
    private LargePartition large;

    /** The latest sorted batch. It waits for the next, which shows whether its last partition goes on. */
    private Batch latest;

    /** Whether a partition is open, and goes on in the latest batch. */
    private boolean continues;

    /** How many sorted rows came before those that are held, or before the large partition. */
    private long done;

    public Windowing(Plan.Window window, MemoryBudget budget, Sink out) {
        this(window, WantedRows.WHOLE, budget, out);
    }

    Windowing(Plan.Window window, WantedRows wanted, MemoryBudget budget, Sink out) {
        this(window, wanted, false, budget, out);
    }

    private Windowing(Plan.Window window, WantedRows wanted, boolean inOrder, MemoryBudget budget, Sink out) {
        this.window = window;
        this.wanted = wanted;
        this.budget = budget;
        this.memory = budget.revocable();
        this.out = out;
        Sink sorted = Sink.of(this::take, () -> {});
        Plan.Sort sort = new Plan.Sort(window.input(), window.sortKeys(), Plan.Sort.ALL);
        // OVER () takes its rows as they come, and a sort that has spilled does not keep ties in that order.
        in = inOrder || sort.keys().isEmpty()
                ? sorted
                : new Sorter(sort, budget, sorted).keepingTogether(window.partition());
    }

    /** For rows that come with each partition's together, and in order. */
    public static Windowing ofSorted(Plan.Window window, MemoryBudget budget, Sink out) {
        return new Windowing(window, WantedRows.WHOLE, true, budget, out);
    }

    @Override
    public void accept(Batch batch) {
        in.accept(batch);
    }

    @Override
    public void finish() {
        in.finish();
        if (latest != null) {
            work(latest, false);
        }
        out.finish();
    }

    private void take(Batch sorted) {
        if (sorted.size() == 0) {
            return;
        }
        if (latest != null) {
            boolean goesOn = !differ(latest, latest.size() - 1, sorted, 0);
            work(latest, goesOn);
            continues = goesOn;
        }
        latest = sorted;
    }

    /** Gives the rows of the partitions that end in this batch, and keeps those of one that goes on. */
    private void work(Batch sorted, boolean goesOn) {
        int size = sorted.size();
        int firstEnd = 0;
        if (continues && (large != null || goesOn && !differ(sorted, 0, sorted, size - 1))) {
            firstEnd = endOfPartition(sorted, 0);
            keep(Batches.slice(sorted, 0, firstEnd));
            if (firstEnd == size && goesOn) {
                return;
            }
            emit();
        }
        int lastStart = size;
        while (goesOn && lastStart > firstEnd && !differ(sorted, lastStart - 1, sorted, size - 1)) {
            lastStart--;
        }
        hold(Batches.slice(sorted, firstEnd, lastStart - firstEnd));
        emit();
        if (goesOn) {
            keep(Batches.slice(sorted, lastStart, size - lastStart));
        }
    }

    private int endOfPartition(Batch sorted, int row) {
        if (!differ(sorted, row, sorted, sorted.size() - 1)) {
            return sorted.size();
        }
        int end = row + 1;
        while (!differ(sorted, row, sorted, end)) {
            end++;
        }
        return end;
    }

    private boolean differ(Batch left, int leftRow, Batch right, int rightRow) {
        return Changes.differ(window.partition(), left, leftRow, right, rightRow);
    }

    /** Adds rows to the one partition that is open. */
    private void keep(Batch rows) {
        if (large != null) {
            large.add(rows);
            return;
        }
        hold(rows);
        if (!memory.tryResize(neededBytes)) {
            large = new LargePartition(window, wanted.after(done), held.getFirst(), budget);
            held.forEach(large::add);
            forgetHeld();
        }
    }

    private void hold(Batch rows) {
        if (rows.size() > 0) {
            held.add(rows);
            neededBytes += 2 * Batches.bytes(rows)
                    + rows.size()
                            * (BYTES_PER_ROW
                                    + (long) BYTES_PER_CALL * window.calls().size());
        }
    }

    private void emit() {
        if (large != null) {
            done += large.size();
            large.finish(out::accept);
            large = null;
        } else if (!held.isEmpty()) {
            Batch rows = Batches.concatenate(held);
            held.clear();
            Batch all = compute(rows, wanted.after(done));
            done += rows.size();
            // The usual batch here is a little over the usual size, and cutting off that little would cost a copy.
            for (int from = 0, count; from < all.size(); from += count) {
                count = all.size() - from < 2 * Batch.USUAL_ROWS ? all.size() - from : Batch.USUAL_ROWS;
                out.accept(Batches.slice(all, from, count));
            }
            forgetHeld();
        }
    }

    private void forgetHeld() {
        held.clear();
        neededBytes = 0;
        memory.resize(0);
    }

    private Batch compute(Batch rows, WantedRows here) {
        int from = Math.clamp(here.from(), 0, rows.size());
        int to = Math.clamp(here.to(), from, rows.size());
        if (from == to) {
            return Batches.slice(rows, 0, 0);
        }
        UnaryOperator<long[]> cut = edges -> to - from == edges.length ? edges : Arrays.copyOfRange(edges, from, to);
        Partitions partitions = new Partitions(rows, window.partition(), window.order());
        List<Vector> columns =
                new ArrayList<>(Batches.slice(rows, from, to - from).columns());
        for (WindowCall call : window.calls()) {
            Cancellation.check();
            columns.add(
                    switch (call) {
                        case WindowCall.Position position ->
                            new LongVector(cut.apply(partitions.number(position.kind())), null, to - from);
                        case WindowCall.Pick pick ->
                            Picks.from(
                                    rows,
                                    pick,
                                    cut.apply(partitions.starts(pick.frame())),
                                    cut.apply(partitions.ends(pick.frame())));
                        case WindowCall.Total total
                        when total.frame().exclusion() != Frame.Exclusion.NO_OTHERS -> {
                            Frame hole = Holes.frameOf(total.frame());
                            yield new SegmentTree(
                                            total.call(),
                                            window.input().types(),
                                            PagedRows.of(rows),
                                            here.gapsOf(total),
                                            this::grown)
                                    .totals(
                                            cut.apply(partitions.starts(total.frame())),
                                            cut.apply(partitions.ends(total.frame())),
                                            new Holes(
                                                    cut.apply(partitions.starts(hole)),
                                                    cut.apply(partitions.ends(hole)),
                                                    from,
                                                    total.frame().exclusion() == Frame.Exclusion.TIES));
                        }
                        case WindowCall.Total total ->
                            totals(
                                    total.call(),
                                    rows,
                                    here.gapsOf(total),
                                    cut.apply(partitions.starts(total.frame())),
                                    cut.apply(partitions.ends(total.frame())));
                    });
        }
        return new Batch(to - from, columns);
    }

    private Vector totals(AggregateCall call, Batch rows, List<WantedRows.Gap> gaps, long[] starts, long[] ends) {
        List<Type> types = window.input().types();
        return PrefixSums.totals(call, types, rows, gaps, starts, ends)
                .orElseGet(
                        () -> new SegmentTree(call, types, PagedRows.of(rows), gaps, this::grown).totals(starts, ends));
    }

    private void grown(long treeBytes) {
        memory.resize(neededBytes + treeBytes);
    }
}
