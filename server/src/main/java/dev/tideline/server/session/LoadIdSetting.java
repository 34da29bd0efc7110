package dev.tideline.server.session;

import dev.tideline.catalog.state.LoadClaim;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.storage.WriteSet;
import dev.tideline.storage.stream.WriterPace;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Which {@link LoadId} a session's transaction commits under. Unlike other settings, a plain SET survives a ROLLBACK,
 * since a write that lost its id would be saved again. Only the session's thread uses it.
 */
final class LoadIdSetting {
    /** What a ROLLBACK TO brings back. */
    record Saved(@Nullable LoadId local, @Nullable LoadId writtenUnder, boolean needsWrite) {}

    private LoadId ofSession = new LoadId("");

    /** From a SET LOCAL to the end of its transaction. */
    private @Nullable LoadId local;

    /** The transaction keeps the id that it has written under, though a RESET or another SET may come before its commit. */
    private @Nullable LoadId writtenUnder;

    /** The session's id before such a RESET. It comes back if the transaction fails, for its repeat. */
    private @Nullable LoadId beforeReset;

    /** Whether the transaction has done more than read, write or CREATE. The id may be set until its commit. */
    private boolean needsWrite;

    private boolean hasWritten;

    String text() {
        return inForce().text();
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

    /** @param alone whether the statement is its whole transaction, and so commits as it ends */
    void beforeChange(ChangeKind kind, BooleanSupplier alone) {
        LoadId id = inForce();
        id.requireUnblocked();
        needsWrite |= kind == ChangeKind.OTHER;
        if (!id.isSet() || kind == ChangeKind.CREATE) {
            return;
        }
        if (kind == ChangeKind.OTHER && alone.getAsBoolean()) {
            throw id.lacksWrite();
        }
        if (writtenUnder != null && !hasWrittenUnder(id)) {
            throw new SqlException(
                    SqlState.ACTIVE_TRANSACTION,
                    "A transaction has one tideline.load_id, and this one has written under another. COMMIT between them.");
        }
        writtenUnder = id;
    }

    /** The transaction has written to a lasting table. It is a try, whatever becomes of the rows. */
    void noteWrite() {
        hasWritten = true;
    }

    /** Whether the transaction's commit must be refused unless it writes, even if it has found nothing to change. */
    boolean needsWrite() {
        return needsWrite && ofTransaction().isSet();
    }

    Outcome commit(WriteSet changes, long user, WriterPace pace) {
        LoadId id = ofTransaction();
        id.requireUnblocked();
        Optional<LoadClaim> claim = id.isSet() ? changes.claim(id.text(), user) : Optional.empty();
        if (claim.isEmpty() && needsWrite()) {
            throw id.lacksWrite();
        }
        Outcome outcome = changes.tryCommit(claim, pace);
        claim.ifPresent(_ -> id.hear(outcome));
        return outcome;
    }

    /** The id that the transaction would commit under now; empty for none. */
    String ofCommit() {
        return ofTransaction().text();
    }

    /** Call between transactions. */
    Optional<String> taken() {
        return ofSession.taken();
    }

    /** For a session that has come from another node, where its id was taken. */
    void markTaken() {
        ofSession.markTaken();
    }

    LoadIdStage stage() {
        return ofTransaction().stage();
    }

    /** Takes what has become of the transaction's id on another node. */
    void adopt(LoadIdStage stage) {
        ofTransaction().adopt(stage);
    }

    /** The client is being told 40003. */
    void noteDoubt() {
        ofSession.noteDoubt();
    }

    /** @param hasFailed whether it had an error that no ROLLBACK TO undid */
    void endTransaction(boolean committed, boolean hasFailed) {
        if (!committed && beforeReset != null) {
            ofSession = beforeReset;
        }
        if (hasWritten || hasFailed) {
            ofTransaction().endTry();
        }
        local = null;
        writtenUnder = null;
        beforeReset = null;
        needsWrite = false;
        hasWritten = false;
    }

    Saved save() {
        return new Saved(local, writtenUnder, needsWrite);
    }

    void restore(Saved saved) {
        local = saved.local();
        writtenUnder = saved.writtenUnder();
        needsWrite = saved.needsWrite();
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
