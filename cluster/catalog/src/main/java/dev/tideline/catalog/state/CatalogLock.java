package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import java.util.Optional;

/**
 * A lock that a session holds, or waits for. Its node renews it, and once it has lapsed, whoever it stands in the way of removes it.
 * Its session's commits {@linkplain Premise.HoldsLock name it}, so one that has lost it saves nothing.
 *
 * @param session drawn at random, like the id
 * @param key a table's id, or an advisory lock's number
 * @param untilMillis by the catalog's clock
 * @param user whose share it counts against. Empty in the logs of earlier releases.
 * @param isUnasked whether a write took it by itself. It then ends with the commit that names it.
 */
public record CatalogLock(
        long id,
        long session,
        int pid,
        Kind kind,
        long key,
        Mode mode,
        boolean isGranted,
        long untilMillis,
        @Since(14) Optional<Long> user,
        @Since(14) boolean isUnasked) {
    public enum Kind {
        TABLE(8_000),
        ADVISORY(20_000),
        /** Of two 32-bit numbers. */
        ADVISORY_PAIR(20_000);

        final long leaseMillis;

        Kind(long leaseMillis) {
            this.leaseMillis = leaseMillis;
        }
    }

    /** Two sessions may hold the same mode, unless that is exclusive. A commit of rows counts as a brief WRITE. */
    public enum Mode {
        WRITE,
        SHARE,
        EXCLUSIVE,
        /** As EXCLUSIVE, and a write that only reads the table waits too. */
        @Since(14)
        ACCESS_EXCLUSIVE,
        /** The place of such a write in the queue. */
        @Since(14)
        READ;

        public boolean isExclusive() {
            return this == EXCLUSIVE || this == ACCESS_EXCLUSIVE;
        }
    }

    /** What decides whether two sessions' locks on one subject conflict. */
    record Claim(Mode mode, boolean isUnasked) {
        /** A statement that locks a table so as to win does not wait for open blocks. Their commits wait for it. */
        boolean conflictsWith(Claim other) {
            if (mode == Mode.READ || other.mode == Mode.READ) {
                return mode == Mode.ACCESS_EXCLUSIVE || other.mode == Mode.ACCESS_EXCLUSIVE;
            }
            return mode == other.mode ? mode.isExclusive() : !(isUnasked && other.isUnasked);
        }
    }

    record Subject(Kind kind, long key) {}

    /** Whether it keeps another session from committing rows of the table. */
    public boolean stopsWritesTo(long table) {
        return isGranted && kind == Kind.TABLE && key == table && (mode == Mode.SHARE || mode.isExclusive());
    }

    /** Whether it keeps another session's writes from reading the table. */
    public boolean stopsReadsOf(long table) {
        return stopsWritesTo(table) && mode == Mode.ACCESS_EXCLUSIVE;
    }

    Subject subject() {
        return new Subject(kind, key);
    }

    Claim claim() {
        return new Claim(mode, isUnasked);
    }

    boolean hasLapsedAt(long clockMillis) {
        return untilMillis < clockMillis;
    }

    CatalogLock with(boolean granted, long clockMillis) {
        return new CatalogLock(
                id, session, pid, kind, key, mode, granted, clockMillis + kind.leaseMillis, user, isUnasked);
    }
}
