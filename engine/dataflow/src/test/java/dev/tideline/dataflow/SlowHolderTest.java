package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Costs;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * How much longer a shuffled query takes, in simulated time, if one of eight one-core nodes fails it partway. Each row
 * stands for 256, and sizes and costs are scaled to match. {@code -Dmoments=40} tries more moments.
 */
class SlowHolderTest {
    private static final int NODES = 8;
    private static final int PARTITIONS = 32;
    private static final int SCALE = 256;
    private static final int MORSELS = 768;
    private static final int MORSEL_ROWS = (1 << 17) / SCALE;
    private static final long ROWS = (long) MORSELS * MORSEL_ROWS;
    private static final int MOMENTS = Integer.getInteger("moments", 6);
    private static final long BUDGET = (1200L << 20) / SCALE;
    private static final Sizes SIZES = new Sizes(
            (1 << 18) / SCALE,
            (1 << 22) / SCALE,
            MORSEL_ROWS,
            32,
            80,
            2000,
            40_000 / SCALE,
            (4 << 20) / SCALE,
            new Memory((128 << 20) / SCALE, BUDGET / 6, (32 << 20) / SCALE, (64 << 20) / SCALE));
    private static final Costs COSTS = new Costs(1, 8 * MILLISECOND, 2 * SCALE, 8 * SCALE);
    private static final Dataset DATA = load();

    private enum Fault {
        /** It answers pings as promptly as ever. */
        SLOW((_, node) -> node.slowDown(20)),
        /** It runs for 5 ms in every 100. */
        STUTTERING((cluster, node) -> {
            node.slowDown(20);
            LongStream.range(0, 300)
                    .forEach(turn -> cluster.after(turn * 100 * MILLISECOND, () -> node.pause(95 * MILLISECOND)));
        }),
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
        Trial trial = new Trial(DATA, seed).on(SIZES, NODES, 16 * BUDGET, segment -> {
            int step = 1 + segment.partition() / NODES % 3;
            return Stream.of(0, step, step + 1 + segment.partition() / NODES)
                    .map(offset -> (segment.partition() + offset) % NODES)
                    .toList();
        });
        SimulatedCluster cluster = trial.cluster;
        cluster.charge(COSTS);
        if (fault != null) {
            cluster.after(faultAt, () -> fault.strike.accept(cluster, cluster.node(1 + seed % (NODES - 1))));
        }
        Client client = trial.start(sql, new QueryOptions(false, true, failureRate, Duration.ofSeconds(30)));
        assertThat(cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        return new Outcome(cluster.now(), client.rows());
    }

    private static Dataset load() {
        Dataset data = new Dataset();
        List<Column> columns = Stream.of("x", "y")
                .map(name -> new Column(name, Type.BIGINT, false))
                .toList();
        Table table = new Table(1, "t", columns, List.of(), PARTITIONS);
        for (int morsel = 0; morsel < MORSELS; morsel++) {
            data.addSegment(
                    table,
                    morsel % PARTITIONS,
                    LongStream.range((long) morsel * MORSEL_ROWS, (morsel + 1L) * MORSEL_ROWS)
                            .mapToObj(row -> List.of(row * 104_729 % ROWS, row * 7919 % ROWS))
                            .toList());
        }
        return data;
    }
}
