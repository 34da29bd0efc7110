package dev.tideline.acceptance.upkeep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A relay renames a column in each question, and so stands for a node of the last release, which lacks it. */
@Timeout(300)
class StatusDuringAnUpgradeTest {
    @Test
    void itStillSaysWhetherTheClusterIsHealthy() throws Exception {
        try (TestCluster cluster = TestCluster.start(1);
                ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            int port = cluster.local().sqlPort(0);
            Thread.startVirtualThread(new FutureTask<>(() -> serve(relay, port)));

            Finished status = Finished.tideline(
                    "status", "--url", cluster.url(0).replace(":" + port, ":" + relay.getLocalPort()));

            assertThat(status.output()).contains("sick     unknown (42703)", "HEALTHY");
        }
    }

    private static boolean serve(ServerSocket relay, int port) throws IOException {
        try (Socket client = relay.accept();
                Socket node = new Socket(InetAddress.getLoopbackAddress(), port)) {
            Thread.startVirtualThread(
                    new FutureTask<>(() -> node.getInputStream().transferTo(client.getOutputStream())));
            byte[] bytes = new byte[1 << 16];
            for (int count = client.getInputStream().read(bytes);
                    count > 0;
                    count = client.getInputStream().read(bytes)) {
                String request = new String(bytes, 0, count, ISO_8859_1).replace(" fault ", " fauxt ");
                node.getOutputStream().write(request.getBytes(ISO_8859_1));
            }
            return true;
        }
    }
}
