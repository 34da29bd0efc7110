package dev.tideline.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.broker.Brokers;
import dev.tideline.broker.TopicWriter;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cluster, real brokers, and the connection {@code kafka} between them. */
final class SourceRig implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** Where the brokers' ports begin, within the cluster's block. */
    private static final int PORT_OFFSET = 380;

    interface Settings {
        Map<String, String> of(TestCluster cluster, int sparePort) throws IOException;
    }

    final TestCluster cluster;
    final Brokers brokers;
    final int sparePort;

    /** The node that statements go to. */
    int gateway;

    SourceRig(int nodes, int brokerCount, Settings settings) throws Exception {
        cluster = TestCluster.start(nodes);
        int port = cluster.local().sqlPort(0) + PORT_OFFSET;
        sparePort = port + brokerCount + 1;
        brokers = new Brokers(cluster.directory().resolve("kafka"), port, brokerCount, settings.of(cluster, sparePort));
        run("CREATE CONNECTION kafka TO KAFKA '" + brokers.addresses() + "'");
    }

    void run(String... statements) throws SQLException {
        cluster.execute(gateway, statements);
    }

    List<String> rows(String sql) throws SQLException {
        return cluster.query(gateway, sql);
    }

    TopicWriter writer(String topic) {
        return new TopicWriter(brokers.addresses(), topic, Map.of());
    }

    /** To partition 0. Each is a value, or a key, "=>" and a value. Single quotes become double, and an empty value a tombstone. */
    void send(String topic, String... messages) throws IOException {
        Function<String, @Nullable String> json = text -> text.isEmpty() ? null : text.replace('\'', '"');
        try (TopicWriter writer = writer(topic)) {
            for (String message : messages) {
                String[] parts = message.split("=>", 2);
                writer.send(0, parts.length == 1 ? null : json.apply(parts[0]), json.apply(parts[parts.length - 1]));
            }
        }
    }

    void await(String sql, String... expected) throws SQLException, InterruptedException {
        await(cluster, gateway, sql, expected);
    }

    static void await(TestCluster cluster, int node, String sql, String... expected)
            throws SQLException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!cluster.query(node, sql).equals(List.of(expected))
                && System.nanoTime() - startNanos < PATIENCE.toNanos()) {
            Thread.sleep(50);
        }
        assertThat(cluster.query(node, sql))
                .as(
                        "%s, with %s",
                        sql, cluster.query(node, "SELECT source_name, state, lag, error FROM system.sources"))
                .containsExactly(expected);
    }

    void awaitMessages(String source, long count) throws SQLException, InterruptedException {
        await("SELECT messages FROM system.sources WHERE source_name = '" + source + "'", Long.toString(count));
    }

    /** Returns its error. */
    String awaitStop(String source, String sqlState) throws SQLException, InterruptedException {
        String from = " FROM system.sources WHERE source_name = '" + source + "'";
        await("SELECT state, sqlstate" + from, "stopped|" + sqlState);
        return rows("SELECT error" + from).getFirst();
    }

    @Override
    public void close() {
        brokers.close();
        cluster.close();
    }
}
