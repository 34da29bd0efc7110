package dev.tideline.server.session;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The three reasons to stop a statement early: a cancel request, its timeout, and a client that has
 * gone. The session's own thread looks for them, so it is never stopped in the middle of a commit.
 */
public final class Interruption {
    /** The longest that a waiting statement goes without looking. */
    public static final int CHECK_MILLIS = 50;

    private static final long PROBE_NANOS = Duration.ofMillis(250).toNanos();

    private final Client client;
    private volatile boolean cancelled;
    private Thread sleeper;
    private boolean timing;
    private long startNanos;
    private long timeoutNanos;
    private long probedNanos;

    Interruption(Client client) {
        this.client = client;
    }

    /** From any thread. */
    public void cancel() {
        cancelled = true;
        wake();
    }

    /** Runs something that blocks and is safe to interrupt, such as a read of the catalog. */
    public <T> T whileWatching(Supplier<T> blocking) {
        setSleeper(Thread.currentThread());
        Future<?> alarm = timing && timeoutNanos > 0
                ? ForkJoinPool.commonPool()
                        .schedule(this::wake, startNanos + timeoutNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                : null;
        try {
            check();
            return blocking.get();
        } catch (SqlException e) {
            check();
            throw e;
        } finally {
            if (alarm != null) {
                alarm.cancel(false);
            }
            setSleeper(null);
            Thread.interrupted();
        }
    }

    public void forgetCancel() {
        cancelled = false;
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
        if (cancelled) {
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

    private synchronized void setSleeper(Thread thread) {
        sleeper = thread;
    }

    private synchronized void wake() {
        if (sleeper != null) {
            sleeper.interrupt();
        }
    }
}
