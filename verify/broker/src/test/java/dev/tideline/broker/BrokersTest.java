package dev.tideline.broker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokersTest {
    @Test
    void aBrokerThatCannotStartSaysWhy(@TempDir Path folder) throws IOException {
        try (ServerSocket own = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> new Brokers(folder, own.getLocalPort(), 1, Map.of("num.io.threads", "many")))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("num.io.threads");
        }
    }
}
