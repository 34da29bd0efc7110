package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.CrowdedOutException;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;

/**
 * Ends a run whose work keeps being refused, dropped or redone while nothing is accepted, whatever the reason. It goes
 * by outcomes, and shares no opinion with the schedulers. A query that is only slow has an old attempt under way, or no
 * setbacks, and one that waits for its client is not timed. Lives on the control thread.
 */
final class Watchdog {
    /** Time is counted in looks, so that a pause of the gateway's own is not held against the query. */
    private static final long LOOK_INTERVAL = 250 * MILLISECOND;
    /** Beyond twice the deadline. It is twice as long as any reducer waits for its input. */
    private static final long GRACE = 60 * SECOND;
    /** Setbacks must come on so many occasions, since one dead node may cause any number at once. */
    private static final int LEAST_OCCASIONS = 8;

    private static final long LEAST_WAIT_FOR_ROOM = 500 * MILLISECOND;
    private static final int MOST_DOUBLINGS = 4;
    private static final long CROWDED_LATELY = 10 * SECOND;

    private final Query query;
    private final long mostFutileNanos;
    private boolean watching;
    private boolean isSetBack;
    private boolean isCrowdedOut;
    /** For how long in all it has stood still for want of room. A trickle of pieces between such waits does not excuse them. */
    private long starvedNanos;
    /** Since the first setback after it last got anywhere. Negative if there has been none. */
    private long quietNanos = -1;

    private long crowdedUntil;
    /** The latest part of the quiet, in which no attempt has lasted. */
    private long futileNanos;

    private int occasions;

    /** As of the middle of the futile time, so that only a query that is still waiting counts against this one. */
    private long timesInTheWayBefore;

    Watchdog(Query query) {
        long deadline = Math.min(query.options().partitionDeadline().toNanos(), Long.MAX_VALUE / 4);
        this.query = query;
        this.mostFutileNanos = 2 * deadline + GRACE;
    }

    void crowdedOut() {
        isCrowdedOut = true;
        setBack();
    }

    void setBack() {
        isSetBack = true;
        quietNanos = Math.max(quietNanos, 0);
        if (!watching) {
            watching = true;
            query.decideAfter(LOOK_INTERVAL, this::look);
        }
    }

    void forgive() {
        quietNanos = -1;
        crowdedUntil = 0;
        futileNanos = 0;
        occasions = 0;
        isSetBack = false;
        isCrowdedOut = false;
    }

    private void look() {
        if (query.hasRowsInHand()) {
            forgive();
        }
        watching = quietNanos >= 0;
        if (!watching) {
            return;
        }
        long oldestAttempt = query.schedulers().oldestAttemptNanos();
        boolean isSlow = oldestAttempt > mostFutileNanos * 3 / 8;
        quietNanos += LOOK_INTERVAL;
        if (futileNanos < mostFutileNanos / 2) {
            timesInTheWayBefore = query.budget().timesInTheWay();
        }
        futileNanos = isSlow ? 0 : futileNanos + LOOK_INTERVAL;
        occasions = isSlow ? 0 : occasions + (isSetBack ? 1 : 0);
        crowdedUntil = isCrowdedOut ? quietNanos + CROWDED_LATELY : crowdedUntil;
        boolean isStuck = isSetBack && futileNanos > mostFutileNanos && occasions >= LEAST_OCCASIONS;
        if (quietNanos >= crowdedUntil) {
            if (isStuck) {
                giveUp();
            }
        } else if (oldestAttempt < quietNanos / 2) {
            starvedNanos += LOOK_INTERVAL;
            if (isCrowdedOut && quietNanos > LEAST_WAIT_FOR_ROOM && starvedNanos > waitForRoom()) {
                makeWay(isStuck && query.budget().timesInTheWay() > timesInTheWayBefore);
            }
        }
        isSetBack = false;
        isCrowdedOut = false;
        query.decideAfter(LOOK_INTERVAL, this::look);
    }

    /** Those that have least to lose go first. */
    private long waitForRoom() {
        long workedNanos = query.ageNanos() - starvedNanos;
        return (LEAST_WAIT_FOR_ROOM + workedNanos / 2) << Math.min(query.results().timesMadeWay, MOST_DOUBLINGS);
    }

    /**
     * What it holds may be what the others are waiting for. If it holds nothing, it is merely queued behind them. Workers
     * drop its idle jobs when they need room, so it fails only if its own node has had to turn another query away.
     */
    private void makeWay(boolean orFail) {
        if (query.holdsMemory()) {
            query.later(() -> {
                query.results().timesMadeWay++;
                query.recovery().startOverIfPossible();
                if (orFail) {
                    throw new CrowdedOutException();
                }
            });
        }
    }

    private void giveUp() {
        SqlException error = new SqlException(
                SqlState.UNREACHABLE,
                ("For %d s the query's work has been refused, lost or redone, and none of it delivered. Nodes are cut off "
                                + "from one another, or overloaded. Rows already delivered are correct, but the result is incomplete. "
                                + "Run it again, or raise tideline.partition_deadline.")
                        .formatted(futileNanos / SECOND));
        query.later(() -> {
            if (!query.results().wasStuck) {
                query.results().wasStuck = true;
                query.recovery().startOverIfPossible();
            }
            throw error;
        });
    }
}
