package dev.tideline.cli;

import com.ongres.scram.common.exception.ScramInterruptedException;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** A node that freezes or loses power closes no connection. So while work waits on one, a second connection takes its pulse. */
final class Vigil {
    private static final Duration PULSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);

    interface Work<T> {
        T run() throws SQLException, IOException;
    }

    private Vigil() {}

    /** Ends as a lost connection if the node falls silent. Interrupting a virtual thread closes the socket that it waits on. */
    static <T> T over(String url, Work<T> work) throws SQLException, IOException {
        AtomicLong silentPulses = new AtomicLong();
        FutureTask<T> task = new FutureTask<>(work::run);
        Thread worker = Thread.startVirtualThread(task);
        // Virtual threads are not preempted, and with one processor the work would keep another from ever running.
        Thread pulse = Thread.ofPlatform().daemon().start(() -> takePulse(url, silentPulses));
        try {
            while (silentPulses.getAndIncrement() < LONGEST_SILENCE.dividedBy(PULSE)) {
                try {
                    return task.get(PULSE.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    // Still at work.
                }
            }
            worker.interrupt();
            worker.join(LONGEST_SILENCE);
            throw new SQLException("The node has been silent for " + LONGEST_SILENCE.toSeconds() + " s.", "08006");
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case SQLException cause -> throw cause;
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                default -> throw (Error) e.getCause();
            }
        } catch (InterruptedException e) {
            worker.interrupt();
            Thread.currentThread().interrupt();
            throw new IOException(e);
        } finally {
            pulse.interrupt();
        }
    }

    private static void takePulse(String url, AtomicLong silentPulses) {
        try {
            while (true) {
                Thread.sleep(PULSE);
                try (StreamingClient _ = new StreamingClient(url)) {
                    silentPulses.set(0);
                } catch (SQLException e) {
                    // A refusal, as of one client too many, is a sign of life.
                    if (!"08001".equals(e.getSQLState())) {
                        silentPulses.set(0);
                    }
                }
            }
        } catch (InterruptedException | ScramInterruptedException _) {
            // The work is over. An interrupt may also come in the middle of a login.
        }
    }
}
