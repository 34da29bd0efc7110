package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;

/**
 * A sort that sends on the rows that precede everything in the unmerged segments. If too many rows are kept
 * waiting, the order of the scan is no help, and they and all the rest go to an ordinary sort.
 */
final class SortedPrefix implements Sink {
    private final Layout layout;
    private final Plan.Sort sort;
    private final ResumingSort out;
    private final WaitingRows waiting;
    private Expression certain = Expression.FALSE;
    private long rowsWanted;
    private Sink rest;

    SortedPrefix(Layout layout, Plan.Sort sort, ResumingSort out) {
        this.layout = layout;
        this.sort = sort;
        this.out = out;
        this.waiting = new WaitingRows(layout.query.budget());
        this.rowsWanted = sort.limit();
    }

    @Override
    public void accept(Batch batch) {
        if (rest != null) {
            rest.accept(batch);
            return;
        }
        waiting.add(batch);
        if (layout.surprises.isTooMuch(waiting.bytes())) {
            handOver();
        }
    }

    Expression firstKey() {
        return Expressions.references(sort.columns()).get(sort.keys().getFirst().column());
    }

    /** @param leading a condition met only by rows that precede all the others, and that have all been accepted */
    void release(Expression leading) {
        if (rest == null && !leading.equals(certain)) {
            certain = leading;
            Sorter prefix = new Sorter(remaining(), layout.query.budget(), Sink.of(this::send, () -> {}));
            waiting.take(certain, prefix::accept);
            prefix.finish();
        }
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
        waiting.take(Expression.TRUE, rest::accept);
    }

    private Plan.Sort remaining() {
        return new Plan.Sort(sort.input(), sort.keys(), rowsWanted);
    }

    private void send(Batch sorted) {
        rowsWanted -= sorted.size();
        out.accept(sorted);
    }
}
