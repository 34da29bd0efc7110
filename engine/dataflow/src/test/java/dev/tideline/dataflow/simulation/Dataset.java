package dev.tideline.dataflow.simulation;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Tables as real segments in memory, which any number of simulations can place on their nodes. */
public final class Dataset {
    private final Map<Table, List<Segment>> tables = new LinkedHashMap<>();
    private final List<SegmentReader> readers = new ArrayList<>();

    /** Adds rows as a load would: one segment for each partition that gets any. */
    public void load(Table table, List<? extends List<?>> rows) {

        Map<Integer, List<List<?>>> partitions = new TreeMap<>();
        rows.forEach(row -> partitions
                .computeIfAbsent(partitionOf(table, row), _ -> new ArrayList<>())
                .add(row));
        tables.putIfAbsent(table, new ArrayList<>());
        partitions.forEach((partition, itsRows) -> addSegment(table, partition, itsRows));
    }

    public static int partitionOf(Table table, List<?> row) {
        Batch batch = Batch.ofRows(table.columns().stream().map(Column::type).toList(), List.of(row));
        return RowHash.partition(RowHash.of(batch.columns(table.partitionKey()), 1)[0], table.partitions());
    }

    public void addSegment(Table table, int partition, List<? extends List<?>> rows) {
        var types = table.columns().stream().map(Column::type).toList();
        EncodedSegment encoded = SegmentWriter.encode(types, List.of(Batch.ofRows(types, rows)));
        tables.computeIfAbsent(table, _ -> new ArrayList<>())
                .add(new Segment(
                        readers.size(),
                        encoded.checksum(),
                        partition,
                        encoded.rows(),
                        encoded.bytes().length,
                        encoded.statistics(),
                        List.of()));
        readers.add(SegmentReader.of(encoded.bytes(), encoded.checksum()));
    }

    public Optional<Table> table(String name) {
        return tables.keySet().stream()
                .filter(table -> table.name().equals(name))
                .findFirst();
    }

    public Snapshot place(Function<Segment, List<Integer>> replicas) {
        Map<String, TableSnapshot> placed = new TreeMap<>();
        tables.forEach((table, segments) -> placed.put(
                table.name(),
                new TableSnapshot(
                        table,
                        segments.stream()
                                .map(segment -> new Segment(
                                        segment.id(),
                                        segment.checksum(),
                                        segment.partition(),
                                        segment.rows(),
                                        segment.bytes(),
                                        segment.statistics(),
                                        replicas.apply(segment)))
                                .toList())));
        return new Snapshot(1, placed);
    }

    SegmentReader reader(long id) {
        return readers.get((int) id);
    }
}
