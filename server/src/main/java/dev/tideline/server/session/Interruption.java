package dev.tideline.server.session;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The four reasons to stop a statement early: a cancel request, its timeout, a client that has gone, and a
 * {@link Departure}. The session's own thread looks for them, so it is never stopped in the middle of a commit.
 */
public final class Interruption {
    /** The longest that a waiting statement goes without looking. */
    public static final int CHECK_MILLIS = 50;

    /** Planning asks millions of times a second, and reading the clock would cost more than the rest. */
    private static final int CHECKS_PER_LOOK = 16;

    public interface Work {
        void run() throws IOException;
    }

    private static final long PROBE_NANOS = Duration.ofMillis(250).toNanos();

    private final Client client;
    private final Departure departure = new Departure();
    private volatile boolean cancelled;
    private Thread sleeper;
    private volatile boolean timing;
    private Instant start;
    private long startNanos;
    private Supplier<Duration> timeout = () -> Duration.ZERO;
    private volatile long timeoutNanos;
    private long askedNanos;
    private long probedNanos;
    private int checks;

    Interruption(Client client) {
        this.client = client;
    }

    /** From any thread. */
    public void cancel() {
        cancelled = true;
        wake();
    }

    /** Runs work on the session's thread. Its parsing, planning and evaluating then stop for any of these reasons. */
    public void run(Work work) throws IOException {
        Cancellation.call(new Looks(), () -> {
            work.run();
            return null;
        });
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

    public Departure departure() {
        return departure;
    }

    public void forgetCancel() {
        cancelled = false;
    }

    /**
     * Does nothing if the statement's clock is already running.
     *
     * @param current the timeout, or zero for none. It is asked again and again, since this node may hear late of an admin's bound.
     */
    public void startClock(Supplier<Duration> current) {
        if (!timing) {
            start = Instant.now();
            startNanos = System.nanoTime();
            probedNanos = startNanos;
            checks = 0;
            timeout = current;
            timeoutNanos = current.get().toNanos();
            askedNanos = startNanos;
            timing = true;
        }
    }

    /** For a slow node, on which a look for a client that has gone can cost a whole pause. */
    public void trustClientFor(Duration time) {
        probedNanos = System.nanoTime() + time.toNanos();
    }

    /** When the clock was last started. */
    public Instant statementStart() {
        return start;
    }

    public void stopClock() {
        timing = false;
    }

    /** From any thread: whether the statement has been cancelled, or is out of time. */
    public boolean isDue() {
        return cancelled || isOutOfTime() || departure.isLeaving();
    }

    private boolean isOutOfTime() {
        return timing && timeoutNanos > 0 && System.nanoTime() - startNanos >= timeoutNanos;
    }

    public void check() {
        if (cancelled) {
            throw new SqlException(SqlState.CANCELLED, "canceling statement due to user request");
        }
        if (timing && System.nanoTime() - askedNanos >= CHECK_MILLIS * 1_000_000L) {
            askedNanos = System.nanoTime();
            timeoutNanos = timeout.get().toNanos();
        }
        if (isOutOfTime()) {
            throw new SqlException(SqlState.CANCELLED, "canceling statement due to statement timeout");
        }
        departure.check();
    }

    /** Looks at once, however lately it has looked. */
    public void requireClient() {
        if (client.hasGone()) {
            throw new SqlException(SqlState.CANCELLED, "canceling statement because its client has gone");
        }
    }

    /** Call before waiting for something. Returns how long to wait before calling again. */
    public Duration beforeWaiting() {
        client.flushRows();
        departure.decideBeforeWaiting();
        check();
        checkClient();
        long now = System.nanoTime();
        long left = timing && timeoutNanos > 0 ? startNanos + timeoutNanos - now : Long.MAX_VALUE;
        return Duration.ofNanos(Math.clamp(left, 0, CHECK_MILLIS * 1_000_000L));
    }

    private final class Looks implements Cancellation.Signal {
        @Override
        public void throwIfCancelled() {
            look();
        }

        @Override
        public void throwIfCancelledByNow() {
            departure.decideBeforeWaiting();
            check();
            checkClient();
        }
    }

    private void look() {
        if (++checks % CHECKS_PER_LOOK == 0 || cancelled) {
            // If the caller swallows the error, as constant folding does, the very next look throws again.
            checks--;
            check();
            checkClient();
            checks++;
        }
    }

    private void checkClient() {
        long now = System.nanoTime();
        if (timing && now - probedNanos >= PROBE_NANOS) {
            requireClient();
            probedNanos = now;
        }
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
