package dev.tideline.columns;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Turns a disk that hangs into one that fails. Nothing can wake a thread that is stuck in the kernel, so each call
 * runs on a spare thread, which its caller can leave behind. A disk that is only slow earns more patience by answering.
 * Thread-safe.
 */
public final class DiskWatch {
    /** The disk has not answered, which says nothing about what the file holds. */
    public static final class HungException extends IOException {
        private HungException() {
            super("the disk does not answer");
        }
    }

    public interface Call<T> {
        T run() throws IOException;
    }

    /** With this many calls left behind it is the disk that hangs, and no further file is tried. */
    public static final int MOST_OVERDUE = 8;
    /** Waiting is counted in steps, so that a pause of the whole process costs only one of them. */
    private static final int STEPS = 16;

    private static final long MINUTE = TimeUnit.MINUTES.toNanos(1);
    /** Idle ones soon end, since each costs a node that is stopped in bursts a part of every turn. */
    private static final Executor THREADS = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            2,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("disk").daemon().factory());

    private static final BusyTime BUSY = new BusyTime();

    private record LateAnswer(long tookNanos, long at) {}

    private final long patienceNanos;
    private final boolean countsAsBusy;
    private final Map<CompletableFuture<?>, Object> fileOfOverdueCall = new ConcurrentHashMap<>();
    private volatile LateAnswer lastLate = new LateAnswer(0, System.nanoTime());

    public DiskWatch(Duration patience) {
        this(patience, true);
    }

    private DiskWatch(Duration patience, boolean countsAsBusy) {
        this.patienceNanos = patience.toNanos();
        this.countsAsBusy = countsAsBusy;
    }

    /** Its calls are left out of {@link #busyNanos}, by which upkeep gives way to queries. */
    public static DiskWatch forUpkeep(Duration patience) {
        return new DiskWatch(patience, false);
    }

    /** The calls that were left behind and have yet to return, each with its file. */
    public Map<?, Object> overdue() {
        return Collections.unmodifiableMap(fileOfOverdueCall);
    }

    /** Fails at once while an earlier call on the same file is overdue. An interrupt does not end the wait. */
    public <T> T call(Object file, Call<T> call) throws IOException {
        int overdue = fileOfOverdueCall.size();
        if (overdue > 0 && (overdue >= MOST_OVERDUE || fileOfOverdueCall.containsValue(file))) {
            throw new HungException();
        }
        long startedAt = System.nanoTime();
        CompletableFuture<T> answer = start(countsAsBusy ? () -> countedAsBusy(call) : call);
        if (!await(answer, Math.max(patienceNanos >> overdue, earnedPatience(startedAt)))) {
            fileOfOverdueCall.put(answer, file);
            answer.whenComplete((_, _) -> {
                lastLate = new LateAnswer(System.nanoTime() - startedAt, System.nanoTime());
                fileOfOverdueCall.remove(answer);
            });
            throw new HungException();
        }
        return resultOf(answer);
    }

    /** Empty if the call takes longer. It then goes on unheeded. */
    public static <T> Optional<T> within(long nanos, Call<T> call) throws IOException {
        CompletableFuture<T> answer = start(call);
        return await(answer, nanos) ? Optional.of(resultOf(answer)) : Optional.empty();
    }

    private static <T> T resultOf(CompletableFuture<T> answer) throws IOException {
        if (!answer.isCompletedExceptionally()) {
            return answer.resultNow();
        }
        switch (answer.exceptionNow()) {
            case IOException failure -> throw failure;
            case Error failure -> throw failure;
            case Throwable failure -> throw (RuntimeException) failure;
        }
    }

    /** Runs a call that nobody waits for. */
    public static <T> CompletableFuture<T> start(Call<T> call) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        Threads.executeOrRun(THREADS, () -> {
            try {
                answer.complete(call.run());
            } catch (IOException | RuntimeException | Error failure) {
                answer.completeExceptionally(failure);
            }
        });
        return answer;
    }

    /** For how long so far some watched call of this process has been waiting for a disk. */
    public static long busyNanos() {
        return BUSY.nanosUntil(System.nanoTime());
    }

    /** For a wait that is for a disk too, such as one for its queue. */
    public static <T> T countedAsBusy(Call<T> call) throws IOException {
        BUSY.begin(System.nanoTime());
        try {
            return call.run();
        } finally {
            BUSY.end(System.nanoTime());
        }
    }

    private long earnedPatience(long now) {
        LateAnswer late = lastLate;
        return now - late.at() < MINUTE ? Math.min(2 * late.tookNanos(), MINUTE) : 0;
    }

    private static boolean await(CompletableFuture<?> answer, long nanos) {
        boolean interrupted = false;
        for (int step = 0; step < STEPS && !answer.isDone(); ) {
            try {
                answer.get(nanos / STEPS, TimeUnit.NANOSECONDS);
            } catch (TimeoutException | ExecutionException _) {
                step++;
            } catch (InterruptedException _) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
        return answer.isDone();
    }
}
