package dev.tideline.catalog.raft;

import java.time.Duration;
import java.util.function.LongPredicate;

/**
 * Times the leader's own disk against one follower's. Ratis commits nothing until the leader has synced it too, so a slow disk
 * there is as bad as a slow node. It has no clock, and one thread calls it.
 */
final class DiskRace {
    /** Several times what a hand-over costs, so that one sync is evidence enough. */
    private static final long LEAST_LAG_NANOS = Duration.ofMillis(250).toNanos();

    private static final long LEAST_STALL_NANOS = Duration.ofSeconds(2).toNanos();

    private final LongPredicate isSyncedHere;

    /** The oldest entry that the follower was seen to sync first. */
    private long index = -1;

    private long lagsAtNanos;
    private long stallsAtNanos;
    private boolean isLagTold;

    DiskRace(LongPredicate isSyncedHere) {
        this.isSyncedHere = isSyncedHere;
    }

    /** The follower has synced the log through that entry, and took so long. */
    void followerSynced(long through, long tookNanos, long nowNanos) {
        if (isSyncedHere.test(index)) {
            index = through;
            lagsAtNanos = nowNanos + Math.max(LEAST_LAG_NANOS, SlowLeaders.tooSlow(tookNanos));
            stallsAtNanos = nowNanos + Math.max(LEAST_STALL_NANOS, SlowLeaders.tooSlow(tookNanos));
            isLagTold = false;
        }
    }

    /** When to ask {@link #hasJustLagged} next. */
    long nanosUntilLag(long nowNanos) {
        return isLagTold || isSyncedHere.test(index) ? Long.MAX_VALUE : lagsAtNanos - nowNanos;
    }

    /** True once for each sync that is so late that the lead is better handed over. */
    boolean hasJustLagged(long nowNanos) {
        boolean lags = nanosUntilLag(nowNanos) <= 0;
        isLagTold |= lags;
        return lags;
    }

    /**
     * Such a leader falls silent, and the others elect a new one as if it had died. Handing over would need a leader that
     * has committed its first entry, and threads that may themselves be waiting for the disk.
     */
    boolean hasStalled(long nowNanos) {
        return !isSyncedHere.test(index) && nowNanos - stallsAtNanos > 0;
    }
}
