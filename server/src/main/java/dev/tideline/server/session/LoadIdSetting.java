package dev.tideline.server.session;

import dev.tideline.catalog.state.Load;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.storage.WriteSet;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Which {@link LoadId} a session's transaction commits under. Unlike other settings, a plain SET survives a ROLLBACK,
 * since a write that lost its id would be saved again. Only the session's thread uses it.
 */
final class LoadIdSetting {
    /** What a ROLLBACK TO brings back. */
    record Saved(@Nullable LoadId local, @Nullable LoadId writtenUnder) {}

    private LoadId ofSession = new LoadId("");

    /** From a SET LOCAL to the end of its transaction. */
    private @Nullable LoadId local;

    /** The transaction keeps the id that it has written under, though a RESET or another SET may come before its commit. */
    private @Nullable LoadId writtenUnder;

    /** The session's id before such a RESET. It comes back if the transaction fails, for its repeat. */
    private @Nullable LoadId beforeReset;

    private boolean isTry;

    String text() {
        return inForce().text();
    }

    Optional<String> textOfTransaction() {
        return Optional.of(ofTransaction()).filter(LoadId::isSet).map(LoadId::text);
    }

    /** @param text empty for a RESET */
    void set(String text, boolean isLocal) {
        LoadId id = new LoadId(text);
        if (isLocal) {
            local = id;
        } else {
            if (id.isSet()) {
                beforeReset = null;
            } else if (hasWrittenUnder(ofSession)) {
                beforeReset = ofSession;
            }
            ofSession = id;
            local = null;
        }
    }

    /** Call before a statement that may write rows. */
    void beforeRows() {
        LoadId id = inForce();
        if (!id.isSet()) {
            return;
        }
        id.requireUnspent();
        if (writtenUnder != null && !hasWrittenUnder(id)) {
            throw new SqlException(
                    SqlState.ACTIVE_TRANSACTION,
                    "A transaction has one tideline.load_id, and this one has written under another. COMMIT between them.");
        }
        writtenUnder = id;
    }

    /** The transaction has had an error, or has written rows. */
    void countAsTry() {
        isTry = true;
    }

    Outcome commit(WriteSet changes, long user) {
        LoadId id = ofTransaction();
        Map<String, RowChecksum> rows = changes.checksums();
        Load.Removals removals = new Load.Removals(changes.removedNames(), changes.hasSources());
        // With no rows it takes no id, but it must not drop what an earlier try saved, or what has come since.
        if (!id.isSet()
                || (rows.isEmpty()
                        && !changes.defines()
                        && !changes.hasWritten()
                        && removals.names().isEmpty())) {
            return changes.commit();
        }
        Outcome outcome = id.commit(user, rows, removals, changes::commit);
        return rows.isEmpty() ? outcome : id.answer(rows, outcome);
    }

    LoadIdState state() {
        return ofTransaction().state();
    }

    /** Takes what has become of the transaction's id on another node. */
    void adopt(LoadIdState state) {
        ofTransaction().adopt(state);
    }

    /** Another node was committing these rows, and has not said how that ended. */
    void leaveInDoubt(Map<String, RowChecksum> rows, Outcome.Unknown outcome) {
        if (ofTransaction().isSet() && !rows.isEmpty()) {
            ofTransaction().answer(rows, outcome);
        }
    }

    void endTransaction(boolean committed) {
        if (!committed && beforeReset != null) {
            ofSession = beforeReset;
        }
        if (isTry) {
            ofTransaction().endTry();
        }
        local = null;
        writtenUnder = null;
        beforeReset = null;
        isTry = false;
    }

    Saved save() {
        return new Saved(local, writtenUnder);
    }

    void restore(Saved saved) {
        local = saved.local();
        writtenUnder = saved.writtenUnder();
    }

    private LoadId inForce() {
        return local != null ? local : ofSession;
    }

    private LoadId ofTransaction() {
        return writtenUnder == null || hasWrittenUnder(inForce()) ? inForce() : writtenUnder;
    }

    /** By its text, since a client may SET the same id before each statement. */
    private boolean hasWrittenUnder(LoadId id) {
        return writtenUnder != null && writtenUnder.text().equals(id.text());
    }
}
