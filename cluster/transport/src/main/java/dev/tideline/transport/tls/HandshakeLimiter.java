package dev.tideline.transport.tls;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Lets handshakes onto the network thread one step at a time. When hundreds of peers call at once, messages on the
 * connections that are already open wait for one step, and not for all of them. A thread that is busy with those
 * messages gives handshakes up to half of its time, or new peers would never be heard. Network thread only.
 */
final class HandshakeLimiter {
    /** A handshake needs few reads. Whoever sends more goes through at once, so that nothing piles up. */
    private static final int MOST_HELD = 8;

    private static final long MAX_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Queue<Gate> waiting = new ArrayDeque<>();
    private boolean isTurnPending;

    /** Goes in front of the TLS handler, and does nothing once that handshake has ended. */
    ChannelHandler gate(Future<?> handshake) {
        return new Gate(handshake);
    }

    private void admitSoon(EventExecutor thread) {
        long askedAt = System.nanoTime();
        isTurnPending = true;
        // Unlike a plain task, a timed one waits until the sockets have been polled again.
        thread.schedule(() -> admit(thread, System.nanoTime() - askedAt), 0, TimeUnit.NANOSECONDS);
    }

    private void admit(EventExecutor thread, long turnNanos) {
        long startedAt = System.nanoTime();
        try {
            do {
                waiting.remove().release();
            } while (!waiting.isEmpty() && System.nanoTime() - startedAt < Math.min(turnNanos, MAX_TURN_NANOS));
        } finally {
            isTurnPending = false;
            if (!waiting.isEmpty()) {
                admitSoon(thread);
            }
        }
    }

    private final class Gate extends ChannelInboundHandlerAdapter {
        private final Future<?> handshake;
        private final Queue<Runnable> held = new ArrayDeque<>(2);

        Gate(Future<?> handshake) {
            this.handshake = handshake;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            hold(context, context::fireChannelActive);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (handshake.isDone() || held.size() >= MOST_HELD) {
                release();
                context.fireChannelRead(bytes);
            } else {
                hold(context, () -> context.fireChannelRead(bytes).fireChannelReadComplete());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            release();
            context.fireChannelInactive();
        }

        private void hold(ChannelHandlerContext context, Runnable event) {
            held.add(event);
            if (held.size() == 1) {
                waiting.add(this);
                if (!isTurnPending) {
                    admitSoon(context.executor());
                }
            }
        }

        void release() {
            for (Runnable event; (event = held.poll()) != null; ) {
                event.run();
            }
        }
    }
}
