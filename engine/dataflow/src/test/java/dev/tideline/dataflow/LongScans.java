package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Costs;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.Overheads;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table {@code t(few, g, v)} with very many splits. Each is a segment, and is one of a few files. */
final class LongScans {
    static final String FEW_GROUPS = "SELECT few, sum(v) FROM t GROUP BY few";
    static final String MANY_GROUPS = "SELECT g, sum(v) FROM t GROUP BY g";

    private static final int PARTITIONS_PER_NODE = 4;
    private static final int FILES = 61;
    private static final int GROUPS = 300;

    private final Dataset dataset = new Dataset();
    private final Map<String, Map<Long, Long>> sums = Map.of(FEW_GROUPS, new HashMap<>(), MANY_GROUPS, new HashMap<>());
    private final int nodes;
    private final int splitRows;
    final int splits;

    LongScans(int nodes, int splitsPerNode, int splitRows) {
        this.nodes = nodes;
        this.splitRows = splitRows;
        this.splits = nodes * splitsPerNode;
        List<Column> columns = Stream.of("few", "g", "v")
                .map(name -> new Column(name, Type.BIGINT, false))
                .toList();
        Table table = new Table(1, "t", columns, List.of(), nodes * PARTITIONS_PER_NODE);
        SplittableRandom random = new SplittableRandom(1);
        for (int file = 0; file < FILES; file++) {
            long copies = Math.ceilDiv(splits - file, FILES);
            List<List<Long>> rows = new ArrayList<>();
            while (rows.size() < splitRows) {
                List<Long> row = List.of(random.nextLong(8), random.nextLong(GROUPS), random.nextLong(1_000_000));
                rows.add(row);
                sums(FEW_GROUPS).merge(row.get(0), copies * row.get(2), Long::sum);
                sums(MANY_GROUPS).merge(row.get(1), copies * row.get(2), Long::sum);
            }
            dataset.addSegment(table, file % table.partitions(), rows);
        }
        for (int split = FILES; split < splits; split++) {
            dataset.addCopy(table, split % table.partitions(), split % FILES);
        }
    }

    /** A cluster on which {@link #MANY_GROUPS} is shuffled. */
    Trial trial(long seed, int splitsPerPortion, int mostSplitsAtOnce, Costs costs, Overheads overheads) {
        long portion = (long) splitRows * splitsPerPortion / costs.cores();
        Sizes sizes =
                new Sizes(splitRows / 4, portion, portion, 100, 20, 500, 200, 4 << 20, Memory.USUAL, mostSplitsAtOnce);
        Trial trial = new Trial(dataset, seed).on(sizes, nodes, segment -> replicas(segment.partition()));
        trial.cluster.letEveryCatalogCatchUp();
        trial.cluster.charge(costs, overheads);
        return trial;
    }

    /** Through the last node. */
    Client start(Trial trial, String sql) {
        return new Client(trial.cluster, nodes - 1, trial.certify(sql), QueryOptions.DEFAULT, 10 * MILLISECOND);
    }

    /** Waits for the answer, which must be exact. */
    void finish(SimulatedCluster cluster, Client client, String sql) {
        assertThat(cluster.runUntil(client::isOver, 900 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        Map<Long, Long> answer = client.rows().stream()
                .collect(Collectors.toMap(
                        row -> (Long) row.get(0), row -> Long.valueOf(row.get(1).toString())));
        assertThat(answer).isEqualTo(sums(sql));
    }

    List<Integer> replicas(int partition) {
        int first = partition / PARTITIONS_PER_NODE;
        int cell = Cells.of(first, nodes);
        int from = cell * Cells.NODES_PER_CELL;
        int size = Cells.end(cell, nodes) - from;
        int step = 1 + partition % ((size - 1) / 2);
        return Stream.of(0, step, 2 * step)
                .map(offset -> from + (first - from + offset) % size)
                .sorted()
                .toList();
    }

    private Map<Long, Long> sums(String sql) {
        return sums.getOrDefault(sql, Map.of());
    }
}
