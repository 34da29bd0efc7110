package dev.tideline.dataflow.soundness;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that tie may be numbered in any order. But once some have left, a query that starts over must keep to that order. */
class TiedRowsTest {
    private static final String NUMBERED = "(SELECT k, n, row_number() OVER (ORDER BY d) AS place FROM a) w";
    private static final long ROWS = 72;

    private final AwkwardTables tables = new AwkwardTables(new Random(4099));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT place, w.k, w.n, max(a.t) FROM %s LEFT JOIN a ON a.k = w.k GROUP BY 1, 2, 3",
                "SELECT place, k, n, count(*) FROM %s GROUP BY 1, 2, 3",
                "SELECT place, k, n FROM %s EXCEPT ALL SELECT k + 1000, k, n FROM a"
            })
    void eachNumberIsGivenOnce(String form) {
        // The first day is there at once, and the others are late.
        Snapshot snapshot = tables.dataset.place(segment -> List.of(segment.id() < 6 ? 1 : 2 + (int) segment.id() % 2));
        Certificate certificate = Certifier.certify(
                Rewriter.rewrite(AwkwardTables.plan(form.formatted(NUMBERED), tables.dataset), snapshot),
                snapshot,
                false);
        int startedOver = 0;
        for (long gatewayBytes = 2000; gatewayBytes < 200_000; gatewayBytes += gatewayBytes / 8) {
            Memory memory = new Memory(1 << 20, 1 << 20, 1 << 20, gatewayBytes);
            Sizes sizes = new Sizes(20, 1000, 1 << 20, 0, 20_000, 500_000, 40_000, 1 << 20, memory);
            var cluster = new SimulatedCluster(1, 4, tables.dataset, snapshot, sizes, Network.RELIABLE);
            cluster.node(2).pause(2 * SECOND);
            cluster.node(3).pause(4 * SECOND);
            QueryOptions options = new QueryOptions(false, true, 0, Duration.ofSeconds(30));
            Client client = new Client(cluster, 0, certificate, options, 20 * MILLISECOND);
            cluster.runUntil(client::isOver, 60 * SECOND);

            assertThat(client.error()).isNull();
            assertThat(client.rows().stream().map(row -> (Long) row.getFirst()))
                    .as("with %d bytes", gatewayBytes)
                    .containsExactlyInAnyOrderElementsOf(
                            LongStream.rangeClosed(1, ROWS).boxed().toList());
            startedOver += client.tactics().contains(Tactic.START_OVER) ? 1 : 0;
        }
        assertThat(startedOver).isPositive();
    }
}
