package dev.tideline.dataflow;

import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.plan.certificate.Certificate;
import java.util.List;
import java.util.SplittableRandom;

/** What a {@link Scenario} is played on: some tables, and the right answers to queries of them. */
interface Subject {
    Dataset dataset();

    Certificate certify(String sql, Snapshot snapshot, boolean allBarriers);

    List<List<Object>> answer(String sql);

    /** Whether the query leaves only one order for its rows. */
    default boolean isOrdered(String sql) {
        return false;
    }

    /** Three replicas in one cell. The same partition always has the same ones, unless it is sharded. */
    default Snapshot place(long seed, int nodeCount, boolean sharded) {
        return dataset().place(segment -> {
            SplittableRandom random = new SplittableRandom(seed * 100_003
                    + (segment.isFresh() || sharded && segment.partition() % 4 == 0
                            ? -segment.id()
                            : segment.partition()));
            int cell = Cells.of(random.nextInt(nodeCount), nodeCount);
            int first = cell * Cells.NODES_PER_CELL;
            int end = cell == Cells.count(nodeCount) - 1 ? nodeCount : first + Cells.NODES_PER_CELL;
            return random.ints(first, end).distinct().limit(3).boxed().toList();
        });
    }
}
