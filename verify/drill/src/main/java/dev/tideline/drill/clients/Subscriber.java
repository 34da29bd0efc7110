package dev.tideline.drill.clients;

import dev.tideline.drill.history.Answer;
import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.model.ModelQuery;
import dev.tideline.drill.model.Shape;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Follows one subscription through several gateways. On each it asks, after a while, for the latest commit. All the rows up
 * to that must be the answer of a query that began when it asked, and they go into the history as one.
 */
final class Subscriber {
    private static final String SETTINGS = "SET tideline.partition_deadline = '10s'; ";
    private static final int GATEWAYS = 3;
    private static final int WRITES_AHEAD = 10;
    private static final int WINDOW = 100;

    private final RecordingClient client;
    private final AtomicInteger nextWrite;
    private final SplittableRandom random;
    private final boolean onlyInserts;
    private final ModelQuery query;

    // Guarded by this object.
    private final List<String> rows = new ArrayList<>();
    private int rowsConfirmed;
    private long firstCommit = -1;
    private long commit = -1;
    private boolean beganLate;

    Subscriber(RecordingClient client, AtomicInteger nextWrite, SplittableRandom random) {
        this.client = client;
        this.nextWrite = nextWrite;
        this.random = random;
        onlyInserts = random.nextInt(3) == 0;
        // If no write in its window has begun, reading only inserts gives the whole answer.
        int from = nextWrite.get() + (onlyInserts ? WRITES_AHEAD : -2 * WRITES_AHEAD);
        Shape shape = Shape.SUBSCRIBABLE.get(random.nextInt(Shape.SUBSCRIBABLE.size()));
        query = ModelQuery.of(
                shape,
                from,
                from + WINDOW,
                !onlyInserts && (shape == Shape.REACH || shape == Shape.THRESHOLD),
                random.nextInt(20, 400));
    }

    void follow(BooleanSupplier stopping) {
        for (int turn = 0; turn < GATEWAYS && !stopping.getAsBoolean(); turn++) {
            if (followOn(random.nextInt(client.gateways().count())).ended(Call.TOO_OLD)) {
                return;
            }
        }
    }

    private Call followOn(int node) {
        String sql = statement();
        Duration stay = Duration.ofMillis(random.nextInt(500, 5000));
        AtomicLong askedAt = new AtomicLong();
        Call call = client.gateways().converse(node, connection -> {
            CompletableFuture<SQLException> failure = new CompletableFuture<>();
            Thread reader = Thread.startVirtualThread(() -> {
                try {
                    connection.run(sql, this::take);
                    failure.complete(new SQLException("the subscription said that it was final"));
                } catch (SQLException e) {
                    failure.complete(e);
                }
            });
            try {
                long wanted = Long.MAX_VALUE;
                for (Duration pause = stay; commit() < wanted; pause = Duration.ofMillis(50)) {
                    if (reader.join(pause)) {
                        throw failure.getNow(new SQLException("its rows could not be read"));
                    }
                    if (wanted == Long.MAX_VALUE) {
                        askedAt.set(client.recorder().now());
                        wanted = latestCommit(node);
                    }
                }
            } catch (InterruptedException e) {
                throw new SQLException(e);
            } finally {
                reader.interrupt();
                failure.completeOnTimeout(new SQLException(), 1, TimeUnit.MINUTES)
                        .join();
            }
        });
        record(call.succeeded() ? new Call(call.node(), askedAt.get(), call.end(), Call.OK, "") : call, sql);
        return call;
    }

    /** The greatest long if it cannot be had. */
    private long latestCommit(int node) {
        AtomicLong latest = new AtomicLong(Long.MAX_VALUE);
        client.gateways()
                .run(
                        node,
                        "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE SELECT 1 WHERE false WITH (PROGRESS)",
                        "FETCH 1 FROM c",
                        row -> latest.set(Long.parseLong(row[0])));
        return latest.get();
    }

    private synchronized long commit() {
        return commit;
    }

    /** It forgets the rows after the last commit that it was told of, since they will come again. */
    private synchronized String statement() {
        rows.subList(rowsConfirmed, rows.size()).clear();
        String origin = !onlyInserts ? "" : commit < 0 ? " FROM NOW" : " FROM COMMIT " + firstCommit;
        return SETTINGS + "SUBSCRIBE " + query.sql() + origin + " WITH (PROGRESS"
                + (commit < 0 ? ")" : ", AFTER " + commit + ")");
    }

    private synchronized void take(String[] values) {
        if (values[0] == null) {
            rows.add(query.shape().line(rows.size(), Arrays.copyOfRange(values, 1, values.length)));
            return;
        }
        commit = Long.parseLong(values[0]);
        rowsConfirmed = rows.size();
        if (firstCommit < 0) {
            firstCommit = commit;
            beganLate = onlyInserts && nextWrite.get() > query.from();
        }
    }

    private synchronized void record(Call call, String sql) {
        if (!beganLate) {
            Answer answer = call.succeeded()
                    ? Answer.of(rows.subList(0, rowsConfirmed)).withoutRows()
                    : Answer.of(List.copyOf(rows));
            client.recorder().add(new Event.Read(call, query, sql, answer));
        }
    }
}
