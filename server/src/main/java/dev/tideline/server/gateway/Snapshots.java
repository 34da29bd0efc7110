package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Rights;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.storage.PinnedSnapshot;
import dev.tideline.storage.Storage;
import dev.tideline.storage.WriteSet;
import java.time.Instant;

/** A transaction's isolation: a new snapshot for each statement, or under REPEATABLE READ the first statement's for all. */
final class Snapshots implements AutoCloseable {
    private final Catalog catalog;
    private final Storage storage;
    private final WriteSet changes;
    private final Instant now;
    private PinnedSnapshot repeated;

    Snapshots(Catalog catalog, Storage storage, WriteSet changes, Instant now) {
        this.now = now;
        this.catalog = catalog;
        this.storage = storage;
        this.changes = changes;
    }

    /** @param rights what the statement needs. Whatever snapshot is taken for it must grant them. */
    StatementSnapshot next(Caller caller, Rights rights) {
        // As in PostgreSQL, even SELECT 1 fixes it.
        if (repeated == null && caller.settings().repeatableRead()) {
            repeated = StatementSnapshot.pin(storage, caller.interruption(), rights);
        }
        return new StatementSnapshot(
                catalog, storage, changes, repeated == null ? null : repeated.state(), now, caller, rights);
    }

    @Override
    public void close() {
        if (repeated != null) {
            repeated.close();
        }
    }
}
