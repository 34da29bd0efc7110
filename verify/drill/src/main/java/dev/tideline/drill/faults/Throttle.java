package dev.tideline.drill.faults;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Stops processes for 95 ms of every 100, until it is closed. */
public final class Throttle implements AutoCloseable {
    private final CompletableFuture<Void> ended;
    private volatile boolean closed;

    public Throttle(List<ProcessHandle> processes) {
        ended = CompletableFuture.runAsync(
                () -> {
                    while (!closed) {
                        processes.forEach(Signal.STOP::send);
                        LockSupport.parkNanos(Duration.ofMillis(95).toNanos());
                        processes.forEach(Signal.CONTINUE::send);
                        LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }

    @Override
    public void close() {
        closed = true;
        ended.join();
    }
}
