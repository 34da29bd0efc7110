package dev.tideline.fuzz;

import dev.tideline.server.system.Ports;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Greeting;
import dev.tideline.transport.Transport;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The port between nodes. An input is a channel's number and a message, which one member sends to another. If its first
 * byte names no channel, the rest goes to the socket as it is. The seeds are overheard while the cluster works.
 */
final class InternalPort implements Target {
    private static final int SENDER = 3;
    private static final int VICTIM = 4;
    private static final Channel ECHO = Channel.urgent(127);
    private static final byte RAW = -1;
    private static final int LONGEST_SEED = 4000;
    private static final List<String> WORK = List.of(
            "INSERT INTO sample SELECT * FROM sample",
            "SELECT s, count(*), sum(l), avg(f), count(DISTINCT i) FROM sample WHERE s LIKE '%a' OR i > 1 GROUP BY s",
            "SELECT a.s, b.f FROM sample a JOIN sample b ON a.l = b.i ORDER BY 1 LIMIT 2",
            "SELECT rank() OVER (PARTITION BY i ORDER BY l) FROM sample",
            "WITH RECURSIVE r(k) AS (SELECT 1::bigint UNION SELECT l FROM r, sample WHERE i = k) SELECT * FROM r",
            "SET tideline.barriers = 'all'; SET tideline.task_failure_rate = 0.3; SELECT l, max(s) FROM sample GROUP BY l",
            "SELECT count(*) FROM system.queries, system.activity",
            "CREATE USER u PASSWORD 'p'; DROP USER u");

    private final LiveCluster cluster;
    private final Calls echo;

    InternalPort(LiveCluster cluster) {
        this.cluster = cluster;
        this.echo = new Calls(cluster.transport(SENDER), ECHO, (_, _) -> new CompletableFuture<>());
        new Calls(cluster.transport(VICTIM), ECHO, (_, request) -> CompletableFuture.completedFuture(request));
    }

    @Override
    public List<byte[]> seeds() throws Exception {
        Map<String, byte[]> overheard = new ConcurrentHashMap<>();
        for (int node = 0; node < LiveCluster.NODES; node++) {
            cluster.transport(node).eavesdrop((message, channel) -> {
                if (message.length <= LONGEST_SEED) {
                    // One of each shape: a call's kind is in its first byte, and its subject's soon after its id.
                    String shape = channel + "/" + message.length / 8 + "/" + (message.length > 0 ? message[0] : 0);
                    overheard.putIfAbsent(shape, prefixed((byte) channel, message));
                }
            });
        }
        for (String sql : WORK) {
            cluster.run(SENDER, sql);
        }
        Transport sender = cluster.transport(SENDER);
        sender.eavesdrop((_, _) -> {});
        List<byte[]> seeds = new ArrayList<>(overheard.values());
        seeds.add(prefixed(RAW, Greeting.of(sender, VICTIM)));
        return seeds;
    }

    @Override
    public void take(byte[] input) throws Exception {
        if (input.length == 0 || input[0] == ECHO.number() || LiveCluster.namesWitness(input)) {
            return;
        }
        byte[] rest = Arrays.copyOfRange(input, 1, input.length);
        try (var _ = new Allocation()) {
            if (input[0] < 0) {
                RawSockets.exchange(cluster.sqlPort(VICTIM) + Ports.TRANSPORT_OFFSET, rest);
            } else {
                cluster.transport(SENDER).send(VICTIM, Channel.urgent(input[0]), rest);
            }
            // It follows the input on one connection, so its answer shows that the network thread has got through that.
            // A greeting in the sender's name may rightly have closed that connection.
            Duration patience = Duration.ofMillis(RawSockets.PATIENCE_MILLIS);
            echo.call(VICTIM, new byte[0], patience)
                    .exceptionallyCompose(_ -> echo.call(VICTIM, new byte[0], patience))
                    .get();
        }
        cluster.checkThreads();
    }

    @Override
    public void audit() throws SQLException {
        cluster.audit();
    }

    private static byte[] prefixed(byte first, byte[] rest) {
        return ByteBuffer.allocate(1 + rest.length).put(first).put(rest).array();
    }
}
