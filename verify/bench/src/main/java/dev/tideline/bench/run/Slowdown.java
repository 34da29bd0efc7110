package dev.tideline.bench.run;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Makes processes 20x slow from outside, by stopping them for 95 ms of every 100. */
public final class Slowdown implements AutoCloseable {
    private static final int CYCLES_PER_CHOICE = 20;

    private final Thread thread;
    private final Thread onExit = new Thread(this::finish);
    private volatile boolean over;

    /** The victims are asked for again every two seconds. */
    public Slowdown(Supplier<List<ProcessHandle>> victims) {
        thread = Thread.ofPlatform().daemon().start(() -> {
            while (!over) {
                List<ProcessHandle> chosen = victims.get();
                for (int cycle = 0; cycle < CYCLES_PER_CHOICE && !over; cycle++) {
                    chosen.forEach(Signals::stop);
                    LockSupport.parkNanos(Duration.ofMillis(95).toNanos());
                    chosen.forEach(Signals::resume);
                    LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
                }
            }
        });
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    @Override
    public void close() {
        finish();
        Runtime.getRuntime().removeShutdownHook(onExit);
    }

    private void finish() {
        over = true;
        while (thread.isAlive()) {
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }
}
