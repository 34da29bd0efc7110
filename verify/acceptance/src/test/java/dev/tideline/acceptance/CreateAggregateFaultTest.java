package dev.tideline.acceptance;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** It is the proof that lets an analyst's aggregate stream, and the proof is saved with it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CreateAggregateFaultTest {
    private static final int NODES = 8;
    private static final String HIGHEST =
            "CREATE AGGREGATE %s(x BIGINT) RETURNS BIGINT STATE (high %s) LIFT (x) MERGE (greatest(a.high, b.high)) FINALIZE (high)";
    private static final String QUERY = "SELECT depot FROM parcels GROUP BY depot HAVING %s(id) > 300";

    @Test
    void afterARestartOnlyTheProvedOneStreamsPastAPausedPartition() throws SQLException {
        try (TestCluster cluster = TestCluster.start(NODES)) {
            cluster.execute(
                    0,
                    "CREATE TABLE parcels (id INTEGER, depot INTEGER) PARTITION BY HASH (id) PARTITIONS 16",
                    "INSERT INTO parcels WITH RECURSIVE n(x) AS (SELECT 1 UNION SELECT x + 1 FROM n WHERE x < 600) SELECT x, x / 20 FROM n",
                    HIGHEST.formatted("proved", "BIGINT"),
                    HIGHEST.formatted("unproved", "DOUBLE PRECISION"));
            int[] everyNode = IntStream.range(0, NODES).toArray();
            cluster.kill(everyNode);
            cluster.restart(everyNode);
            List<String> answer = depotsProvedWithout(List.of());
            assertThat(cluster.query(0, QUERY.formatted("proved"))).containsExactlyInAnyOrderElementsOf(answer);
            assertThat(cluster.query(0, QUERY.formatted("unproved"))).containsExactlyInAnyOrderElementsOf(answer);

            // A partition away from the gateway, whose loss leaves the catalog a majority.
            String partition = cluster.query(0, """
                    SELECT min(partition_id) FROM (
                      SELECT partition_id FROM system.replicas JOIN system.nodes USING (node)
                      GROUP BY partition_id HAVING NOT bool_and(voter) AND min(node) > 0) away""").getFirst();
            List<String> paused =
                    cluster.query(0, "SELECT DISTINCT node FROM system.replicas WHERE partition_id = " + partition);
            List<String> heldBack = cluster.query(
                    0,
                    "SELECT partition_id FROM system.replicas GROUP BY partition_id HAVING bool_and(node IN (%s))"
                            .formatted(String.join(", ", paused)));
            cluster.pause(paused.stream().mapToInt(Integer::parseInt).toArray());

            assertThat(earlyRows(cluster, "proved"))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(depotsProvedWithout(heldBack));
            assertThat(earlyRows(cluster, "unproved")).isEmpty();
        }
    }

    private static List<String> depotsProvedWithout(List<String> partitions) {
        return IntStream.rangeClosed(301, 600)
                .filter(id -> {
                    long hash = RowHash.of(List.of(new LongVector(new long[] {id}, null, 1)), 1)[0];
                    return !partitions.contains(String.valueOf(RowHash.partition(hash, 16)));
                })
                .mapToObj(id -> String.valueOf(id / 20))
                .distinct()
                .toList();
    }

    private static List<String> earlyRows(TestCluster cluster, String aggregate) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (StreamingClient client = new StreamingClient(cluster.url(0))) {
            client.run("SET tideline.partition_deadline = '5s'");
            String message =
                    assertFails("58000", () -> client.run(QUERY.formatted(aggregate), row -> rows.add(row[0])));
            assertThat(message).contains("partition_id");
        }
        return rows;
    }
}
