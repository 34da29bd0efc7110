package dev.tideline.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With no secret, a cluster is for this machine's programs, and not for the pages in its browsers. */
class OpenClusterTest extends SharedCluster {
    private final int sqlPort = CLUSTER.local().sqlPort(0);

    @Test
    void aPageOfAnotherOriginIsRefused() throws IOException {
        String own = "localhost:" + (sqlPort + 1);
        assertThat(get("Host: " + own)).startsWith("HTTP/1.1 200").endsWith("tideline\n");
        assertThat(get("Host: " + own, "Origin: http://" + own, "Sec-Fetch-Site: same-origin"))
                .startsWith("HTTP/1.1 200");

        assertThat(get("Host: " + own, "Origin: http://example.com")).startsWith("HTTP/1.1 403");
        assertThat(get("Host: " + own, "Origin: http://localhost:8080")).startsWith("HTTP/1.1 403");
        assertThat(get("Host: " + own, "Origin: null")).startsWith("HTTP/1.1 403");
        // An image or a link carries no Origin.
        assertThat(get("Host: " + own, "Sec-Fetch-Site: cross-site")).startsWith("HTTP/1.1 403");
        // After DNS rebinding, the browser believes that the page and the node are one origin.
        for (String name : new String[] {"example.com", "127.0.0.1.example.com", "localhost.example.com"}) {
            String rebound = name + ":" + (sqlPort + 1);
            assertThat(get("Host: " + rebound, "Origin: http://" + rebound, "Sec-Fetch-Site: same-origin"))
                    .startsWith("HTTP/1.1 403");
        }
    }

    @Test
    void aConversationInsideAnHttpRequestIsNotHeard() throws IOException, SQLException {
        String startup = "\0\0\0\27\0\3\0\0user\0tideline\0\0";
        String sql = "CREATE TABLE smuggled (x INTEGER)\0";
        String body = startup + "Q\0\0\0" + (char) (sql.length() + 4) + sql + "X\0\0\0\4";
        for (int port : new int[] {sqlPort, sqlPort + 2}) {
            send(port, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
        }
        TestCluster.assertFails("42P01", () -> CLUSTER.query(0, "SELECT * FROM smuggled"));

        send(sqlPort, body);
        assertThat(CLUSTER.query(0, "SELECT * FROM smuggled")).isEmpty();
    }

    @Test
    void aClientThatRequiresTlsIsNotTalkedOutOfIt() {
        String message =
                TestCluster.assertFails("08001", () -> new StreamingClient(CLUSTER.url(0) + "?sslmode=require"));
        assertThat(message).contains("offers no TLS");
    }

    @Test
    void aNodeWillNotListenOffLoopbackUnprotected(@TempDir Path folder) {
        Finished refused = Finished.tideline(
                "node", "--dir", folder.toString(), "--host", "192.0.2.1", "--seeds", "192.0.2.1,b,c,d,e");
        assertThat(refused.exitCode()).isNotZero();
        assertThat(refused.errors()).contains("--secret-file", "--insecure");
        assertThat(folder).isEmptyDirectory();
    }

    private String get(String... headers) throws IOException {
        return send(
                sqlPort + 1,
                "GET /whoami HTTP/1.1\r\n" + String.join("\r\n", headers) + "\r\nConnection: close\r\n\r\n");
    }

    private static String send(int port, String request) throws IOException {
        try (Socket socket = new Socket("127.0.0.1", port)) {
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        } catch (SocketException reset) {
            return "";
        }
    }
}
