package dev.tideline.transport;

import dev.tideline.columns.DeepStack;
import dev.tideline.transport.tls.Handshakes;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.UncheckedBooleanSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Netty's set-up: the network thread, one for handovers and some for shuffles, on epoll where there is one. */
final class Sockets implements AutoCloseable {
    static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    /** Without it TCP backs off for minutes during a cut, and stays silent long after the cut heals. */
    private static final Duration UNACKNOWLEDGED_TIMEOUT = Duration.ofSeconds(5);

    private static final boolean EPOLL = Epoll.isAvailable();

    /** On epoll, Netty accepts one caller in each turn of its thread. After a restart hundreds call, and the turns are long. */
    private static final class ManyAccepts extends DefaultMaxMessagesRecvByteBufAllocator {
        ManyAccepts() {
            super(64);
        }

        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public int guess() {
                    return 1;
                }

                @Override
                public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
                    return super.continueReading(UncheckedBooleanSupplier.TRUE_SUPPLIER);
                }
            };
        }
    }

    private static final int MOST_SHUFFLE_THREADS = 8;

    private final EventLoopGroup group = threads("network", 1);
    private final EventLoopGroup handoverGroup = threads("network-handover", 1);

    /** One can feed only about four cores with long texts. Each starts when it is first needed. */
    private final EventLoopGroup shuffleGroup = threads(
            "network-shuffle",
            Math.clamp(Runtime.getRuntime().availableProcessors() * 2L / 3, 1, MOST_SHUFFLE_THREADS));

    private final Optional<Handshakes> tls;

    Sockets(Optional<Handshakes> tls) {
        this.tls = tls;
    }

    EventLoop loop() {
        return group.next();
    }

    /** The thread for a new link of this lane. */
    EventLoop loopFor(Lane lane) {
        return lane == Lane.SHUFFLE ? shuffleGroup.next() : controlLoopFor(lane);
    }

    /** The one thread that tells a lane's listeners of losses, and of what this node sends itself. */
    EventLoop controlLoopFor(Lane lane) {
        return lane == Lane.HANDOVER ? handoverGroup.next() : loop();
    }

    private static EventLoopGroup threads(String name, int count) {
        return new MultiThreadIoEventLoopGroup(
                count,
                new DefaultThreadFactory(name, true) {
                    /** It reads plans, which may be deep. */
                    @Override
                    protected Thread newThread(Runnable loop, String name) {
                        return new FastThreadLocalThread(threadGroup, loop, name, DeepStack.BYTES);
                    }
                },
                EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    void listen(InetSocketAddress address, Supplier<Connection> connections) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(group)
                .channelFactory(() -> EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR, EPOLL ? new ManyAccepts() : null)
                .childHandler(initializer(connections, false))
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException("cannot listen on " + address, bound.cause());
        }
    }

    ChannelFuture connect(InetSocketAddress address, Connection connection) {
        return new Bootstrap()
                .group(group)
                .channelFactory(() -> EPOLL ? new EpollSocketChannel() : new NioSocketChannel())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
                .disableResolver()
                .handler(initializer(() -> connection, true))
                .connect(address);
    }

    private ChannelInitializer<SocketChannel> initializer(Supplier<Connection> connections, boolean dials) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(SocketChannel socket) {
                socket.config().setTcpNoDelay(true).setKeepAlive(true);
                socket.config().setWriteBufferWaterMark(new WriteBufferWaterMark(256 << 10, 512 << 10));
                if (EPOLL) {
                    socket.config()
                            .setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) UNACKNOWLEDGED_TIMEOUT.toMillis());
                }
                tls.ifPresent(handshakes -> handshakes.addTo(socket.pipeline(), dials));
                socket.pipeline().addLast(connections.get());
            }
        };
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
        handoverGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
        shuffleGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
}
