package dev.tideline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One socket. A frame is a four-byte length, a channel number and the message, which is read
 * straight into the array that the receiver gets. TLS, if any, is a handler in front of this one.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    static final int HEADER_BYTES = 5;
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    private final Transport transport;
    private ChannelHandlerContext context;
    private Link link;
    private Hello peer;
    private long greetedNanos;
    private long header;
    private int headerBytes;
    private byte[] message;
    private int filled;
    /** What is left of a message for which there was no room. */
    private int toSkip;

    /** The link is null for a connection that the other end opened. */
    Connection(Transport transport, Link link) {
        this.transport = transport;
        this.link = link;
    }

    ChannelHandlerContext context() {
        return context;
    }

    /** Whether the peer, having called again, must have abandoned this connection rather than raced it. */
    boolean isSupersededBy(Hello newer) {
        return peer != null
                && (peer.incarnation() != newer.incarnation()
                        || System.nanoTime() - greetedNanos > Sockets.CONNECT_TIMEOUT.toNanos());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        this.context = context;
        if (link != null) {
            write(link.hello().encode());
            link.dialled(this);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) throws IOException {
        ByteBuf in = (ByteBuf) read;
        transport.allowance.heard(this);
        try {
            while (in.isReadable() && context.channel().isOpen()) {
                readSome(in);
            }
        } finally {
            in.release();
        }
    }

    private void readSome(ByteBuf in) throws IOException {
        if (toSkip > 0) {
            int skipped = Math.min(in.readableBytes(), toSkip);
            in.skipBytes(skipped);
            toSkip -= skipped;
            return;
        }
        if (message == null) {
            header = header << 8 | in.readUnsignedByte();
            if (++headerBytes < HEADER_BYTES) {
                return;
            }
            long length = header >>> 8;
            if (length > (peer == null || link == null ? Hello.MAX_BYTES : Transport.MAX_MESSAGE_BYTES)) {
                throw new Hello.RefusedException("it sent a frame of " + length + " bytes");
            }
            if (peer != null
                    && !peer.bulk()
                    && !transport.allowance.mayReceive(this, (int) length, System.nanoTime())) {
                toSkip = (int) length;
                header = headerBytes = 0;
                return;
            }
            message = new byte[(int) length];
        }
        int count = Math.min(in.readableBytes(), message.length - filled);
        in.readBytes(message, filled, count);
        filled += count;
        if (filled == message.length) {
            byte[] whole = message;
            int channel = (int) (header & (Channel.COUNT - 1));
            message = null;
            transport.allowance.received(this);
            header = headerBytes = filled = 0;
            receive(channel, whole);
        }
    }

    private void receive(int channel, byte[] whole) throws IOException {
        if (peer == null) {
            greet(Hello.decode(whole));
        } else if (link != null) {
            transport.deliver(peer.from(), channel, whole);
        } else {
            transport
                    .answerStranger(whole)
                    .whenCompleteAsync((answer, _) -> answerAndClose(answer), context.executor());
        }
    }

    private void greet(Hello hello) throws IOException {
        transport.check(hello);
        peer = hello;
        greetedNanos = System.nanoTime();
        if (link == null && hello.from() != Hello.STRANGER) {
            link = transport.link(hello.from(), hello.bulk());
            write(link.hello().encode());
            link.accepted(this, hello);
        }
    }

    private void answerAndClose(byte[] answer) {
        if (answer != null) {
            write(answer);
        }
        context.close();
    }

    private void write(byte[] small) {
        ByteBuf frame = context.alloc().ioBuffer(HEADER_BYTES + small.length);
        context.writeAndFlush(frame.writeInt(small.length).writeByte(0).writeBytes(small));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (link != null && context.channel().isWritable()) {
            link.pumpSoon();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        transport.allowance.received(this);
        if (link != null) {
            link.closed(this);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Hello.RefusedException) {
            LOG.warn("Hung up on {}: {}", context.channel().remoteAddress(), cause.getMessage());
        } else if (cause.getCause() instanceof SSLException refusal) {
            transport.handshakeFailed(context.channel().remoteAddress(), refusal);
        } else if (!(cause instanceof IOException)) {
            LOG.warn("The connection to {} failed", context.channel().remoteAddress(), cause);
        }
        context.close();
    }
}
