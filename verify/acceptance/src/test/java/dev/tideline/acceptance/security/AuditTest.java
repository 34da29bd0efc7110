package dev.tideline.acceptance.security;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.LocalCluster;
import dev.tideline.cli.client.Connections;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The audit trail and the metrics, on five real nodes. */
@Timeout(200)
class AuditTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(5);
        cluster.execute(
                0,
                "CREATE USER ada PASSWORD 'x' IN ROLE writer",
                "CREATE TABLE pay AS SELECT 1 AS n; REVOKE ALL ON pay FROM reader",
                "ALTER SYSTEM SET keep_audit = '30 days'");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aRefusedLockIsRecordedUnderItsConnectionsOwnNumber() throws SQLException {
        try (Connection ada = as("ada:x", 0)) {
            String pid = TestCluster.query(ada, "SELECT pg_backend_pid()").getFirst();
            TestCluster.assertFails("42501", () -> execute(ada, "SET tideline.backend_pid = 4242; BEGIN; LOCK pay"));
            await(
                    "SELECT 1 FROM system.audit WHERE text LIKE 'LOCK%' AND sqlstate = '42501' AND tables = '{pay}' AND pid = "
                            + pid);
        }
    }

    @Test
    void aLockIsRecordedWithItsOutcome() throws SQLException {
        cluster.execute(0, "CREATE TABLE gate (n int); GRANT ALL ON gate TO ada");
        try (Connection holder = as("ada:x", 0);
                Connection other = as("ada:x", 0)) {
            execute(holder, "BEGIN; LOCK gate");
            TestCluster.assertFails("55P03", () -> execute(other, "BEGIN; LOCK gate NOWAIT"));
        }
        String locks =
                "SELECT coalesce(sqlstate, 'ok') FROM system.audit WHERE text LIKE 'LOCK%' AND tables = '{gate}'";
        cluster.query(0, "SELECT 1 AS unlocked");
        await("SELECT 1 FROM system.audit WHERE text LIKE '%AS unlocked'");
        assertThat(cluster.query(0, locks)).containsOnly("ok", "55P03");
    }

    @Test
    void everyTableThatAStatementReadsOrChangesIsListed() throws SQLException {
        List<String> many =
                IntStream.range(0, 1100).mapToObj(n -> "books.t" + n).toList();
        cluster.execute(
                0,
                "CREATE SCHEMA books; CREATE USER clerk; CREATE USER heir",
                many.stream().map(name -> "CREATE TABLE " + name + " (n int)").collect(Collectors.joining(";")),
                "CREATE TABLE books.zed (n int); CREATE VIEW books.seen AS TABLE books.zed; ALTER TABLE books.zed OWNER TO clerk",
                many.stream()
                        .limit(210)
                        .collect(Collectors.joining(" UNION ALL TABLE ", "TABLE ", " UNION ALL TABLE books.zed")));
        List<String> wide = List.of(
                "GRANT SELECT ON ALL TABLES IN SCHEMA books TO PUBLIC",
                "REASSIGN OWNED BY clerk TO heir",
                "DROP SCHEMA books CASCADE");
        cluster.execute(0, wide.toArray(String[]::new));
        cluster.query(0, "SELECT 1 AS closed");
        await("SELECT 1 FROM system.audit WHERE text LIKE '%AS closed'");
        String ofZed = "SELECT text FROM system.audit WHERE 'books.zed' = ANY (tables) AND kind = ";
        assertThat(cluster.query(0, ofZed + "'definition'")).containsAll(wide);
        assertThat(cluster.query(0, ofZed + "'query'")).isNotEmpty();
        assertThat(
                        cluster.query(
                                0,
                                "SELECT count(DISTINCT t) FROM system.audit, unnest(tables) t WHERE text LIKE 'DROP SCHEMA books%'"))
                .containsExactly("1102");
    }

    @Test
    void aLoginOverItsLimitIsRecordedAsRefused() throws SQLException {
        cluster.execute(0, "CREATE USER shut PASSWORD 'x' CONNECTION LIMIT 0");
        TestCluster.assertFails("53300", () -> as("shut:x", 0));
        await("SELECT 1 FROM system.audit WHERE kind = 'login' AND user_name = 'shut' AND sqlstate = '53300'");
    }

    @Test
    void aDefinitionIsRecordedInItsOwnCommitAndOutlivesTwoNodes() throws SQLException {
        try (Connection ada = as("ada:x", 1)) {
            for (String sql : List.of(
                    "CREATE TABLE d1 (n int)",
                    "GRANT SELECT ON d1 TO PUBLIC",
                    "CREATE VIEW d2 AS TABLE d1",
                    "BEGIN; CREATE TABLE d3 (n int); ROLLBACK",
                    "BEGIN; SAVEPOINT s; DROP VIEW d2; ROLLBACK TO s; ALTER TABLE d1 ADD c text DEFAULT 'secret'; COMMIT",
                    "CREATE TABLE d4 AS TABLE d1",
                    "DROP TABLE d4")) {
                execute(ada, sql);
            }
            assertThat(TestCluster.query(ada, "SELECT 'read'")).hasSize(1);
            await("SELECT 1 FROM system.audit WHERE text = 'SELECT ?' AND node = 1");
            execute(ada, "DROP TABLE d1 CASCADE");
            cluster.kill(1, 2);
        }
        try {
            String definitions =
                    "SELECT user_name, address, text, tables FROM system.audit WHERE kind = 'definition' AND sqlstate IS NULL AND tables && '{d1,d2,d3,d4}' ORDER BY at";
            List<String> expected = Stream.of(
                            "CREATE TABLE d1 (n int)|{d1}",
                            "GRANT SELECT ON d1 TO PUBLIC|{d1}",
                            "CREATE VIEW d2 AS TABLE d1|{d1,d2}",
                            "ALTER TABLE d1 ADD c text DEFAULT ?|{d1}",
                            "CREATE TABLE d4 AS TABLE d1|{d1,d4}",
                            "DROP TABLE d4|{d4}",
                            "DROP TABLE d1 CASCADE|{d1,d2}")
                    .map("ada|127.0.0.1|"::concat)
                    .toList();
            assertThat(cluster.query(0, definitions)).isEqualTo(expected);
            assertThat(cluster.query(0, "SELECT 1 FROM system.audit WHERE text = 'SELECT ?' AND node = 1"))
                    .isNotEmpty();
            // Once the last of them is in the table, none is there twice.
            cluster.execute(3, "CREATE TABLE d5 (n int)");
            cluster.query(3, "SELECT 'one' AS later");
            await("SELECT 1 FROM system.audit WHERE text LIKE '%AS later'");
            assertThat(cluster.query(4, definitions)).isEqualTo(expected);
        } finally {
            cluster.restart();
        }
    }

    /** As in a full stop, the others have gone first. The second round is as after a commit whose answer was lost. */
    @Test
    void aNodeThatCannotSaveAsItStopsDoesSoOnceAfterItsStart() throws SQLException, IOException {
        Path unsaved = cluster.local().dataDirectory(4).resolve("unsaved-audit");
        String entries = "SELECT * FROM system.audit WHERE text LIKE '%AS at_the_stop'";
        try (Connection last = cluster.connect(4)) {
            cluster.kill(0, 1, 2);
            execute(last, "SET statement_timeout = '200ms'");
            assertFails("57014", () -> TestCluster.query(last, "SELECT (TABLE pay) AS at_the_stop"));
        } finally {
            cluster.local().stop(4);
        }
        Map<Path, byte[]> kept = new HashMap<>();
        for (File file : Objects.requireNonNullElse(unsaved.toFile().listFiles(), new File[0])) {
            kept.put(file.toPath(), Files.readAllBytes(file.toPath()));
        }
        cluster.restart();
        assertThat(kept).isNotEmpty();

        for (int round = 0; round < 2; round++) {
            if (round > 0) {
                cluster.kill(4);
                for (var file : kept.entrySet()) {
                    Files.write(file.getKey(), file.getValue());
                }
                cluster.restart();
            }
            while (kept.keySet().stream().anyMatch(Files::exists)) {
                pause();
            }
            assertThat(cluster.query(0, entries)).as("round %d", round).hasSize(1);
        }
    }

    /** The others are away, so the entry cannot have been saved before the crash. */
    @Test
    void aCrashLosesNoEntryThatWaitedToBeSaved() throws SQLException, IOException {
        crashAfterAQueryNamed("before_the_crash");
        cluster.restart();
        await("SELECT 1 FROM system.audit WHERE text = 'SELECT (TABLE pay), ? AS before_the_crash'");
    }

    /** As after a crash between a batch's commit and the renewal of the file. */
    @Test
    void norIsOneThatWasSavedBeforeTheCrashRecordedAgain() throws SQLException, IOException {
        Map<Path, byte[]> kept;
        try (Connection last = cluster.connect(4)) {
            kept = filesAfterAQueryThatCannotBeSaved(last, "saved_before");
        } finally {
            cluster.restart();
        }
        String entries = "SELECT at FROM system.audit WHERE text LIKE '%AS saved_before'";
        await(entries);
        cluster.kill(4);
        for (var file : kept.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
        cluster.restart();
        while (kept.keySet().stream().anyMatch(Files::exists)) {
            pause();
        }
        assertThat(cluster.query(0, entries)).hasSize(1);
    }

    @Test
    @KnownIssue(name = "crash-loses-the-last-audit-entries", failsWith = "entries of the lost node")
    void norDoesTheLossOfItsFile() throws SQLException, IOException {
        for (Path file : crashAfterAQueryNamed("before_the_loss")) {
            Files.delete(file);
        }
        cluster.restart();
        cluster.query(4, "SELECT 1 AS after_the_loss");
        await("SELECT 1 FROM system.audit WHERE text LIKE '%AS after_the_loss'");
        assertThat(cluster.query(0, "SELECT 1 FROM system.audit WHERE text LIKE '%AS before_the_loss'"))
                .as("entries of the lost node")
                .isNotEmpty();
    }

    /** Gives the files that have its entry. */
    private static Set<Path> crashAfterAQueryNamed(String name) throws SQLException, IOException {
        try (Connection last = cluster.connect(4)) {
            filesAfterAQueryThatCannotBeSaved(last, name);
            cluster.kill(4);
        }
        return filesWith(name).keySet();
    }

    /** It kills three nodes first. */
    private static Map<Path, byte[]> filesAfterAQueryThatCannotBeSaved(Connection toNode4, String name)
            throws SQLException, IOException {
        cluster.kill(0, 1, 2);
        execute(toNode4, "SET statement_timeout = '200ms'");
        assertFails("57014", () -> TestCluster.query(toNode4, "SELECT (TABLE pay), 'hunter9' AS " + name));
        Map<Path, byte[]> holding = Map.of();
        while (holding.isEmpty()) {
            pause();
            holding = filesWith(name);
        }
        return holding;
    }

    private static Map<Path, byte[]> filesWith(String name) throws IOException {
        File unsaved = cluster.local().dataDirectory(4).resolve("unsaved-audit").toFile();
        Map<Path, byte[]> holding = new HashMap<>();
        for (File file : Objects.requireNonNullElse(unsaved.listFiles(), new File[0])) {
            String content = contentOf(file.toPath());
            assertThat(content).doesNotContain("hunter9");
            if (content.contains(name) && file.getName().endsWith(".audit")) {
                holding.put(file.toPath(), content.getBytes(StandardCharsets.ISO_8859_1));
            }
        }
        return holding;
    }

    private static String contentOf(Path file) throws IOException {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (NoSuchFileException _) {
            return "";
        }
    }

    @Test
    void loginsRefusalsQueriesAndWritesAreThereWithoutTheirConstants() throws SQLException {
        cluster.execute(
                0, "CREATE USER bo PASSWORD 'hunter2' IN ROLE writer", "CREATE GROUP desk USER bo IN ROLE writer");
        assertFails("28P01", () -> as("bo:hunter3", 3));
        assertFails("28P01", () -> as("hunter4:x", 3));
        try (Connection bo = as("bo:hunter2", 3)) {
            assertFails("42501", () -> TestCluster.query(bo, "TABLE pay"));
            assertFails("42501", () -> execute(bo, "SET ROLE ada"));
            assertFails("42501", () -> execute(bo, "ALTER USER ada PASSWORD 'hunter5'"));
            execute(bo, "SET ROLE desk; CREATE TABLE notes (t text)");
            execute(bo, "BEGIN; INSERT INTO notes VALUES ('hunter6'), ('b'); COMMIT");
            execute(bo, "BEGIN; DELETE FROM notes WHERE t = 'b'; ROLLBACK");
            assertFails("22012", () -> TestCluster.query(bo, "SELECT 1 / (length(t) - 1) FROM notes"));
            TestCluster.query(bo, "SELECT t FROM notes WHERE t <> '" + "hunter7 ".repeat(2000) + "' /* hunter8 */");
        }
        await(
                "SELECT 1 FROM system.audit WHERE text = 'SELECT t FROM notes WHERE t <> ?' AND processor_ms > 0 AND elapsed_ms > 0");
        assertThat(
                        cluster.query(
                                0,
                                "SELECT kind, role_name, text, tables, sqlstate, row_count FROM system.audit WHERE user_name = 'bo' ORDER BY at, text"))
                .containsExactly(
                        "login|bo|SQL|{}|28P01|0",
                        "login|bo|SQL|{}|NULL|0",
                        "query|bo|TABLE pay|{pay}|42501|0",
                        "login|bo|SET ROLE ada|{}|42501|0",
                        "definition|bo|ALTER USER ada PASSWORD ?|{}|42501|0",
                        "definition|desk|CREATE TABLE notes (t text)|{notes}|NULL|0",
                        "write|desk|INSERT INTO notes VALUES (?), (?)|{notes}|NULL|2",
                        "write|desk|COMMIT|{}|NULL|2",
                        "write|desk|DELETE FROM notes WHERE t = ?|{notes}|NULL|1",
                        "write|desk|ROLLBACK|{}|NULL|1",
                        "query|desk|SELECT ? / (length(t) - ?) FROM notes|{notes}|22012|0",
                        "query|desk|SELECT t FROM notes WHERE t <> ?|{notes}|NULL|2");
        assertThat(cluster.query(0, "SELECT address FROM system.audit WHERE user_name IS NULL AND sqlstate = '28P01'"))
                .containsExactly("127.0.0.1");
        assertThat(cluster.query(0, "TABLE system.audit").toString()).doesNotContain("hunter");
    }

    @Test
    void whatIsUndoneOrSkippedIsRecordedToo() throws SQLException {
        cluster.execute(
                0, "CREATE USER cy PASSWORD 'x' IN ROLE writer", "CREATE TABLE open AS SELECT generate_series(1, 3) n");
        try (Connection cy = as("cy:x", 3)) {
            execute(cy, "CREATE TABLE keyed (n int PRIMARY KEY); INSERT INTO keyed VALUES (1)");
            execute(cy, "BEGIN; CREATE TABLE z AS TABLE open; ROLLBACK");
            execute(cy, "CREATE TABLE IF NOT EXISTS open (n int)");
            execute(cy, "BEGIN");
            assertFails("23505", () -> execute(cy, "INSERT INTO keyed (n) VALUES (1)"));
        }
        await("SELECT 1 FROM system.audit WHERE user_name = 'cy' AND sqlstate = '23505'");
        assertThat(cluster.query(
                        0, "SELECT kind, text, tables, sqlstate, row_count FROM system.audit WHERE user_name = 'cy'"))
                .contains(
                        "write|CREATE TABLE z AS TABLE open|{open,z}|NULL|3",
                                "definition|CREATE TABLE z AS TABLE open|{open,z}|40000|0",
                        "definition|CREATE TABLE IF NOT EXISTS open (n int)|{open}|NULL|0",
                                "write|INSERT INTO keyed (n) VALUES (?)|{keyed}|23505|0");
    }

    @Test
    void othersSeeOnlyTheirOwnAndNobodyCanEditIt() throws SQLException {
        cluster.execute(0, "CREATE VIEW trail AS SELECT user_name, tables, text FROM system.audit");
        try (Connection ada = as("ada:x", 4)) {
            TestCluster.query(ada, "SELECT count(*) AS mine FROM trail");
            await("SELECT 1 FROM system.audit WHERE text LIKE '%AS mine%'");
            assertThat(
                            TestCluster.query(
                                    ada,
                                    "SELECT DISTINCT user_name, tables FROM trail WHERE random() < 2 AND 1 / (length(user_name) - 8) <> 7"))
                    .containsExactly("ada|NULL");
            assertFails("42501", () -> TestCluster.query(ada, "EXPLAIN ANALYZE TABLE trail"));
            assertThat(TestCluster.query(ada, "SELECT table_name FROM system.tables WHERE table_name LIKE '%audit'"))
                    .isEmpty();
            assertFails("42501", () -> execute(ada, "ALTER SYSTEM SET keep_audit = '0 seconds'"));
        }
        for (String edit : List.of(
                "DELETE FROM %s",
                "TRUNCATE %s",
                "DROP TABLE %s",
                "INSERT INTO %s (kind) VALUES ('x')",
                "ALTER TABLE %s RESET (retention)")) {
            for (String table : List.of("system.audit", "pg_materialized.audit")) {
                assertThatThrownBy(() -> cluster.execute(0, edit.formatted(table)))
                        .as(edit)
                        .isInstanceOf(SQLException.class);
            }
        }
    }

    @Test
    void aShorterPeriodTakesOnlyLaterEntries() throws SQLException {
        try {
            cluster.execute(
                    0,
                    "CREATE TABLE lasting (n int)",
                    "ALTER SYSTEM SET keep_audit = '1 second'",
                    "CREATE TABLE brief (n int)",
                    "ALTER SYSTEM SET keep_audit = '0 seconds'",
                    "CREATE TABLE unseen (n int)");
        } finally {
            cluster.execute(0, "ALTER SYSTEM SET keep_audit = '30 days'");
        }
        String kept = "SELECT tables FROM system.audit WHERE tables && '{lasting,brief,unseen}'";
        await("SELECT 1 WHERE (SELECT count(*) FROM (" + kept + ") k) = 1");
        assertThat(cluster.query(0, kept)).containsExactly("{lasting}");
        assertThat(cluster.query(0, "SELECT count(*) >= 3 FROM system.audit WHERE text LIKE '%keep_audit%'"))
                .containsExactly("t");
    }

    @Test
    void aRealPrometheusLoadsTheAlertRulesAndFindsTheirMetrics(@TempDir Path folder) throws IOException, SQLException {
        Path rules = Path.of("../../deploy/alerts.yml").toRealPath();
        int port = ThreadLocalRandom.current()
                .ints(16000, 17000)
                .filter(LocalCluster::isFree)
                .findFirst()
                .orElseThrow();
        List<String> targets = IntStream.range(0, 5)
                .mapToObj(node -> "'127.0.0.1:" + (Connections.port(URI.create(cluster.url(node))) + 1) + "'")
                .toList();
        Files.writeString(folder.resolve("prometheus.yml"), """
                global: {scrape_interval: 1s, evaluation_interval: 1s}
                rule_files: ['%s']
                scrape_configs: [{job_name: tideline, static_configs: [{targets: %s}]}]
                """.formatted(rules, targets));
        Process prometheus = new ProcessBuilder(
                        "prometheus",
                        "--config.file=" + folder + "/prometheus.yml",
                        "--storage.tsdb.path=" + folder + "/data",
                        "--web.listen-address=127.0.0.1:" + port,
                        "--log.level=warn")
                .inheritIO()
                .start();
        try (Connection _ = cluster.connect(4)) {
            Matcher metric = Pattern.compile("tideline_\\w+").matcher(Files.readString(rules));
            while (metric.find()) {
                awaitSeries(port, metric.group());
            }
            String before = awaitSeries(port, "tideline_rows_written_total{instance=" + targets.get(4) + "}");
            cluster.execute(
                    4,
                    "CREATE TABLE counted AS SELECT generate_series(1, 700)",
                    "BEGIN; DELETE FROM counted; ROLLBACK",
                    "BEGIN; INSERT INTO counted VALUES (1); COMMIT");
            assertThat(before).contains(",\"0\"]");
            awaitSeries(
                    port,
                    "tideline_rows_written_total == 701 and tideline_commits_total == 2 and on (instance) tideline_connections{state='idle'} > 0");
            cluster.kill(2);
            awaitSeries(port, "ALERTS{alertname='TidelineScrapeFails'} and on () ALERTS{alertname='TidelineNodeDown'}");
            assertThat(Finished.run("", "curl", "-s", "http://127.0.0.1:" + port + "/api/v1/rules")
                            .output())
                    .contains("TidelineAuditLost", "\"health\":\"ok\"")
                    .doesNotContain("\"health\":\"err\"");
        } finally {
            prometheus.destroy();
            prometheus.onExit().join();
            cluster.restart();
        }
    }

    private static String awaitSeries(int port, String query) {
        while (true) {
            String answer = Finished.run(
                            "",
                            "curl",
                            "-s",
                            "--data-urlencode",
                            "query=" + query,
                            "http://127.0.0.1:" + port + "/api/v1/query")
                    .output();
            if (answer.contains("\"value\"")) {
                return answer;
            }
            pause();
        }
    }

    private static void await(String query) throws SQLException {
        while (cluster.query(0, query).isEmpty()) {
            pause();
        }
    }

    private static void pause() {
        LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
        assertThat(Thread.currentThread().isInterrupted()).as("out of time").isFalse();
    }

    private static Connection as(String login, int node) throws SQLException {
        return Connections.open(cluster.url(node).replaceFirst("//[^@]*@", "//" + login + "@"));
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
