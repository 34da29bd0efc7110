package dev.tideline.acceptance.handover;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.transactions.WireSession;
import dev.tideline.bench.run.Slowdown;
import dev.tideline.cli.client.Connections;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A slow node's statements should not wait for it to apply others' commits. Here it never does, so no clock decides. */
class OpenSlowNodeIssuesTest {
    private static final String ISSUE = "slow-node-never-catches-up-with-commits";
    private static final String ANSWER = "the slow node's answer";
    private static final int SLOW = 4;
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int COPIED_ROWS = 1100;
    private static final TestCluster CLUSTER = TestCluster.create(5, "768m");

    /** One for each test. They log in while the node is well. */
    private static final List<WireSession> SESSIONS = new ArrayList<>();

    private static int sessionsUsed;
    private static @Nullable Slowdown slowdown;

    @BeforeAll
    @Timeout(600)
    static void fallBehind() throws Exception {
        CLUSTER.local()
                .withJavaOptions(node -> node == SLOW ? List.of(HeldCatalog.JAVA_OPTION) : List.of())
                .start();
        CLUSTER.execute(
                SLOW,
                "CREATE TABLE others (k INTEGER)",
                "CREATE TABLE t (k INTEGER PRIMARY KEY, note TEXT)",
                "INSERT INTO t VALUES (0, '')");
        for (int test = 0; test < 4; test++) {
            SESSIONS.add(new WireSession(CLUSTER.url(SLOW)));
        }
        ProcessHandle node = CLUSTER.local().process(SLOW).orElseThrow();
        HeldCatalog.hold(node);
        slowdown = new Slowdown(() -> List.of(node));
        while (!Files.readString(CLUSTER.local().log(SLOW)).contains("has been slow for seconds")) {
            Thread.sleep(100);
        }
    }

    @AfterAll
    static void stop() throws IOException {
        if (slowdown != null) {
            slowdown.close();
        }
        CLUSTER.kill(SLOW);
        for (WireSession session : SESSIONS) {
            session.close();
        }
        CLUSTER.close();
    }

    @Test
    @KnownIssue(name = ISSUE, failsWith = ANSWER)
    void anUpdateInABlock() {
        assertAnswers(
                "BEGIN, UPDATE 1, COMMIT, I",
                session -> session.query("BEGIN; UPDATE t SET note = 'a' WHERE k = 0; COMMIT"));
    }

    @Test
    @KnownIssue(name = ISSUE, failsWith = ANSWER)
    void aWriteThatReturnsRows() {
        assertAnswers("(-1), INSERT 0 1, I", session -> session.query("INSERT INTO t VALUES (-1, '') RETURNING k"));
    }

    @Test
    @Timeout(600)
    void aDefinition() throws Exception {
        WireSession session = SESSIONS.get(sessionsUsed++);
        CLUSTER.execute(0, "INSERT INTO others VALUES (1)");
        session.query("SET statement_timeout = '20s'");
        // On a busy machine all its helpers may seem unfit for a moment, and the statement then stays.
        String answer;
        do {
            answer = session.query("CREATE TABLE IF NOT EXISTS another (k INTEGER)");
        } while (answer.contains("57014") || answer.contains("58000"));
        assertThat(answer).endsWith("CREATE TABLE, I");
        assertThat(CLUSTER.query(0, "SELECT count(*) FROM another")).containsExactly("0");
    }

    @Test
    @KnownIssue(name = ISSUE, failsWith = ANSWER)
    void aLargeCopy() {
        String rows = IntStream.rangeClosed(1, COPIED_ROWS)
                .mapToObj(k -> k + "\t" + "x".repeat(1000) + "\n")
                .collect(joining());
        assertAnswers("COPY " + COPIED_ROWS + ", I", session -> session.copy("t", rows));
    }

    @Test
    @Timeout(600)
    void aLoginAfterADefinition() throws SQLException {
        CLUSTER.execute(0, "CREATE USER ann PASSWORD 'secret' IN ROLE reader");
        assertThat(logIn("secret")).isEqualTo("in");
        CLUSTER.execute(0, "ALTER USER ann PASSWORD 'another'");
        assertThat(logIn("secret")).isEqualTo("28P01");
    }

    /** On a busy machine the node may be too slow for any login, and must then say so. */
    private static String logIn(String password) {
        while (true) {
            try {
                Connections.open(Connections.as(CLUSTER.url(SLOW), "ann", password) + "&sslmode=disable")
                        .close();
                return "in";
            } catch (SQLException refusal) {
                if (!List.of("57P03", "58000").contains(String.valueOf(refusal.getSQLState()))) {
                    return String.valueOf(refusal.getSQLState());
                }
            }
        }
    }

    private interface Exchange {
        String with(WireSession session) throws IOException, SQLException;
    }

    private static void assertAnswers(String expected, Exchange exchange) {
        WireSession session = SESSIONS.get(sessionsUsed++);
        var answer = new FutureTask<>(() -> {
            CLUSTER.execute(0, "INSERT INTO others VALUES (1)");
            return exchange.with(session);
        });
        Thread.startVirtualThread(answer);
        assertThat(answer).as(ANSWER).succeedsWithin(PATIENCE).as(ANSWER).isEqualTo(expected);
    }
}
