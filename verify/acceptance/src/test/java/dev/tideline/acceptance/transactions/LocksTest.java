package dev.tideline.acceptance.transactions;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** LOCK TABLE and advisory locks, between sessions on different nodes. */
class LocksTest {
    @AutoClose
    private static final TestCluster cluster = TestCluster.start(5);

    @AutoClose("shutdownNow")
    private final ExecutorService threads = Executors.newCachedThreadPool();

    @Test
    void lockedReadsAndWritesLoseNothing() throws Exception {
        cluster.execute(0, "CREATE TABLE counters (k int, n int)", "INSERT INTO counters VALUES (1, 0), (2, 0)");
        List<Callable<Void>> clients = IntStream.range(0, 6)
                .<Callable<Void>>mapToObj(client -> () -> {
                    int key = 1 + client % 2;
                    try (Connection connection = cluster.connect(client % 5)) {
                        connection.setAutoCommit(false);
                        for (int round = 0; round < 8; round++) {
                            run(connection, client % 2 == 0 ? "LOCK counters" : "SELECT pg_advisory_xact_lock(1)");
                            String read = TestCluster.query(connection, "SELECT n FROM counters WHERE k = " + key)
                                    .getFirst();
                            run(connection, "UPDATE counters SET n = %s + 1 WHERE k = %d".formatted(read, key));
                            connection.commit();
                        }
                    }
                    return null;
                })
                .toList();
        for (Future<Void> client : threads.invokeAll(clients)) {
            client.get();
        }
        assertThat(cluster.query(0, "SELECT n FROM counters")).containsExactly("24", "24");
    }

