package dev.tideline.server.session;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The three reasons to stop a statement early: a cancel request, its timeout, and a client that has
 * gone. The session's own thread looks for them, so it is never stopped in the middle of a commit.
 */
public final class Interruption {
    /** The longest that a waiting statement goes without looking. */
    public static final int CHECK_MILLIS = 50;

    private static final long PROBE_NANOS = Duration.ofMillis(250).toNanos();

    private final Client client;
    private final AtomicBoolean cancelled = new AtomicBoolean();
    private boolean timing;
    private long startNanos;
    private long timeoutNanos;
    private long probedNanos;

    Interruption(Client client) {
        this.client = client;
    }

    /** From any thread. */
    public void cancel() {
        cancelled.set(true);
    }

    public void forgetCancel() {
        cancelled.set(false);
    }

    /** Does nothing if the statement's clock is already running. Zero means no timeout. */
    void startClock(Duration timeout) {
        if (!timing) {
            timing = true;
            startNanos = System.nanoTime();
            probedNanos = startNanos;
            timeoutNanos = timeout.toNanos();
        }
    }

    public void stopClock() {
        timing = false;
    }

    public void check() {
        if (cancelled.get()) {
            throw new SqlException(SqlState.CANCELLED, "canceling statement due to user request");
        }
        if (timing && timeoutNanos > 0 && System.nanoTime() - startNanos >= timeoutNanos) {
            throw new SqlException(SqlState.CANCELLED, "canceling statement due to statement timeout");
        }
    }

    /** Call before waiting for something. Returns how long to wait before calling again. */
    public Duration beforeWaiting() {
        client.flushRows();
        check();
        long now = System.nanoTime();
        if (now - probedNanos >= PROBE_NANOS) {
            probedNanos = now;
            if (client.hasGone()) {
                throw new SqlException(SqlState.CANCELLED, "canceling statement because its client has gone");
            }
        }
        long left = timing && timeoutNanos > 0 ? startNanos + timeoutNanos - now : Long.MAX_VALUE;
        return Duration.ofNanos(Math.clamp(left, 0, CHECK_MILLIS * 1_000_000L));
    }
}
