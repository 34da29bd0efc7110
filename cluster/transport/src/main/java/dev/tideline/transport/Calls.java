package dev.tideline.transport;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Requests and replies on one channel. Futures complete on the network thread, or on their lane's if it has its own. */
public final class Calls {
    /** Runs on the network thread, so it hands slow work to another. A failure reaches the caller as text. */
    @FunctionalInterface
    public interface Handler {
        CompletableFuture<byte[]> handle(int from, byte[] request);
    }

    private static final byte REQUEST = 0;
    private static final byte REPLY = 1;
    private static final byte FAILURE = 2;
    private static final int HEADER_BYTES = 9;

    private record Pending(int node, CompletableFuture<byte[]> reply) {}

    private final Transport transport;
    private final Channel channel;
    private final Handler handler;
    private final Map<Long, Pending> pending = new ConcurrentHashMap<>();

    /** Starts at random, so that a late reply to an earlier run of this node matches no call. */
    private final AtomicLong nextId = new AtomicLong(ThreadLocalRandom.current().nextLong());

    public Calls(Transport transport, Channel channel, Handler handler) {
        this.transport = transport;
        this.channel = channel;
        this.handler = handler;
        transport.onPeerLost(channel, this::failCallsTo);
        transport.listen(channel, this::receive);
    }

    /** Fails with {@link CallException} on a timeout, a lost connection, a full queue or the handler's failure. */
    public CompletableFuture<byte[]> call(int node, byte[] request, Duration timeout) {
        long id = nextId.getAndIncrement();
        var reply = new CompletableFuture<byte[]>();
        pending.put(id, new Pending(node, reply));
        try {
            Future<?> timer =
                    transport.loop().schedule(() -> fail(id, "no answer"), timeout.toNanos(), TimeUnit.NANOSECONDS);
            reply.whenComplete((_, _) -> {
                pending.remove(id);
                timer.cancel(false);
            });
            if (!transport.send(node, channel, frame(REQUEST, id, request))) {
                fail(id, "too much is queued for it");
            }
        } catch (RejectedExecutionException e) {
            fail(id, "the transport has closed");
        }
        return reply;
    }

    private void receive(int from, byte[] message) {
        ByteBuffer header = ByteBuffer.wrap(message);
        byte kind = header.get();
        long id = header.getLong();
        byte[] body = Arrays.copyOfRange(message, HEADER_BYTES, message.length);
        if (kind == REQUEST) {
            serve(from, id, body);
        } else if (kind == FAILURE) {
            fail(id, new String(body, StandardCharsets.UTF_8));
        } else if (pending.get(id) instanceof Pending call && call.node() == from) {
            call.reply().complete(body);
        }
    }

    private void serve(int from, long id, byte[] request) {
        CompletableFuture<byte[]> reply;
        try {
            reply = handler.handle(from, request);
        } catch (RuntimeException e) {
            reply = CompletableFuture.failedFuture(e);
        }
        reply.whenComplete((body, failure) -> transport.send(
                from, channel, failure == null ? frame(REPLY, id, body) : frame(FAILURE, id, describe(failure))));
    }

    private static byte[] describe(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return String.valueOf(cause).getBytes(StandardCharsets.UTF_8);
    }

    private void failCallsTo(int node) {
        for (var call : List.copyOf(pending.entrySet())) {
            if (call.getValue().node() == node) {
                fail(call.getKey(), "the connection was lost");
            }
        }
    }

    private void fail(long id, String reason) {
        if (pending.remove(id) instanceof Pending call) {
            call.reply().completeExceptionally(new CallException(call.node(), reason));
        }
    }

    private static byte[] frame(byte kind, long id, byte[] body) {
        return ByteBuffer.allocate(HEADER_BYTES + body.length)
                .put(kind)
                .putLong(id)
                .put(body)
                .array();
    }
}
