package dev.tideline.acceptance.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import dev.tideline.server.wire.MessageReader;
import dev.tideline.server.wire.MessageWriter;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client can learn beside its answers: of the rows that a view hides, and of which users exist. */
@Timeout(300)
class LeaksTest {
    private static final int PROTOCOL_3 = 3 << 16;
    private static final int NODES = 6;
    private static final Pattern JOB_STARTS = Pattern.compile("starts, with (\\d+) splits");
    private static final TestCluster CLUSTER = TestCluster.create(NODES, "512m");

    /** Only hidden rows have such a salary. */
    private static final String PROBE = "SELECT id FROM northern WHERE salary >= 700000";

    @BeforeAll
    static void hideRows() throws SQLException {
        CLUSTER.local().withJavaOptions(node -> node == 1 ? List.of("-Dtideline.log=DEBUG") : List.of());
        CLUSTER.local().start();
        CLUSTER.execute(0, "CREATE USER ada PASSWORD 'x' IN ROLE reader; CREATE GROUP finance", """
                CREATE SCHEMA books;
                CREATE TABLE books.pay (id BIGINT, region TEXT, salary BIGINT) PARTITION BY HASH (id) PARTITIONS 24;
                INSERT INTO books.pay SELECT x, CASE x % 2 WHEN 0 THEN 'board' ELSE 'north' END,
                    CASE x % 2 WHEN 0 THEN 731942 ELSE 1000 + x END FROM generate_series(1, 600000) g (x);
                CREATE VIEW northern AS SELECT id, salary FROM books.pay WHERE region = 'north';
                CREATE VIEW over_northern AS TABLE northern;
                CREATE VIEW joined_northern AS SELECT id, salary FROM books.pay JOIN (VALUES ('north'), ('a')) shown (region) USING (region);
                CREATE VIEW common_salaries AS SELECT salary, count(*) AS people FROM books.pay GROUP BY 1 HAVING count(*) < 9;
                CREATE VIEW northern_totals AS SELECT salary, max(salary) AS highest FROM books.pay WHERE region = 'north' GROUP BY 1;
                CREATE TABLE books.loads AS SELECT * FROM (VALUES (1, 1, 2000, 1.5), (1, 1, -7, -2.5), (2, 0, 5000, 9.5), (3, 1, 1, 0.5)) v (k, g, kg, price);
                CREATE VIEW loads AS SELECT k, kg, price FROM books.loads WHERE g = 1;
                CREATE VIEW positive_loads AS SELECT k, kg, kg * 2 AS twice, abs(price) AS size FROM books.loads WHERE g = 1 AND kg > 0;
                CREATE VIEW early_loads AS SELECT * FROM loads WHERE k < 9;
                CREATE VIEW everyone AS SELECT id FROM books.pay;
                CREATE VIEW books.northern AS TABLE public.northern;
                CREATE VIEW rich_northern AS SELECT id FROM books.northern WHERE salary > 9000000""");
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void onlyAdminsSeeTheWorkBeneathAView() throws Exception {
        String open = "SELECT sum(x) FROM generate_series(1, 3000000) x";
        assertThat(asAda(PROBE)).isEmpty();
        assertThat(asAda(open)).hasSize(1);

        String worked = "SELECT DISTINCT user_name FROM system.queries WHERE tasks + processor_ms > 0 AND text = '%s'";
        assertThat(CLUSTER.query(2, worked.formatted(PROBE))).contains("ada");
        assertThat(asAda(worked.formatted(open))).containsExactly("ada");
        assertThat(asAda(worked.formatted(PROBE))).isEmpty();
    }

    @Test
    void theConsoleShowsNoPlanOrProgressBeneathAView() throws Exception {
        assertThat(inConsole("SELECT sum(x) FROM generate_series(1, 3000000) x"))
                .contains("\"plan\"", "\"splits\"");
        assertThat(inConsole(PROBE)).contains("\"final\"").doesNotContain("\"plan\"", "\"splits\"");
    }

    @Test
    void noPartitionIsCountedOrNamedBeneathAView() throws Throwable {
        withAPartitionAway(() -> {
            assertThat(impatiently(CLUSTER.url(1), PROBE).errors()).contains("/24 partitions", "partition_id");
            assertThat(impatiently(adasUrl(), PROBE).errors())
                    .contains("incomplete")
                    .doesNotContain("/24 partitions", "partition_id");
        });
        assertThat(asAda("SELECT error FROM system.queries WHERE error LIKE '58000%'"))
                .isNotEmpty()
                .noneMatch(error -> error.contains("partition_id"));
    }

    @Test
    void whetherAQueryNeedsAPartitionDoesNotDependOnHiddenRows() throws Throwable {
        withAPartitionAway(() -> assertThat(impatiently(adasUrl(), PROBE + "0").exitCode())
                .as("depends on hidden rows")
                .isEqualTo(impatiently(adasUrl(), PROBE).exitCode()));
    }

    /** Hidden rows have a salary of 731942, and no row has more. Either way all 24 partitions must be read. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM northern WHERE salary >= %d",
                "SELECT id FROM northern WHERE salary IN (5, %d)",
                "SELECT id FROM northern WHERE salary = (SELECT max(x) + %d FROM generate_series(-9, 0) x)",
                "SELECT id FROM northern JOIN (VALUES (%1$d), (%1$d + 1)) guess (salary) USING (salary)",
                "SELECT a.id FROM northern a JOIN northern b USING (id, salary) WHERE b.salary = %d LIMIT 5",
                "SELECT id FROM over_northern WHERE salary = %d",
                "SELECT people FROM common_salaries WHERE salary = %d",
                "SELECT id FROM joined_northern WHERE salary = %d"
            })
    void theWorkDoesNotDependOnHiddenRows(String probe) throws SQLException, IOException {
        assertThat(splitsOfScans(probe.formatted(9_000_000)))
                .containsOnly(24)
                .isEqualTo(splitsOfScans(probe.formatted(731_942)));
    }

    @Test
    void aReaderSubscribesToAThresholdOnAViewOfTotals() throws SQLException {
        CLUSTER.execute(
                1,
                "CREATE TABLE books.visits AS SELECT * FROM (VALUES (1), (2), (2)) v (site)",
                "CREATE VIEW totals AS SELECT site, count(*) AS n FROM books.visits GROUP BY site",
                "GRANT SELECT ON totals TO ada");
        try (Connection connection = Connections.open(adasUrl())) {
            assertThat(TestCluster.query(connection, "SUBSCRIBE SELECT site FROM totals WHERE n > 1 LIMIT 1"))
                    .containsExactly("2");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "loads WHERE kg >= 0 GROUP BY k HAVING sum(kg) > 1000",
                "loads WHERE kg < 0 GROUP BY k HAVING sum(kg) < -5",
                "loads WHERE price > 0 AND kg BETWEEN 0 AND 9000 GROUP BY k HAVING sum(kg * price) > 1000",
                "loads JOIN (VALUES (1), (2)) v (k) USING (k) WHERE 0 <= kg GROUP BY k HAVING sum(kg) > 1000",
                "early_loads WHERE kg >= 0 GROUP BY k HAVING sum(kg) > 1000",
                "positive_loads GROUP BY k HAVING sum(kg) > 1000",
                "positive_loads GROUP BY k HAVING sum(twice) > 1000 AND sum(size) > 1"
            })
    void aReaderSubscribesToASumOfOneSign(String source) throws SQLException {
        String subscription = "SUBSCRIBE SELECT k FROM " + source + " LIMIT 1";
        assertThat(CLUSTER.query(1, subscription)).containsExactly("1");
        assertThat(asAda(subscription)).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"k >= 0", "kg >= -9", "kg <= 0"})
    void butNotToOneThatCanFall(String condition) {
        TestCluster.assertFails(
                "0A000",
                () -> asAda("SUBSCRIBE SELECT k FROM loads WHERE " + condition
                        + " GROUP BY k HAVING sum(kg) > -99 LIMIT 1"));
    }

    /** The first mark of progress comes once the first answer has been looked for. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "northern_totals WHERE highest >= %d",
                "northern_totals WHERE highest > 0 AND salary = %d",
                "northern WHERE salary >= %d GROUP BY 1 HAVING sum(salary) > 5"
            })
    void aSubscriptionsWorkDoesNotDependOnHiddenRows(String source) throws SQLException, IOException {
        assertThat(splitsOfSubscription(source.formatted(9_000_000)))
                .isEqualTo(splitsOfSubscription(source.formatted(731_942)))
                .containsExactly(24);
    }

    private static List<Integer> splitsOfSubscription(String source) throws SQLException, IOException {
        int before = Files.readString(CLUSTER.local().log(1)).length();
        try (Connection connection = Connections.open(adasUrl());
                Statement statement = connection.createStatement()) {
            statement.execute("SET tideline.reuse = off; SET tideline.hedging = off");
            connection.setAutoCommit(false);
            statement.setFetchSize(1);
            try (ResultSet rows =
                    statement.executeQuery("SUBSCRIBE SELECT salary FROM " + source + " WITH (PROGRESS)")) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getString("salary")).isNull();
            }
        }
        return splitsSince(before).stream().distinct().toList();
    }

    @Test
    void aSubscriptionTriesNoConditionOnAHiddenKey() throws SQLException {
        CLUSTER.execute(
                1,
                "CREATE TABLE books.visitors AS SELECT CASE WHEN n < 3 THEN 0 ELSE n END AS site FROM generate_series(1, 5000) n",
                "CREATE VIEW busy AS SELECT site, count(*) AS n FROM books.visitors GROUP BY 1 HAVING count(*) > 1");
        String slowIfHidden = "CASE WHEN site > 0 THEN '%s' ELSE '' END NOT LIKE '%%%sb%%'"
                .formatted("a".repeat(200_000), "a_".repeat(2000));
        try (Connection connection = Connections.open(adasUrl());
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '30s'");
            for (String condition : List.of(slowIfHidden, slowIfHidden + " AND n > 1", "n > 1 AND " + slowIfHidden)) {
                assertThat(TestCluster.query(
                                connection, "SUBSCRIBE SELECT site FROM busy WHERE " + condition + " LIMIT 1"))
                        .containsExactly("0");
            }
        }
    }

    @Test
    void noStepOfASubscriptionCountsHiddenGroups() throws SQLException {
        CLUSTER.execute(
                1,
                "CREATE TABLE books.cases AS SELECT * FROM (VALUES ('flu'), ('flu'), ('rare')) v (illness)",
                "CREATE VIEW common AS SELECT illness FROM books.cases GROUP BY 1 HAVING count(*) > 1");
        assertThat(asAda("SUBSCRIBE SELECT illness FROM common LIMIT 1")).containsExactly("flu");
        String counted = "SELECT DISTINCT row_count > 0 OR first_row_ms IS NOT NULL FROM system.queries"
                + " WHERE text LIKE '/* a step of */%illness%' ORDER BY 1 DESC LIMIT 1";
        assertThat(CLUSTER.query(1, counted)).containsExactly("t");
        assertThat(asAda(counted)).containsExactly("f");
    }

