package dev.tideline.cli.client;

import dev.tideline.server.wire.Memento;
import dev.tideline.server.wire.WireMessage;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How the nodes that a client uses are faring. A statement's own time says nothing about its node, so a second connection
 * keeps asking for nothing. Sessions with the same URL share it. Thread-safe.
 */
public final class NodePulses implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final Duration AFTER_REFUSAL = Duration.ofSeconds(1);

    /** A node is watched for this long after anyone has asked about it. */
    private static final Duration INTEREST = Duration.ofMinutes(5);

    private static final long NEVER = Long.MIN_VALUE;

    final class NodePulse {
        private final String url;
        private volatile long wantedNanos = System.nanoTime();
        private volatile long askedNanos = NEVER;
        private volatile long slowSinceNanos = NEVER;
        private volatile boolean down;
        private volatile @Nullable WireConnection connection;

        private NodePulse(String url) {
            this.url = url;
        }

        /** For how long a question has been open. */
        long silentForNanos() {
            return since(askedNanos);
        }

        /** By its own word, which compares it with other nodes. */
        long slowForNanos() {
            return since(slowSinceNanos);
        }

        /** Whether the last connection to it broke or was refused. */
        boolean isDown() {
            return down;
        }

        boolean isTroubled() {
            return down || slowForNanos() > 0 || silentForNanos() > 3 * INTERVAL.toNanos();
        }

        private void watch() {
            try {
                while (isWanted()) {
                    listen();
                }
            } catch (InterruptedException _) {
                // Nobody interrupts it.
            } finally {
                pulses.remove(url, this);
            }
        }

        private void listen() throws InterruptedException {
            askedNanos = askedNanos == NEVER ? System.nanoTime() : askedNanos;
            try (WireConnection node =
                    new WireConnection(url, StreamingClient.BRIEFLY, Map.of(Memento.EXTENSION, Memento.PULSE))) {
                connection = node;
                node.whenQuiet(StreamingClient.BRIEFLY, () -> {
                    throw new SocketTimeoutException();
                });
                down = false;
                hear(node.news().filter(Memento.NodeNews::slow).isPresent());
                while (isWanted()) {
                    askedNanos = NEVER;
                    Thread.sleep(INTERVAL);
                    askedNanos = System.nanoTime();
                    ask(node);
                }
            } catch (SQLException e) {
                if (!(e.getCause() instanceof SocketTimeoutException)) {
                    // A refusal is an answer. One that is about this user says nothing of the node.
                    askedNanos = NEVER;
                    slowSinceNanos = NEVER;
                    down = e.getSQLState().startsWith("08") || e.getSQLState().startsWith("57");
                    Thread.sleep(NodeDialer.isWrongLogin(e) ? INTEREST : AFTER_REFUSAL);
                }
            }
        }

        private void ask(WireConnection node) throws SQLException {
            node.send(new WireMessage('S', new byte[0]), true);
            for (WireMessage message = node.next(); message.type() != 'Z'; message = node.next()) {
                if (message.type() == Memento.TYPE && Memento.read(message) instanceof Memento.NodeNews news) {
                    hear(news.slow());
                }
            }
        }

        private void hear(boolean slow) {
            long before = slowSinceNanos;
            slowSinceNanos = !slow ? NEVER : before == NEVER ? System.nanoTime() : before;
        }

        private boolean isWanted() {
            return !closed && System.nanoTime() - wantedNanos < INTEREST.toNanos();
        }
    }

    private final Map<String, NodePulse> pulses = new ConcurrentHashMap<>();
    private volatile boolean closed;

    /** Begins to watch it, if nobody has lately. */
    NodePulse of(String url) {
        NodePulse pulse = pulses.computeIfAbsent(url, _ -> {
            NodePulse fresh = new NodePulse(url);
            Thread.startVirtualThread(fresh::watch);
            return fresh;
        });
        pulse.wantedNanos = System.nanoTime();
        return pulse;
    }

    /** By what is known already. */
    boolean isTroubled(String url) {
        return Optional.ofNullable(pulses.get(url))
                .filter(NodePulse::isTroubled)
                .isPresent();
    }

    @Override
    public void close() {
        closed = true;
        pulses.values().forEach(pulse -> Optional.ofNullable(pulse.connection).ifPresent(WireConnection::close));
    }

    private static long since(long nanos) {
        return nanos == NEVER ? 0 : Math.max(1, System.nanoTime() - nanos);
    }
}
