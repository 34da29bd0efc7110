package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Sink;
import dev.tideline.columns.table.Segment;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.operators.state.Reservation;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Release;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A sort that sends on the rows that precede everything in the unmerged segments. If too many rows are kept
 * waiting, the order of the scan is no help, and they and all the rest go to an ordinary sort.
 */
final class SortedPrefix implements Sink {
    private final Layout layout;
    private final Plan.Sort sort;
    private final Frontier frontier;
    private final ResumingSort out;
    private final Reservation memory;
    private List<Batch> waiting = new ArrayList<>();
    private long waitingBytes;
    private long rowsWanted;
    private Sink rest;

    SortedPrefix(
            Layout layout, Plan.Sort sort, Release.ByBounds release, List<Segment> segmentOfUnit, ResumingSort out) {
        this.layout = layout;
        this.sort = sort;
        this.frontier = new Frontier(
                release.ordinals().getFirst(), sort.keys().getFirst().descending(), segmentOfUnit);
        this.out = out;
        this.memory = new Reservation(layout.query.budget());
        this.rowsWanted = sort.limit();
    }

    @Override
    public void accept(Batch batch) {
        if (rest != null) {
            rest.accept(batch);
            return;
        }
        keep(batch);
        if (layout.surprises.isTooMuch(waitingBytes)) {
            handOver();
        }
    }

    void merged(int[] units) {
        if (rest != null || !frontier.merged(units)) {
            return;
        }
        Sorter prefix = new Sorter(remaining(), layout.query.budget(), Sink.of(this::send, () -> {}));
        for (Batch batch : takeWaiting()) {
            // A tie could still be preceded, by a later key.
            IntPredicate certain = frontier.unbeaten(
                    (LongVector) batch.column(sort.keys().getFirst().column()), false);
            prefix.accept(where(batch, certain));
            keep(where(batch, certain.negate()));
        }
        prefix.finish();
    }

    @Override
    public void finish() {
        if (rest == null) {
            handOver();
        }
        rest.finish();
    }

    private void handOver() {
        rest = out.sorter(remaining());
        takeWaiting().forEach(rest::accept);
    }

    private Plan.Sort remaining() {
        return new Plan.Sort(sort.input(), sort.keys(), rowsWanted);
    }

    private void send(Batch sorted) {
        rowsWanted -= sorted.size();
        out.accept(sorted);
    }

    private void keep(Batch batch) {
        if (batch.size() > 0) {
            waiting.add(batch);
            memory.resize(waitingBytes += Batches.bytes(batch));
        }
    }

    private List<Batch> takeWaiting() {
        List<Batch> taken = waiting;
        waiting = new ArrayList<>();
        memory.resize(waitingBytes = 0);
        return taken;
    }

    private static Batch where(Batch batch, IntPredicate wanted) {
        int[] rows = IntStream.range(0, batch.size()).filter(wanted).toArray();
        return rows.length == batch.size() ? batch : batch.gather(rows, rows.length);
    }
}
