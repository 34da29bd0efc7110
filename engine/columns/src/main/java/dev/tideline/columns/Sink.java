package dev.tideline.columns;

import java.util.function.Consumer;

/** Where rows are pushed. Every row is certain: none is ever taken back. One thread at a time. */
public interface Sink {
    void accept(Batch batch);

    /** No more rows will come. Called exactly once, and only if the input is complete. */
    void finish();

    static Sink of(Consumer<Batch> onBatch, Runnable onFinish) {
        return new Sink() {
            @Override
            public void accept(Batch batch) {
                onBatch.accept(batch);
            }

            @Override
            public void finish() {
                onFinish.run();
            }
        };
    }
}
