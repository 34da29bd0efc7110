package dev.tideline.acceptance;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.cli.Loader;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** What statements promise: all or nothing, at most once, and an honest end when they are stopped. */
class StatementsTest extends SharedCluster {
    /** It has 62 billion rows. */
    private static final String HUGE =
            "SELECT a.x FROM numbers a, numbers b, numbers c, numbers d WHERE a.x + b.x + c.x + d.x > 0";
    /** Takes a name, by which the query log finds it. */
    private static final String ENDLESS = "SELECT max(x) AS %s FROM (" + HUGE + ") huge";

    private static final String STATE = "SELECT state FROM system.queries WHERE text LIKE 'SELECT max(x) AS %s %%'";

    @BeforeAll
    static void createNumbers() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE numbers (x INTEGER NOT NULL) PARTITION BY HASH (x) PARTITIONS 8",
                "INSERT INTO numbers WITH RECURSIVE n(x) AS (SELECT 1 UNION SELECT x + 1 FROM n WHERE x < 500) SELECT x FROM n");
    }

    @Test
    void aWriteIsAllOrNothing() throws SQLException {
        CLUSTER.execute(1, "CREATE TABLE halves (x INTEGER NOT NULL)");
        assertFails("23502", () -> CLUSTER.execute(1, "INSERT INTO halves VALUES (1), (NULL)"));
        assertFails("22012", () -> CLUSTER.execute(1, "INSERT INTO halves SELECT 1 / (x - 400) FROM numbers"));
        assertFails("22012", () -> CLUSTER.execute(1, "CREATE TABLE never AS SELECT 1 / (x - 400) AS x FROM numbers"));
        assertFails("42P01", () -> CLUSTER.execute(1, "DROP TABLE halves, never"));
        assertThat(CLUSTER.query(2, "SELECT count(*) FROM halves")).containsExactly("0");
    }

    @Test
    void aClientThatLeavesDuringCopySavesNothing() throws SQLException {
        CLUSTER.execute(1, "CREATE TABLE abandoned (x INTEGER)");
        try (Connection connection = CLUSTER.connect(1)) {
            CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY abandoned FROM STDIN");
            copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);
            copy.flushCopy();
            connection.abort(Runnable::run);
        }
        CLUSTER.execute(1, "INSERT INTO abandoned VALUES (2)");
        assertThat(CLUSTER.query(2, "SELECT x FROM abandoned")).containsExactly("2");
    }

    @Test
    void copyKeepsTheRowsThatItsConditionWants() throws Exception {
        CLUSTER.execute(
                1, "CREATE TABLE wanted (x INTEGER NOT NULL CHECK (x < 9), at TIMESTAMP(0), y INTEGER DEFAULT 2)");
        String rows = "1,2020-01-01 00:00:00.6\n,\n2,2020-01-01\n9,\n3,2020-01-01 00:00:01\n";
        try (Connection connection = CLUSTER.connect(1)) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            String copy = "COPY wanted (x, at) FROM STDIN CSV WHERE ";
            assertThat(copies.copyIn(copy + "at = '2020-01-01 00:00:01' AND y = 2 -- both", new StringReader(rows)))
                    .isEqualTo(2);
            assertThatCode(() -> copies.copyIn(copy + "x > 2", new StringReader(rows)))
                    .hasMessageContaining("line 4");
            assertFails("23502", () -> copies.copyIn(copy + "x IS NULL", new StringReader(rows)));
            assertFails("0A000", () -> copies.copyIn(copy + "x IN (SELECT 1)", new StringReader(rows)));
            assertFails("42804", () -> copies.copyIn(copy + "x", new StringReader(rows)));
        }
        assertThat(CLUSTER.query(2, "SELECT x FROM wanted ORDER BY x")).containsExactly("1", "3");
    }

    @Test
    void manyEnumsCanBeMadeAndTheirTablesLoaded() throws Exception {
        for (int type = 0; type < 40; type++) {
            CLUSTER.execute(0, "SET statement_timeout = '20s'", "CREATE TYPE label_%d AS ENUM ('a')".formatted(type));
        }
        CLUSTER.execute(0, "CREATE TABLE labelled (c CHAR(3), l label_7)");
        Loader loader = new Loader(CLUSTER.url(1));
        List<Type> texts = List.of(Type.TEXT, Type.TEXT);
        loader.load("labelled", out -> out.accept(Batch.ofRows(texts, List.of(List.of("b  ", "a")))));
        assertFails(
                "22003",
                () -> loader.load("labelled", out -> out.accept(Batch.ofRows(texts, List.of(List.of("b", "z"))))));
        assertThat(CLUSTER.query(2, "SELECT l FROM labelled WHERE c = 'b'")).containsExactly("a");
    }

    @Test
    void storedSketchesMergeToWhatOnePassCounts() throws SQLException {
        CLUSTER.execute(1, """
                CREATE TABLE visits AS SELECT n % 7 AS day, n % 3 * n AS visitor FROM generate_series(1, 50000) n;
                CREATE TABLE daily AS SELECT day, hll_sketch_agg(visitor) FILTER (WHERE day > 0) AS seen FROM visits GROUP BY day""");
        assertThat(CLUSTER.query(2, "SELECT hll_sketch_estimate(hll_union_agg(seen::text::bytea)) FROM daily"))
                .isEqualTo(CLUSTER.query(0, "SELECT approx_count_distinct(visitor) FROM visits WHERE day > 0"));
        // Tables hold these bytes, so no release may hash a value in another way.
        assertThat(CLUSTER.query(0, "SELECT hll_sketch_agg(7)::text || hll_sketch_agg('seven'::text)::text"))
                .containsExactly("\\x01371702\\x012b3602");
        assertFails("22023", () -> CLUSTER.query(0, "SELECT hll_union_agg(day::text::bytea) FROM daily"));
    }

    @Test
    void aLoadIdCoversOneWriteThroughAnyNode() throws SQLException {
        String create = "CREATE TABLE once AS SELECT x FROM numbers WHERE x = 1";
        CLUSTER.execute(
                0,
                "SET tideline.load_id = 'create'",
                create,
                "SET tideline.load_id = 'create'",
                "INSERT INTO once VALUES (1)");
        CLUSTER.execute(1, "SET tideline.load_id = 'two'", "INSERT INTO once VALUES (2)");
        CLUSTER.execute(
                2,
                "SET tideline.load_id = 'two'",
                "INSERT INTO once VALUES (2)",
                "RESET tideline.load_id",
                "INSERT INTO once VALUES (3)");
        assertThat(CLUSTER.query(3, "SELECT x FROM once")).containsExactlyInAnyOrder("1", "2", "3");
        assertFails("42P07", () -> CLUSTER.execute(0, create));
    }

    @Test
    void aFailedWriteLeavesItsLoadIdFree() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE retried (x INTEGER NOT NULL)");
        try (Connection connection = CLUSTER.connect(1)) {
            connection.createStatement().execute("SET tideline.load_id = 'retried'");
            assertFails("23502", () -> connection.createStatement().execute("INSERT INTO retried VALUES (NULL)"));
            assertFails("55000", () -> connection.createStatement().execute("INSERT INTO retried VALUES (1)"));
            connection.createStatement().execute("SET tideline.load_id = 'retried'; INSERT INTO retried VALUES (1)");
        }
        CLUSTER.execute(2, "SET tideline.load_id = 'retried'", "INSERT INTO retried VALUES (1)");
        assertThat(CLUSTER.query(3, "SELECT x FROM retried")).containsExactly("1");
    }

    @Test
    void aCursorOutlivesItsTable() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE doomed AS SELECT x FROM numbers");
        try (Connection connection = CLUSTER.connect(1);
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; DECLARE reader CURSOR FOR SELECT x FROM doomed");
            assertThat(TestCluster.query(connection, "FETCH 10 FROM reader")).hasSize(10);
            CLUSTER.execute(2, "DROP TABLE doomed");
            assertThat(TestCluster.query(connection, "FETCH ALL FROM reader")).hasSize(490);
        }
    }

    @Test
    void cancelAndTimeoutStopAQueryAndKeepTheConnection() throws Exception {
        try (Connection connection = CLUSTER.connect(2);
                Statement statement = connection.createStatement()) {
            CompletableFuture<String> cancelled = startFailing("57014", statement, "cancelled");
            statement.cancel();
            assertThat(cancelled.get()).contains("user request");
            statement.execute("SET statement_timeout = '300ms'");
            assertThat(assertFails("57014", () -> statement.execute(ENDLESS.formatted("late"))))
                    .contains("timeout");
            statement.execute("RESET statement_timeout");
            assertThat(TestCluster.query(connection, "SELECT count(*) FROM numbers"))
                    .containsExactly("500");
        }
    }

    /** The first row sends the cancel, and is not done with until then, so most of the 125 million are still to come. */
    @Test
    void aCancelStopsRowsThatAreBeingSent() throws SQLException {
        CLUSTER.execute(
                2,
                "CREATE TABLE pairs PARTITION BY HASH (x) PARTITIONS 250 AS SELECT a.x * 500 + b.x AS x FROM numbers a, numbers b");
        try (StreamingClient client = new StreamingClient(CLUSTER.url(2))) {
            AtomicLong rows = new AtomicLong();
            String message = assertFails(
                    "57014",
                    () -> client.run("SELECT a.x + b.x FROM pairs a, numbers b", _ -> {
                        if (rows.getAndIncrement() == 0) {
                            assertThatCode(client::cancel).doesNotThrowAnyException();
                        }
                    }));
            assertThat(message).contains("user request");
            assertThat(rows).hasValueBetween(1, 124_999_999);
            List<String> after = new ArrayList<>();
            client.run("SELECT count(*) FROM numbers", row -> after.add(row[0]));
            assertThat(after).containsExactly("500");
        }
    }

    @Test
    void aClientThatLeavesCancelsItsQuery() throws Exception {
        Connection connection = CLUSTER.connect(3);
        startFailing("08006", connection.createStatement(), "orphan");
        connection.abort(Runnable::run);
        awaitRows(STATE.formatted("orphan"), "cancelled");
    }

    @Test
    void aHugeResultThatNobodyReadsHarmsNobody() throws SQLException {
        try (Connection connection = CLUSTER.connect(4);
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; DECLARE unread CURSOR FOR " + HUGE);
            assertThat(TestCluster.query(connection, "FETCH 5 FROM unread")).hasSize(5);
            // The node has one core, so this waits until the other query has given way.
            assertThat(CLUSTER.query(4, "SELECT 1 FROM system.nodes WHERE node = 4"))
                    .containsExactly("1");
        }
        assertThat(CLUSTER.query(4, "SELECT count(*) FROM numbers")).containsExactly("500");
    }

    @Test
    void systemTablesTakeOrdinarySql() throws SQLException {
        awaitRows(
                "SELECT count(*), count(*) FILTER (WHERE leader) FROM system.nodes WHERE state = 'up' AND voter",
                "5|1");
        assertThat(CLUSTER.query(1, "SELECT port FROM system.nodes WHERE node = 3"))
                .containsExactly("" + CLUSTER.local().sqlPort(3));
        assertThat(CLUSTER.query(2, """
                SELECT count(DISTINCT n.node) FROM system.replicas r JOIN system.nodes n ON n.node = r.node
                WHERE table_name = 'numbers' GROUP BY partition_id, segment""")).hasSize(8).containsOnly("3");
        CLUSTER.query(4, "SELECT sum(x) AS logged FROM numbers");
        assertThat(
                        CLUSTER.query(
                                0,
                                "SELECT node, state, tasks >= 8, snapshot > 0 FROM system.queries WHERE text LIKE 'SELECT sum(x) AS logged%'"))
                .containsExactly("4|final|t|t");
    }

    @Test
    void explainSaysWhatWaits() throws SQLException {
        assertThat(CLUSTER.query(0, "EXPLAIN (FORMAT JSON) SELECT x FROM numbers WHERE x > 7"))
                .singleElement()
                .asString()
                .containsPattern("\"waits\": ?\"streams\"")
                .containsPattern("\"barriers\": ?0");
        assertThat(CLUSTER.query(0, "EXPLAIN (FORMAT JSON) SELECT sum(x) FROM numbers")
                        .getFirst())
                .containsPattern("\"waits\": ?\"barrier\"");
        assertThat(CLUSTER.query(0, "EXPLAIN ANALYZE SELECT x FROM numbers").getLast())
                .startsWith("500 rows");
    }

    @Test
    void aStatementTooLongToPlanIsRefused() throws SQLException {
        assertFails("53200", () -> CLUSTER.execute(1, "VALUES (1)" + ",(1)".repeat(3_000_000)));
        assertThat(CLUSTER.query(1, "VALUES (1)" + ",(1)".repeat(30_000))).hasSize(30_001);
    }

    @Test
    void garbageOnThePortHarmsNobody() throws Exception {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), CLUSTER.local().sqlPort(0))) {
            socket.getOutputStream().write(new byte[] {0x7F, -1, -1, -1});
            assertThat(new String(socket.getInputStream().readAllBytes())).contains("08P01");
        }
        assertThat(CLUSTER.query(0, "SELECT 1")).containsExactly("1");
    }

    /** Returns once an endless query is running. The future holds its error's message. */
    private static CompletableFuture<String> startFailing(String state, Statement statement, String name)
            throws SQLException {
        CompletableFuture<String> message = CompletableFuture.supplyAsync(
                () -> assertFails(state, () -> statement.execute(ENDLESS.formatted(name))), Thread::startVirtualThread);
        awaitRows(STATE.formatted(name), "running");
        return message;
    }
}
