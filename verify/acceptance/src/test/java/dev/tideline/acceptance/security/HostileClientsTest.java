package dev.tideline.acceptance.security;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.LiveFolders;
import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGStatement;

/** What strangers, local users and users without a role can do to everyone else: nothing. */
class HostileClientsTest extends SecuredCluster {
    private static final String LARGE_QUERY = "SELECT count(*) FROM (VALUES (1)" + ",(1)".repeat(19_999) + ") v";

    private final List<AutoCloseable> held = new ArrayList<>();

    @AfterEach
    void letGo() throws Exception {
        for (AutoCloseable each : held) {
            each.close();
        }
    }

    @Test
    void idleSocketsShutNeitherPort() throws Exception {
        int sqlPort = CLUSTER.local().sqlPort(2);
        try (StreamingClient session = new StreamingClient(CLUSTER.url(2))) {
            for (int count = 0; count < 1300; count++) {
                for (int port : new int[] {sqlPort, sqlPort + 1}) {
                    Socket socket = new Socket("127.0.0.1", port);
                    held.add(socket);
                    // Every other one stalls after the first byte of a handshake.
                    socket.getOutputStream().write("\26".repeat(count % 2).getBytes(US_ASCII));
                }
            }
            assertThat(curl(2, "/health")).containsExactly("alive");
            assertThat(curl(2, "/ready")).containsExactly("ready");
            assertThat(psql(CLUSTER.url(2) + "?connect_timeout=15", "SELECT 1").lines())
                    .containsExactly("1");
            session.run("SELECT 1");
        }
    }

    @Test
    void wrongPasswordsAreSlowedAndLoggedOnBothPorts() throws Exception {
        CLUSTER.execute(0, "CREATE USER guessed PASSWORD 'right' IN ROLE reader");
        long startedAt = System.nanoTime();
        for (int guess = 0; guess < 7; guess++) {
            assertThat(curl(3, "/whoami", "-u", "guessed:wrong").getFirst()).startsWith("Log in");
            assertFails("28P01", () -> run(url(3, "guessed", "wrong"), "SELECT 1"));
        }
        // Ten are free, and each further one waits half a second.
        assertThat(Duration.ofNanos(System.nanoTime() - startedAt)).isGreaterThan(Duration.ofSeconds(2));
        assertThat(run(url(3, "guessed", "right"), "SELECT 1")).containsExactly("1");
        assertThat(curl(3, "/whoami", "-u", "guessed:right")).containsExactly("guessed");
        for (String port : List.of("SQL", "HTTP")) {
            assertThat(Files.readAllLines(CLUSTER.local().log(3)))
                    .filteredOn(line -> line.endsWith("127.0.0.1 on the " + port + " port: wrong password for guessed"))
                    .hasSize(7);
        }
    }

    @Test
    void otherLocalUsersCanReadNoDataAndNoLog() throws IOException, SQLException {
        CLUSTER.execute(0, "CREATE TABLE salaries AS SELECT 1 AS x");
        for (int node : CLUSTER.local().nodes()) {
            LiveFolders.Check isOpen = file -> !PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
                    .endsWith("------");
            assertThat(LiveFolders.find(CLUSTER.local().dataDirectory(node), isOpen))
                    .isEmpty();
            assertThat(isOpen.holds(CLUSTER.local().log(node))).isFalse();
        }
    }

    @Test
    void aSettingCannotBeLarge() throws SQLException {
        CLUSTER.execute(0, "CREATE USER setter PASSWORD 's'");
        for (int count = 0; count < 16; count++) {
            StreamingClient client = new StreamingClient(url(1, "setter", "s"));
            held.add(client);
            assertFails("22023", () -> client.run("SET application_name = '" + "x".repeat(1 << 20) + "'"));
            assertFails("53200", () -> client.run("SET application_name = '" + "x".repeat(20 << 20) + "'"));
            client.run("SET application_name = 'modest'");
        }
        assertThat(run(CLUSTER.url(1), LARGE_QUERY)).containsExactly("20000");
    }

    @Test
    void preparedStatementsUseUpOnlyTheirOwnUsersShare() throws SQLException {
        CLUSTER.execute(0, "CREATE USER hoarder PASSWORD 'h' IN ROLE reader");
        Connection hoarder = Connections.open(url(0, "hoarder", "h"));
        held.add(hoarder);
        String padding = "x".repeat(1 << 20);
        assertFails("53200", () -> {
            for (int count = 0; count < 1000; count++) {
                PreparedStatement statement =
                        hoarder.prepareStatement("SELECT %d /* %s */ + 1".formatted(count, padding));
                held.add(statement);
                statement.unwrap(PGStatement.class).setPrepareThreshold(1);
                statement.execute();
            }
        });
        assertThat(held).hasSizeBetween(10, 100);
        assertThat(run(CLUSTER.url(0), LARGE_QUERY)).containsExactly("20000");
        assertThat(run(url(0, "hoarder", "h"), "SELECT 1")).containsExactly("1");
        assertFails("53200", () -> run(url(0, "hoarder", "h"), LARGE_QUERY));
        hoarder.createStatement().execute("DEALLOCATE ALL");
        assertThat(run(url(0, "hoarder", "h"), LARGE_QUERY)).containsExactly("20000");
    }

    @Test
    void savepointsAndThePlansOfCursorsCountToo() throws SQLException {
        CLUSTER.execute(0, "CREATE USER keeper PASSWORD 'k' IN ROLE reader", "CREATE TABLE one AS SELECT 'a' AS t");
        String largePlan = "SELECT greatest(t%s) FROM one".formatted(", repeat('b', 60000)".repeat(50));
        // A name has at most 10,000 characters, so a megabyte of names takes many savepoints.
        String savepoints = ("SAVEPOINT s#" + "x".repeat(1 << 13) + ";").repeat(1 << 7);
        for (String keep : List.of(savepoints, "DECLARE c# CURSOR FOR " + largePlan)) {
            try (StreamingClient client = new StreamingClient(url(4, "keeper", "k"))) {
                client.run("BEGIN");
                client.run(keep.replace("#", ""));
                String refusal = assertFails("53200", () -> {
                    for (int count = 0; count < 99; count++) {
                        client.run(keep.replace("#", "" + count));
                    }
                });
                // The limit on the number of savepoints gives 53200 too.
                assertThat(refusal).contains("one user");
                client.run("ROLLBACK");
                client.run(LARGE_QUERY);
            }
        }
    }

    private static List<String> curl(int node, String path, String... options) {
        List<String> command = new ArrayList<>(
                List.of("curl", "-s", "-m", "15", "--cacert", authority().toString()));
        command.addAll(List.of(options));
        command.add("https://127.0.0.1:" + (CLUSTER.local().sqlPort(node) + 1) + path);
        return Finished.run("", command.toArray(String[]::new)).lines();
    }
}
