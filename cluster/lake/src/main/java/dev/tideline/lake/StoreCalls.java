package dev.tideline.lake;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.objects.ObjectChangedException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Runs calls to a store off the threads that compute, and gives their failures a meaning. */
final class StoreCalls {
    static final ExecutorService THREADS = Executors.newVirtualThreadPerTaskExecutor();
    private static final int CALLS_AT_ONCE = 32;
    private static final long CHECK_MILLIS = 20;

    interface Call<T> {
        T call() throws IOException;
    }

    interface CallFor<S, T> {
        T call(S subject) throws IOException;
    }

    interface Action {
        void run() throws IOException;
    }

    private StoreCalls() {}

    /** A failure that another node might not meet becomes a {@link SegmentUnavailableException}. */
    static <T> T now(Call<T> call) {
        try {
            return call.call();
        } catch (ObjectChangedException e) {
            throw new SqlException(SqlState.CONCURRENT_CHANGE, e.getMessage() + ". Run the statement again.", e);
        } catch (AccessDeniedException e) {
            throw new SqlException(SqlState.NO_PRIVILEGE, "permission denied for " + e.getMessage(), e);
        } catch (IOException e) {
            throw new SegmentUnavailableException(String.valueOf(e.getMessage()), e);
        }
    }

    static void run(Action action) {
        now(() -> {
            action.run();
            return true;
        });
    }

    static <T> T onGateway(Call<T> call) {
        try {
            return await(THREADS.submit(() -> now(call)));
        } catch (SegmentUnavailableException e) {
            throw new SqlException(SqlState.UNREACHABLE, String.valueOf(e.getMessage()), e);
        } catch (IllegalArgumentException e) {
            throw new SqlException(SqlState.INVALID_PARAMETER, String.valueOf(e.getMessage()), e);
        }
    }

    static <T> CompletableFuture<T> later(Call<T> call) {
        return CompletableFuture.supplyAsync(() -> now(call), THREADS);
    }

    /** In order, and several at once. */
    static <S, T> Stream<T> forEach(List<S> subjects, CallFor<S, T> call) {
        return subjects.stream()
                .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, subject -> now(() -> call.call(subject))));
    }

    /** Gives up as soon as this thread's work is cancelled. */
    static <T> T await(Future<T> call) {
        return await(call, Cancellation::checkBeforeWaiting);
    }

    static <T> T within(Duration deadline, String url, Call<T> call) {
        long start = System.nanoTime();
        return await(THREADS.submit(() -> now(call)), () -> {
            if (System.nanoTime() - start > deadline.toNanos()) {
                throw new SegmentUnavailableException(
                        "%s could not be read within %d ms".formatted(url, deadline.toMillis()));
            }
        });
    }

    private static <T> T await(Future<T> call, Runnable check) {
        try {
            while (true) {
                try {
                    return call.get(CHECK_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    check.run();
                }
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The wait for a file was interrupted", e);
        } finally {
            call.cancel(true);
        }
    }
}
