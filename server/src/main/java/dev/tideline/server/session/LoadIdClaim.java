package dev.tideline.server.session;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;

/** One transaction's use of its session's load id. */
final class LoadIdClaim {
    /** A moment to roll back to. */
    record Saved(WriteDigest writes, LoadId claimed) {}

    private final Settings settings;
    private final Transaction transaction;
    private WriteDigest writes = WriteDigest.NONE;
    private LoadId claimed;
    private boolean whole;

    LoadIdClaim(Settings settings, Transaction transaction) {
        this.settings = settings;
        this.transaction = transaction;
    }

    /** @param takesId false for a CREATE or a DROP outside a block, which leaves the id to the load that follows */
    void beforeWrite(Request request, boolean takesId) {
        String latest = settings.loadId().text();
        if (claimed != null && !latest.isEmpty() && !latest.equals(claimed.text())) {
            throw new SqlException(
                    SqlState.ACTIVE_TRANSACTION,
                    "A transaction has one tideline.load_id, and this one has written under another. COMMIT between them.");
        }
        writes = writes.plus(request);
        claim(takesId);
    }

    void dataEnded(long checksum) {
        writes = writes.plusData(checksum);
        claim(false);
    }

    /** @param takesId as for a write. The id may have been set after the last. */
    void beforeCommit(boolean takesId) {
        whole = true;
        claim(takesId && writes.statements() > 0);
    }

    /** The id lasts until a transaction under it succeeds, so a client may simply repeat one that failed. */
    void committed() {
        if (claimed != null && claimed.text().equals(settings.loadId().text())) {
            settings.set(Setting.LOAD_ID, "", false);
        }
    }

    /** Call once the settings are rolled back. An id that was set inside the transaction is kept for its repeat too. */
    void failed(SqlState why) {
        if (claimed != null && claimed.failed(writes, whole, why)) {
            settings.keep(claimed);
        }
    }

    Saved save() {
        return new Saved(writes, claimed);
    }

    void restore(Saved saved) {
        writes = saved.writes();
        claimed = saved.claimed();
    }

    private void claim(boolean takesId) {
        LoadId id = claimed != null ? claimed : settings.loadId();
        if (id.serves(writes)) {
            id.requireRepeat(writes, whole && (takesId || claimed != null));
            if (takesId && claimed == null) {
                claimed = id;
                transaction.setLoadId(id.text());
            }
        }
    }
}
