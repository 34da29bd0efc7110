package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.SimulatedNode;
import dev.tideline.dataflow.simulation.Traffic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With the same rows on each node, the busiest node's traffic must grow far more slowly than the cluster. */
class TrafficTest {
    private static final int PARTITIONS = 800;
    private static final int ROWS_PER_NODE = 1600;
    private static final int SEGMENT_ROWS = 100;
    private static final Sizes SIZES = new Sizes(400, 6400, 6400, 200, 20, 500, 100, 4 << 20, Memory.USUAL);

    private record Busiest(long messages, long peers, long bytes) {}

    @Test
    void sixteenTimesTheNodesIsAtMostEightTimesTheTraffic() {
        Map<String, String> queries = new LinkedHashMap<>();
        queries.put("lookup", "SELECT v FROM t WHERE k = 12345");
        queries.put("filter", "SELECT k FROM t WHERE v % 100 = 7 AND g % 100 = 7");
        queries.put("few groups", "SELECT few, sum(v) FROM t GROUP BY few");
        queries.put("by partition", "SELECT k, sum(v) FROM t GROUP BY k HAVING sum(v) = 77777");
        queries.put("many groups", "SELECT g, sum(v) AS s FROM t GROUP BY g ORDER BY s, g LIMIT 9");
        queries.put("shuffled join", "SELECT count(*) FROM t a JOIN t b ON a.k = b.k + b.v");
        Map<Integer, List<Busiest>> bySize = new LinkedHashMap<>();
        for (int nodes : List.of(16, 64, 200, 1000)) {
            Trial trial = trial(nodes);
            bySize.put(
                    nodes, queries.values().stream().map(sql -> run(trial, sql)).toList());
        }
        int index = 0;
        for (String name : queries.keySet()) {
            int query = index++;
            bySize.forEach((nodes, all) -> System.out.printf("%-14s %5d nodes: %s%n", name, nodes, all.get(query)));
        }
        for (int query = 0; query < queries.size(); query++) {
            Busiest small = bySize.get(64).get(query);
            Busiest large = bySize.get(1000).get(query);
            assertThat(large.messages()).as("messages of query %d", query).isLessThan(8 * small.messages());
            assertThat(large.peers()).as("peers of query %d", query).isLessThan(8 * small.peers());
            assertThat(large.bytes()).as("bytes of query %d", query).isLessThan(8 * small.bytes());
        }
    }

    private static Busiest run(Trial trial, String sql) {
        trial.answer(sql);
        trial.cluster.runUntil(() -> false, SECOND);
        List<Traffic> all =
                trial.cluster.nodes().stream().map(SimulatedNode::takeTraffic).toList();
        return new Busiest(most(all, Traffic::messages), most(all, Traffic::peers), most(all, Traffic::bytes));
    }

    private static long most(List<Traffic> all, ToLongFunction<Traffic> measure) {
        return all.stream().mapToLong(measure).max().orElseThrow();
    }

    private static Trial trial(int nodes) {
        List<Column> columns = Stream.of("k", "few", "g", "v")
                .map(name -> new Column(name, Type.BIGINT, true))
                .toList();
        Table table = new Table(1, "t", columns, List.of(0), PARTITIONS);
        Trial trial = new Trial();
        SplittableRandom random = new SplittableRandom(nodes);
        for (long key = 0; key < (long) nodes * ROWS_PER_NODE; ) {
            List<List<Long>> rows = new ArrayList<>();
            for (; rows.size() < PARTITIONS * SEGMENT_ROWS && key < (long) nodes * ROWS_PER_NODE; key++) {
                rows.add(List.of(key, random.nextLong(40), random.nextLong(2000), random.nextLong(100_000)));
            }
            trial.dataset.load(table, rows);
        }
        trial.on(SIZES, nodes, segment -> {
            int first = segment.partition() * nodes / PARTITIONS;
            int cell = Cells.of(first, nodes);
            int from = cell * Cells.NODES_PER_CELL;
            int size = cell == Cells.count(nodes) - 1 ? nodes - from : Cells.NODES_PER_CELL;
            int step = 1 + segment.partition() % 7;
            return Stream.of(0, step, 2 * step)
                    .map(offset -> from + (first - from + offset) % size)
                    .toList();
        });
        trial.cluster.letEveryCatalogCatchUp();
        return trial;
    }
}