    @Test
    void everyWriteWaitsForALockButNoRead() throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE plain (k int)",
                "CREATE TABLE keyed (k int PRIMARY KEY)",
                "INSERT INTO plain VALUES (1)");
        try (Connection holder = cluster.connect(1)) {
            for (String write : List.of(
                    "INSERT INTO plain VALUES (2)",
                    "DELETE FROM plain",
                    "TRUNCATE plain",
                    "INSERT INTO keyed VALUES (1) ON CONFLICT DO NOTHING",
                    "BEGIN; LOCK plain IN ROW EXCLUSIVE MODE")) {
                run(holder, "BEGIN; SAVEPOINT s; LOCK plain, keyed IN SHARE MODE");
                assertFails("55P03", () -> cluster.execute(2, "SET lock_timeout = '100ms'", write));
                assertThat(cluster.query(3, "SELECT k FROM plain")).containsExactly("1");
                run(holder, "ROLLBACK TO s");
                cluster.execute(2, "BEGIN; LOCK plain, keyed NOWAIT; COMMIT");
                run(holder, "COMMIT");
            }
        }
    }

    @Test
    void oneOfTwoThatWaitForEachOtherIsRefused() throws Exception {
        try (Connection one = cluster.connect(1);
                Connection other = cluster.connect(2)) {
            run(one, "SELECT pg_advisory_lock(11)");
            run(other, "SELECT pg_advisory_lock(12)");
            Future<?> waiting = threads.submit(() -> run(one, "SELECT pg_advisory_lock(12)"));
            while (cluster.query(0, "SELECT 1 FROM pg_locks WHERE objid = 12 AND NOT granted")
                    .isEmpty()) {
                LockSupport.parkNanos(20_000_000);
            }
            assertFails("40P01", () -> run(other, "SELECT pg_advisory_lock(11)"));
            run(other, "SELECT pg_advisory_unlock_all()");
            waiting.get();
        }
        cluster.execute(3, "SELECT pg_advisory_lock(11), pg_advisory_lock(12)");
    }

    @Test
    void aHolderThatIsIdleOrPausedLosesItsLockAndSavesNothing() throws Exception {
        cluster.execute(0, "CREATE TABLE idle (k int)", "CREATE TABLE paused (k int)");
        try (Connection idle = cluster.connect(1);
                Connection paused = cluster.connect(4)) {
            run(idle, "BEGIN; LOCK idle; INSERT INTO idle VALUES (1)");
            run(paused, "BEGIN; LOCK paused; INSERT INTO paused VALUES (1)");
            cluster.pause(4);
            try {
                cluster.execute(
                        2, "UPDATE paused SET k = 3", "INSERT INTO paused VALUES (2)", "INSERT INTO idle VALUES (2)");
            } finally {
                cluster.resume(4);
            }
            assertFails("40001", () -> run(idle, "COMMIT"));
            assertFails("40001", () -> run(paused, "COMMIT"));
        }
        assertThat(cluster.query(0, "TABLE idle UNION ALL TABLE paused")).containsExactly("2", "2");
    }

    /** The pause must fall within a statement, so many sessions are kept busy. */
    @Test
    void aSessionThatHasLostItsAdvisoryLockDropsNothing() throws Exception {
        int count = 100;
        int rounds = 30;
        List<WireSession> sessions = new ArrayList<>();
        for (int key = 0; key < count; key++) {
            sessions.add(new WireSession(cluster.url(4)));
            sessions.getLast().query("SELECT pg_advisory_lock(7, " + key + ")");
        }
        for (int round = 0; round < rounds; round++) {
            for (int key = 0; key < count; key++) {
                sessions.get(key).post('Q', "DROP TABLE IF EXISTS rates_" + key + "\0");
            }
        }
        try (Connection rival = cluster.connect(0)) {
            cluster.pause(4);
            try {
                for (int key = 0; key < count; key++) {
                    run(rival, "SELECT pg_advisory_lock(7, " + key + ")");
                    run(rival, "CREATE TABLE rates_" + key + " (n int)");
                }
            } finally {
                cluster.resume(4);
            }
            for (WireSession session : sessions) {
                try (session) {
                    for (int round = 0; round < rounds; round++) {
                        session.awaitReady();
                    }
                }
            }
        }
        assertThat(cluster.query(0, "SELECT count(*) FROM pg_tables WHERE tablename LIKE 'rates%'"))
                .containsExactly(String.valueOf(count));
    }

    @Test
    void largeStatementsCommitBesideAFeed() throws Exception {
        cluster.execute(
                0,
                "CREATE TABLE fed (k bigint PRIMARY KEY, n int, flag int)",
                "INSERT INTO fed SELECT g, 0, 0 FROM generate_series(1, 600000) g");
        AtomicBoolean isOver = new AtomicBoolean();
        Future<Integer> feed = threads.submit(() -> {
            int sent = 0;
            try (Connection connection = cluster.connect(1)) {
                for (; !isOver.get(); sent++) {
                    run(
                            connection,
                            "INSERT INTO fed VALUES (%d) ON CONFLICT (k) DO UPDATE SET n = fed.n + 1"
                                    .formatted(1 + sent * 7919L % 600_000));
                }
            }
            return sent;
        });
        try {
            cluster.execute(
                    2,
                    "UPDATE fed SET flag = 1",
                    "INSERT INTO fed SELECT -g, 0, 1 FROM generate_series(1, 100000) g",
                    "ALTER TABLE fed ADD CHECK (flag = 1)");
        } finally {
            isOver.set(true);
        }
        int sent = feed.get();
        assertThat(cluster.query(0, "SELECT count(*), sum(n), sum(flag) FROM fed"))
                .containsExactly("700000|" + sent + "|700000");
    }

    @Test
    void nodesNeverDrawTheSameIdentity(@TempDir Path folder) throws Exception {
        cluster.execute(0, "CREATE TABLE drawn (id bigserial, node int)");
        List<Callable<Void>> clients = IntStream.range(0, 5)
                .<Callable<Void>>mapToObj(node -> () -> {
                    try (Connection connection = cluster.connect(node)) {
                        run(connection, ("INSERT INTO drawn (node) VALUES (" + node + ");").repeat(200));
                        connection
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyIn("COPY drawn (node) FROM STDIN", new StringReader("9\n".repeat(100)));
                    }
                    return null;
                })
                .toList();
        for (Future<Void> client : threads.invokeAll(clients)) {
            client.get();
        }
        Path file = Files.writeString(folder.resolve("drawn.csv"), "node\n7\n8\n");
        Finished load = Finished.tideline("load", "--url", cluster.url(1), "drawn", file.toString());
        assertThat(load.exitCode()).as(load.errors()).isZero();
        assertThat(cluster.query(0, "SELECT count(*), count(DISTINCT id) FROM drawn"))
                .containsExactly("1502|1502");
    }

    private static boolean run(Connection connection, String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            return statement.execute(sql);
        }
    }
}
