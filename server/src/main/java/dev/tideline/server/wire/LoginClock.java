package dev.tideline.server.wire;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The time that one login may take, from its connection. A client that is silent at the end of it is hung up on. If it is this
 * node that has used the time up, the client gets an error.
 */
final class LoginClock implements Cancellation.Signal {
    /** The last sixth is kept for the client, so that one which answers promptly is never hung up on. */
    private static final int PARTS = 6;

    interface Read<T> {
        T fromClient() throws IOException;
    }

    private final long endNanos;
    private final long ownEndNanos;
    private final ScheduledExecutorService timer;
    private final Runnable hangUp;

    LoginClock(Duration limit, ScheduledExecutorService timer, Runnable hangUp) {
        this.endNanos = System.nanoTime() + limit.toNanos();
        this.ownEndNanos = endNanos - limit.toNanos() / PARTS;
        this.timer = timer;
        this.hangUp = hangUp;
    }

    /** A limit on each read would let a stranger keep its place for ever, by sending a byte now and then. */
    <T> T await(Read<T> read) throws IOException {
        throwIfCancelledByNow();
        Future<?> eviction = timer.schedule(hangUp, endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        try {
            return read.fromClient();
        } finally {
            eviction.cancel(false);
        }
    }

    @Override
    public void throwIfCancelled() {}

    @Override
    public void throwIfCancelledByNow() {
        if (System.nanoTime() - ownEndNanos >= 0) {
            throw new SqlException(
                    SqlState.STARTING_UP, "This login has taken too long. The node may be slow, so try another.");
        }
    }
}
