package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Sink;
import dev.tideline.plan.SortKey;
import java.util.List;

/** Passes on a batch's first row in some order, if it beats that of every batch before. */
public final class BestSoFar implements Sink {
    private final List<SortKey> keys;
    private final Sink out;
    private Batch best;

    public BestSoFar(List<SortKey> keys, Sink out) {
        this.keys = keys;
        this.out = out;
    }

    /** The first of all these rows, or nothing if there are none. */
    public static List<Batch> best(List<SortKey> keys, List<Batch> rows) {
        BestSoFar records = new BestSoFar(keys, Sink.of(_ -> {}, () -> {}));
        rows.forEach(records::accept);
        return records.best == null ? List.of() : List.of(records.best);
    }

    @Override
    public void accept(Batch batch) {
        if (batch.size() == 0) {
            return;
        }
        Batch first = first(best == null ? batch : Batches.concatenate(List.of(best, first(batch))));
        if (best == null || !sortedValues(first).equals(sortedValues(best))) {
            best = first;
            out.accept(first);
        }
    }

    @Override
    public void finish() {
        out.finish();
    }

    private Batch first(Batch batch) {
        return batch.gather(RowOrder.of(batch, keys, 1), 1);
    }

    private List<Object> sortedValues(Batch oneRow) {
        List<Object> row = oneRow.row(0);
        return keys.stream().map(key -> row.get(key.column())).toList();
    }
}
