package dev.tideline.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The real JDBC driver connects on loopback, and admission is told that it came from elsewhere. */
class AdmissionTest {
    private static final InetAddress HERE = InetAddress.getLoopbackAddress();
    private static final InetAddress ELSEWHERE = InetAddress.ofLiteral("192.0.2.1");
    private static final String ADMITTED = "admitted";

    @Test
    void otherMachinesNeedThePassword() throws IOException {
        Admission admission = new Admission(Optional.of("pässword"), true);
        assertThat(attempt(admission, ELSEWHERE, "tideline", "pässword")).isEqualTo(ADMITTED);
        assertThat(attempt(admission, ELSEWHERE, "tideline", "password")).isEqualTo("28P01");
        assertThat(attempt(admission, HERE, "tideline", "")).isEqualTo(ADMITTED);
        assertThat(attempt(admission, HERE, "postgres", "pässword")).isEqualTo("28000");
    }

    @Test
    void withNoPasswordOtherMachinesAreRefusedUnlessInsecure() throws IOException {
        assertThat(attempt(new Admission(Optional.empty(), false), ELSEWHERE, "tideline", "x"))
                .isEqualTo("28000");
        assertThat(attempt(new Admission(Optional.empty(), true), ELSEWHERE, "tideline", ""))
                .isEqualTo(ADMITTED);
    }

    private static String attempt(Admission admission, InetAddress from, String user, String password)
            throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, HERE)) {
            Thread.ofVirtual().start(() -> answer(listener, admission, from, user));
            String url = "jdbc:postgresql://127.0.0.1:" + listener.getLocalPort()
                    + "/tideline?sslmode=disable&assumeMinServerVersion=15";
            DriverManager.getConnection(url, user, password).close();
            return ADMITTED;
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    private static void answer(ServerSocket listener, Admission admission, InetAddress from, String user) {
        try (Socket socket = listener.accept()) {
            MessageReader in = new MessageReader(socket);
            MessageWriter out = new MessageWriter(socket.getOutputStream());
            in.nextInHandshake(false);
            try {
                admission.admit(user, from, in, out);
                out.begin('S').string("server_version").string("15.0").end();
                out.begin('Z').int8('I').end().flush();
                in.next();
            } catch (SqlException e) {
                Conversation.writeError(out, "FATAL", e).flush();
            }
        } catch (IOException _) {
            // The driver reports what went wrong.
        }
    }
}
