package dev.tideline.acceptance.streams;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Reads a subscription through COPY on a thread of its own. Rows are their values joined by "|", with nothing for NULL. */
final class Subscriber implements AutoCloseable {
    private static final int PATIENCE_SECONDS = 60;

    private final Connection connection;
    private final BlockingQueue<String> rows = new LinkedBlockingQueue<>();
    private final CompletableFuture<SQLException> failure = new CompletableFuture<>();

    Subscriber(Connection connection, String subscription) throws SQLException {
        this.connection = connection;
        CopyOut copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SUBSCRIBE " + subscription + ") TO STDOUT (FORMAT csv, DELIMITER '|')");
        Thread.startVirtualThread(() -> {
            try {
                for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
                    rows.add(new String(line, StandardCharsets.UTF_8).strip());
                }
            } catch (SQLException e) {
                failure.complete(e);
            }
        });
    }

    List<String> take(int count) throws InterruptedException {
        List<String> taken = new ArrayList<>();
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
        while (taken.size() < count) {
            boolean hasFailed = failure.isDone();
            String row = rows.poll(100, TimeUnit.MILLISECONDS);
            if (row != null) {
                taken.add(row);
            } else if (hasFailed || System.nanoTime() - deadline > 0) {
                throw new AssertionError(
                        "Only %d of %d rows came".formatted(taken.size(), count), failure.getNow(null));
            }
        }
        return taken;
    }

    /** Its SQLSTATE, once it has failed. */
    String end() throws Exception {
        return failure.get(PATIENCE_SECONDS, TimeUnit.SECONDS).getSQLState();
    }

    /** Those that have come, and were not taken. */
    List<String> rest() {
        return List.copyOf(rows);
    }

    @Override
    public void close() throws SQLException {
        connection.abort(Runnable::run);
    }
}
