package dev.tideline.drill.resume;

import static dev.tideline.drill.resume.ResumedReads.require;

import dev.tideline.cli.LocalCluster;
import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.RoamingClient;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.drill.faults.Throttle;
import dev.tideline.drill.resume.ResumedReads.Read;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Stops every kind of read after a batch of its rows, kills the nodes in one of its roles, and reads on. It does that for each
 * batch and role. Results are too large for their clients to remember in memory, and for a node to send ahead.
 *
 * @param cluster of five nodes, not yet started
 * @param batches into how many each result is cut
 */
public record ResumeDrill(LocalCluster cluster, int batches) {
    private static final int ROWS = 120_000;
    private static final List<Read> READS = ResumedReads.of("resumed", ROWS);
    private static final int SLOW_GATEWAY = 4;
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

    /** A cursor, and the rows that it has given. */
    private record Cursor(StreamingClient client, String name, Read read, List<String> rows) {
        void fetch(String count) throws SQLException {
            client.run("FETCH " + count + " " + name, row -> rows.add(String.join("|", row)));
        }
    }

    /** Throws at the first wrong answer or error. */
    public void run() throws SQLException, InterruptedException, ExecutionException {
        Thread cleanUp = new Thread(() -> cluster.kill(cluster.nodes()));
        Runtime.getRuntime().addShutdownHook(cleanUp);
        try {
            cluster.start();
            for (String statement : ResumedReads.creation("resumed", ROWS)) {
                column(0, statement);
            }
            List<Integer> sizes = new ArrayList<>();
            for (Read read : READS) {
                sizes.add(column(SLOW_GATEWAY, read.sql()).size());
            }
            for (int batch = 0; batch < batches; batch++) {
                long before = batch;
                // The first batch is a single row.
                List<Integer> stops = sizes.stream()
                        .map(size -> (int) (1 + size * before / batches))
                        .toList();
                int moved = killGateway(batch % SLOW_GATEWAY, stops);
                require(batch > 0 || moved == READS.size(), "some reads had ended before their gateway died");
                killCoordinatorsAndWorkers(batch, stops);
                System.out.printf(
                        "After batch %d, all answers were right. %d of %d reads still needed their gateway.%n",
                        batch + 1, moved, READS.size());
            }
        } finally {
            Runtime.getRuntime().removeShutdownHook(cleanUp);
            cluster.kill(cluster.nodes());
        }
    }

    /** Returns how many reads went on elsewhere. */
    private int killGateway(int gateway, List<Integer> stops)
            throws SQLException, InterruptedException, ExecutionException {
        CompletableFuture<Boolean> killed = new CompletableFuture<>();
        List<FutureTask<Boolean>> readers = new ArrayList<>();
        try (RoamingClient inBlock = roamingFrom(gateway)) {
            inBlock.run(
                    "BEGIN; DECLARE c CURSOR FOR " + READS.getFirst().sql() + "; FETCH " + stops.getFirst() + " c",
                    _ -> {});
            for (int kind = 0; kind < READS.size(); kind++) {
                readers.add(readUpTo(gateway, READS.get(kind), stops.get(kind), killed));
            }
            cluster.kill(List.of(gateway));
            requireLost(inBlock);
        } finally {
            killed.complete(true);
        }
        int moved = 0;
        for (FutureTask<Boolean> reader : readers) {
            moved += reader.get() ? 1 : 0;
        }
        cluster.start();
        return moved;
    }

    /** A block does not outlive its gateway, so its cursor must fail, and not just end. */
    private static void requireLost(RoamingClient inBlock) throws SQLException {
        try {
            inBlock.run("FETCH ALL c", _ -> {});
            throw new AssertionError("a cursor ended with no error, though its gateway was dead");
        } catch (SQLException lost) {
            if (!"08006".equals(lost.getSQLState())) {
                throw lost;
            }
        }
    }