    @Test
    void aViewHidesTheRowsOfATableThatOnlyItsSchemaCloses() throws SQLException {
        CLUSTER.execute(
                1,
                "CREATE TABLE moved AS SELECT * FROM (VALUES (1, 5), (2, 900)) v (id, salary)",
                "CREATE VIEW first_moved AS SELECT * FROM moved WHERE id = 1",
                "ALTER TABLE moved SET SCHEMA books");
        assertThat(asAda("TABLE first_moved")).containsExactly("1|5");
        TestCluster.assertFails("42501", () -> asAda("EXPLAIN ANALYZE SELECT id FROM first_moved WHERE salary > 800"));
        assertThat(asAda("SELECT 1 FROM system.shapes WHERE table_name LIKE '%moved'"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE closed.wages", "DROP SCHEMA closed CASCADE"})
    void aDropDoesNotOpenThePastOfATableThatWasMoved(String drop) throws SQLException {
        CLUSTER.execute(
                1,
                "ALTER SYSTEM SET keep_history = '1 hour'",
                "CREATE SCHEMA IF NOT EXISTS closed; CREATE TABLE wages AS SELECT 1 AS n; CREATE TABLE open AS SELECT 2 AS n",
                "TABLE wages");
        String then = " AS OF COMMIT "
                + CLUSTER.query(1, "SELECT max(snapshot) FROM system.queries").getFirst();
        CLUSTER.execute(1, "ALTER TABLE wages SET SCHEMA closed", drop, "DROP TABLE open");
        assertThat(asAda("SELECT n FROM open" + then)).containsExactly("2");
        assertThat(CLUSTER.query(1, "SELECT n FROM wages" + then)).containsExactly("1");
        TestCluster.assertFails("42501", () -> asAda("SELECT n FROM wages" + then));
    }

    @Test
    void aConditionStillSkipsWorkIfItsWriterMaySeeEveryRow() throws SQLException, IOException {
        assertThat(splitsOfScans("SELECT id FROM everyone WHERE id = 9000000")).isEmpty();
        assertThat(splitsOfScans("SELECT id FROM rich_northern")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), sum(b.salary) FROM northern a FULL JOIN northern b ON a.id = b.salary",
                "SELECT * FROM joined_northern ORDER BY salary DESC LIMIT 3",
                "SELECT id, (SELECT max(id) FROM northern WHERE salary = n.id) FROM northern n WHERE id = 1003",
                "SELECT to_jsonb(n) FROM generate_series(1, 2) x LEFT JOIN northern n ON id = x ORDER BY x",
                "WITH RECURSIVE r (k) AS (SELECT 1::int8 UNION SELECT salary FROM r JOIN northern ON id = k) TABLE r LIMIT 3"
            })
    void aReaderGetsWhatTheOwnerDoes(String query) throws SQLException {
        assertThat(asAda(query)).isNotEmpty().isEqualTo(CLUSTER.query(1, query));
    }

    /**
     * The gateway logs a job's splits before it tries any, whereas the count of tasks depends on timing. A shuffle's second
     * half goes by the nodes that are up, and is left out, as is a scan that is skipped.
     */
    private static List<Integer> splitsOfScans(String query) throws SQLException, IOException {
        int before = Files.readString(CLUSTER.local().log(1)).length();
        try (Connection connection = Connections.open(adasUrl());
                Statement statement = connection.createStatement()) {
            statement.execute("SET tideline.reuse = off; SET tideline.hedging = off");
            assertThat(TestCluster.query(connection, query)).isEmpty();
        }
        return splitsSince(before);
    }

    private static List<Integer> splitsSince(int placeInLog) throws IOException {
        return JOB_STARTS
                .matcher(Files.readString(CLUSTER.local().log(1)).substring(placeInLog))
                .results()
                .map(job -> Integer.valueOf(job.group(1)))
                .filter(splits -> splits > NODES)
                .toList();
    }

    @Test
    void everyNameHasOneSaltOnAllNodesAndAfterARestart() throws IOException {
        List<String> first = salts(4);
        assertThat(first).doesNotHaveDuplicates().allMatch(salt -> salt.startsWith("s="));
        CLUSTER.kill(4);
        CLUSTER.restart(4);
        for (int node = 0; node < 5; node++) {
            assertThat(salts(node)).isEqualTo(first);
        }
    }

    /** Three voters and the gateway go on. */
    private static void withAPartitionAway(Executable check) throws Throwable {
        int[] holders =
                CLUSTER.query(1, """
                SELECT DISTINCT node FROM system.replicas WHERE segment = (
                    SELECT segment FROM system.replicas JOIN system.nodes USING (node)
                    GROUP BY segment HAVING NOT bool_and(voter) AND bool_and(node <> 1) LIMIT 1)""").stream().mapToInt(Integer::parseInt).toArray();
        assertThat(holders).hasSize(3);
        CLUSTER.pause(holders);
        try {
            check.execute();
        } finally {
            CLUSTER.resume(holders);
        }
    }

    private static Finished impatiently(String url, String query) throws Exception {
        String settings =
                "SET tideline.reuse = off; SET tideline.partition_deadline = '4s'; SET tideline.progress = '100ms'";
        return Finished.run("", "psql", "-X", url, "-c", settings, "-c", query);
    }

    private static String adasUrl() {
        return CLUSTER.url(1).replaceFirst("//[^@]*@", "//ada:x@");
    }

    private static List<String> asAda(String sql) throws SQLException {
        try (Connection connection = Connections.open(adasUrl())) {
            return TestCluster.query(connection, sql);
        }
    }

    private static String inConsole(String sql) throws IOException, InterruptedException {
        URI node = URI.create(CLUSTER.url(1));
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://%s:%d/console/sql".formatted(node.getHost(), node.getPort() + 1)))
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString("ada:x".getBytes(UTF_8)))
                .POST(HttpRequest.BodyPublishers.ofString(sql))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
        }
    }

    private static List<String> salts(int node) throws IOException {
        return List.of(salt(node, "nobody"), salt(node, "finance"), salt(node, "ada"));
    }

    /** Begins a login, and hangs up. */
    private static String salt(int node, String user) throws IOException {
        URI address = URI.create(CLUSTER.url(node));
        try (Socket socket = new Socket(address.getHost(), address.getPort())) {
            var in = new MessageReader(socket);
            byte[] parameters = ("user\0" + user + "\0\0").getBytes(UTF_8);
            int length = 2 * Integer.BYTES + parameters.length;
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(length)
                            .putInt(length)
                            .putInt(PROTOCOL_3)
                            .put(parameters)
                            .array());
            assertThat(in.next().type()).isEqualTo('R');
            byte[] first = "n,,n=,r=abcdefghijklmnopqrstuvwx".getBytes(UTF_8);
            new MessageWriter(socket.getOutputStream())
                    .begin('p')
                    .string("SCRAM-SHA-256")
                    .int32(first.length)
                    .bytes(first)
                    .end()
                    .flush();
            return new String(in.next().rest(), UTF_8).split(",", 2)[1];
        }
    }
}
