package dev.tideline.acceptance.streams;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** SUBSCRIBE through real clients. Rows come in order of commit, so a last row shows that no wrong one came before it. */
class SubscribeTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(5);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void itGivesTheAnswerAndThenWhatCommitsMakeCertain() throws Exception {
        run(
                "CREATE TABLE readings (trailer int, depot int, celsius float8, kg int) PARTITION BY HASH (trailer) PARTITIONS 24",
                "CREATE TABLE depots (id int, name text)",
                "CREATE TABLE roads (a int, b int)",
                "INSERT INTO depots VALUES (1, 'Leeds')",
                "INSERT INTO roads VALUES (1, 2), (3, 4)",
                "INSERT INTO readings VALUES (1, 1, 9, 60), (2, 1, 3, 30), (3, 2, 2, 150)");
        try (Subscriber hot = subscribe("SELECT trailer FROM readings GROUP BY trailer HAVING max(celsius) > 8");
                Subscriber full = subscribe(
                        "SELECT name FROM readings, depots WHERE id = depot AND kg > 0 GROUP BY name HAVING sum(kg) > 100");
                Subscriber busy =
                        subscribe("SELECT depot FROM readings GROUP BY depot HAVING count(DISTINCT trailer) >= 3");
                Subscriber sites = subscribe(
                        "WITH RECURSIVE r(s) AS (SELECT 1 UNION SELECT b FROM r JOIN roads ON a = s) SELECT s FROM r")) {
            assertThat(hot.take(1)).containsExactly("1");
            assertThat(sites.take(2)).containsExactlyInAnyOrder("1", "2");
            run("INSERT INTO readings VALUES (1, 1, 12, 5), (2, 1, 8.5, 6)");
            assertThat(hot.take(1)).containsExactly("2");
            assertThat(full.take(1)).containsExactly("Leeds");
            run(
                    "INSERT INTO readings VALUES (4, 1, 20, 500)",
                    "INSERT INTO depots VALUES (2, 'York')",
                    "INSERT INTO roads VALUES (2, 3), (4, 1)");
            assertThat(hot.take(1)).containsExactly("4");
            assertThat(full.take(1)).containsExactly("York");
            assertThat(busy.take(1)).containsExactly("1");
            assertThat(sites.take(2)).containsExactlyInAnyOrder("3", "4");
            run(
                    "INSERT INTO readings SELECT 5 + n % 2, 2, n % 2 * 9, 1 FROM generate_series(1, 1100000) s(n)",
                    "INSERT INTO readings VALUES (6, 1, 9, 1), (7, 1, 9, 1)");
            assertThat(hot.take(2)).containsExactlyInAnyOrder("6", "7");
            assertThat(busy.take(1)).containsExactly("2");
        }
    }

    @Test
    void whatCouldNeedARetractionIsRefusedWithTheReason() throws Exception {
        run("CREATE TABLE charges (k int, v int)", "INSERT INTO charges VALUES (1, 500)");
        Map.of(
                        "SELECT k FROM charges GROUP BY k HAVING sum(v) > 100",
                        "sum(v) > 100",
                        "SELECT k, count(*) FROM charges GROUP BY k",
                        "could change count(*)",
                        "SELECT k FROM charges GROUP BY k HAVING count(*) < 5",
                        "stays true",
                        "SELECT k FROM charges ORDER BY k",
                        "ORDER BY",
                        "SELECT k FROM charges EXCEPT SELECT v FROM charges",
                        "EXCEPT",
                        "SELECT a.k, b.v FROM charges a LEFT JOIN charges b ON a.k = b.v",
                        "outer join",
                        "SELECT k, now() FROM charges",
                        "clock",
                        "SELECT k FROM charges WHERE random() < 0.5",
                        "chance",
                        "SELECT k FROM charges TABLESAMPLE BERNOULLI (50) REPEATABLE (1)",
                        "compacted",
                        "SELECT node FROM system.nodes",
                        "no commit tells")
                .forEach((query, reason) -> assertThat(assertFails("0A000", () -> run("SUBSCRIBE " + query)))
                        .contains(reason));
        assertThat(cluster.query(1, "EXPLAIN SUBSCRIBE SELECT k FROM charges GROUP BY k HAVING count(*) > 5"))
                .anyMatch(line -> line.contains("only rises"));
        assertFails("25001", () -> run("BEGIN", "INSERT INTO charges VALUES (2, 2)", "SUBSCRIBE TABLE charges"));
        assertFails("22023", () -> run("SUBSCRIBE TABLE charges WITH (AFTER 99999999)"));
        assertThat(cluster.query(1, "SUBSCRIBE SELECT v FROM charges LIMIT 1")).containsExactly("500");
    }

    @Test
    void changesToColumnsThatItDoesNotNameLeaveItRunning() throws Exception {
        run("CREATE TABLE wide (a int NOT NULL DEFAULT 0, v int, w int)", "CREATE VIEW narrow AS SELECT w FROM wide");
        try (Subscriber inserts = subscribe("SELECT v FROM wide FROM NOW");
                Subscriber keys = subscribe("SELECT w FROM narrow GROUP BY w HAVING max(w) > 0")) {
            int value = 0;
            for (String change : List.of(
                    "RENAME a TO b", "ALTER b TYPE bigint", "ALTER b DROP NOT NULL", "DROP b", "RENAME w TO x")) {
                run("ALTER TABLE wide " + change);
                value++;
                run("INSERT INTO wide (v, %s) VALUES (%2$d, %2$d)".formatted(change.endsWith("x") ? "x" : "w", value));
                assertThat(inserts.take(1)).containsExactly("" + value);
                assertThat(keys.take(1)).containsExactly("" + value);
            }
        }
    }

    @Test
    void aKeyOfMinusZeroIsNeverTakenBack() throws Exception {
        run("CREATE TABLE drift (id int, dy float8)", "INSERT INTO drift VALUES (1, '-0')");
        try (Subscriber keys = subscribe("SELECT dy::text FROM (SELECT DISTINCT dy FROM drift) d")) {
            assertThat(keys.take(1)).containsExactly("0");
            run("UPDATE drift SET dy = 0", "INSERT INTO drift VALUES (2, 5)");
            assertThat(keys.take(1)).containsExactly("5");
        }
    }

    @Test
    void onlyADeleteThatTakesBackARowEndsIt() throws Exception {
        run("CREATE TABLE holds (depot int, parcel int)", "INSERT INTO holds VALUES (1, 1), (1, 2), (1, 3), (2, 4)");
        try (Subscriber held = subscribe("SELECT depot FROM holds GROUP BY depot HAVING count(*) >= 2");
                Subscriber inserts = subscribe("SELECT parcel FROM holds FROM NOW");
                Subscriber twice = subscribe("SELECT depot FROM holds GROUP BY depot HAVING count(*) >= 2 FROM NOW")) {
            assertThat(held.take(1)).containsExactly("1");
            run(
                    "DELETE FROM holds WHERE parcel IN (3, 4)",
                    "INSERT INTO holds VALUES (2, 5)",
                    "INSERT INTO holds VALUES (3, 6), (3, 7)");
            assertThat(held.take(1)).containsExactly("3");
            run("TRUNCATE holds");
            assertThat(held.end()).isEqualTo("40001");
            assertThat(held.rest()).isEmpty();
            run(
                    "BEGIN",
                    "INSERT INTO holds VALUES (2, 8), (9, 9)",
                    "DELETE FROM holds WHERE parcel = 9",
                    "COMMIT",
                    "INSERT INTO holds VALUES (9, 10)");
            assertThat(inserts.take(5)).containsExactlyInAnyOrder("5", "6", "7", "8", "10");
            assertThat(twice.take(2)).containsExactlyInAnyOrder("3", "2");
        }
    }

    @Test
    void aCursorGivesWhatThereIsWithoutWaitingForItsFetchSize() throws Exception {
        run("CREATE TABLE scans (n int)", "INSERT INTO scans VALUES (1), (2), (3)");
        try (Connection connection = cluster.connect(2);
                PreparedStatement prepared = connection.prepareStatement("SUBSCRIBE SELECT n FROM scans WHERE n > ?");
                Statement plain = connection.createStatement()) {
            connection.setAutoCommit(false);
            plain.execute("DECLARE c CURSOR FOR SUBSCRIBE TABLE scans");
            assertThat(TestCluster.query(connection, "FETCH ALL FROM c")).containsExactlyInAnyOrder("1", "2", "3");
            prepared.setFetchSize(100);
            prepared.setInt(1, 2);
            ResultSet rows = prepared.executeQuery();
            for (int next = 3; next < 6; next++) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(next);
                run("INSERT INTO scans VALUES (" + (next + 1) + ")");
                assertThat(TestCluster.query(connection, "FETCH 100 FROM c")).containsExactly("" + (next + 1));
            }
        }
    }

    @Test
    void oneThatIsNotReadEndsAndLetsFilesGo() throws Exception {
        run("CREATE TABLE forgotten (n int)", "INSERT INTO forgotten VALUES (1)");
        try (Connection connection = cluster.connect(2);
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "SET tideline.unread_deadline = '1s'; BEGIN; DECLARE c CURSOR FOR SUBSCRIBE TABLE forgotten");
            Set<Path> before = segmentFiles();
            run("INSERT INTO forgotten VALUES (2)");
            String segment = Long.toHexString(Long.parseLong(
                    cluster.query(0, "SELECT max(segment) FROM system.replicas WHERE table_name = 'forgotten'")
                            .getFirst()));
            List<Path> files = segmentFiles().stream()
                    .filter(file -> !before.contains(file) && file.toString().contains(segment))
                    .toList();
            assertThat(files).isNotEmpty();
            run("DROP TABLE forgotten");
            for (int tries = 0; tries < 600 && files.stream().anyMatch(Files::exists); tries++) {
                Thread.sleep(100);
            }
            assertThat(files).noneMatch(Files::exists);
            assertFails("72000", () -> statement.execute("FETCH 1 FROM c"));
        }
    }

    @Test
    void itOutlivesANewColumnButNotANewMeaningOrACancel() throws Exception {
        run("CREATE TABLE parcels (n int)", "CREATE VIEW heavy AS SELECT n FROM parcels WHERE n > 5");
        try (Subscriber table = subscribe("SELECT n FROM parcels");
                Subscriber view = subscribe("TABLE heavy");
                Subscriber chain = subscribe(
                        "WITH RECURSIVE r(s) AS (SELECT n FROM parcels WHERE n = 6 UNION SELECT n FROM r JOIN parcels ON n = s + 1) TABLE r");
                Subscriber other = subscribe("SELECT -n FROM parcels")) {
            run(
                    "INSERT INTO parcels VALUES (6)",
                    "ALTER TABLE parcels ADD COLUMN note text",
                    "INSERT INTO parcels VALUES (7, 'x')");
            assertThat(table.take(2)).containsExactlyInAnyOrder("6", "7");
            assertThat(view.take(2)).containsExactlyInAnyOrder("6", "7");
            assertThat(chain.take(2)).containsExactlyInAnyOrder("6", "7");
            String id = cluster.query(
                            1,
                            "SELECT query_id FROM system.queries WHERE state = 'running' AND text LIKE 'COPY (SUBSCRIBE SELECT -n%'")
                    .getFirst();
            run("CANCEL QUERY " + id + " ON NODE 1");
            assertThat(other.end()).isEqualTo("57014");
            run("CREATE OR REPLACE VIEW heavy AS SELECT n FROM parcels WHERE n > 6");
            assertThat(view.end()).isEqualTo("55000");
            run("DROP TABLE parcels CASCADE; CREATE TABLE parcels (n int)");
            assertThat(table.end()).isEqualTo("55000");
        }
    }

    @Test
    void rowsThatAConversionStoresAgainAreNotNew() throws Exception {
        run("CREATE TABLE alarms AS SELECT 1 AS n, 1 AS level");
        try (Subscriber whole = subscribe("SELECT n FROM alarms");
                Subscriber fresh = subscribe("SELECT n FROM alarms FROM NOW")) {
            run("ALTER TABLE alarms ALTER level TYPE bigint", "INSERT INTO alarms VALUES (2, 2)");
            assertThat(fresh.take(1)).containsExactly("2");
            run("ALTER TABLE alarms ALTER level TYPE text", "INSERT INTO alarms VALUES (3, 'high')");
            assertThat(whole.take(3)).containsExactlyInAnyOrder("1", "2", "3");
            assertThat(fresh.end()).isEqualTo("55000");
        }
    }

    @Test
    void aRevokeEndsItBeforeAnyLaterRow() throws Exception {
        run("CREATE USER rita PASSWORD 'x' IN ROLE reader", "CREATE TABLE wages AS SELECT 1 AS n");
        try (Subscriber rita =
                new Subscriber(Connections.open(Connections.as(cluster.url(1), "rita", "x")), "TABLE wages")) {
            assertThat(rita.take(1)).containsExactly("1");
            run("REVOKE ALL ON wages FROM reader; INSERT INTO wages VALUES (2)");
            assertThat(rita.end()).isEqualTo("42501");
            assertThat(rita.rest()).isEmpty();
        }
    }

    private static Set<Path> segmentFiles() {
        return IntStream.range(0, 5)
                .mapToObj(node -> cluster.directory().resolve("node-" + node + "/storage/segments"))
                .flatMap(folder -> Stream.of(folder.toFile().list()).map(folder::resolve))
                .collect(Collectors.toSet());
    }

    private static Subscriber subscribe(String subscription) throws SQLException {
        return new Subscriber(cluster.connect(1), subscription);
    }

    private static void run(String... statements) throws SQLException {
        cluster.execute(0, statements);
    }
}
