package dev.tideline.storage;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.PastPoint;
import dev.tideline.storage.cluster.Pins;

/** Finds and pins the snapshot that an AS OF names. */
record PastSnapshots(Catalog catalog, Pins pins) {
    /** The leader's clock may be so many naps behind the gateway's. */
    private static final int MOST_NAPS = 20;

    private static final long NAP_MILLIS = 100;

    PinnedSnapshot pin(PastPoint point) {
        // It holds all that the window does, until the version is known.
        Pins.Pin pin = pins.pin(0);
        PinnedSnapshot pinned = null;
        try {
            CatalogState then = find(point);
            pin.raiseTo(then.version());
            pinned = new PinnedSnapshot(then, pin::release);
            return pinned;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The statement was cancelled.", interrupted);
        } finally {
            if (pinned == null) {
                pin.release();
            }
        }
    }

    /** A time names one version for good only once a later entry is logged. A read that moves to another node counts on that. */
    private CatalogState find(PastPoint point) throws InterruptedException {
        for (int naps = 0; naps <= MOST_NAPS; naps++) {
            CatalogState now = catalog.read();
            if (point instanceof PastPoint.AtCommit(long commit) && commit >= now.version()) {
                if (commit > now.version()) {
                    throw new SqlException(
                            SqlState.INVALID_PARAMETER,
                            "there is no commit %d yet. The latest is %d.".formatted(commit, now.version()));
                }
                return now;
            }
            if (now.oldestKept() > now.version()) {
                throw new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "that snapshot is no longer kept. An admin can ALTER SYSTEM SET keep_history, to keep later ones.");
            }
            CatalogState then = catalog.earlier(point, now.version())
                    .filter(found -> found.version() >= now.oldestKept())
                    .orElseThrow(() -> new SqlException(
                            SqlState.SNAPSHOT_TOO_OLD,
                            "that snapshot is no longer kept, or no node that is up has it. keep_history goes back to commit "
                                    + now.oldestKept() + "."));
            if (then.version() < now.version()) {
                return then;
            }
            Thread.sleep(naps == 0 ? 0 : NAP_MILLIS);
            if (!(catalog.submit(new Command.Nothing()) instanceof Outcome.Saved)) {
                throw new SqlException(
                        SqlState.UNREACHABLE,
                        "the catalog has no leader, so it cannot tell which commit was the last by that time");
            }
        }
        throw new SqlException(
                SqlState.INVALID_PARAMETER, "the time after AS OF has not come yet on the catalog's leader");
    }
}
