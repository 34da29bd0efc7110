package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.server.session.BoundsReport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code ./tideline sql} in a real terminal and in a pipe, on a secured cluster. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShellTest {
    /** The sixth node is no voter, so it and two others can be paused while the catalog still answers. */
    private static final TestCluster CLUSTER = TestCluster.create(6, "768m");

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws SQLException {
        CLUSTER.local().secure().start();
        CLUSTER.execute(
                0,
                "CREATE TABLE readings PARTITION BY HASH (depot) PARTITIONS 24 AS SELECT n AS depot, n * 0.5 AS celsius FROM generate_series(1, 100) n");
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void itEditsCompletesAndRemembers() throws Exception {
        try (Screen shell = shell(0)) {
            shell.type("sel", "Tab").shows("> select$").type("max(cels", "Tab").shows("max\\(celsius$");
            shell.type(") || ';!\\", "Enter").shows("\\.\\.\\.>$").type("' AS top fro", "Tab", "rea", "Tab");
            shell.shows("from readings$").type("Up", "C-a", "M-f", "-", "Down", "C-e");
            shell.shows("select -max").type(";", "Enter").shows("\n-50.0;!\\\\\n\nFINAL: 1 row.*\ntideline>$");
            shell.type("dropped", "C-c")
                    .shows("\ntideline>$")
                    .type("\\format json", "Enter")
                    .shows("json\ntideline>$");
            shell.type("\\d readings", "Enter")
                    .shows("\\{\"column_name\":\"depot\",\"type\":\"integer\",\"nullable\":true}(?s).*tideline>$");
            shell.type("CREATE USER bo PASSWORD 'hunter2';", "Enter").shows("CREATE ROLE\ntideline>$");
            shell.type("SELECT wieght;", "Enter").shows("ERROR 42703.*\n  SELECT wieght;\n {9}\\^\ntideline>$");
            shell.type("C-d").shows("exit code 1");
        }
        try (Screen shell = shell(1)) {
            shell.type("Up")
                    .shows("SELECT wieght;$")
                    .type("C-u", "C-r", "max")
                    .shows("readings ?;")
                    .type("Enter");
            shell.shows("FINAL: 1 row.*\ntideline>$").type("\\q", "Enter").shows("exit code 0");
        }
        assertThat(folder.resolve("history")).content().doesNotContain("hunter2");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve("history"))))
                .isEqualTo("rw-------");
    }

    @Test
    void rowsAppearAboveALiveLineWhilePartitionsAreHeldBack() throws Exception {
        String replicas = CLUSTER.query(0, """
                SELECT string_agg(DISTINCT node::text, ', ') FROM system.replicas GROUP BY partition_id
                HAVING bool_or(node IN (SELECT node FROM system.nodes WHERE NOT voter)) ORDER BY 1""").getFirst();
        int[] held = Stream.of(replicas.split(", ")).mapToInt(Integer::parseInt).toArray();
        int gateway = IntStream.range(0, 6)
                .filter(node -> !replicas.contains("" + node))
                .findFirst()
                .orElseThrow();
        String waiting =
                "\n +\\d+ \\| +[\\d.]+\n\\d+ rows so far, all certain \\| \\d+/24 partitions \\| waiting for \\d+ on nodes? \\d.*$";
        try (Screen shell = shell(gateway)) {
            CLUSTER.pause(held);
            try {
                shell.type("SELECT * FROM readings;", "Enter").shows(waiting);
                shell.type("C-c").shows("ERROR 57014.*\nINCOMPLETE after \\d+ rows.*\ntideline>$");
                assertThat(shell.text()).doesNotContain("FINAL", "so far");
                assertThat(noticesOfAHeldQuery(gateway, "RESET tideline.progress"))
                        .isEmpty();
                assertThat(noticesOfAHeldQuery(gateway, "SET tideline.progress = '50ms'"))
                        .isNotEmpty();
                shell.type("C-l", "SELECT sum(celsius) FROM readings;", "Enter")
                        .shows("\n~ Not results yet.*\n~ sum\n~ -+\n~ [\\d.]+ \\.\\. [\\d.]+\nno rows yet.*$")
                        .type("C-c")
                        .shows("ERROR 57014.*\ntideline>$");
                assertThat(shell.text()).doesNotContain("Not results yet");
                shell.type("C-l", "Up", "Up", "Enter").shows(waiting);
            } finally {
                CLUSTER.resume(held);
            }
            shell.shows("\nFINAL: 100 rows.*\ntideline>$");
            assertThat(shell.text().lines().filter(line -> line.matches(" *\\d+ \\| +[\\d.]+")))
                    .hasSize(100);
            assertThat(shell.text()).doesNotContain("so far");
        }
    }

    @Test
    void ctrlCFailsASingleCommand() {
        try (Screen command =
                new Screen("../../tideline sql --url '%s' -c '%s'".formatted(CLUSTER.url(0), ToolsTest.ENDLESS))) {
            command.shows("3\n3 rows so far, all certain")
                    .type("C-c")
                    .shows("ERROR 57014.*\nINCOMPLETE after 3 rows.*\nexit code 1");
        }
    }

    @Test
    void aPipeGetsNothingButData() {
        String query =
                "SELECT 1.50 AS n, 'NaN'::real AS n, 2.5::real AS r, NULL::date AS d, true AS b, E'a,\"\\n' AS t";
        Finished json = Finished.tideline("sql", "--url", CLUSTER.url(2), "--format", "json", "-c", query);
        assertThat(json.output())
                .isEqualTo("{\"n\":1.50,\"n_2\":\"NaN\",\"r\":2.5,\"d\":null,\"b\":true,\"t\":\"a,\\\"\\u000a\"}\n");
        assertThat(json.errors()).matches("FINAL: 1 row.*\n");

        Finished csv = Finished.tideline(
                "sql",
                "--url",
                CLUSTER.url(2),
                "--format",
                "csv",
                "-c",
                "SET statement_timeout = '1s'",
                "-c",
                ToolsTest.ENDLESS);
        assertThat(csv.output()).isEqualTo("x\n1\n2\n3\n");
        assertThat(csv.errors()).matches("SET\nERROR 57014.*\nINCOMPLETE after 3 rows.*\n");
        assertThat(csv.exitCode()).isOne();

        Finished full = Finished.run(
                "",
                "sh",
                "-c",
                "../../tideline sql --url '%s' --format csv -c 'SELECT 1' >/dev/full".formatted(CLUSTER.url(2)));
        assertThat(full.errors()).contains("Cannot write").doesNotContain("FINAL");
        assertThat(full.exitCode()).isOne();
    }

    private Screen shell(int node) {
        return new Screen("TIDELINE_HISTORY=%s ../../tideline sql --url '%s'"
                        .formatted(folder.resolve("history"), CLUSTER.url(node)))
                .shows("tideline>");
    }

    private static List<String> noticesOfAHeldQuery(int gateway, String setting) throws SQLException {
        List<String> notices = new ArrayList<>();
        try (StreamingClient client = new StreamingClient(CLUSTER.url(gateway))) {
            client.run(setting + "; SET tideline.partition_deadline = '500ms'");
            TestCluster.assertFails(
                    "58000",
                    () -> client.run("SELECT sum(celsius) FROM readings", new StreamingClient.Listener() {
                        @Override
                        public void row(String[] values) {
                            throw new AssertionError("a sum came early");
                        }

                        @Override
                        public void progress(String sentence) {
                            notices.add(sentence);
                        }

                        @Override
                        public void bounds(BoundsReport report) {
                            throw new AssertionError("bounds came unasked");
                        }
                    }));
        }
        return notices;
    }
}
