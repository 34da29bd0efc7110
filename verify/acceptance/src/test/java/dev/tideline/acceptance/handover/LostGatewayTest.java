package dev.tideline.acceptance.handover;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.RoamingClient;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.cli.proxy.LocalProxy;
import dev.tideline.drill.resume.ResumedReads;
import dev.tideline.drill.resume.ResumedReads.Read;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.wire.Memento;
import dev.tideline.server.wire.MessageReader;
import dev.tideline.server.wire.MessageWriter;
import dev.tideline.server.wire.WireMessage;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Our clients, and stock ones behind the proxy, carry a read on through another node. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostGatewayTest {
    private static final int FEW = 24;
    private static final int MANY = 300_000;
    private static final TestCluster CLUSTER = TestCluster.start(5);
    private static final CuttingRelay.Cut CUT = new CuttingRelay.Cut();
    private static final List<CuttingRelay> RELAYS = new ArrayList<>();
    private static LocalProxy proxy;

    @BeforeAll
    static void start() throws IOException, SQLException {
        CLUSTER.execute(0, ResumedReads.creation("few", FEW));
        CLUSTER.execute(0, ResumedReads.creation("many", MANY));
        RELAYS.add(new CuttingRelay(CLUSTER.url(0), CUT));
        RELAYS.add(new CuttingRelay(CLUSTER.url(1), CUT));
        proxy = new LocalProxy(relayUrls(), 0);
        Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
            proxy.serve();
            return null;
        }));
    }

    @AfterAll
    static void stop() throws IOException {
        proxy.close();
        for (CuttingRelay relay : RELAYS) {
            relay.close();
        }
        CLUSTER.close();
    }

    @Test
    void ourClientLosesItsNodeAfterEveryMessage() throws Exception {
        try (RoamingClient client = new RoamingClient(relayUrls())) {
            for (Read read : ResumedReads.of("few", FEW)) {
                cutEverywhere(read, () -> ask(client, "SET tideline.hedging = off; " + read.sql()));
            }
        }
    }

    @Test
    void soDoesACopy() throws Exception {
        try (RoamingClient client = new RoamingClient(relayUrls())) {
            for (Read read : ResumedReads.of("few", FEW).subList(3, 6)) {
                cutEverywhere(read, () -> {
                    List<String> lines =
                            ask(client, "COPY (" + read.sql() + ") TO STDOUT (DELIMITER '|', FORMAT csv, HEADER)");
                    assertThat(lines.getFirst()).startsWith("k|");
                    return lines.subList(1, lines.size());
                });
            }
        }
    }

    @Test
    void soDoesAStatementThatJdbcHasPreparedThroughTheProxy() throws Exception {
        try (Connection connection = throughProxy()) {
            for (Read read : ResumedReads.of("few", FEW)) {
                try (PreparedStatement statement = connection.prepareStatement(read.sql())) {
                    cutEverywhere(read, () -> TestCluster.rows(statement.executeQuery()));
                }
            }
        }
    }

    @Test
    void soDoesAnExecuteOfAPreparedQuery() throws Exception {
        Read read = ResumedReads.of("few", FEW).getFirst();
        try (RoamingClient client = new RoamingClient(relayUrls())) {
            ask(client, "PREPARE kept (int) AS SELECT * FROM (" + read.sql() + ") q WHERE $1 = 1");
            cutEverywhere(read, () -> ask(client, "EXECUTE kept (1)"));
            cutEverywhere(read, () -> ask(client, "PREPARE own AS " + read.sql() + "; EXECUTE own; DEALLOCATE own"));
            CUT.after(5, () -> {});
            assertFails("08006", () -> ask(client, "EXECUTE kept (ceil(random()))"));
        }
    }

    @Test
    void aPreparedStatementTakesItsZoneAlong() throws SQLException {
        try (RoamingClient client = new RoamingClient(relayUrls())) {
            ask(client, "PREPARE midnight AS SELECT TIMESTAMPTZ '2020-01-01'; SET TIME ZONE 'Asia/Tokyo'");
            CUT.after(0, () -> {});
            ask(client, "SELECT 1");
            assertThat(CUT.cancel()).isTrue();
            assertThat(ask(client, "EXECUTE midnight")).containsExactly("2020-01-01 09:00:00+09");
        }
    }

    @Test
    void anExecuteOfAWriteIsNotRepeated() throws SQLException {
        run("CREATE TABLE executed (x INTEGER)");
        try (Connection connection = throughProxy()) {
            execute(connection, "PREPARE more AS INSERT INTO executed VALUES (1)");
            CUT.after(0, () -> {});
            assertFails("40003", () -> execute(connection, "EXECUTE more"));
        }
        try (RoamingClient client = new RoamingClient(relayUrls())) {
            ask(client, "PREPARE more AS SELECT 1");
            CUT.after(2, () -> {});
            assertFails(
                    "08006",
                    () -> ask(
                            client, "DEALLOCATE more; PREPARE more AS INSERT INTO executed VALUES (2); EXECUTE more"));
        }
        assertThat(CLUSTER.query(2, "SELECT x FROM executed ORDER BY 1")).containsExactly("1", "2");
    }

    @Test
    void aBinaryCopyGoesOnUntilItsFirstRow() throws Exception {
        String copy = "COPY few TO STDOUT (FORMAT binary)";
        try (Connection connection = throughProxy()) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            CUT.after(0, () -> {});
            assertThat(copies.copyOut(copy, OutputStream.nullOutputStream())).isEqualTo(FEW);
            assertThat(CUT.cancel()).isTrue();
        }
    }

    @Test
    void aReadThatCannotGoOnIsNotReportedAsPerhapsSaved() throws SQLException {
        for (String read : List.of(
                "COPY few TO STDOUT (FORMAT binary)",
                "SUBSCRIBE SELECT k FROM few",
                "BEGIN; DECLARE c CURSOR FOR SELECT k FROM few; FETCH ALL c")) {
            try (var client = new StreamingClient("postgresql://tideline@127.0.0.1:" + proxy.port() + "/tideline")) {
                CUT.after(5, () -> {});
                assertFails(
                        "08006",
                        () -> client.run(read, new StreamingClient.Listener() {
                            @Override
                            public void row(String[] values) {}

                            @Override
                            public void copied(byte[] line) {}
                        }));
            }
        }
    }

    @Test
    void aSessionThatHasMovedGivesThePidOfItsNewConnection() throws SQLException {
        try (Connection connection = throughProxy()) {
            List<String> old = TestCluster.query(connection, "SELECT pg_backend_pid()");
            CUT.after(10, () -> {});
            assertThat(TestCluster.query(connection, "SELECT pg_backend_pid() FROM few"))
                    .hasSize(FEW)
                    .hasSameElementsAs(old);
            assertThat(TestCluster.query(connection, "SELECT pid FROM system.connections WHERE pid = pg_backend_pid()"))
                    .hasSize(1)
                    .isNotEqualTo(old);
        }
    }

    @Test
    void aSessionWhosePasswordAnotherHasChangedIsToldWhyItCannotMove() throws SQLException {
        assertThat(assertFails(
                        "08006", () -> moveAfter("bob", _ -> run("ALTER USER bob PASSWORD 'the second password'"))))
                .contains("password");
    }

    @Test
    void aSessionMovesAfterAChangeOfItsPassword() throws SQLException {
        assertThat(moveAfter("cyd", own -> execute(own, "ALTER USER cyd PASSWORD 'the second & 100% password'")))
                .containsExactly("cyd");
    }

    @Test
    void andAfterOneThatNamesTheSessionsUser() throws SQLException {
        assertThat(moveAfter("sue", own -> execute(own, "ALTER USER SESSION_USER PASSWORD 'the second password'")))
                .containsExactly("sue");
    }

    @Test
    void andAfterOneThatWasRolledBack() throws SQLException {
        assertThat(moveAfter("dee", own -> execute(own, "BEGIN; ALTER USER CURRENT_USER PASSWORD 'undone'; ROLLBACK")))
                .containsExactly("dee");
    }

    private interface PasswordChange {
        void make(Connection usersOwn) throws SQLException;
    }

    private static List<String> moveAfter(String user, PasswordChange change) throws SQLException {
        run("CREATE USER " + user + " PASSWORD 'the first password'", "GRANT reader TO " + user);
        try (Connection connection = DriverManager.getConnection(jdbcUrl(), user, "the first password")) {
            change.make(connection);
            for (int node = 0; node < 5; node++) {
                // A read brings the node's copy of the catalog up to date.
                CLUSTER.query(node, "SELECT count(*) FROM few");
            }
            CUT.after(0, () -> {});
            return TestCluster.query(connection, "SELECT current_user");
        }
    }

    @Test
    void resultsTooLargeToRememberInMemoryGoOnToo() throws SQLException {
        try (RoamingClient client = new RoamingClient(relayUrls())) {
            for (Read read : ResumedReads.of("many", MANY)) {
                CUT.after(MANY / 2, () -> {});
                read.check().accept(ask(client, read.sql()));
                assertThat(CUT.cancel()).isTrue();
            }
        }
    }

    @Test
    void theRestComesFromTheFirstSnapshotWithTheSessionsSettings() throws SQLException {
        CLUSTER.execute(0, ResumedReads.creation("changing", FEW));
        try (Connection connection = throughProxy()) {
            execute(connection, "SET TIME ZONE 'Asia/Tokyo'");
            CUT.after(10, () -> run("INSERT INTO changing VALUES (0, 0, '')", "DROP TABLE changing"));
            assertThat(TestCluster.query(
                            connection, "SELECT k, (TIMESTAMPTZ '2027-01-01 00:00+00')::text FROM changing"))
                    .hasSize(FEW)
                    .allMatch(row -> row.endsWith("09:00:00+09"));
            assertThat(CUT.cancel()).isTrue();
        }
    }

    @Test
    void aReaderWhoHasLostTheRightGetsNoMoreRows() throws SQLException {
        run("CREATE USER ann PASSWORD 'a long password'", "GRANT reader TO ann");
        try (Connection connection = DriverManager.getConnection(jdbcUrl(), "ann", "a long password")) {
            assertThat(TestCluster.query(connection, "SELECT current_user")).containsExactly("ann");
            CUT.after(10, () -> run("REVOKE reader FROM ann"));
            assertFails("42501", () -> TestCluster.query(connection, "SELECT k FROM few"));
        }
        assertFails("28P01", () -> DriverManager.getConnection(jdbcUrl(), "ann", "a wrong one"));
    }

    @Test
    void aReaderWhoHasLostTheSchemaGetsNoMoreRows() throws SQLException {
        run(
                "CREATE USER bea PASSWORD 'a long password' IN ROLE reader",
                "CREATE SCHEMA books; CREATE TABLE books.pay AS TABLE few",
                "GRANT USAGE ON SCHEMA books TO bea; GRANT SELECT ON books.pay TO bea");
        try (Connection connection = DriverManager.getConnection(jdbcUrl(), "bea", "a long password")) {
            CUT.after(10, () -> run("REVOKE USAGE ON SCHEMA books FROM bea"));
            assertFails("42501", () -> TestCluster.query(connection, "SELECT k FROM books.pay"));
            assertThat(CUT.cancel()).isTrue();
        }
    }

    @Test
    void aPreparedStatementIsHeldToTheColumnsThatItsDriverWasTold() throws SQLException {
        run("CREATE TABLE remade (x INTEGER)", "INSERT INTO remade VALUES (1)");
        try (Connection connection = throughProxy();
                PreparedStatement statement = connection.prepareStatement("SELECT x FROM remade")) {
            for (int run = 0; run < 10; run++) {
                assertThat(TestCluster.rows(statement.executeQuery())).containsExactly("1");
            }
            CUT.after(
                    0,
                    () -> run("DROP TABLE remade", "CREATE TABLE remade (x REAL)", "INSERT INTO remade VALUES (2.5)"));
            assertThat(TestCluster.query(connection, "SELECT 1")).containsExactly("1");
            assertThat(TestCluster.rows(statement.executeQuery())).containsExactly("2.5");
        }
    }

    @Test
    void theProxyRepeatsNoWriteAndCarriesOnNoBlockLoadIdOrTemporaryTable() throws SQLException {
        run("CREATE TABLE written (x INTEGER)");
        try (Connection connection = throughProxy()) {
            CUT.after(0, () -> {});
            assertFails("40003", () -> execute(connection, "INSERT INTO written VALUES (1)"));
            assertThat(connection.isValid(1)).isFalse();
        }
        assertThat(CLUSTER.query(2, "SELECT x FROM written")).containsExactly("1");
        for (String tie :
                List.of("BEGIN", "SET tideline.load_id = 'once'", "CREATE TEMPORARY TABLE few AS SELECT * FROM few")) {
            try (Connection connection = throughProxy()) {
                execute(connection, tie);
                CUT.after(3, () -> {});
                assertFails("08006", () -> TestCluster.query(connection, "SELECT k FROM few"));
            }
        }
    }

    @Test
    void aSessionWhoseTemporaryTablesAreGoneGoesOn() throws SQLException {
        for (String past : List.of(
                "CREATE TEMPORARY TABLE few (k INTEGER); DROP TABLE few",
                "BEGIN; CREATE TEMPORARY TABLE few (k INTEGER); ROLLBACK")) {
            try (Connection connection = throughProxy()) {
                execute(connection, past);
                CUT.after(3, () -> {});
                assertThat(TestCluster.query(connection, "SELECT k FROM few")).hasSize(FEW);
                assertThat(CUT.cancel()).isTrue();
                execute(connection, past);
                execute(connection, "CREATE TEMPORARY VIEW few AS SELECT 1 AS k");
                CUT.after(0, () -> {});
                assertFails("08006", () -> TestCluster.query(connection, "SELECT k FROM few"));
            }
        }
    }

    @Test
    void soDoesOneWhoseLastStatementWasLong() throws SQLException {
        try (Connection connection = throughProxy()) {
            execute(connection, "SELECT length('" + "x".repeat(1_200_000) + "')");
            CUT.after(3, () -> {});
            assertThat(TestCluster.query(connection, "SELECT k FROM few")).hasSize(FEW);
            assertThat(CUT.cancel()).isTrue();
        }
    }

    @Test
    void queriesThatShareATransactionAreNotSplitBetweenNodes() throws SQLException {
        try (RoamingClient client = new RoamingClient(relayUrls())) {
            CUT.after(4, () -> {});
            assertFails("08006", () -> ask(client, "SELECT now(); SELECT now() FROM few"));
            assertThat(ask(client, "SELECT 1")).containsExactly("1");
        }
    }

    @Test
    void psqlLoadsCopiesAndIsCancelledThroughTheProxy() throws Exception {
        Finished psql = Finished.run(
                "CREATE TABLE copied (x INTEGER);\nCOPY copied FROM STDIN;\n1\n2\n\\.\nSELECT sum(x) FROM copied;",
                "psql",
                "-XAtq",
                "postgresql://tideline@127.0.0.1:" + proxy.port() + "/tideline");
        assertThat(psql.lines()).as(psql.errors()).containsExactly("3");
        try (Connection connection = throughProxy();
                Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(1);
            assertFails(
                    "57014",
                    () -> statement.execute("SELECT count(*) FROM many a, many b WHERE a.k + b.k <> a.k - b.k"));
        }
    }

    @Test
    void aStatementThatAnAdminTerminatesIsNotRunAgain() throws Exception {
        String endless = "SELECT count(*) FROM many a, many b WHERE a.k + b.k <> b.k - a.k";
        try (Connection connection = throughProxy()) {
            String pid =
                    TestCluster.query(connection, "SELECT pg_backend_pid()").getFirst();
            var query = new FutureTask<>(() -> assertFails("57014", () -> execute(connection, endless)));
            Thread.startVirtualThread(query);
            String running = "SELECT 1 FROM system.queries WHERE state = 'running' AND text = '" + endless + "'";
            while (CLUSTER.query(3, running).isEmpty()) {
                Thread.sleep(50);
            }
            run("SELECT pg_terminate_backend(" + pid + ")");
            query.get();
            assertThat(CLUSTER.query(3, running)).isEmpty();
        }
    }

    @Test
    void mementosThatNoNodeSentEndOnlyTheirOwnConnection() throws IOException, SQLException {
        var unsigned = new QueryTicket(new ReadBasis(1, 0, 0, 0), List.of(), "");
        for (WireMessage message : List.of(
                new WireMessage(Memento.TYPE, new byte[] {9, 9, 9}),
                new Memento.ReadBegun(unsigned, Recurrence.SAME_ROWS, 0).message(),
                new Memento.ReadBegun(null, null, 0).message(),
                new Memento.SessionState(List.of("no such setting", "on"), false).message())) {
            assertThat(bring(message, "SELECT 1")).extracting(WireMessage::type).containsExactly('E');
        }
        assertThat(CLUSTER.query(0, "SELECT 1")).containsExactly("1");
    }

    @Test
    void aTicketGivesItsOwnStatementTheSameAnswerAndServesNoOther() throws IOException {
        String sql = "SELECT now(), random(), count(*) FROM few";
        List<WireMessage> first = bring(new Memento.SessionState(List.of(), false).message(), sql);
        WireMessage ticket = new WireMessage(Memento.TYPE, only(Memento.TICKET_TYPE, first));
        assertThat(only('D', bring(ticket, sql))).isEqualTo(only('D', first));
        assertThat(new String(only('E', bring(ticket, sql + " WHERE k > 1")), UTF_8))
                .contains("42501");
    }

    @Test
    void exportOutlivesItsOnlyUrlsNode(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("many.csv");
        try (CuttingRelay relay = new CuttingRelay(CLUSTER.url(4), CUT)) {
            CUT.after(MANY / 2, () -> CLUSTER.kill(4));
            Finished export = Finished.tideline("export", "--url", relay.url(), "SELECT k FROM many", file.toString());
            assertThat(export.exitCode()).as(export.errors()).isZero();
            assertThat(CUT.cancel()).isTrue();
            List<String> lines = Files.readAllLines(file);
            ResumedReads.of("many", MANY).getFirst().check().accept(lines.subList(1, lines.size()));
        } finally {
            CLUSTER.restart();
        }
    }

    @Test
    void exportBeginsAFileOfAnyFormatAgainFromTheSameSnapshot(@TempDir Path folder) throws SQLException {
        CLUSTER.execute(0, ResumedReads.creation("exported", MANY));
        for (String name : List.of("rows.parquet", "rows.csv.gz")) {
            String file = folder.resolve(name).toString();
            CUT.after(MANY / 2, () -> run("INSERT INTO exported VALUES (0, 0, 'later')"));
            Finished export = Finished.tideline("export", "--url", relayUrls().getFirst(), "exported", file);
            assertThat(export.exitCode()).as(export.errors()).isZero();
            assertThat(CUT.cancel()).isTrue();

            run("TRUNCATE exported");
            assertThat(Finished.tideline("load", "--url", CLUSTER.url(0), "exported", file)
                            .exitCode())
                    .isZero();
            Read all = ResumedReads.of("exported", MANY).getFirst();
            all.check().accept(CLUSTER.query(0, all.sql()));
        }
    }

    /** By then only the standbys have its snapshot, and the client goes to a node that is none of them. */
    @Test
    void aLongReadOutlivesANodeThatFallsSilentThoughItsTableIsGone() throws Exception {
        CLUSTER.execute(0, ResumedReads.creation("old", MANY));
        List<String> rows = new ArrayList<>();
        try (RoamingClient client = new RoamingClient(List.of(CLUSTER.url(2), CLUSTER.url(1)))) {
            client.run("SELECT k, note FROM old", row -> {
                if (rows.isEmpty()) {
                    run("DROP TABLE old");
                    new CompletableFuture<Void>()
                            .completeOnTimeout(null, 36, TimeUnit.SECONDS)
                            .join();
                    CLUSTER.pause(2);
                }
                rows.add(row[0]);
            });
            assertThat(Connections.address(client.url())).isEqualTo(Connections.address(CLUSTER.url(1)));
        } finally {
            CLUSTER.resume(2);
        }
        ResumedReads.of("old", MANY).getFirst().check().accept(rows);
    }

    @Test
    void aPulseRunsNothing() throws IOException {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), CLUSTER.local().sqlPort(0))) {
            MessageReader in = new MessageReader(socket);
            MessageWriter out = new MessageWriter(socket.getOutputStream());
            out.beginUntyped().int32(3 << 16).string("user").string("tideline");
            out.string(Memento.EXTENSION).string("pulse").int8(0).end().flush();
            out.begin('S').end().flush();
            for (int ready = 0; ready < 2; ) {
                ready += in.next().type() == 'Z' ? 1 : 0;
            }
            out.begin('Q').string("SELECT 1").end().flush();
            assertThat(new String(in.next().body(), UTF_8)).contains("08P01");
        }
    }

    /** The reply to a query on a new connection that has brought a memento, and has no settings. */
    private static List<WireMessage> bring(WireMessage memento, String sql) throws IOException {
        List<WireMessage> reply = new ArrayList<>();
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), CLUSTER.local().sqlPort(0))) {
            MessageReader in = new MessageReader(socket);
            MessageWriter out = new MessageWriter(socket.getOutputStream());
            out.beginUntyped().int32(3 << 16).string("user").string("tideline");
            out.string(Memento.EXTENSION).string("on").int8(0).end().flush();
            while (in.next().type() != 'Z') {
                // The greeting.
            }
            new Memento.SessionState(List.of(), false).write(out);
            out.begin(memento.type()).bytes(memento.body()).end();
            out.begin('Q').string(sql).end().flush();
            do {
                reply.add(in.next());
            } while (reply.getLast().type() != 'Z' && reply.getLast().type() != 'E');
        }
        return reply;
    }

    private static byte[] only(char type, List<WireMessage> reply) {
        return reply.stream()
                .filter(message -> message.type() == type)
                .findFirst()
                .orElseThrow()
                .body();
    }

    private static void cutEverywhere(Read read, Callable<List<String>> result) throws Exception {
        int messages = 0;
        do {
            CUT.after(messages++, () -> {});
            read.check().accept(result.call());
        } while (CUT.cancel());
        assertThat(messages).isGreaterThan(FEW * 2 / 3);
    }

    private static List<String> ask(RoamingClient client, String sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        client.run(sql, new StreamingClient.Listener() {
            @Override
            public void row(String[] values) {
                rows.add(String.join("|", values));
            }

            @Override
            public void copied(byte[] line) {
                rows.add(new String(line, UTF_8).strip());
            }
        });
        return rows;
    }

    private static void run(String... statements) {
        try {
            CLUSTER.execute(3, statements);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static List<String> relayUrls() {
        return RELAYS.stream().map(CuttingRelay::url).toList();
    }

    private static Connection throughProxy() throws SQLException {
        return DriverManager.getConnection(jdbcUrl(), "tideline", "");
    }

    private static String jdbcUrl() {
        return "jdbc:postgresql://127.0.0.1:" + proxy.port() + "/tideline";
    }
}
