package dev.tideline.acceptance.freight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.bench.check.Digest;
import dev.tideline.bench.check.Reference;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.workload.Freight;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** A real cluster that holds the freight data, and DuckDB with the same. */
record FreightCluster(TestCluster cluster, Reference reference) implements AutoCloseable {
    static final Workload WORKLOAD = Freight.workload(1_000_000, 1);

    /** Too large to broadcast or to merge on the gateway, so they go through shuffles. */
    static final List<String> SHUFFLED = List.of("""
            SELECT s.firmware, COUNT(*), SUM(e.charge), SUM(e.weight_kg)
            FROM shipment_events e JOIN sensor_events s ON s.shipment_id = e.shipment_id GROUP BY s.firmware""", """
            SELECT n, COUNT(*) FROM (
              SELECT customer_id, depot_id, COUNT(*) AS n FROM shipment_events GROUP BY customer_id, depot_id) pairs
            GROUP BY n""");

    static FreightCluster start(int nodes, String memory) throws Exception {
        TestCluster cluster = TestCluster.start(nodes, memory);
        Loading loading = new Loading(WORKLOAD, List.of(cluster.url(0)));
        loading.createTables();
        loading.load(0, 1);
        loading.settle();
        return new FreightCluster(
                cluster, new Reference(WORKLOAD, cluster.directory().resolve("reference.duckdb")));
    }

    /** The query with parameters for which the reference finds some rows. */
    static String withRows(Template template, Reference reference, Random random) {
        return Stream.generate(() -> template.draw(random, WORKLOAD.rows()).sql())
                .limit(100)
                .filter(sql -> reference.answer(sql).rows() > 0)
                .findFirst()
                .orElseThrow(() -> new AssertionError(template.name() + " never has rows"));
    }

    /** All 18 freight queries, and the shuffled ones. */
    List<String> queries(long seed) {
        Random random = new Random(seed);
        return Stream.concat(
                        WORKLOAD.templates().stream().map(template -> withRows(template, reference, random)),
                        SHUFFLED.stream())
                .toList();
    }

    void assertExact(int gateway, String settings, List<String> queries) throws SQLException {
        for (String sql : queries) {
            assertExact(gateway, settings, sql, () -> {});
        }
    }

    /** Rows are compared as a bag, so one that is sent twice shows. */
    void assertExact(int gateway, String settings, String sql, Runnable atFirstRow) throws SQLException {
        Digest answer = new Digest(sql);
        AtomicBoolean first = new AtomicBoolean(true);
        try (StreamingClient client = new StreamingClient(cluster.url(gateway))) {
            client.run(settings);
            client.run(sql, row -> {
                if (first.getAndSet(false)) {
                    atFirstRow.run();
                }
                answer.add(row);
            });
        }
        assertThat(answer.rows())
                .as("rows of %s", sql)
                .isEqualTo(reference.answer(sql).rows());
        assertThat(answer.matches(reference.answer(sql)))
                .as("values of %s", sql)
                .isTrue();
    }

    /** The total of one of system.queries' counts, over the queries that a node has been the gateway of. */
    long total(String count, int gateway) throws SQLException {
        return Long.parseLong(cluster.query(
                        gateway,
                        "SELECT COALESCE(SUM(%s), 0) FROM system.queries WHERE node = %d".formatted(count, gateway))
                .getFirst());
    }

    @Override
    public void close() throws SQLException {
        reference.close();
        cluster.close();
    }
}
