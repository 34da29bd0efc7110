package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * How much longer a shuffled query takes, in simulated time, if one of eight one-core nodes fails it partway.
 * {@code -Dmoments=40} tries more moments.
 */
class SlowHolderTest {
    private static final int MOMENTS = Integer.getInteger("moments", 6);

    private enum Fault {
        /** It answers pings as promptly as ever. */
        SLOW((_, node) -> node.slowDown(20)),
        STUTTERING(EightNodes::throttle),
        /** Half of the nodes then refuse connections, and half say nothing. */
        KILLED((_, node) -> node.crash());

        final BiConsumer<SimulatedCluster, SimulatedNode> strike;

        Fault(BiConsumer<SimulatedCluster, SimulatedNode> strike) {
            this.strike = strike;
        }
    }

    private record Outcome(long nanos, List<List<Object>> rows) {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), max(s) FROM (SELECT y, max(x) AS s FROM t GROUP BY y) g WHERE s % 7 <> 3",
                "SELECT count(*), max(b.x) FROM t a JOIN t b ON a.x = b.y",
                // Making the second shuffle's pieces again needs the first's, which the same node held.
                "SELECT count(*), max(n) FROM (SELECT s / 2, min(y) AS n FROM (SELECT y, max(x) AS s FROM t GROUP BY y) g GROUP BY 1) h"
            })
    void itCostsLittleMoreThanTheNodesShare(String sql) {
        Outcome healthy = run(sql, 0, 0, null, 0);
        double[][] ratios = Stream.of(Fault.values())
                .map(fault -> IntStream.range(0, MOMENTS)
                        .parallel()
                        .mapToDouble(moment -> {
                            Outcome hindered = run(
                                    sql, 1 + moment, 0.01, fault, healthy.nanos() * (2 * moment + 1) / (2 * MOMENTS));
                            assertThat(hindered.rows()).isEqualTo(healthy.rows());
                            return (double) (hindered.nanos() - 50 * MILLISECOND) / healthy.nanos();
                        })
                        .toArray())
                .toArray(double[][]::new);
        for (Fault fault : Fault.values()) {
            System.out.printf(
                    "%5d ms healthy, %-10s %s%n",
                    healthy.nanos() / MILLISECOND,
                    fault,
                    Arrays.stream(ratios[fault.ordinal()])
                            .mapToObj("%.2f"::formatted)
                            .toList());
        }
        // Losing one node of eight is 1.14 at best.
        assertThat(Stream.of(ratios).flatMapToDouble(Arrays::stream).max().orElseThrow())
                .isLessThan(1.35);
    }

    private static Outcome run(String sql, int seed, double failureRate, Fault fault, long faultAt) {
        Trial trial = EightNodes.trial(seed);
        SimulatedCluster cluster = trial.cluster;
        if (fault != null) {
            cluster.after(faultAt, () -> fault.strike.accept(cluster, cluster.node(1 + seed % (EightNodes.NODES - 1))));
        }
        Client client = trial.start(sql, new QueryOptions(false, true, failureRate, Duration.ofSeconds(30)));
        assertThat(cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        return new Outcome(cluster.now(), client.rows());
    }
}
