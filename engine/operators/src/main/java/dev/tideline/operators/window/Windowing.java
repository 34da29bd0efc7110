package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.operators.state.Reservation;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;

/** Window functions: sorts all its input, then works out each call for all partitions at once. */
public final class Windowing implements Sink {
    /** Partition and peer boundaries, and the two edges of one frame. */
    private static final int BYTES_PER_ROW = 24;

    private final Plan.Window window;
    private final Reservation memory;
    private final Sink out;
    private final Sink sorter;
    private final List<Batch> sorted = new ArrayList<>();

    public Windowing(Plan.Window window, MemoryBudget budget, Sink out) {
        this.window = window;
        this.memory = new Reservation(budget);
        this.out = out;
        List<SortKey> keys = new ArrayList<>();
        window.partition().forEach(column -> keys.add(new SortKey(column, false, false)));
        keys.addAll(window.order());
        window.tieBreakers().forEach(column -> keys.add(new SortKey(column, false, false)));
        sorter = new Sorter(new Plan.Sort(window.input(), keys, Plan.Sort.ALL), budget, Sink.of(sorted::add, () -> {}));
    }

    @Override
    public void accept(Batch batch) {
        sorter.accept(batch);
    }

    @Override
    public void finish() {
        sorter.finish();
        if (!sorted.isEmpty()) {
            Batch all = compute();
            for (int from = 0; from < all.size(); from += Batch.USUAL_ROWS) {
                out.accept(Batches.slice(all, from, Math.min(Batch.USUAL_ROWS, all.size() - from)));
            }
        }
        memory.resize(0);
        out.finish();
    }

    private Batch compute() {
        long inputBytes = sorted.stream().mapToLong(Batches::bytes).sum();
        memory.resize(2 * inputBytes);
        Batch rows = Batches.concatenate(sorted);
        sorted.clear();
        long heldBytes = inputBytes
                + rows.size()
                        * (BYTES_PER_ROW + 2L * Long.BYTES * window.calls().size());
        memory.resize(heldBytes);
        Partitions partitions = new Partitions(rows, window.partition(), window.order());
        List<Vector> columns = new ArrayList<>(rows.columns());
        for (WindowCall call : window.calls()) {
            columns.add(
                    switch (call) {
                        case WindowCall.Position position -> partitions.number(position.kind());
                        case WindowCall.Pick pick -> pick(pick, rows, partitions);
                        case WindowCall.Total total ->
                            new SegmentTree(total.call(), window.input().types(), rows, bytes -> {
                                        memory.throwIfAbandoned();
                                        memory.resize(heldBytes + bytes);
                                    })
                                    .totals(partitions.starts(total.frame()), partitions.ends(total.frame()));
                    });
        }
        return new Batch(rows.size(), columns);
    }

    private static Vector pick(WindowCall.Pick pick, Batch rows, Partitions partitions) {
        int[] starts = partitions.starts(pick.frame());
        int[] ends = partitions.ends(pick.frame());
        VectorBuilder picked = new VectorBuilder(pick.result().type());
        for (int row = 0; row < rows.size(); row++) {
            long index = pick.index() == WindowCall.Pick.LAST ? ends[row] - starts[row] - 1 : pick.index();
            if (index >= 0 && index < ends[row] - starts[row]) {
                picked.add(rows.column(pick.column()), starts[row] + (int) index);
            } else {
                picked.addNull();
            }
        }
        return picked.build();
    }
}
