package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Costs;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Eight one-core nodes whose simulated time follows their work, and a table {@code t(x, y)}. Each row stands for 256, and
 * sizes and costs are scaled to match.
 */
final class EightNodes {
    static final int NODES = 8;
    private static final int PARTITIONS = 32;
    private static final int SCALE = 256;
    private static final int MORSELS = 768;
    private static final int MORSEL_ROWS = (1 << 17) / SCALE;
    private static final long ROWS = (long) MORSELS * MORSEL_ROWS;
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

    private EightNodes() {}

    static Trial trial(int seed) {
        Trial trial = new Trial(DATA, seed).on(SIZES, NODES, 16 * BUDGET, segment -> {
            int step = 1 + segment.partition() / NODES % 3;
            return Stream.of(0, step, step + 1 + segment.partition() / NODES)
                    .map(offset -> (segment.partition() + offset) % NODES)
                    .toList();
        });
        trial.cluster.charge(COSTS);
        return trial;
    }

    /** It runs for 5 ms in every 100. */
    static void throttle(SimulatedCluster cluster, SimulatedNode node) {
        node.slowDown(20);
        LongStream.range(0, 300)
                .forEach(turn -> cluster.after(turn * 100 * MILLISECOND, () -> node.pause(95 * MILLISECOND)));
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
