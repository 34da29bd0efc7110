package dev.tideline.acceptance.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.Finished;
import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.KeyStore;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Someone who is not a node answers our commands. They must send it nothing that it could log in with. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ImpostorTest {
    private static final char[] STORE_PASSWORD = "impostor".toCharArray();

    private interface Login {
        AutoCloseable to(String url) throws SQLException;
    }

    @ParameterizedTest
    @CsvSource({"Ed25519, SCRAM-SHA-256-PLUS SCRAM-SHA-256", "Ed25519, SCRAM-SHA-256", "EC, SCRAM-SHA-256"})
    void noProofIsSentThatIsNotBoundToTheCertificate(String key, String mechanisms, @TempDir Path folder)
            throws Exception {
        SSLContext tls = selfSigned(key, folder.resolve("keys.p12"));
        String offer = "\0\0\0\n" + mechanisms.replace(' ', '\0') + "\0\0";
        assertThat(answer(StreamingClient::new, tls, offer)).isEmpty();
        assertThat(answer(Connections::open, tls, offer)).isEmpty();
    }

    @Test
    void thePasswordIsNotSentInClearOrHashedEvenOnLoopback() throws Exception {
        for (String request : new String[] {"\0\0\0\3", "\0\0\0\5salt"}) {
            assertThat(answer(StreamingClient::new, null, request)).isEmpty();
            assertThat(answer(Connections::open, null, request)).isEmpty();
        }
    }

    /** What the client says to a request for credentials. The context is null for no TLS. */
    private static String answer(Login login, SSLContext tls, String request) throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var impostor = new FutureTask<>(() -> {
                try (Socket plain = listener.accept()) {
                    listener.close();
                    plain.getInputStream().readNBytes(8);
                    plain.getOutputStream().write(tls == null ? 'N' : 'S');
                    return ask(tls == null ? plain : tls.getSocketFactory().createSocket(plain, null, true), request);
                }
            });
            String url = "postgresql://ada:secret@127.0.0.1:%d/tideline%s"
                    .formatted(listener.getLocalPort(), tls == null ? "" : "?sslmode=require");
            Thread.startVirtualThread(impostor);
            assertThatThrownBy(() -> login.to(url).close()).isInstanceOf(SQLException.class);
            return impostor.get();
        }
    }

    private static String ask(Socket client, String request) throws IOException {
        var in = new DataInputStream(client.getInputStream());
        in.readNBytes(in.readInt() - Integer.BYTES);
        client.getOutputStream()
                .write(ByteBuffer.allocate(5 + request.length())
                        .put((byte) 'R')
                        .putInt(Integer.BYTES + request.length())
                        .put(request.getBytes(ISO_8859_1))
                        .array());
        try {
            return in.read() == 'p' ? new String(in.readNBytes(in.readInt() - Integer.BYTES), ISO_8859_1) : "";
        } catch (IOException hungUp) {
            return "";
        }
    }

    private static SSLContext selfSigned(String key, Path store) throws Exception {
        String command = "%s/bin/keytool -genkeypair -dname CN=impostor -keyalg %s -keystore %s -storepass %s"
                .formatted(System.getProperty("java.home"), key, store, new String(STORE_PASSWORD));
        Finished made = Finished.run("", command.split(" "));
        assertThat(made.exitCode()).as(made.errors()).isZero();
        var keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(KeyStore.getInstance(store.toFile(), STORE_PASSWORD), STORE_PASSWORD);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keys.getKeyManagers(), null, null);
        return context;
    }
}
