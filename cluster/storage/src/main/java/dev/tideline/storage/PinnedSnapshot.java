package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.table.Snapshot;

/** A snapshot whose files no node deletes until it is closed. It may be closed twice, on any thread. */
public final class PinnedSnapshot implements AutoCloseable {
    private final CatalogState state;
    private final Runnable release;

    PinnedSnapshot(CatalogState state, Runnable release) {
        this.state = state;
        this.release = release;
    }

    public Snapshot snapshot() {
        return state.snapshot();
    }

    /** The whole catalog, as of the same commit as the tables. */
    public CatalogState state() {
        return state;
    }

    @Override
    public void close() {
        release.run();
    }
}
