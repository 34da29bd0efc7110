package dev.tideline.storage;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.CommitNumbers;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.SoughtVersion;
import dev.tideline.catalog.state.TimesOfDay;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.PastPoint;
import dev.tideline.storage.cluster.Pins;
import java.util.List;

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
            CatalogState then = switch (point) {
                case PastPoint.AtCommit(long number) -> atCommit(number);
                case PastPoint.AtTime(long micros) -> atTime(micros);
            };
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

    private CatalogState atCommit(long number) throws InterruptedException {
        CatalogState now = catalog.read();
        CommitNumbers numbers = catalog.timeline().numbers();
        if (numbers.isBeforeFounding(number)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "this cluster has had no commit %d. Its first was %d.".formatted(number, numbers.of(1)));
        }
        long version = numbers.versionOf(number)
                .orElseThrow(() -> new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "commit %d is from before a restore or an override, and is no longer kept".formatted(number)));
        if (version > now.version()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "there is no commit %d yet. The latest is %d."
                            .formatted(number, catalog.commitNumber(now.version())));
        }
        return version == now.version() ? now : kept(SoughtVersion.exactly(version), now);
    }

    /** A time names one version for good only once a later entry is logged. A read that moves to another node counts on that. */
    private CatalogState atTime(long micros) throws InterruptedException {
        requireWindow(catalog.read());
        TimesOfDay times = catalog.timeline().times();
        for (int naps = 0; naps <= MOST_NAPS && !times.hasPassed(micros); naps++) {
            Thread.sleep(naps == 0 ? 0 : NAP_MILLIS);
            if (!(catalog.submit(new Command.Nothing()) instanceof Outcome.Saved)) {
                throw new SqlException(
                        SqlState.UNREACHABLE,
                        "the catalog has no leader, so it cannot tell which commit was the last by that time");
            }
            times = catalog.timeline().times();
        }
        List<SoughtVersion> candidates = times.versionsAt(micros);
        if (candidates.isEmpty()) {
            throw times.hasPassed(micros)
                    ? unclearTime("jumped over that time")
                    : new SqlException(
                            SqlState.INVALID_PARAMETER,
                            "the time after AS OF has not come yet on the catalog's leader");
        }
        CatalogState now = catalog.local();
        CatalogState then = kept(candidates.getFirst(), now);
        for (SoughtVersion other : candidates.subList(1, candidates.size())) {
            if (kept(other, now).version() != then.version()) {
                throw unclearTime("went back, and showed that time twice");
            }
        }
        return then;
    }

    private CatalogState kept(SoughtVersion sought, CatalogState now) throws InterruptedException {
        requireWindow(now);
        return catalog.earlier(sought, now.version())
                .filter(found -> found.version() >= now.oldestKept())
                .orElseThrow(() -> new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "that snapshot is no longer kept, or no node that is up has it. keep_history goes back to commit "
                                + catalog.commitNumber(now.oldestKept()) + "."));
    }

    private static void requireWindow(CatalogState now) {
        if (now.oldestKept() > now.version()) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "that snapshot is no longer kept. An admin can ALTER SYSTEM SET keep_history, to keep later ones.");
        }
    }

    private static SqlException unclearTime(String why) {
        return new SqlException(
                SqlState.SNAPSHOT_TOO_OLD,
                "the clock of the catalog's leader " + why + ". Name another time, or use AS OF COMMIT.");
    }
}
