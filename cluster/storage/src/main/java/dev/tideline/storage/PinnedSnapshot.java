package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.table.Snapshot;
import java.util.Map;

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

    /** As of the same commit as the tables. */
    public Map<String, StoredView> views() {
        return state.views();
    }

    @Override
    public void close() {
        release.run();
    }
}
