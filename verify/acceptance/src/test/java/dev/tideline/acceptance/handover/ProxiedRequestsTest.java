package dev.tideline.acceptance.handover;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.proxy.LocalProxy;
import dev.tideline.server.wire.MessageReader;
import dev.tideline.server.wire.MessageWriter;
import dev.tideline.server.wire.WireMessage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The proxy must know which of a client's requests are still open, and what they do, however the client frames them. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProxiedRequestsTest {
    private static final TestCluster CLUSTER = TestCluster.start(5);

    private final CuttingRelay.Cut cut = new CuttingRelay.Cut();
    private final CuttingRelay relay = new CuttingRelay(CLUSTER.url(0), cut);
    private final CuttingRelay otherRelay = new CuttingRelay(CLUSTER.url(1), cut);
    private final LocalProxy proxy = new LocalProxy(List.of(relay.url(), otherRelay.url()), 0);
    private final Socket socket = new Socket(InetAddress.getLoopbackAddress(), proxy.port());
    private final MessageReader in = new MessageReader(socket);
    private final MessageWriter out = new MessageWriter(socket.getOutputStream());

    ProxiedRequestsTest() throws IOException {}

    @BeforeEach
    void logIn() throws IOException {
        Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
            proxy.serve();
            return null;
        }));
        out.beginUntyped().int32(3 << 16).string("user").string("tideline");
        out.int8(0).end();
        reply();
    }

    @AfterEach
    void hangUp() throws IOException {
        socket.close();
        proxy.close();
        relay.close();
        otherRelay.close();
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    /** So libpq sends it. The node ignores the first Sync, as the protocol says. */
    @Test
    void aCopyWithTwoSyncsLeavesNoRequestOpen() throws IOException, SQLException {
        CLUSTER.execute(0, "CREATE TABLE copied (x INTEGER)");
        parse("", "COPY copied FROM STDIN");
        executeAndSync("");
        out.begin('d').bytes("1\n".getBytes(UTF_8)).end();
        out.begin('c').end().begin('S').end();
        assertThat(reply()).isEmpty();
        assertEachQueryGetsItsOwnAnswer();
    }

    @Test
    void norDoesAQueryThatIsSkippedAfterAnError() throws IOException {
        parse("", "no statement");
        out.begin('Q').string("SELECT 'skipped'").end().begin('S').end();
        assertThat(reply()).containsExactly("error");
        assertEachQueryGetsItsOwnAnswer();
    }

    @Test
    void aParseThatWillFailDoesNotMakeAWritePassForARead() throws IOException, SQLException {
        CLUSTER.execute(0, "CREATE TABLE written (x INTEGER)");
        parse("taken", "INSERT INTO written VALUES (1)");
        out.begin('S').end();
        reply();
        cut.after(0, () -> awaitRowIn("written"));
        parse("", "SELECT 1");
        out.begin('B').string("").string("").int16(0).int16(0).int16(0).end();
        out.begin('E').string("").int32(0).end();
        parse("taken", "SELECT 2");
        out.begin('S').end();
        executeAndSync("taken");
        if (!reply().equals(List.of("error"))) {
            reply();
        }
        assertThat(CLUSTER.query(1, "SELECT x FROM written")).containsExactly("1");
    }

    @Test
    void aStatementThatIsClosedAsTheSessionMovesDoesNotComeBack() throws IOException {
        parse("closed", "SELECT 'old'");
        out.begin('S').end();
        reply();
        cut.after(0, () -> {});
        out.begin('C').int8('S').string("closed").end();
        parse("", "SELECT 'moved'");
        executeAndSync("");
        assertThat(reply()).containsExactly("moved");
        assertEachQueryGetsItsOwnAnswer();
        parse("closed", "SELECT 'new'");
        executeAndSync("closed");
        assertThat(reply()).containsExactly("new");
    }

    private void assertEachQueryGetsItsOwnAnswer() throws IOException {
        assertThat(ask("SELECT 'first'")).containsExactly("first");
        cut.after(0, () -> {});
        assertThat(ask("SELECT 'second'")).containsExactly("second");
        assertThat(cut.cancel()).isTrue();
        assertThat(ask("SELECT 'third'")).containsExactly("third");
    }

    private static void awaitRowIn(String table) {
        try {
            while (CLUSTER.query(1, "SELECT 1 FROM " + table).isEmpty()) {
                Thread.onSpinWait();
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private void parse(String name, String sql) {
        out.begin('P').string(name).string(sql).int16(0).end();
    }

    private void executeAndSync(String name) {
        out.begin('B').string("").string(name).int16(0).int16(0).int16(0).end();
        out.begin('E').string("").int32(0).end().begin('S').end();
    }

    private List<String> ask(String sql) throws IOException {
        out.begin('Q').string(sql).end();
        return reply();
    }

    /** Each row's only value, and "error" for each error, up to the next ReadyForQuery or the end of the connection. */
    private List<String> reply() throws IOException {
        out.flush();
        List<String> seen = new ArrayList<>();
        for (WireMessage message = in.next(); message.type() != 'Z'; message = in.next()) {
            String body = new String(message.body(), UTF_8);
            if (message.type() == 'D') {
                seen.add(body.substring(Short.BYTES + Integer.BYTES));
            } else if (message.type() == 'E') {
                seen.add("error");
                if (body.contains("FATAL")) {
                    break;
                }
            }
        }
        return seen;
    }
}
