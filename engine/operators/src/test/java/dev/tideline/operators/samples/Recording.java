package dev.tideline.operators.samples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Keeps what an operator emits, and checks that it keeps the rules of a sink. */
public final class Recording implements Sink {
    private final List<Batch> batches = new ArrayList<>();
    private boolean finished;

    @Override
    public void accept(Batch batch) {
        assertThat(finished).as("finished before a batch").isFalse();
        assertThat(batch.size()).isPositive();
        batch.columns().forEach(column -> assertThat(column.size()).isEqualTo(batch.size()));
        batches.add(batch);
    }

    @Override
    public void finish() {
        assertThat(finished).as("finished twice").isFalse();
        finished = true;
    }

    public boolean finished() {
        return finished;
    }

    public List<Batch> batches() {
        return batches;
    }

    /** Read afresh each time, so that an operator that reuses an emitted array is found out. */
    public List<List<Object>> rows() {
        List<List<Object>> rows = new ArrayList<>();
        for (Batch batch : batches) {
            for (int row = 0; row < batch.size(); row++) {
                rows.add(batch.row(row));
            }
        }
        return rows;
    }

    public Map<List<Object>, Integer> bag() {
        return RandomRows.bag(rows());
    }
}
