package dev.tideline.storage.deletes;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.wire.Codec;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** Has {@link Fingerprints} taken where the file is: both ends. */
public final class FingerprintCalls {
    private static final Channel CHANNEL = Channel.bulk(27);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** After this the next holder is asked too. */
    private static final long PATIENCE_MILLIS = 300;

    private static final byte[] FAILED = new byte[0];
    private static final Codec<Fingerprints.Request> REQUESTS = Codec.of(Fingerprints.Request.class);
    private static final Codec<Fingerprints> REPLIES = Codec.of(Fingerprints.class);

    private final IntSupplier self;
    private final PeerHealth peers;
    private final Calls calls;

    public FingerprintCalls(
            IntSupplier self, Transport transport, PeerHealth peers, SegmentSource files, Executor threads) {
        this.self = self;
        this.peers = peers;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, bytes) -> CompletableFuture.supplyAsync(
                        () -> {
                            Fingerprints.Request request = REQUESTS.decode(bytes);
                            return REPLIES.encode(
                                    Fingerprints.read(request, files.open(request.segment(), request.checksum())));
                        },
                        threads));
    }

    /** Blocks. Fails with 58000 if no holder answers. */
    Fingerprints ask(Segment segment, Fingerprints.Request request) {
        byte[] encoded = REQUESTS.encode(request);
        Queue<Integer> holders = new ArrayDeque<>(segment.replicas().stream()
                .sorted(Comparator.comparingInt(node -> node == self.getAsInt() ? 0 : peers.isUp(node) ? 1 : 2))
                .toList());
        BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
        for (int failures = 0; failures < segment.replicas().size(); ) {
            Cancellation.checkBeforeWaiting();
            if (!holders.isEmpty()) {
                var _ = calls.call(holders.remove(), encoded, TIMEOUT)
                        .handle((reply, _) -> replies.add(reply == null ? FAILED : reply));
            }
            try {
                byte[] reply = replies.poll(PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
                if (reply != null && reply.length > 0) {
                    return REPLIES.decode(reply);
                }
                failures += reply == null ? 0 : 1;
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw new SqlException(SqlState.CANCELLED, "The write was cancelled. Nothing was saved.", interrupted);
            }
        }
        throw new SqlException(
                SqlState.UNREACHABLE,
                "Deleted rows of %s have moved, and no replica of partition_id %d answered (tried %s). Nothing was saved."
                        .formatted(request.table().name(), segment.partition(), segment.replicas()));
    }
}
