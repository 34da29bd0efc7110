package dev.tideline.columns;

/** Where rows are pushed. Every row is certain: none is ever taken back. One thread at a time. */
public interface Sink {
    void accept(Batch batch);

    /** No more rows will come. Called exactly once, and only if the input is complete. */
    void finish();
}
