package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.transactions.WireSession;
import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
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

    @Test
    void portalsOfShowComeOutOfTheirUsersShare() throws Exception {
        WireSession session = connect(4);
        session.query("SET application_name = '%s'; BEGIN".formatted("€".repeat(4000)));
        session.post('P', "show\0SHOW ALL\0\0\0");
        assertThat(repeatUntilRefused(session, 5500, n -> {
                    session.post('B', "p" + n + "\0show\0\0\0\0\0\0\0");
                    session.post('D', "Pp" + n + "\0");
                }))
                .isEqualTo("error 53200, E");
    }

    @Test
    void whatADescribedStatementRemembersComesOutOfItsUsersShare() throws Exception {
        String stars = "SELECT *" + ",*".repeat(99) + " FROM (VALUES (1" + ",1".repeat(15) + ")) v";
        for (String text : List.of("SELECT $65535", stars)) {
            try (WireSession session = new WireSession(CLUSTER.url(4))) {
                assertThat(repeatUntilRefused(session, text.equals(stars) ? 600 : 150, n -> {
                            session.post('P', "s" + n + "\0" + text + "\0\0\0");
                            session.post('D', "Ss" + n + "\0");
                        }))
                        .isEqualTo("error 53200, I");
            }
        }
    }

    /** Each stays within what once was free for every connection. Together that was more than the heap. */
    @Test
    void manySessionsThatEachKeepALittleHaltNobody() throws Exception {
        String text = "SELECT '€" + "a".repeat(4000) + "'";
        for (int count = 0; count < 850; count++) {
            WireSession session = connect(2);
            for (int n = 0; n < 26; n++) {
                session.post('P', "s" + n + "\0" + text + "\0\0\0");
            }
            session.post('S', "");
            assertThat(session.awaitReady()).isIn("I", "error 53200, I");
        }
        assertThat(CLUSTER.query(2, "SELECT count(DISTINCT n) FROM generate_series(1, 100000) g (n)"))
                .containsExactly("100000");
    }

    /** A user's share shrinks as others take theirs, so its sessions may hold more than they could now get. */
    @Test
    void aUserWhoIsOverItsShareCanStillLetGo() throws Exception {
        CLUSTER.execute(0, "CREATE USER pool PASSWORD 'x' IN ROLE reader");
        String text = "SELECT '" + "a".repeat(20_000) + "'";
        WireSession full = connect(3);
        assertThat(repeatUntilRefused(full, 5000, n -> full.post('P', "s" + n + "\0" + text + "\0\0\0")))
                .isEqualTo("error 53200, I");
        try (Connection other = Connections.open(url(3, "pool"));
                Statement statement = other.createStatement()) {
            statement.execute("BEGIN");
            for (int count = 0; count < 300; count++) {
                statement.execute("SAVEPOINT " + "s".repeat(9000));
            }
            assertThat(full.query("SELECT 1")).isEqualTo("(1), SELECT 1, I");
            assertThat(full.query("DEALLOCATE ALL")).isEqualTo("DEALLOCATE ALL, I");
        }
    }

    /** Each snapshot keeps its own version of the view alive. */
    @Test
    void aUsersOpenTransactionsKeepOnlySoMuchThatWasDropped() throws Exception {
        String replace = "CREATE OR REPLACE VIEW large AS SELECT /* %s */ 1 AS x".formatted("a".repeat(1_000_000));
        String reply = "";
        for (int count = 0; count < 15 && !reply.contains("error"); count++) {
            CLUSTER.execute(0, replace);
            reply = connect(1)
                    .query(
                            count % 2 == 0
                                    ? "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
                                    : "BEGIN; DECLARE c CURSOR FOR SELECT * FROM system.tables LIMIT 0");
        }
        assertThat(reply).endsWith("error 53200, E");
        for (WireSession session : sessions) {
            session.query("ROLLBACK");
        }
        assertThat(connect(1).query("SELECT x FROM large")).isEqualTo("(1), SELECT 1, I");
        CLUSTER.execute(0, "DROP VIEW large");
    }

    @Test
    void idleBlocksUnderReadCommittedKeepNothing() throws Exception {
        String replace = "CREATE OR REPLACE VIEW passing AS SELECT /* %s */ 1 AS x".formatted("a".repeat(1_000_000));
        CLUSTER.execute(0, "CREATE TABLE depots (x INTEGER)");
        for (String statement : List.of("SELECT count(*) FROM depots", "INSERT INTO depots VALUES (1)")) {
            for (int count = 0; count < 15; count++) {
                CLUSTER.execute(1, replace);
                assertThat(connect(1).query("BEGIN; " + statement)).endsWith("1, T");
            }
        }
        CLUSTER.execute(1, "DROP VIEW passing");
    }

    /** A batch of these rows takes 8 MB. */
    @Test
    void restingCursorsKeepTheirConnectionsAndTheirPlaces() throws Exception {
        CLUSTER.execute(
                0,
                "CREATE TABLE letters PARTITION BY HASH (id) PARTITIONS 1 AS"
                        + " SELECT id, repeat(md5(id::text), 64) AS body FROM generate_series(1, 4096) g (id)");
        for (int count = 0; count < 16; count++) {
            assertThat(connect(0).query("BEGIN; DECLARE page CURSOR FOR SELECT * FROM letters; FETCH page"))
                    .startsWith("BEGIN, DECLARE CURSOR, (1|");
        }
        // Long enough to count as stalled.
        Thread.sleep(4000);
        for (WireSession session : sessions) {
            assertThat(session.query("FETCH page")).startsWith("(2|").endsWith("FETCH 1, T");
        }
    }

    @Test
    void usersTogetherKeepOnlySoMuchThatWasDropped() throws Exception {
        CLUSTER.execute(
                0, "CREATE USER first PASSWORD 'x' IN ROLE reader", "CREATE USER next PASSWORD 'x' IN ROLE reader");
        List<Connection> open = new ArrayList<>();
        try {
            int ofFirst = holdSnapshotsUntilRefused("first", open);
            assertThat(holdSnapshotsUntilRefused("next", open)).isBetween(2, ofFirst - 2);
        } finally {
            for (Connection connection : open) {
                connection.close();
            }
            CLUSTER.execute(0, "DROP VIEW IF EXISTS replaced");
        }
    }

    /** Returns how many it got, each with its own version of a large view. */
    private static int holdSnapshotsUntilRefused(String user, List<Connection> open) throws SQLException {
        String replace = "CREATE OR REPLACE VIEW replaced AS SELECT /* %s */ 1 AS x".formatted("a".repeat(1_000_000));
        for (int count = 0; count < 15; count++) {
            CLUSTER.execute(0, replace);
            open.add(Connections.open(url(1, user)));
            try (Statement statement = open.getLast().createStatement()) {
                statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            } catch (SQLException refusal) {
                assertThat(refusal.getMessage()).contains("that have been dropped");
                return count;
            }
        }
        throw new AssertionError("none was refused");
    }

    private static String url(int node, String user) {
        return CLUSTER.url(node).replaceFirst("//[^@]*@", "//" + user + ":x@");
    }

    @Test
    void theConsolesCursorsComeOutOfTheirUsersShare() throws Exception {
        String large = "SELECT " + Tables.list(40, ", ", n -> "repeat('a', 65000) || x + " + n)
                + " FROM generate_series(1, 5) g (x) WHERE x % 7 = 6";
        assertThat(inConsole("BEGIN;" + Tables.list(40, ";", n -> "DECLARE c" + n + " CURSOR FOR " + large)))
                .contains("can give one user");
    }

    @Test
    void theConsoleAnswersADeepStatement() throws Exception {
        assertThat(inConsole("SELECT x" + " + x - x".repeat(1500) + " FROM generate_series(7, 7) g (x)"))
                .contains("{\"rows\":[[\"7\"]]}", "\"final\"");
    }

    private interface Messages {
        void post(int number) throws IOException;
    }

    /** Returns the last reply. */
    private static String repeatUntilRefused(WireSession session, int most, Messages messages) throws IOException {
        String reply = "";
        for (int number = 0; number < most && !reply.startsWith("error"); ) {
            for (int end = number + 50; number < end; number++) {
                messages.post(number);
            }
            session.post('S', "");
            reply = session.awaitReady();
        }
        return reply;
    }

    private static String inConsole(String sql) throws IOException, InterruptedException {
        URI address = URI.create("http://127.0.0.1:%d/console/sql"
                .formatted(URI.create(CLUSTER.url(3)).getPort() + 1));
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                            HttpRequest.newBuilder(address)
                                    .POST(BodyPublishers.ofString(sql))
                                    .build(),
                            BodyHandlers.ofString())
                    .body();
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
