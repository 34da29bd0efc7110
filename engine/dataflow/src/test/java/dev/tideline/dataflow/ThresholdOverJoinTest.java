package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A threshold over a join to a small table streams, and moves about as much as grouping before the join does. */
class ThresholdOverJoinTest {
    private static final String BUSY =
            "SELECT region FROM events JOIN depots USING (depot_id) GROUP BY region HAVING count(*) > 1000";
    private static final int NODES = 5;

    @Test
    void rowsLeaveWhileAPartitionIsHeld() {
        Trial trial = trial();
        trial.cluster.node(NODES - 1).pause(5 * SECOND);
        Client client = trial.start(BUSY, QueryOptions.DEFAULT);
        trial.cluster.runUntil(client::isOver, SECOND);
        assertThat(client.isOver()).isFalse();
        assertThat(client.rows()).hasSize(12);
        trial.cluster.runUntil(client::isOver, 60 * SECOND);
        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows()).hasSize(12);
    }

    /** Beneath a sort there is no stream to keep, so the events are grouped first. */
    @Test
    void theStreamCostsLittleTraffic() {
        assertThat(trial().certify(BUSY + " ORDER BY 1").barriers()).isGreaterThan(1);
        assertThat(bytesMoved(BUSY)).isLessThan(2 * bytesMoved(BUSY + " ORDER BY 1"));
    }

    private static long bytesMoved(String sql) {
        Trial trial = trial();
        assertThat(trial.answer(sql)).hasSize(12);
        return trial.cluster.nodes().stream()
                .mapToLong(node -> node.takeTraffic().bytes())
                .sum();
    }

    private static Trial trial() {
        Trial trial = new Trial();
        trial.dataset.load(
                table(1, "events", "id", "depot_id", 8),
                LongStream.range(0, 200_000)
                        .mapToObj(id -> List.of(id, id % 300))
                        .toList());
        trial.dataset.load(
                table(2, "depots", "depot_id", "region", 1),
                LongStream.range(0, 300).mapToObj(id -> List.of(id, id % 12)).toList());
        return trial.on(Sizes.USUAL, NODES, segment -> List.of(1 + segment.partition() % (NODES - 1)));
    }

    private static Table table(int id, String name, String key, String other, int partitions) {
        List<Column> columns = List.of(new Column(key, Type.BIGINT, true), new Column(other, Type.BIGINT, true));
        return new Table(id, name, columns, List.of(0), partitions);
    }
}
