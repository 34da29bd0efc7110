package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.transactions.WireSession;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What clients send, and what they leave unread, neither halts the smallest gateway nor fails their neighbours. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientBuffersTest {
    private static final TestCluster CLUSTER = TestCluster.start(5, "512m");
    private static final String FOUR_MEGABYTES = "replace(repeat('a', 65536), 'a', repeat('b', 60))";

    private final List<WireSession> sessions = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (WireSession session : sessions) {
            session.close();
        }
        CLUSTER.restart();
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void copiesInLargeMessagesAreAllSaved() throws Exception {
        assertAllSaved("large", 8, ("1\t" + "x".repeat(997) + "\n").repeat(40_000));
    }

    @Test
    void manyCopiesTakeTurns() throws Exception {
        var random = new Random(1);
        byte[] noise = new byte[500];
        var rows = new StringBuilder();
        for (int row = 0; row < 5000; row++) {
            random.nextBytes(noise);
            rows.append(row)
                    .append('\t')
                    .append(HexFormat.of().formatHex(noise))
                    .append('\n');
        }
        assertAllSaved("many", 40, rows.toString());
    }

    @Test
    void copiesThatPauseHoldNobodyUp() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE paused (k BIGINT, v TEXT)");
        for (int count = 0; count < 20; count++) {
            WireSession session = connect(1);
            session.post('Q', "COPY paused FROM STDIN\0");
            session.post('d', "1\tone\n2\ttw");
        }
        for (WireSession session : sessions.reversed()) {
            session.post('d', "o\n");
            session.post('c', "");
            assertThat(session.awaitReady()).isEqualTo("COPY 2, I");
        }
        assertThat(CLUSTER.query(0, "SELECT v, count(*) FROM paused GROUP BY v ORDER BY v"))
                .containsExactly("one|20", "two|20");
    }

    @Test
    void theRestOfAFailedCopysMessageIsNotReadAsMessages() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE refused (k BIGINT)");
        WireSession session = connect(1);
        assertThat(session.copy("refused", "bad\n" + "1\n".repeat(500_000))).isEqualTo("error 22P02, I");
        assertThat(session.query("SELECT count(*) FROM refused")).isEqualTo("(0), SELECT 1, I");
    }

    @Test
    void oneColumnOfAWideTableIsSaved() throws Exception {
        String others =
                IntStream.range(0, 1500).mapToObj(n -> ", c" + n + " INTEGER").collect(Collectors.joining());
        CLUSTER.execute(0, "CREATE TABLE wide (k INTEGER" + others + ") PARTITION BY HASH (k) PARTITIONS 8");
        String keys = IntStream.range(0, 20_000).mapToObj(k -> k + "\n").collect(Collectors.joining());
        assertThat(connect(2).copy("wide (k)", keys)).isEqualTo("COPY 20000, I");
        assertThat(CLUSTER.query(2, "SELECT count(k), count(c7) FROM wide")).containsExactly("20000|0");
    }

    @Test
    void unreadRowsLeaveRoomForOthersAndEndAtTheirTimeout() throws Exception {
        String wideRow = "SELECT x" + ", x".repeat(7) + " FROM (SELECT " + FOUR_MEGABYTES + " AS x OFFSET 0) unread";
        for (int count = 0; count < 8; count++) {
            WireSession session = connect(3);
            session.query("SET statement_timeout = '10s'");
            session.post('Q', wideRow + "\0");
            session.awaitReply();
        }
        assertThat(CLUSTER.query(3, "SELECT count(DISTINCT n) FROM generate_series(1, 100000) g (n)"))
                .containsExactly("100000");
        while (!statesOfUnread().stream().allMatch("cancelled"::equals)) {
            assertThat(statesOfUnread()).doesNotContain("failed");
            Thread.sleep(200);
        }
    }

    @Test
    void cursorsOnSystemTablesComeOutOfTheirUsersShare() throws Exception {
        String columns =
                IntStream.range(0, 1000).mapToObj(n -> "c" + n + " INTEGER").collect(Collectors.joining(", "));
        for (int table = 0; table < 20; table++) {
            CLUSTER.execute(0, "CREATE TABLE listed%d (%s)".formatted(table, columns));
        }
        try (var client = new StreamingClient(CLUSTER.url(4))) {
            client.run("BEGIN");
            assertThatThrownBy(() -> {
                        for (int cursor = 0; cursor < 30; cursor++) {
                            client.run("DECLARE c" + cursor + " CURSOR FOR SELECT * FROM system.columns");
                        }
                    })
                    .hasMessageContaining("can give one user");
            client.run("ROLLBACK; SELECT * FROM system.columns");
        }
    }

    private static List<String> statesOfUnread() throws SQLException {
        return CLUSTER.query(3, "SELECT state FROM system.queries WHERE text LIKE 'SELECT x, x%'");
    }

    private void assertAllSaved(String table, int clients, String rows) throws Exception {
        CLUSTER.execute(0, "CREATE TABLE " + table + " (k BIGINT, v TEXT) PARTITION BY HASH (k) PARTITIONS 16");
        List<Callable<String>> copies = new ArrayList<>();
        for (int count = 0; count < clients; count++) {
            WireSession session = connect(0);
            copies.add(() -> session.copy(table, rows));
        }
        long each = rows.lines().count();
        try (var threads = Executors.newFixedThreadPool(clients)) {
            for (Future<String> reply : threads.invokeAll(copies)) {
                assertThat(reply.get()).isEqualTo("COPY " + each + ", I");
            }
        }
        assertThat(CLUSTER.query(0, "SELECT count(*) FROM " + table)).containsExactly("" + each * clients);
    }

    private WireSession connect(int node) throws IOException {
        sessions.add(new WireSession(CLUSTER.url(node)));
        return sessions.getLast();
    }
}
