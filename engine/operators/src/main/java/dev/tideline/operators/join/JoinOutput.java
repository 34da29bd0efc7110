package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.JoinKind;
import java.util.ArrayList;
import java.util.List;

/** Puts a join's rows into their final form. */
final class JoinOutput {
    private final JoinShape shape;
    private final Sink sink;

    /** The NULLs that pad a row without a match, as many as the longest batch so far has needed. */
    private Batch padding;

    private JoinShape.Input padded;
    private int[] chosen = Room.NO_INTS;

    JoinOutput(JoinShape shape, Sink sink) {
        this.shape = shape;
        this.sink = sink;
    }

    JoinShape shape() {
        return shape;
    }

    Sink sink() {
        return sink;
    }

    /** Emits the rows that are flagged. */
    void rows(Batch batch, boolean[] flags) {
        try (Scratchpad scratchpad = Scratchpad.openFor(sink)) {
            chosen = Room.ensure(chosen, batch.size());
            rows(where(batch, flags, true, chosen, scratchpad));
        }
    }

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
            rows(pair(batch.size(), other.input(), nulls(other.input(), batch.size()), batch.columns()));
        } else if (shape.kind() == JoinKind.ANTI || !other.anyRow()) {
            rows(batch);
        } else if (!other.anyNullKey()) {
            // NOT IN is unknown, and so not true, if either side of any comparison is NULL.
            boolean[] nulls = batch.column(shape.left().keys().getFirst()).nulls();
            rows(nulls == null ? batch : where(batch, nulls, false));
        }
    }

    /** Likewise for those of a batch's rows that are not flagged. */
    void unmatched(Batch batch, boolean[] matched, Sightings other) {
        try (Scratchpad scratchpad = Scratchpad.openFor(sink)) {
            chosen = Room.ensure(chosen, batch.size());
            unmatched(where(batch, matched, false, chosen, scratchpad), other);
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
        return where(batch, flags, wanted, new int[batch.size()], Scratchpad.NONE);
    }

    /** @param rows room to list the rows */
    private static Batch where(Batch batch, boolean[] flags, boolean wanted, int[] rows, Scratchpad scratchpad) {
        int count = 0;
        for (int row = 0, size = batch.size(); row < size; row++) {
            rows[count] = row;
            count += flags[row] == wanted ? 1 : 0;
        }
        return count == batch.size() ? batch : scratchpad.gather(batch, rows, count);
    }

    private List<Vector> nulls(JoinShape.Input input, int count) {
        if (padded != input || padding.size() < count) {
            int size = Math.max(count, padded == input ? Math.min(2 * count, Batch.USUAL_ROWS) : 0);
            padded = input;
            padding = new Batch(
                    size,
                    input.types().stream()
                            .map(type -> Batches.nulls(type, size))
                            .toList());
        }
        List<Vector> nulls = new ArrayList<>();
        padding.columns().forEach(column -> nulls.add(Batches.first(column, count)));
        return nulls;
    }
}
