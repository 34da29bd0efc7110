package dev.tideline.dataflow.simulation;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Tables as real segments in memory, which any number of simulations can place on their nodes. */
public final class Dataset {
    private final Map<Table, List<Segment>> tables = new LinkedHashMap<>();
    private final List<SegmentReader> readers = new ArrayList<>();
    private final List<byte[]> files = new ArrayList<>();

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
        files.add(encoded.bytes());
        readers.add(SegmentReader.of(encoded.bytes(), encoded.checksum()));
    }

    /** Another segment with the very file of the table's segment at this index. */
    public void addCopy(Table table, int partition, int index) {
        Segment model = tables.get(table).get(index);
        tables.get(table)
                .add(new Segment(
                        readers.size(),
                        model.checksum(),
                        partition,
                        model.rows(),
                        model.bytes(),
                        model.statistics(),
                        List.of()));
        files.add(file(model.id()));
        readers.add(reader(model.id()));
    }

    /**
     * The same rows, as they might lie while commits arrive. A share of each table's segments is gathered into a few fresh
     * ones, neighbours together. One time in four, those are left out of order, which may cost only time.
     */
    public Dataset withFreshSegments(RandomGenerator random) {
        Dataset copy = new Dataset();
        tables.forEach((table, segments) -> {
            copy.load(table, List.of());
            double share = table.partitionKey().isEmpty()
                    ? 0
                    : List.of(0.1, 0.5, 0.5, 1.0).get(random.nextInt(4));
            int files = 1 + random.nextInt(4);
            Map<Integer, List<List<Object>>> fresh = new TreeMap<>();
            for (int index = 0; index < segments.size(); index++) {
                List<List<Object>> rows = rowsOf(segments.get(index));
                if (random.nextDouble() < share) {
                    fresh.computeIfAbsent(index * files / segments.size(), _ -> new ArrayList<>())
                            .addAll(rows);
                } else {
                    copy.addSegment(table, segments.get(index).partition(), rows);
                }
            }
            for (List<List<Object>> rows : fresh.values()) {
                if (random.nextInt(4) == 0) {
                    Collections.shuffle(rows, random);
                } else {
                    rows.sort(Comparator.comparingInt(row -> partitionOf(table, row)));
                }
                copy.addSegment(table, Segment.FRESH, rows);
            }
        });
        return copy;
    }

    /** The same rows, among others that have been deleted. Those are copies of rows from anywhere in the same partition. */
    public Dataset withDeletedRows(RandomGenerator random) {
        Dataset copy = new Dataset();
        tables.forEach((table, segments) -> {
            copy.load(table, List.of());
            Map<Integer, List<List<Object>>> decoys = new TreeMap<>();
            segments.forEach(segment -> decoys.computeIfAbsent(segment.partition(), _ -> new ArrayList<>())
                    .addAll(rowsOf(segment)));
            for (Segment segment : segments) {
                List<List<Object>> others = decoys.get(segment.partition());
                double share = List.of(0.0, 0.05, 0.4, 0.7).get(random.nextInt(4));
                List<List<Object>> rows = new ArrayList<>();
                BitSet deleted = new BitSet();
                for (List<Object> row : rowsOf(segment)) {
                    while (random.nextDouble() < share) {
                        deleted.set(rows.size());
                        rows.add(others.get(random.nextInt(others.size())));
                    }
                    rows.add(row);
                }
                copy.addSegment(table, segment.partition(), rows);
                List<Segment> added = copy.tables.get(table);
                added.add(added.removeLast().without(RowSet.of(deleted), 0));
            }
        });
        return copy;
    }

    private List<List<Object>> rowsOf(Segment segment) {
        return reader(segment.id()).readAll().stream()
                .flatMap(batch -> IntStream.range(0, batch.size()).mapToObj(batch::row))
                .toList();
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
                                .map(segment -> segment.withReplicas(replicas.apply(segment)))
                                .toList())));
        return new Snapshot(1, placed);
    }

    byte[] file(long id) {
        return files.get((int) id);
    }

    SegmentReader reader(long id) {
        return readers.get((int) id);
    }
}
