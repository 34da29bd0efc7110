package dev.tideline.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class MessageReaderTest {
    private static final byte[] SYNC = {'S', 0, 0, 0, 4};

    @Test
    void aMessageNeverCountsAsHeardBeforeItWasSent() throws IOException {
        try (Socket unconnected = new Socket();
                PipedOutputStream client = new PipedOutputStream()) {
            MessageReader reader = new MessageReader(unconnected, new PipedInputStream(client));
            client.write(SYNC);
            client.write(SYNC);
            reader.next();
            long together = reader.lastHeardNanos();
            long sent = System.nanoTime();
            client.write(SYNC);
            reader.next();
            assertThat(reader.lastHeardNanos()).isEqualTo(together);
            reader.next();
            assertThat(reader.lastHeardNanos() - sent).isNotNegative();
        }
    }
}
