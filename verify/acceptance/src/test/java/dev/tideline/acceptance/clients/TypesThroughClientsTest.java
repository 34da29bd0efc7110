package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalTime;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;
import org.postgresql.copy.CopyManager;

/** Arrays, JSON and the small types on each way into and out of a cluster, and the protocol's rarer parts. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TypesThroughClientsTest {
    private static final TestCluster CLUSTER = TestCluster.create(5, "768m");

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws SQLException {
        CLUSTER.local().secure().start();
        CLUSTER.execute(0, """
                CREATE USER ada PASSWORD 'lovelace' IN ROLE writer;
                CREATE USER bob PASSWORD 'lovelace' IN ROLE reader;
                CREATE TABLE scans (n INTEGER, id UUID, at TIME, photo BYTEA, hops BIGINT[], tags TEXT[], prices DECIMAL(9,2)[],
                    days DATE[], raw JSON, detail JSONB) PARTITION BY HASH (id) PARTITIONS 8;
                INSERT INTO scans VALUES
                    (1, 'f0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '10:30:00.25', '\\x00ff5c', '{3,NULL,-1}', '{"a,b","",NULL,"é\\""}',
                        '{1.50,-2}', '{2026-01-02}', '{"b":1,"b":[2]}', '{"kg": 1.50, "to": {"city": "Zürich"}}'),
                    (2, '00000000-0000-0000-0000-000000000000', '00:00', '', '{}', '{}', '{}', '{}', '"x"', '[]');
                INSERT INTO scans (n) VALUES (3);
                GRANT ALL ON scans TO ada""");
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void anArrayOfDecimalsFromAParameterCanBeDescribedFirst() throws SQLException {
        try (Connection connection = connect("ada", 1);
                PreparedStatement query =
                        connection.prepareStatement("SELECT array_agg(prices[1] * ?) FROM scans WHERE n = 1")) {
            query.unwrap(PGStatement.class).setPrepareThreshold(-1);
            assertThat(query.getMetaData().getColumnTypeName(1)).isEqualTo("_numeric");
            for (String factor : List.of("2", "1.5", "100.125")) {
                query.setObject(1, factor, Types.OTHER);
                try (ResultSet row = query.executeQuery()) {
                    assertThat(row.next()).isTrue();
                    assertThat((Object[]) row.getArray(1).getArray())
                            .containsExactly(new BigDecimal(factor).multiply(new BigDecimal("1.50")));
                }
            }
        }
    }

    @Test
    void jdbcSendsAndReadsThemInTextAndBinary() throws SQLException {
        UUID id = UUID.fromString("f0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
        try (Connection connection = connect("ada", 1);
                PreparedStatement query = connection.prepareStatement(
                        "SELECT * FROM scans WHERE n = ANY(?) AND id = ? AND photo = ? AND at > ? AND tags && ? AND detail ?? 'kg'")) {
            // From the fifth time on, the driver reads binary.
            for (int time = 0; time < 7; time++) {
                query.setObject(1, new int[] {1, 10 + time});
                query.setObject(2, id);
                query.setBytes(3, new byte[] {0, -1, '\\'});
                query.setObject(4, LocalTime.of(9, time));
                query.setArray(5, connection.createArrayOf("text", new String[] {"a,b"}));
                try (ResultSet row = query.executeQuery()) {
                    assertThat(row.next()).isTrue();
                    assertThat(row.getObject("id")).isEqualTo(id);
                    assertThat(row.getObject("at", LocalTime.class)).isEqualTo("10:30:00.250");
                    assertThat(row.getBytes("photo")).containsExactly(0, -1, '\\');
                    assertThat(row.getArray("hops").getArray()).isEqualTo(new Long[] {3L, null, -1L});
                    assertThat(row.getArray("tags").getArray()).isEqualTo(new String[] {"a,b", "", null, "é\""});
                    assertThat(row.getString("detail")).isEqualTo("{\"kg\": 1.50, \"to\": {\"city\": \"Zürich\"}}");
                }
            }
        }
    }

    @Test
    void psycopgSendsAndReadsThemInTextAndBinary() {
        Finished script =
                Finished.run("", "/usr/bin/python3", "src/test/resources/clients/nested_values.py", url("ada", 2));
        assertThat(script.lines()).as(script.errors()).containsExactly("ok");
    }

    @Test
    void copyGivesBackWhatItTook() throws Exception {
        try (Connection connection = connect("ada", 3)) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            for (String format : List.of("text", "csv", "binary")) {
                String table = emptyCopy("in_" + format);
                ByteArrayOutputStream out = new ByteArrayOutputStream();
                copies.copyOut("COPY scans TO STDOUT (FORMAT %s)".formatted(format), out);
                copies.copyIn(
                        "COPY %s FROM STDIN (FORMAT %s)".formatted(table, format),
                        new ByteArrayInputStream(out.toByteArray()));
                assertHasTheScans(table);
            }
        }
    }

    @Test
    void aDamagedBinaryCopySavesNothingOrFailsCleanly() throws Exception {
        try (Connection connection = connect("ada", 3)) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            String copy = "COPY %s FROM STDIN BINARY".formatted(emptyCopy("damaged"));
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            copies.copyOut("COPY (SELECT * FROM scans WHERE n = 1) TO STDOUT BINARY", out);
            for (int at = 0; at < out.size(); at++) {
                byte[] bytes = out.toByteArray();
                bytes[at] ^= (byte) (1 << (at * 5 % 8));
                try {
                    copies.copyIn(copy, new ByteArrayInputStream(bytes));
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).as("byte %d: %s", at, e).matches("22...|0A000|53200|42804");
                }
            }
            assertThat(TestCluster.query(connection, "SELECT * FROM damaged")).hasSizeLessThan(out.size() / 2);
        }
    }

    @Test
    void loadReadsWhatExportWrites() throws Exception {
        for (String format : List.of("parquet", "csv", "jsonl")) {
            String file = folder.resolve("scans." + format).toString();
            succeeds("export", "--url", url("ada", 0), "scans", file);
            succeeds("load", "--url", url("ada", 1), emptyCopy("from_" + format), file);
            assertHasTheScans("from_" + format);
        }
        succeeds(
                "load",
                "--url",
                url("ada", 1),
                "--create",
                "--columns",
                "hops,id,detail",
                "made",
                folder.resolve("scans.parquet").toString());
        assertThat(CLUSTER.query(0, "SELECT hops[3], id, detail #>> '{to,city}' FROM made WHERE hops && '{3}'"))
                .containsExactly("-1|f0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|Zürich");
    }

    @Test
    void unnestedRowsCountOnceThoughTasksFail() throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE routes (id BIGINT, hops BIGINT[]) PARTITION BY HASH (id) PARTITIONS 16;
                INSERT INTO routes SELECT k / 5, array_agg(k % 1000 ORDER BY k) FROM generate_series(0, 499999) k GROUP BY 1""");
        try (Connection connection = CLUSTER.connect(1)) {
            connection.createStatement().execute("SET tideline.task_failure_rate = 0.2");
            assertThat(TestCluster.query(connection, """
                    SELECT count(*), min(n), max(n), sum(places) FROM
                        (SELECT hop, count(*) n, sum(place) places FROM routes, unnest(hops) WITH ORDINALITY u (hop, place) GROUP BY hop) h""")).containsExactly("1000|500|500|1500000");
        }
    }

    @Test
    void nestingAndGrowthPastTheLimitsAreRefused() throws SQLException {
        String nested = "SELECT jsonb_typeof((repeat('[', %1$d) || repeat(']', %1$d))::jsonb)";
        assertThat(CLUSTER.query(0, nested.formatted(256))).containsExactly("array");
        for (String query : List.of(
                nested.formatted(257),
                nested.formatted(1_000_000),
                "SELECT ('[' || repeat('1e100000,', 100000) || '1]')::jsonb",
                "WITH RECURSIVE r (a) AS (SELECT ARRAY[1] UNION ALL SELECT a || a FROM r) SELECT count(*) FROM r",
                "WITH RECURSIVE r (j) AS (SELECT '1'::jsonb UNION ALL SELECT jsonb_build_array(j) FROM r) SELECT count(*) FROM r")) {
            assertThatThrownBy(() -> CLUSTER.query(0, query), query)
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            e -> assertThat(e.getSQLState()).as("%s", e).matches("53200|22003"));
        }
    }

    @Test
    void aStatementIsCancelledByItsNumberFromAnotherNodeButNotByAnotherUser() throws Exception {
        try (Connection busy = connect("ada", 1);
                Connection same = connect("ada", 2);
                Connection other = connect("bob", 2)) {
            String pid = TestCluster.query(busy, "SELECT pg_backend_pid()").getFirst();
            assertThat(pid)
                    .isEqualTo(Integer.toString(busy.unwrap(PGConnection.class).getBackendPID()));
            var endless = new FutureTask<>(
                    () -> TestCluster.assertFails("57014", () -> TestCluster.query(busy, ToolsTest.ENDLESS)));
            Thread.ofVirtual().start(endless);
            assertThat(TestCluster.query(other, "SELECT pg_cancel_backend(" + pid + ")"))
                    .containsExactly("f");
            while (!endless.isDone()) {
                assertThat(TestCluster.query(same, "SELECT pg_cancel_backend(" + pid + ")"))
                        .containsExactly("t");
            }
            endless.get();
            assertThat(TestCluster.query(busy, "SELECT 1")).containsExactly("1");
            assertThat(TestCluster.query(
                            same, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = " + pid))
                    .containsExactly("t");
            assertThat(busy.isValid(5)).isFalse();
        }
    }

    private static String emptyCopy(String name) throws SQLException {
        try (Connection connection = connect("ada", 0)) {
            connection.createStatement().execute("CREATE TABLE " + name + " AS SELECT * FROM scans WHERE false");
        }
        return name;
    }

    private static void assertHasTheScans(String table) throws SQLException {
        assertThat(CLUSTER.query(4, "SELECT * FROM " + table + " ORDER BY n"))
                .isEqualTo(CLUSTER.query(4, "SELECT * FROM scans ORDER BY n"));
    }

    private static void succeeds(String... arguments) {
        Finished run = Finished.tideline(arguments);
        assertThat(run.exitCode()).as(run.errors()).isZero();
    }

    /** It opens with TLS, and does not first ask for it. */
    private static Connection connect(String user, int node) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://" + place(node) + "&sslNegotiation=direct", user, "lovelace");
    }

    private static String url(String user, int node) {
        return "postgresql://" + user + ":lovelace@" + place(node);
    }

    private static String place(int node) {
        return "127.0.0.1:%d/tideline?sslmode=verify-full&sslrootcert=%s"
                .formatted(
                        URI.create(CLUSTER.url(node)).getPort(),
                        CLUSTER.local().dataDirectory(0).resolve("authority.pem"));
    }
}
