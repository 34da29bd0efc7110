package dev.tideline.server.rehearsal;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Segments in memory, with the usual types, keys of few and many values, skew and NULLs. Once filled, any thread may read. */
final class MockTables implements SegmentSource {
    static final int NODES = 3;

    private static final int FACT_KEYS = 30_000;
    private static final int ROWS_PER_KEY = 4;
    private static final int PLACES = 4000;
    private static final long FIRST_SECOND = LocalDate.of(2020, 1, 1).toEpochDay() * 86_400;

    private static final Table FACTS = table(
            1,
            "facts",
            12,
            new Column("k", Type.BIGINT, false),
            new Column("seen", Type.TIMESTAMP, false),
            new Column("place", Type.INTEGER, false),
            new Column("many", Type.INTEGER, false),
            new Column("sparse", Type.BIGINT, false),
            new Column("few", Type.INTEGER, false),
            new Column("kind", Type.TEXT, false),
            new Column("note", Type.TEXT, true),
            new Column("size", Type.DOUBLE, true),
            new Column("price", Type.decimal(12, 2), true),
            new Column("gaps", Type.INTEGER, true));
    private static final Table DIMENSION = table(
            2,
            "places",
            2,
            new Column("place", Type.INTEGER, false),
            new Column("name", Type.TEXT, false),
            new Column("area", Type.TEXT, false));
    private static final Table LINKS = table(
            3,
            "links",
            6,
            new Column("place", Type.INTEGER, false),
            new Column("other", Type.INTEGER, false),
            new Column("few", Type.INTEGER, false));

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<SegmentReader> readers = new ArrayList<>();
    private final Map<String, TableSnapshot> tables = new HashMap<>();

    /** @param betweenSegments may wait for a better time */
    MockTables(Runnable betweenSegments) {
        fill(FACTS, FACT_KEYS, ROWS_PER_KEY, this::fact, betweenSegments);
        fill(DIMENSION, PLACES, 1, key -> List.of(key, "place " + key, "area " + key % 17), betweenSegments);
        fill(
                LINKS,
                PLACES,
                ROWS_PER_KEY,
                key -> List.of(key, (key + random.nextLong(300)) % PLACES, random.nextLong(100)),
                betweenSegments);
    }

    Snapshot snapshot() {
        return new Snapshot(1, Map.copyOf(tables));
    }

    Optional<Table> named(String name) {
        return Optional.ofNullable(tables.get(name)).map(TableSnapshot::table);
    }

    @Override
    public SegmentReader open(long id, long checksum) {
        return readers.get((int) id);
    }

    private List<?> fact(long key) {
        long note = skewed(10_000_000);
        return Arrays.asList(
                key,
                (FIRST_SECOND + key * 80 + random.nextLong(80)) * 1_000_000,
                skewed(PLACES),
                random.nextLong(60_000),
                RowHash.mix(skewed(100_000_000)) >>> 2,
                random.nextLong(100),
                "kind " + skewed(30),
                note < 10 ? "" : "a note on the number " + note * 7919,
                random.nextInt(100) == 0 ? null : skewed(100_000) / 10.0,
                random.nextLong(-2000, 100_000),
                random.nextInt(5) == 0 ? null : (Object) skewed(2000));
    }

    private long skewed(long bound) {
        return (long) Math.pow((double) bound, random.nextDouble()) - 1;
    }

    private void fill(Table table, int keys, int rowsPerKey, LongFunction<List<?>> row, Runnable betweenSegments) {
        long[] hashes =
                RowHash.of(List.of(new LongVector(LongStream.range(0, keys).toArray(), null, keys)), keys);
        List<Type> types = table.columns().stream().map(Column::type).toList();
        List<Segment> segments = new ArrayList<>();
        for (int partition = 0; partition < table.partitions(); partition++) {
            betweenSegments.run();
            List<List<?>> rows = new ArrayList<>();
            for (int number = 0; number < keys * rowsPerKey; number++) {
                if (RowHash.partition(hashes[number / rowsPerKey], table.partitions()) == partition) {
                    rows.add(row.apply(number / rowsPerKey));
                }
            }
            EncodedSegment file = SegmentWriter.encode(table, List.of(Batch.ofRows(types, rows)));
            List<Integer> replicas = List.of(partition % NODES, (partition + 1) % NODES, (partition + 2) % NODES);
            segments.add(new Segment(
                    readers.size(),
                    file.checksum(),
                    partition,
                    file.rows(),
                    file.bytes().length,
                    file.statistics(),
                    replicas));
            readers.add(SegmentReader.of(file.bytes(), file.checksum()));
        }
        tables.put(table.name(), new TableSnapshot(table, segments));
    }

    private static Table table(long id, String name, int partitions, Column... columns) {
        return new Table(id, name, List.of(columns), List.of(0), partitions);
    }
}
