package dev.tideline.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a node does with bytes that are not as its peer sent them, and with callers who send none. */
@Timeout(120)
class DamagedLinkTest {
    private static final Channel CHANNEL = Channel.urgent(1);
    private static final String MESSAGE = "Rotterdam";

    private final Address address = TransportTest.freeAddress(16_200);

    @Test
    void noFlippedBitReachesAReceiver() throws Exception {
        byte[] sent = whatASenderWrites();
        List<String> heard = new CopyOnWriteArrayList<>();
        try (var receiver = new Transport("freight", 1, address)) {
            for (int number = 0; number < Channel.COUNT; number++) {
                String channel = " on " + number;
                receiver.listen(
                        Channel.urgent(number),
                        (from, message) -> heard.add(new String(message, UTF_8) + " from " + from + channel));
            }
            for (int bit = 0; bit < sent.length * 8; bit++) {
                byte[] damaged = sent.clone();
                damaged[bit / 8] ^= (byte) (1 << bit % 8);
                send(damaged);
            }
            send(sent);
            assertThat(heard).containsOnly(MESSAGE + " from 0 on 1");
        }
    }

    @Test
    void aDamagedLengthEndsTheConnectionAtOnce() throws Exception {
        byte[] sent = whatASenderWrites();
        int afterHello = 5 + sent[3];
        sent[afterHello + 1] ^= 1;
        try (var _ = new Transport("freight", 1, address);
                var socket = new Socket(address.host(), address.port())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(sent);
            assertThat(socket.getInputStream().readAllBytes()).hasSize(afterHello);
        }
    }

    @Test
    void idleCallersAreDisplacedAndNodesAreNot() throws Exception {
        List<Socket> idle = new ArrayList<>();
        try (var _ = new Transport("freight", 1, address);
                var node = new Socket(address.host(), address.port())) {
            byte[] sent = whatASenderWrites();
            node.getOutputStream().write(sent);
            node.getInputStream().readNBytes(5 + sent[3]);
            while (idle.size() < 1100) {
                idle.add(new Socket(address.host(), address.port()));
            }
            idle.getFirst().setSoTimeout(30_000);
            assertThat(idle.getFirst().getInputStream().read()).isEqualTo(-1);
            node.setSoTimeout(100);
            assertThatThrownBy(() -> node.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    /** Returns once the receiver has read it all, or hung up. */
    private void send(byte[] bytes) throws IOException {
        try (var socket = new Socket(address.host(), address.port())) {
            socket.getOutputStream().write(bytes);
            socket.shutdownOutput();
            socket.getInputStream().readAllBytes();
        } catch (SocketException reset) {
            // It hung up with bytes unread.
        }
    }

    private static byte[] whatASenderWrites() throws IOException {
        try (var tap = new ServerSocket(0);
                var sender = new Transport("freight", 0, TransportTest.freeAddress(16_250))) {
            sender.addPeer(1, new Address("127.0.0.1", tap.getLocalPort()));
            sender.send(1, CHANNEL, MESSAGE.getBytes(UTF_8));
            try (Socket accepted = tap.accept()) {
                byte[] bytes = new byte[1000];
                int count = 0;
                while (!new String(bytes, 0, count, UTF_8).contains(MESSAGE)) {
                    count += accepted.getInputStream().read(bytes, count, bytes.length - count);
                }
                return Arrays.copyOf(bytes, count);
            }
        }
    }
}