    /** Returns once so many rows have come. The task then says whether the read has moved. */
    private FutureTask<Boolean> readUpTo(int gateway, Read read, int stop, CompletableFuture<Boolean> goOn) {
        CompletableFuture<Boolean> stopped = new CompletableFuture<>();
        FutureTask<Boolean> reader = new FutureTask<>(() -> {
            try (RoamingClient client = roamingFrom(gateway)) {
                List<String> rows = new ArrayList<>();
                client.run(read.sql(), row -> {
                    rows.add(String.join("|", row));
                    if (rows.size() == stop) {
                        stopped.complete(true);
                        goOn.join();
                    }
                });
                check(read, rows);
                return !Connections.address(client.url()).equals(Connections.address(cluster.url(gateway)));
            } finally {
                stopped.complete(true);
            }
        });
        Thread.ofPlatform().daemon().start(reader);
        stopped.join();
        return reader;
    }

    /** A slow gateway takes its helpers in turn, so of two cursors that follow each other, one runs on a victim. */
    private void killCoordinatorsAndWorkers(int batch, List<Integer> stops) throws SQLException, InterruptedException {
        List<Integer> victims = List.of(batch % 2, batch % 2 + 2);
        List<Cursor> cursors = new ArrayList<>();
        try (StreamingClient relayed = new StreamingClient(cluster.url(SLOW_GATEWAY));
                StreamingClient direct = new StreamingClient(cluster.url(1 - batch % 2))) {
            relayed.run("BEGIN");
            direct.run("BEGIN");
            try (var _ = new Throttle(cluster.process(SLOW_GATEWAY).stream().toList())) {
                Thread.sleep(Duration.ofSeconds(1));
                for (int kind = 0; kind < READS.size(); kind++) {
                    cursors.add(declareOn(victims, relayed, "c" + batch + "k" + kind, READS.get(kind)));
                }
            }
            for (int kind = 0; kind < READS.size(); kind++) {
                cursors.add(declare(direct, "direct" + kind, READS.get(kind)));
                cursors.getLast().fetch(stops.get(kind).toString());
                cursors.get(kind).fetch(stops.get(kind).toString());
            }
            cluster.kill(victims);
            for (Cursor cursor : cursors) {
                cursor.fetch("ALL");
                check(cursor.read(), cursor.rows());
                cursor.rows().clear();
            }
        }
        cluster.start();
    }

    private Cursor declareOn(List<Integer> coordinators, StreamingClient client, String prefix, Read read)
            throws SQLException {
        long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
        for (int attempt = 0; System.nanoTime() - deadline < 0; attempt++) {
            Cursor cursor = declare(client, prefix + "a" + attempt, read);
            List<String> nodes =
                    column(0, "SELECT node FROM system.queries WHERE text LIKE 'DECLARE " + cursor.name() + " %'");
            if (nodes.stream().map(Integer::valueOf).anyMatch(coordinators::contains)) {
                return cursor;
            }
            client.run("CLOSE " + cursor.name());
        }
        throw new AssertionError("the slow gateway hands no read to " + coordinators);
    }

    private static Cursor declare(StreamingClient client, String name, Read read) throws SQLException {
        client.run("DECLARE " + name + " CURSOR FOR " + read.sql());
        return new Cursor(client, name, read, new ArrayList<>());
    }

    private static void check(Read read, List<String> rows) {
        try {
            read.check().accept(rows);
        } catch (AssertionError wrong) {
            throw new AssertionError(read.sql() + ": " + wrong.getMessage(), wrong);
        }
    }

    private RoamingClient roamingFrom(int gateway) throws SQLException {
        return new RoamingClient(List.of(cluster.url(gateway), cluster.url(SLOW_GATEWAY)));
    }

    private List<String> column(int node, String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (StreamingClient client = new StreamingClient(cluster.url(node))) {
            client.run(sql, row -> values.add(row[0]));
        }
        return values;
    }
}
