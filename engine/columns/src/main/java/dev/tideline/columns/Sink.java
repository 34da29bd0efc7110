package dev.tideline.columns;

import java.util.function.Consumer;

/** Where rows are pushed. Every row is certain: none is ever taken back. One thread at a time. */
public interface Sink {
    void accept(Batch batch);

    /** No more rows will come. Called exactly once, and only if the input is complete. */
    void finish();

    /** If not, the arrays of a batch may be overwritten as soon as {@link #accept} has returned. */
    default boolean keepsBatches() {
        return true;
    }

    /** The same sink, with the caller's promise that neither it nor any after it holds on to a batch's arrays. */
    static Sink keepingNothing(Sink sink) {
        return new Sink() {
            @Override
            public void accept(Batch batch) {
                sink.accept(batch);
            }

            @Override
            public void finish() {
                sink.finish();
            }

            @Override
            public boolean keepsBatches() {
                return false;
            }
        };
    }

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
