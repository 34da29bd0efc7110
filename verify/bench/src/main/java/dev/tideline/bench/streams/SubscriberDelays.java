package dev.tideline.bench.streams;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Subscribers on every node, each watching one depot in one of four ways, while commits come at a fixed rate. */
record SubscriberDelays(SensorTable readings, int subscriptions, int commitsPerSecond, int seconds) {
    private static final int WRITERS = 10;
    private static final List<String> KINDS = List.of(
            "SELECT trailer FROM readings WHERE depot = $d AND celsius > 25 FROM NOW",
            "SELECT trailer FROM readings WHERE depot = $d GROUP BY trailer HAVING max(celsius) > 8",
            "SELECT trailer FROM readings WHERE depot = $d GROUP BY trailer HAVING count(*) FILTER (WHERE celsius > 8) >= 2",
            "SELECT trailer, name FROM readings JOIN depots ON id = depot WHERE name = 'depot $d' AND celsius > 25");

    private record Heard(int subscriber, int commit, long nanos) {}

    void measure() throws Exception {
        int commits = Math.ceilDiv(2 * seconds * commitsPerSecond, SensorTable.DEPOTS) * SensorTable.DEPOTS;
        Queue<Heard> heard = new ConcurrentLinkedQueue<>();
        CountDownLatch expected = new CountDownLatch(subscriptions * commits / SensorTable.DEPOTS);
        List<Thread> listeners = new ArrayList<>();
        long begun = System.nanoTime();
        for (int each = 0; each < subscriptions; each++) {
            listeners.add(subscribe(each, heard, expected));
        }
        System.out.printf(
                "%d subscriptions began, one after another, in %.1f s%n",
                subscriptions, (System.nanoTime() - begun) / 1e9);
        long[] due = new long[commits + 1];
        long[] saved = new long[commits + 1];
        long start = System.nanoTime();
        Arrays.setAll(due, commit -> start + commit * 1_000_000_000L / commitsPerSecond);
        try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Boolean> writer : IntStream.range(0, WRITERS)
                    .mapToObj(number -> pool.submit(() -> write(number, due, saved)))
                    .toList()) {
                writer.get();
            }
        }
        boolean complete = expected.await(1, TimeUnit.MINUTES);
        listeners.forEach(Thread::interrupt);
        long distinct = heard.stream()
                .filter(row -> row.commit % SensorTable.DEPOTS == row.subscriber % SensorTable.DEPOTS)
                .map(row -> List.of(row.subscriber, row.commit))
                .distinct()
                .count();
        if (!complete || distinct != heard.size()) {
            throw new IllegalStateException("WRONG ANSWER: rows were missing, repeated or false");
        }
        List<Heard> timed =
                heard.stream().filter(row -> row.commit > commits / 2).toList();
        System.out.println("from when a commit was due to be sent, to its row: "
                + SensorTable.percentiles(
                        timed.stream().map(row -> row.nanos - due[row.commit]).toList()));
        System.out.println("from a commit's acknowledgement to its row: "
                + SensorTable.percentiles(
                        timed.stream().map(row -> row.nanos - saved[row.commit]).toList()));
    }

    private Thread subscribe(int subscriber, Queue<Heard> heard, CountDownLatch expected) {
        String query = KINDS.get(subscriber / SensorTable.DEPOTS % KINDS.size())
                .replace("$d", Integer.toString(subscriber % SensorTable.DEPOTS));
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        Thread listener = Thread.startVirtualThread(() -> {
            try (StreamingClient client = new StreamingClient(
                    readings.urls().get(subscriber % readings.urls().size()))) {
                client.run("SUBSCRIBE " + query + " WITH (PROGRESS)", values -> {
                    begun.complete(true);
                    if (values[0] == null) {
                        heard.add(new Heard(subscriber, -Integer.parseInt(values[1]), System.nanoTime()));
                        expected.countDown();
                    }
                });
            } catch (SQLException e) {
                if (!begun.completeExceptionally(e) && expected.getCount() > 0) {
                    System.out.println("A subscription failed: " + e.getMessage());
                }
            }
        });
        begun.join();
        return listener;
    }

    private boolean write(int writer, long[] due, long[] saved) throws SQLException, IOException {
        try (Connection connection =
                Connections.open(readings.urls().get(writer % readings.urls().size()))) {
            for (int commit = 1 + writer; commit < due.length; commit += WRITERS) {
                while (due[commit] - System.nanoTime() > 0) {
                    LockSupport.parkNanos(due[commit] - System.nanoTime());
                }
                readings.commit(connection, commit);
                saved[commit] = System.nanoTime();
            }
            return true;
        }
    }
}
