package dev.tideline.storage;

import dev.tideline.columns.table.Snapshot;

/** A snapshot whose files no node deletes until it is closed. It may be closed twice, on any thread. */
public final class PinnedSnapshot implements AutoCloseable {
    private final Snapshot snapshot;
    private final Runnable release;

    PinnedSnapshot(Snapshot snapshot, Runnable release) {
        this.snapshot = snapshot;
        this.release = release;
    }

    public Snapshot snapshot() {
        return snapshot;
    }

    @Override
    public void close() {
        release.run();
    }
}
