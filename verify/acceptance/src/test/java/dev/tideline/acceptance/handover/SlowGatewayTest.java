package dev.tideline.acceptance.handover;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.transactions.WireSession;
import dev.tideline.bench.run.Slowdown;
import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.drill.resume.ResumedReads;
import dev.tideline.drill.resume.ResumedReads.Read;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.net.HttpURLConnection;
import java.net.URI;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A gateway that is stopped for 95 ms of every 100 has other nodes run its stock clients' reads. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowGatewayTest {
    private static final int SLOW = 4;

    /** Far more than a coordinator may send ahead of the client. */
    private static final int ROWS = 100_000;

    private static final String ENDLESS = "SELECT count(*) FROM t a, t b, t c WHERE a.k + b.k <> c.k - b.k";
    private static final TestCluster CLUSTER = TestCluster.start(5);

    @BeforeAll
    static void start() throws SQLException {
        CLUSTER.execute(0, ResumedReads.creation("t", ROWS));
        // A node that has answered no query would spend its little time on loading classes.
        for (Read read : ResumedReads.of("t", ROWS)) {
            read.check().accept(CLUSTER.query(SLOW, read.sql()));
        }
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void everyKindOfReadGivesWhatAHealthyGatewayGives() throws Exception {
        List<String> healthy = everyKindOfRead(0, "healthy");
        try (var _ = slowGateway()) {
            assertThat(everyKindOfRead(SLOW, "relayed")).isEqualTo(healthy);
            assertThat(status(0)).isEqualTo(200);
        }
        assertThat(CLUSTER.query(
                        0,
                        "SELECT node FROM system.queries WHERE text LIKE '%AS relayed%' AND text NOT LIKE '%system%'"))
                .hasSizeGreaterThan(10)
                .doesNotContain(String.valueOf(SLOW));
        awaitStatus(200);
    }

    @Test
    void aTransactionStillSeesItsOwnWritesItsFirstSnapshotAndItsTemporaryTables() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE own (x INTEGER)", "INSERT INTO own VALUES (1)");
        try (Connection connection = CLUSTER.connect(SLOW);
                Statement statement = connection.createStatement();
                var _ = slowGateway()) {
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            List<String> first = TestCluster.query(connection, "SELECT sum(x), now() FROM own");
            CLUSTER.execute(0, "INSERT INTO own VALUES (10)");
            assertThat(TestCluster.query(connection, "SELECT sum(x), now() FROM own"))
                    .isEqualTo(first);
            statement.execute("INSERT INTO own VALUES (100)");
            assertThat(TestCluster.query(connection, "SELECT sum(x) FROM own")).containsExactly("101");
            statement.execute("COMMIT");
            assertThat(TestCluster.query(connection, "SELECT sum(x) FROM own")).containsExactly("111");
            statement.execute("CREATE TEMPORARY TABLE own (x INTEGER)");
            assertThat(TestCluster.query(connection, "SELECT count(*) FROM own"))
                    .containsExactly("0");
        }
    }

    @Test
    void aHelperKnowsTheLoadIdAndTheZoneOfAPreparedStatement() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE batches AS SELECT 'monday' AS id, TIMESTAMPTZ '2020-01-01 02:00+00' AS at");
        try (WireSession session = new WireSession(CLUSTER.url(SLOW));
                var _ = slowGateway()) {
            session.query("PREPARE purge AS DELETE FROM batches WHERE at < '2020-01-01'");
            session.query("PREPARE old AS SELECT count(*) FROM batches WHERE at < '2020-01-01'");
            session.query("SET tideline.load_id = 'monday'");
            String loaded =
                    session.query("SELECT count(*) FROM batches WHERE id = current_setting('tideline.load_id')");
            session.query("RESET tideline.load_id; SET TIME ZONE 'America/New_York'");
            assertThat(List.of(loaded, session.query("EXECUTE old"), session.query("EXECUTE purge")))
                    .containsExactly("(1), SELECT 1, I", "(0), SELECT 1, I", "DELETE 0, I");
        }
    }

    @Test
    void aReadThatAHelperDeclinesIsListedOnce() throws Exception {
        String read = "SELECT count(*) AS listed_once FROM t JOIN nodes_in_a_view ON k = node";
        CLUSTER.execute(0, "CREATE VIEW nodes_in_a_view AS SELECT node FROM system.nodes");
        try (var _ = slowGateway()) {
            CLUSTER.query(SLOW, read);
        }
        assertThat(CLUSTER.query(0, "SELECT node FROM system.queries WHERE text = '" + read + "'"))
                .containsExactly(String.valueOf(SLOW));
    }

    @Test
    void aCursorOfObjectNamesCanBeFetchedInAnotherZone() throws Exception {
        try (WireSession session = new WireSession(CLUSTER.url(SLOW));
                var _ = slowGateway()) {
            for (String value : List.of("'int4'::regtype", "ARRAY['int4'::regtype]")) {
                session.query("BEGIN; DECLARE names CURSOR FOR SELECT " + value + " FROM t WHERE k = 1");
                assertThat(session.query("SET LOCAL TIME ZONE 'Asia/Tokyo'; FETCH 1 names; COMMIT"))
                        .contains("integer");
            }
        }
    }

    @Test
    void soCanACursorOfRowValues() throws Exception {
        try (WireSession session = new WireSession(CLUSTER.url(SLOW));
                var _ = slowGateway()) {
            for (String value : List.of("ROW(k, 'a')", "ARRAY[ROW(k, 'a')]")) {
                session.query("BEGIN; DECLARE pairs CURSOR FOR SELECT " + value + " FROM t WHERE k = 1");
                assertThat(session.query("SET LOCAL TIME ZONE 'Asia/Tokyo'; FETCH 1 pairs; COMMIT"))
                        .contains("(1,a)");
            }
        }
    }

    @Test
    void noWriteFailsWhenAnotherNodeIsStoppedGracefully() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE steady (k INTEGER)");
        AtomicBoolean done = new AtomicBoolean();
        AtomicInteger saved = new AtomicInteger();
        Callable<Boolean> writer = () -> {
            try (WireSession session = new WireSession(CLUSTER.url(SLOW))) {
                while (!done.get()) {
                    assertThat(session.query("INSERT INTO steady VALUES (1)")).isEqualTo("INSERT 0 1, I");
                    session.query("SET tideline.load_id = 'steady " + saved.addAndGet(2) + "'");
                    assertThat(session.copy("steady", "2\n")).isEqualTo("COPY 1, I");
                }
            }
            return true;
        };
        try (var _ = slowGateway();
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Boolean>> writers =
                    Stream.generate(() -> threads.submit(writer)).limit(12).toList();
            try {
                while (saved.get() < 100 && writers.stream().noneMatch(Future::isDone)) {
                    Thread.sleep(100);
                }
                ProcessHandle helper = CLUSTER.local().process(3).orElseThrow();
                helper.destroy();
                helper.onExit().get();
            } finally {
                done.set(true);
            }
            for (Future<Boolean> ended : writers) {
                ended.get();
            }
        } finally {
            CLUSTER.restart();
        }
        assertThat(CLUSTER.query(0, "SELECT count(*) FROM steady")).containsExactly(saved.toString());
    }

    @Test
    void itsWritesGiveWhatAHealthyGatewayGives() throws Exception {
        List<String> healthy = everyKindOfWrite(0, "kept");
        try (var _ = slowGateway()) {
            assertThat(everyKindOfWrite(SLOW, "passed")).isEqualTo(healthy);
        }
    }

    @Test
    void otherNodesDescribeAndRunItsLoneWrites() throws Exception {
        try (Connection connection = CLUSTER.connect(SLOW);
                Statement statement = connection.createStatement();
                var _ = slowGateway()) {
            CLUSTER.execute(0, "CREATE TABLE elsewhere (k INTEGER PRIMARY KEY, n INTEGER)");
            String upsert = "INSERT INTO elsewhere SELECT k, 1 FROM t WHERE k = ? ON CONFLICT (k) DO UPDATE SET n = 2";
            try (PreparedStatement prepared = connection.prepareStatement(upsert)) {
                assertThat(prepared.getParameterMetaData().getParameterTypeName(1))
                        .isEqualTo("int4");
                prepared.setInt(1, 1);
                assertThat(List.of(prepared.executeUpdate(), prepared.executeUpdate()))
                        .containsOnly(1);
            }
            assertThat(statement.executeUpdate("UPDATE elsewhere SET n = n * 10"))
                    .isOne();
            assertFails("23505", () -> statement.execute("INSERT INTO elsewhere VALUES (1, 0)"));
        }
        assertThat(CLUSTER.query(0, "SELECT n FROM elsewhere")).containsExactly("20");
        assertThat(CLUSTER.query(
                        0,
                        "SELECT node FROM system.queries WHERE text LIKE '%elsewhere S%' AND text NOT LIKE '%system%'"))
                .anyMatch(node -> !node.equals(String.valueOf(SLOW)));
    }

    @Test
    void aCopyIsSavedOnceWhicheverNodeFallsSilent() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE doubted (k INTEGER)");
        List<String> saved = new ArrayList<>();
        try (WireSession session = new WireSession(CLUSTER.url(SLOW));
                var _ = slowGateway()) {
            for (int silent = 0; silent < SLOW; silent++) {
                session.query("SET tideline.load_id = 'doubted " + silent + "'");
                CLUSTER.pause(silent);
                try {
                    assertThat(session.copy("doubted", silent + "\n")).isEqualTo("COPY 1, I");
                } finally {
                    CLUSTER.resume(silent);
                }
                saved.add(String.valueOf(silent));
            }
        }
        assertThat(CLUSTER.query(0, "SELECT k FROM doubted ORDER BY 1")).isEqualTo(saved);
    }

    @Test
    void aReadThatBeganThereLeavesAndCanStillBeCancelled() throws Exception {
        awaitStatus(200);
        try (StreamingClient client = new StreamingClient(CLUSTER.url(SLOW))) {
            FutureTask<String> query = new FutureTask<>(() -> assertFails("57014", () -> client.run(ENDLESS)));
            Thread.startVirtualThread(query);
            awaitRunning("= " + SLOW, 1);
            try (var _ = slowGateway()) {
                awaitRunning("<> " + SLOW, 1);
                client.cancel();
                assertThat(query.get()).contains("user request");
                awaitRunning(">= 0", 0);
            }
        }
    }

    @Test
    void cursorsLoseNoRowAndNoSnapshotWhenTheirCoordinatorsDie() throws Exception {
        fetchAround(CLUSTER::kill, _ -> CLUSTER.restart());
    }

    @Test
    void norWhenTheyFallSilent() throws Exception {
        fetchAround(CLUSTER::pause, CLUSTER::resume);
    }

    /** A cursor for each kind of read has its first rows. Then the two nodes that run most of them fail. */
    private static void fetchAround(IntConsumer fail, IntConsumer mend) throws Exception {
        List<Read> reads = ResumedReads.of("t", ROWS);
        List<List<String>> results = new ArrayList<>();
        try (Connection connection = CLUSTER.connect(SLOW);
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN");
            try (var _ = slowGateway()) {
                for (int at = 0; at < reads.size(); at++) {
                    statement.execute(
                            "DECLARE c" + at + " CURSOR FOR " + reads.get(at).sql());
                    results.add(TestCluster.query(connection, "FETCH 1000 c" + at));
                }
            }
            CLUSTER.execute(0, "INSERT INTO t VALUES (0, 0, 'later')");
            List<Integer> coordinators = CLUSTER
                    .query(
                            0,
                            "SELECT node FROM system.queries WHERE text LIKE 'DECLARE%' AND state = 'running' GROUP BY 1 ORDER BY count(*) DESC LIMIT 2")
                    .stream()
                    .map(Integer::valueOf)
                    .toList();
            assertThat(coordinators).hasSize(2).doesNotContain(SLOW);
            coordinators.forEach(fail::accept);
            try {
                for (int at = 0; at < reads.size(); at++) {
                    results.get(at).addAll(TestCluster.query(connection, "FETCH ALL c" + at));
                    reads.get(at).check().accept(results.get(at));
                }
            } finally {
                coordinators.forEach(mend::accept);
            }
        }
        CLUSTER.execute(0, "DELETE FROM t WHERE k = 0");
    }

    private static List<String> everyKindOfRead(int node, String mark) throws SQLException, IOException {
        String values = "SELECT k AS " + mark
                + ", k / 3.0, k * 0.1::float8, nullif(g, 2), note || 'é\t', DATE '2027-01-01' + k,"
                + " TIMESTAMPTZ '2027-06-01 00:00+00' + k * INTERVAL '1 hour', g > 3 FROM t WHERE k <= ";
        String first = values + "20 ORDER BY 1";
        List<String> seen = new ArrayList<>();
        try (Connection connection = CLUSTER.connect(node);
                Statement statement = connection.createStatement();
                PreparedStatement prepared = connection.prepareStatement(values + "? ORDER BY 1");
                StreamingClient simple = new StreamingClient(CLUSTER.url(node))) {
            simple.run("SET TIME ZONE 'Asia/Tokyo'; " + first, row -> seen.add(String.join("|", row[0], row[6])));
            // From the sixth run on, the driver asks for binary values.
            for (int run = 0; run < 7; run++) {
                prepared.setInt(1, 5 + run);
                seen.addAll(TestCluster.rows(prepared.executeQuery()));
            }
            StringWriter copy = new StringWriter();
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (" + first + ") TO STDOUT (FORMAT csv)", copy);
            seen.add(copy.toString());
            seen.add(assertFails("22012", () -> statement.execute("SELECT 1 / (k - 5) AS " + mark + " FROM t")));
            seen.add(assertFails("42703", () -> statement.execute("SELECT nothing AS " + mark + " FROM t")));
            seen.addAll(TestCluster.query(connection, "SELECT count(*) FROM system.nodes"));

            connection.setAutoCommit(false);
            statement.setFetchSize(3);
            seen.addAll(TestCluster.rows(statement.executeQuery(first)));
            simple.run(
                    "BEGIN; DECLARE c CURSOR FOR " + first + "; FETCH 2 c; SET TIME ZONE 'America/Lima'; FETCH ALL c",
                    row -> seen.add(Arrays.toString(row)));
        }
        return seen;
    }

    private static List<String> everyKindOfWrite(int node, String table) throws SQLException, IOException {
        CLUSTER.execute(0, "CREATE TABLE " + table + " (k INTEGER NOT NULL, note TEXT)");
        List<String> seen = new ArrayList<>();
        try (Connection connection = CLUSTER.connect(node);
                Statement statement = connection.createStatement()) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            String copy = "COPY " + table + " FROM STDIN (FORMAT csv)";
            String insert = "INSERT INTO " + table;
            for (int attempt = 0; attempt < 2; attempt++) {
                statement.execute("SET tideline.load_id = 'first " + table + "'");
                seen.add("copied " + copies.copyIn(copy, new StringReader("1,a\n2,b\n")));
            }
            assertFails("55000", () -> statement.execute(insert + " VALUES (3)"));
            statement.execute("SET tideline.load_id = 'first " + table + "'");
            assertFails("23505", () -> statement.execute(insert + " VALUES (3)"));
            statement.execute("SET tideline.load_id = 'second " + table + "'; SET TIME ZONE 'Asia/Tokyo'");
            for (int again = 0; again < 2; again++) {
                seen.add("added "
                        + statement.executeUpdate(
                                insert + " SELECT k + 10, to_timestamp(k)::text FROM t WHERE k <= 2"));
            }
            assertFails("23502", () -> statement.execute(insert + " VALUES (NULL)"));
            seen.add("updated " + statement.executeUpdate("UPDATE " + table + " SET k = -k WHERE k < 3"));
            statement.execute("BEGIN");
            copies.copyIn(copy, new StringReader("4,undone\n"));
            statement.execute("ROLLBACK");
            seen.add("copied " + copies.copyIn(copy, new StringReader(("5," + "x".repeat(1000) + "\n").repeat(1100))));
        }
        seen.addAll(CLUSTER.query(0, "SELECT k, note, count(*) FROM " + table + " GROUP BY 1, 2 ORDER BY 1"));
        return seen;
    }

    /** Returns once it says that it is slow. */
    private static Slowdown slowGateway() throws IOException, InterruptedException {
        Slowdown slowdown =
                new Slowdown(() -> CLUSTER.local().process(SLOW).stream().toList());
        Thread.sleep(1000);
        awaitStatus(503);
        return slowdown;
    }

    private static void awaitStatus(int wanted) throws IOException, InterruptedException {
        while (status(SLOW) != wanted) {
            Thread.sleep(100);
        }
    }

    private static void awaitRunning(String node, int count) throws SQLException, InterruptedException {
        String running =
                "SELECT 1 FROM system.queries WHERE state = 'running' AND text = '" + ENDLESS + "' AND node " + node;
        while (CLUSTER.query(0, running).size() != count) {
            Thread.sleep(100);
        }
    }

    private static int status(int node) throws IOException {
        int port = Connections.port(Connections.parse(CLUSTER.url(node))) + 1;
        var request = (HttpURLConnection)
                URI.create("http://127.0.0.1:" + port + "/ready").toURL().openConnection();
        try {
            return request.getResponseCode();
        } finally {
            request.disconnect();
        }
    }
}
