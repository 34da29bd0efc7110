package dev.tideline.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FrozenNodeTest {
    private static final byte[] LOGGED_IN_AND_READY = {'R', 0, 0, 0, 8, 0, 0, 0, 0, 'Z', 0, 0, 0, 5, 'I'};

    /** The node lets one client in. From then on only its kernel takes connections. */
    @Test
    void aClientWithOneNodeDoesNotWaitForEverWhenItFreezes() throws Exception {
        try (var node = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String url = "postgresql://tideline@127.0.0.1:%d/tideline?sslmode=disable".formatted(node.getLocalPort());
            var statement = new FutureTask<Void>(() -> {
                try (var client = new RoamingClient(List.of(url), Duration.ofMillis(500))) {
                    client.run("SELECT 1", _ -> {});
                    return null;
                }
            });
            Thread.ofPlatform().daemon().start(statement);
            try (Socket session = node.accept()) {
                admit(session);

                assertThat(statement)
                        .failsWithin(Duration.ofSeconds(30))
                        .withThrowableOfType(ExecutionException.class)
                        .havingCause()
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).isEqualTo("08006"));
            }
        }
    }

    private static void admit(Socket session) throws IOException {
        var in = new DataInputStream(session.getInputStream());
        in.skipNBytes(in.readInt() - Integer.BYTES);
        session.getOutputStream().write(LOGGED_IN_AND_READY);
    }
}
