package dev.tideline.operators.join;

import dev.tideline.columns.Batch;

/** What an input has shown so far, whether or not its rows were kept. NOT IN depends on both facts. */
final class Sightings {
    private final JoinShape.Input input;
    private boolean anyRow;
    private boolean anyNullKey;

    Sightings(JoinShape.Input input) {
        this.input = input;
    }

    void note(Batch batch) {
        anyRow |= batch.size() > 0;
        for (int column : input.strictKeys()) {
            boolean[] nulls = batch.column(column).nulls();
            for (int row = 0; nulls != null && !anyNullKey && row < batch.size(); row++) {
                anyNullKey = nulls[row];
            }
        }
    }

    void include(Sightings earlier) {
        anyRow |= earlier.anyRow;
        anyNullKey |= earlier.anyNullKey;
    }

    JoinShape.Input input() {
        return input;
    }

    boolean anyRow() {
        return anyRow;
    }

    boolean anyNullKey() {
        return anyNullKey;
    }
}
