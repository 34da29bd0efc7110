package dev.tideline.columns;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lends a large stack to the parsing and planning of deeply nested statements. A thread keeps every page of its stack that
 * it has ever touched, and a node has a thousand sessions, so theirs are small. Work that overflows one is done again on a
 * thread that ends with it. Only a few of those run at once.
 */
public final class DeepStack {
    /** The few threads that run plans have as much, so that what has been planned can be run. */
    public static final long BYTES = 8 << 20;

    private static final Semaphore STACKS = new Semaphore(4, true);
    private static final int WAIT_MILLIS = 50;
    private static final int SPARE_FRAMES = 1000;

    /** Only the outermost call starts over, since an inner one may have no stack left to do it with. */
    private static final ScopedValue<Boolean> INSIDE = ScopedValue.newInstance();

    private DeepStack() {}

    /** @param work may run twice, so it must change nothing that outlives it */
    public static <T> T call(Supplier<T> work) {
        if (INSIDE.isBound()) {
            return work.get();
        }
        try {
            return inside(work);
        } catch (StackOverflowError _) {
            return onLargeStack(work);
        }
    }

    /** Overflows now if little stack is left, rather than in the middle of what follows, which may hold locks. */
    public static void requireRoom() {
        descend(SPARE_FRAMES);
    }

    private static int descend(int frames) {
        return frames == 0 ? 0 : descend(frames - 1) + 1;
    }

    private static <T> T inside(Supplier<T> work) {
        try {
            return ScopedValue.where(INSIDE, true).call(work::get);
        } catch (MatchException wrapper) {
            if (Cancellation.unwrap(wrapper) instanceof StackOverflowError overflow) {
                throw overflow;
            }
            throw wrapper;
        }
    }

    private static <T> T onLargeStack(Supplier<T> work) {
        Supplier<T> stoppable = Cancellation.handedOver(() -> inside(work));
        awaitStack();
        try {
            return CompletableFuture.supplyAsync(
                            stoppable,
                            Thread.ofPlatform()
                                    .name("deep-statement")
                                    .stackSize(BYTES)
                                    .daemon()::start)
                    .join();
        } catch (CompletionException wrapper) {
            switch (wrapper.getCause()) {
                case StackOverflowError _ ->
                    throw new SqlException(SqlState.RESOURCE_LIMIT, "The statement is nested too deeply");
                case Error error -> throw error;
                case RuntimeException failure -> throw failure;
                default -> throw wrapper;
            }
        } finally {
            STACKS.release();
        }
    }

    private static void awaitStack() {
        try {
            while (!STACKS.tryAcquire(WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
                Cancellation.checkBeforeWaiting();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The statement was interrupted.");
        }
    }
}
