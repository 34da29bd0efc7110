package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Rights;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.TableStatistics;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.storage.PinnedSnapshot;
import dev.tideline.storage.Storage;
import dev.tideline.storage.WriteSet;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** A transaction's isolation: a new snapshot for each statement, or under REPEATABLE READ the first statement's for all. */
final class Snapshots implements AutoCloseable {
    private static final long A_MOMENT_NANOS = 5_000_000;

    private final Catalog catalog;
    private final Storage storage;
    private final WriteSet changes;
    private final Instant now;
    private final HeldCatalogs held;
    private final Map<Long, TableStatistics> listings = new HashMap<>();

    private long takenAtNanos = System.nanoTime() - A_MOMENT_NANOS;

    /** A time before the last snapshot was asked for. */
    private long askedAtNanos = takenAtNanos;

    private BiConsumer<Set<String>, StatementSnapshot> beforeReading = (_, _) -> {};
    private PinnedSnapshot repeated;
    private HeldCatalogs.Hold repeatedHold = HeldCatalogs.Hold.NONE;

    Snapshots(Catalog catalog, Storage storage, HeldCatalogs held, WriteSet changes, Instant now) {
        this.held = held;
        this.now = now;
        this.catalog = catalog;
        this.storage = storage;
        this.changes = changes;
    }

    /** The check is given the names of the tables that a statement is about to read, and its snapshot. */
    void beforeReading(BiConsumer<Set<String>, StatementSnapshot> check) {
        beforeReading = check;
    }

    WriteSet changes() {
        return changes;
    }

    /** @param rights what the statement needs. Whatever snapshot is taken for it must grant them. */
    StatementSnapshot next(Caller caller, Rights rights) {
        return on(nextBasis(caller, rights), caller, rights);
    }

    /** A new one, even under REPEATABLE READ. */
    StatementSnapshot latest(Caller caller, Rights rights) {
        return new StatementSnapshot(
                catalog,
                storage,
                changes,
                null,
                ReadBasis.fresh(now, now),
                caller,
                rights,
                false,
                state -> held.hold(rights.id(), state));
    }

    /** It names a version only under REPEATABLE READ. */
    ReadBasis nextBasis(Caller caller, Rights rights) {
        // As in PostgreSQL, even SELECT 1 fixes it.
        if (repeated == null && caller.settings().repeatableRead()) {
            PinnedSnapshot first = StatementSnapshot.pin(storage, caller.interruption(), rights);
            try {
                repeatedHold = held.hold(caller.login().id(), first.state());
            } catch (SqlException noRoom) {
                first.close();
                throw noRoom;
            }
            repeated = first;
        }
        if (repeated != null) {
            storage.requireRecent(repeated.state().version());
        }
        ReadBasis basis = ReadBasis.fresh(now, caller.interruption().statementStart());
        return repeated == null ? basis : basis.at(repeated.state().version());
    }

    /** @param basis from {@link #nextBasis} */
    StatementSnapshot on(ReadBasis basis, Caller caller, Rights rights) {
        long startNanos = System.nanoTime();
        return new StatementSnapshot(
                        catalog,
                        storage,
                        changes,
                        repeated == null ? null : repeated.state(),
                        basis,
                        caller,
                        rights,
                        startNanos - takenAtNanos < A_MOMENT_NANOS
                                && askedAtNanos - caller.client().lastHeardNanos() > 0,
                        state -> {
                            askedAtNanos = startNanos;
                            takenAtNanos = System.nanoTime();
                            return held.hold(caller.login().id(), state);
                        })
                .repeating(repeated == null ? null : listings)
                .checkedBy(beforeReading);
    }

    @Override
    public void close() {
        repeatedHold.close();
        if (repeated != null) {
            repeated.close();
        }
    }
}
