package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.JoinKind;
import java.util.ArrayList;
import java.util.List;

/** Puts a join's rows into their final form. */
record JoinOutput(JoinShape shape, Sink sink) {
    void rows(Batch batch) {
        if (batch.size() > 0) {
            sink.accept(batch);
            Cancellation.checkBetweenBatches();
        }
    }

    /** Emits rows that match nothing in the other input, which is complete. */
    void unmatched(Batch batch, Sightings other) {
        if (batch.size() == 0) {
            return;
        }
        if (shape.kind().keepsRightColumns()) {
            List<Vector> nulls = new ArrayList<>();
            for (Type type : other.input().types()) {
                nulls.add(Batches.nulls(type, batch.size()));
            }
            rows(pair(batch.size(), other.input(), nulls, batch.columns()));
        } else if (shape.kind() == JoinKind.ANTI || !other.anyRow()) {
            rows(batch);
        } else if (!other.anyNullKey()) {
            // NOT IN is unknown, and so not true, if either side of any comparison is NULL.
            boolean[] nulls = batch.column(shape.left().keys().getFirst()).nulls();
            rows(nulls == null ? batch : where(batch, nulls, false));
        }
    }

    /** One input's columns beside the other's, left first. */
    static Batch pair(int count, JoinShape.Input input, List<Vector> own, List<Vector> others) {
        List<Vector> columns = new ArrayList<>(own.size() + others.size());
        columns.addAll(input.isLeft() ? own : others);
        columns.addAll(input.isLeft() ? others : own);
        return new Batch(count, columns);
    }

    static Batch where(Batch batch, boolean[] flags, boolean wanted) {
        int[] rows = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += flags[row] == wanted ? 1 : 0;
        }
        return count == rows.length ? batch : batch.gather(rows, count);
    }
}
