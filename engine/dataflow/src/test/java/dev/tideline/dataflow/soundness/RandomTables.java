package dev.tideline.dataflow.soundness;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.simulation.Dataset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A few tiny tables of three partitions, with values that collide often. The columns are the partition
 * key, a day that rises with each load, a count that is never negative, and an amount that can be anything.
 */
final class RandomTables {
    static final int PARTITIONS = 3;

    final Map<Table, List<List<Object>>> rows = new LinkedHashMap<>();
    final Dataset dataset = new Dataset();
    private final List<List<List<Object>>> rowsBySegment = new ArrayList<>();

    RandomTables(Random random) {
        List<Column> columns = Stream.of("key", "day", "count", "amount")
                .map(name -> new Column(name, Type.BIGINT, true))
                .toList();
        for (int id = 0; id < 3; id++) {
            Table table = new Table(id, "t" + id, columns, id == 2 ? List.of(2, 0) : List.of(0), PARTITIONS);
            rows.put(table, new ArrayList<>());
            dataset.load(table, List.of());
            boolean withNulls = random.nextBoolean();
            boolean withExtremes = random.nextInt(6) == 0;
            for (int load = 0; load < 3; load++) {
                List<List<Object>> loaded = new ArrayList<>();
                for (int count = random.nextInt(6); count > 0; count--) {
                    long amount = withExtremes && random.nextInt(3) == 0
                            ? Long.MAX_VALUE * (random.nextBoolean() ? 1 : -1)
                            : random.nextLong(-4, 6);
                    loaded.add(
                            Stream.<Object>of(random.nextLong(5), load + random.nextLong(2), random.nextLong(4), amount)
                                    .map(value -> withNulls && random.nextInt(7) == 0 ? null : value)
                                    .toList());
                }
                loaded.stream()
                        .collect(Collectors.groupingBy(row -> Dataset.partitionOf(table, row)))
                        .forEach((partition, segment) -> {
                            dataset.addSegment(table, partition, segment);
                            rowsBySegment.add(segment);
                        });
                rows.get(table).addAll(loaded);
            }
        }
    }

    List<List<Object>> rowsOf(List<Segment> segments) {
        return segments.stream()
                .flatMap(segment -> rowsBySegment.get((int) segment.id()).stream())
                .toList();
    }

    /** Partition P lives on node P + 1 alone, so that pausing a node holds exactly one partition back. */
    Snapshot snapshot() {
        return snapshot(dataset);
    }

    static Snapshot snapshot(Dataset dataset) {
        return dataset.place(
                segment -> List.of(1 + (segment.isFresh() ? (int) segment.id() % PARTITIONS : segment.partition())));
    }
}
