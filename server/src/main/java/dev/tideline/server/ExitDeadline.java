package dev.tideline.server;

import java.time.Duration;

/** After a node has stopped, Java still deletes libraries' files, and waits for ever if their disk hangs. This ends that wait. */
final class ExitDeadline {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** What Java exits with after SIGTERM. */
    private static final int TERMINATED = 143;

    private ExitDeadline() {}

    /** Runs the thread when the process is told to stop. Soon after it has ended, so has the process. */
    static void addShutdownHook(Thread stop) {
        Runtime.getRuntime().addShutdownHook(stop);
        Runtime.getRuntime()
                .addShutdownHook(new Thread(() -> Thread.ofPlatform().daemon().start(() -> haltAfter(stop))));
    }

    private static void haltAfter(Thread stop) {
        try {
            // Hooks start in no fixed order.
            while (stop.getState() == Thread.State.NEW) {
                Thread.sleep(1);
            }
            stop.join();
            Thread.sleep(PATIENCE);
            Runtime.getRuntime().halt(TERMINATED);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
