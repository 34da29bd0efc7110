package dev.tideline.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TransportTest {
    private static final Channel URGENT = Channel.urgent(1);
    private static final Channel BULK = Channel.bulk(2);
    private static final Duration FOR_EVER = Duration.ofHours(1);

    private final List<Address> addresses = List.of(freeAddress(16_000), freeAddress(16_050));
    private final List<Transport> opened = new ArrayList<>();

    static Address freeAddress(int from) {
        while (true) {
            try (var socket =
                    new ServerSocket(from + ThreadLocalRandom.current().nextInt(50))) {
                return new Address("127.0.0.1", socket.getLocalPort());
            } catch (IOException taken) {
                // Try another.
            }
        }
    }

    private Transport open(String cluster, int node) throws IOException {
        var transport = new Transport(cluster, node, addresses.get(node));
        transport.addPeer(1 - node, addresses.get(1 - node));
        opened.add(transport);
        return transport;
    }

    private static BlockingQueue<byte[]> inbox(Transport transport, Channel... channels) {
        BlockingQueue<byte[]> inbox = new LinkedBlockingQueue<>();
        for (Channel channel : channels) {
            transport.listen(channel, (_, message) -> inbox.add(message));
        }
        return inbox;
    }

    private static BlockingQueue<Integer> losses(Transport transport) {
        BlockingQueue<Integer> lost = new LinkedBlockingQueue<>();
        transport.onPeerLost(lost::add);
        return lost;
    }

    @AfterEach
    void close() {
        opened.forEach(Transport::close);
    }

    @Test
    void aMessageThatMayWaitLeavesWithTheNextOrInItsTime() throws Exception {
        Transport sender = open("c", 0);
        BlockingQueue<byte[]> inbox = inbox(open("c", 1), URGENT);
        sender.send(1, URGENT, new byte[1]);
        inbox.take();
        sender.sendWithin(FOR_EVER.toNanos(), 1, URGENT, new byte[2]);
        assertThat(inbox.poll(100, TimeUnit.MILLISECONDS)).isNull();
        sender.send(1, URGENT, new byte[3]);
        assertThat(inbox.take()).hasSize(2);
        assertThat(inbox.take()).hasSize(3);
        sender.sendWithin(1_000_000, 1, URGENT, new byte[4]);
        assertThat(inbox.take()).hasSize(4);
    }

    @Test
    void handoversPassWhileTheNetworkThreadsAreBusy() throws Exception {
        Channel handover = new Channel(4, Lane.HANDOVER);
        List<Transport> ends = List.of(open("c", 0), open("c", 1));
        var inboxes = ends.stream().map(end -> inbox(end, handover)).toList();
        do {
            ends.get(0).send(1, handover, new byte[1]);
        } while (inboxes.get(1).poll(1, TimeUnit.SECONDS) == null);
        var isOver = new CompletableFuture<Void>();
        try {
            ends.forEach(end -> end.execute(isOver::join));
            ends.get(1).send(0, handover, new byte[2]);
            assertThat(inboxes.get(0).take()).hasSize(2);
            ends.get(0).send(0, handover, new byte[3]);
            assertThat(inboxes.get(0).take()).hasSize(3);
        } finally {
            isOver.complete(null);
        }
    }

    @Test
    void aQuerysMessagesOutlastASlowDial() throws Exception {
        Transport sender = open("c", 0);
        BlockingQueue<Integer> lost = losses(sender);
        Channel dataflow = Channel.dataflow(3);
        int port = addresses.get(1).port();
        // With its backlog full, the listener ignores further attempts, as a congested network would.
        try (var _ = new ServerSocket(port, 1);
                var _ = new Socket("127.0.0.1", port);
                var _ = new Socket("127.0.0.1", port)) {
            sender.send(1, dataflow, new byte[1]);
            for (int dials = 0; dials < 2; dials++) {
                sender.send(1, URGENT, new byte[1]);
                assertThat(lost.take()).isOne();
            }
            assertThat(sender.queuedBytes(1, dataflow)).isPositive();
        }
    }

    @Test
    void messagesOfAnySizeArriveWholeAndInOrderWhenBothEndsDialAtOnce() throws Exception {
        List<Transport> ends = List.of(open("c", 0), open("c", 1));
        var inboxes = ends.stream().map(end -> inbox(end, URGENT)).toList();
        var random = new Random(1);
        List<byte[]> messages = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            byte[] message = new byte[i % 7 == 0 ? 0 : random.nextInt(1 << random.nextInt(21))];
            random.nextBytes(message);
            messages.add(message);
            ends.forEach(end -> end.send(1 - end.self(), URGENT, message));
        }
        for (var inbox : inboxes) {
            for (byte[] message : messages) {
                assertThat(Arrays.equals(inbox.take(), message)).isTrue();
            }
        }
    }

    @Test
    void anUrgentMessageOvertakesTheLargestBulkOne() throws Exception {
        Transport sender = open("c", 0);
        var inbox = inbox(open("c", 1), URGENT, BULK);
        sender.send(1, URGENT, new byte[0]);
        inbox.take();

        sender.execute(() -> {
            sender.send(1, BULK, new byte[Transport.MAX_MESSAGE_BYTES]);
            sender.send(1, URGENT, new byte[1]);
        });

        assertThat(inbox.take().length).isEqualTo(1);
        assertThat(inbox.take().length).isEqualTo(Transport.MAX_MESSAGE_BYTES);
    }

    /** Heartbeats that waited behind a shuffle cost the catalog its leader, and writes failed. */
    @Test
    void anUrgentMessageOvertakesAShuffle() throws Exception {
        Channel dataflow = Channel.dataflow(0);
        Transport sender = open("c", 0);
        var inbox = inbox(open("c", 1), URGENT, dataflow);
        sender.send(1, URGENT, new byte[0]);
        inbox.take();

        sender.execute(() -> {
            sender.send(1, dataflow, new byte[100 << 20]);
            sender.send(1, URGENT, new byte[1]);
        });

        assertThat(inbox.take().length).isEqualTo(1);
        assertThat(inbox.take().length).isEqualTo(100 << 20);
    }

    @Test
    void aPeerThatDoesNotReadFillsABoundedQueue() throws Exception {
        Transport sender = open("c", 0);
        try (var _ = new ServerSocket(addresses.get(1).port())) {
            byte[] megabyte = new byte[1 << 20];
            int accepted = 0;
            while (accepted < 1000 && sender.send(1, BULK, megabyte)) {
                accepted++;
            }
            assertThat(accepted).isLessThan(1000);
            assertThat(sender.queuedBytes(1, BULK)).isLessThan(Link.QUEUE_BYTES + 2 * megabyte.length);
        }
    }

    @Test
    void aLostPeerIsReportedAndReachedAgainWhenItReturns() throws Exception {
        Transport sender = open("c", 0);
        var lost = losses(sender);
        sender.send(1, URGENT, new byte[1]);
        assertThat(lost.take()).isEqualTo(1);

        for (int life = 2; life < 4; life++) {
            Transport peer = open("c", 1);
            var inbox = inbox(peer, URGENT);
            sender.send(1, URGENT, new byte[life]);
            assertThat(inbox.take()).hasSize(life);
            peer.close();
            assertThat(lost.take()).isEqualTo(1);
        }
    }

    @Test
    void anotherClusterIsNotHeard() throws Exception {
        Transport sender = open("ours", 0);
        var lost = losses(sender);
        var inbox = inbox(open("theirs", 1), URGENT);
        sender.send(1, URGENT, new byte[1]);
        assertThat(lost.take()).isEqualTo(1);
        assertThat(inbox).isEmpty();
    }

    @Test
    void aLargeFrameBeforeTheHandshakeEndsTheConnection() throws Exception {
        open("c", 0);
        try (var socket = new Socket("127.0.0.1", addresses.getFirst().port())) {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(5).putInt(1 << 20).array());
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aCallEndsInItsReplyItsFailureATimeoutOrTheLossOfThePeer() throws Exception {
        Transport peer = open("c", 1);
        new Calls(peer, URGENT, (_, request) -> switch (request.length) {
            case 0 -> throw new IllegalStateException("no");
            case 1 -> new CompletableFuture<>();
            default -> CompletableFuture.completedFuture(request);
        });
        var calls = new Calls(open("c", 0), URGENT, (_, request) -> CompletableFuture.completedFuture(request));

        assertThat(calls.call(1, new byte[] {4, 2}, FOR_EVER).get()).containsExactly(4, 2);
        assertThat(calls.call(0, new byte[] {7}, FOR_EVER).get()).containsExactly(7);
        assertThatThrownBy(calls.call(1, new byte[0], FOR_EVER)::get).hasMessageContaining("IllegalStateException: no");
        assertThatThrownBy(calls.call(1, new byte[1], Duration.ofMillis(20))::get)
                .hasMessageContaining("no answer");
        var unanswered = calls.call(1, new byte[1], FOR_EVER);
        peer.close();
        assertThatThrownBy(unanswered::get).hasCauseInstanceOf(CallException.class);
    }

    @Test
    void aStrangerGetsOneAnswer() throws Exception {
        open("c", 0).onStranger(question -> CompletableFuture.completedFuture(new byte[] {(byte) question.length}));
        assertThat(Stranger.ask("c", Optional.empty(), addresses.getFirst(), new byte[3], FOR_EVER))
                .containsExactly(3);
        assertThatThrownBy(() -> Stranger.ask("other", Optional.empty(), addresses.getFirst(), new byte[3], FOR_EVER))
                .isInstanceOf(IOException.class);
    }
}
