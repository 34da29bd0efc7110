package dev.tideline.transport.tls;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;

/** TLS between nodes, in which both ends prove that they belong. BoringSSL does it, where it can be loaded. */
public final class Handshakes {
    /** Long, since a node that is very slow is still a node. */
    private static final Duration LIMIT = Duration.ofSeconds(20);

    private static final Duration GOODBYE = Duration.ofMillis(100);
    private static final int FLIGHTS = 3;

    /** Signs and checks certificates, so that many handshakes at once do not hold up messages. */
    private static final Executor WORKER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("handshakes").daemon().factory());

    private final SslContext accepting;
    private final SslContext dialling;
    private final Executor executor;
    private final HandshakeLimiter turnstile = new HandshakeLimiter();

    public Handshakes(Credentials credentials) throws IOException {
        SslProvider provider = OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK;
        Identity own = credentials.toNodes();
        accepting = build(
                SslContextBuilder.forServer(own.key(), own.chain()).clientAuth(ClientAuth.REQUIRE),
                credentials,
                provider);
        // A node is known by its key or its authority, under whatever name it is reached.
        dialling = build(
                SslContextBuilder.forClient().keyManager(own.key(), own.chain()).endpointIdentificationAlgorithm(null),
                credentials,
                provider);
        boolean isBrief = provider != SslProvider.JDK && credentials.peers() instanceof Trust.ByKey;
        executor = isBrief ? Runnable::run : WORKER;
        rehearse();
    }

    public void addTo(ChannelPipeline pipeline, boolean dials) {
        SslHandler handler =
                (dials ? dialling : accepting).newHandler(pipeline.channel().alloc(), executor);
        handler.setHandshakeTimeoutMillis(LIMIT.toMillis());
        handler.setCloseNotifyFlushTimeoutMillis(GOODBYE.toMillis());
        pipeline.addLast(turnstile.gate(handler.handshakeFuture()), handler);
    }

    private static SslContext build(SslContextBuilder builder, Credentials credentials, SslProvider provider)
            throws SSLException {
        return builder.sslProvider(provider)
                .protocols(Credentials.PROTOCOL)
                .trustManager(credentials.peers())
                .build();
    }

    /** Greets itself, which finds a bad certificate now, and loads the code before a peer is waiting for it. */
    private void rehearse() throws IOException {
        SslHandler caller = dialling.newHandler(ByteBufAllocator.DEFAULT);
        SslHandler callee = accepting.newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel near = new EmbeddedChannel(caller);
        EmbeddedChannel far = new EmbeddedChannel(callee);
        try {
            for (int flight = 0; flight < FLIGHTS; flight++) {
                carry(near, far);
                carry(far, near);
            }
            near.finishAndReleaseAll();
            far.finishAndReleaseAll();
        } catch (RuntimeException e) {
            throw new IOException(
                    "Other nodes would refuse this node's certificate. It must match the key, come from the"
                            + " authority, be in date, and serve both client and server authentication.",
                    e);
        }
    }

    private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
        for (ByteBuf bytes; (bytes = from.readOutbound()) != null; ) {
            to.writeInbound(bytes);
        }
    }
}
