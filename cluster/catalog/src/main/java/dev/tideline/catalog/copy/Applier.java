package dev.tideline.catalog.copy;

import dev.tideline.transport.ShortTurns;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Applies entries that rode along on other messages, on a thread that no statement's cancel or lack of memory can reach.
 * A copy that lags is sent the same entries for each of its reads, many times a second, so only a few may wait their turn.
 * The rest are dropped, and {@link CatchUp} fetches whatever is still missing.
 */
final class Applier implements AutoCloseable {
    private static final int MOST_WAITING = 32;

    private final LocalCatalog copy;
    private final ThreadPoolExecutor thread;

    Applier(String name, LocalCatalog copy) {
        this.copy = copy;
        this.thread = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MOST_WAITING),
                ShortTurns.secondaryThreads(Thread.ofPlatform().name(name).daemon()));
    }

    /** Never blocks. False if there is nothing new or no room, and then {@code afterwards} is not run. */
    boolean offer(Deltas deltas, Runnable afterwards) {
        if (deltas.entries().isEmpty() || deltas.through() <= copy.version()) {
            return false;
        }
        try {
            thread.execute(() -> {
                copy.extend(deltas);
                afterwards.run();
            });
            return true;
        } catch (RejectedExecutionException fullOrClosed) {
            return false;
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
