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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Segments in memory, with the usual types, keys of few and many values, skew and NULLs. Once filled, any thread may read. */
final class MockTables implements SegmentSource {
    static final int NODES = 3;

    /** How large the table of facts is. */
    enum Size {
        SMALL(30_000, 12, 256),
        /** Has whole stripes, and enough rows for a shuffle's pages and for shared groups. */
        LARGE(140_000, 3, 1024);

        private final int keys;
        private final int partitions;
        private final long megabytesPerEngine;

        Size(int keys, int partitions, long megabytesPerEngine) {
            this.megabytesPerEngine = megabytesPerEngine;
            this.keys = keys;
            this.partitions = partitions;
        }
    }

    private static final int ROWS_PER_KEY = 4;
    private static final int PLACES = 4000;
    private static final int EVEN_KEYS = 12_000;
    private static final long FIRST_SECOND = LocalDate.of(2020, 1, 1).toEpochDay() * 86_400;

    private static final List<Column> FACTS = List.of(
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
            new Column("gaps", Type.INTEGER, true),
            new Column("day", Type.DATE, false),
            new Column("visitor", Type.BIGINT, false),
            new Column("rare", Type.SMALLINT, false),
            new Column("even", Type.INTEGER, false),
            new Column("code", Type.TEXT, false),
            new Column("address", Type.TEXT, false),
            new Column("fine", Type.DOUBLE, false),
            new Column("flag", Type.BOOLEAN, false));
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

    private final Size size;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<EncodedSegment> files = new ArrayList<>();
    private final Map<Long, SegmentReader> readers = new ConcurrentHashMap<>();
    private final Map<String, TableSnapshot> tables = new HashMap<>();

    /** @param betweenSegments may wait for a better time */
    MockTables(Size size, Runnable betweenSegments) {
        this.size = size;
        fill(
                new Table(1, "facts", FACTS, List.of(0), size.partitions),
                size.keys,
                ROWS_PER_KEY,
                this::fact,
                betweenSegments);
        fill(DIMENSION, PLACES, 1, key -> List.of(key, "place " + key, "area " + key % 17), betweenSegments);
        fill(
                LINKS,
                PLACES,
                ROWS_PER_KEY,
                key -> List.of(key, (key + random.nextLong(300)) % PLACES, random.nextLong(100)),
                betweenSegments);
    }

    /** A limit under which no query spills, even if one engine gets all its work. Far less is used. */
    long bytesPerEngine() {
        return size.megabytesPerEngine << 20;
    }

    Snapshot snapshot() {
        return new Snapshot(1, Map.copyOf(tables));
    }

    Optional<Table> named(String name) {
        return Optional.ofNullable(tables.get(name)).map(TableSnapshot::table);
    }

    @Override
    public SegmentReader open(long id, long checksum) {
        return readers.computeIfAbsent(
                id, _ -> SegmentReader.of(files.get((int) id).bytes(), checksum));
    }

    /** The next queries must unpack their columns again. */
    void emptyCache() {
        readers.clear();
    }

    private List<?> fact(long key) {
        long note = skewed(10_000_000);
        long page = skewed(100_000_000);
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
                random.nextInt(5) == 0 ? null : (Object) skewed(2000),
                (FIRST_SECOND + key * 80) / 86_400,
                RowHash.mix(key % 3 == 0 ? -(key % 300) : key) >> 1,
                random.nextInt(50) == 0 ? skewed(20) : 0,
                random.nextLong(EVEN_KEYS),
                "C" + (1_000_000_000 + random.nextLong(EVEN_KEYS)),
                (page % 4 == 3 ? "/größe/страница/" : "/pages/").repeat(1 + (int) (page % 5)) + RowHash.mix(page),
                random.nextLong(-100_000_000, 100_000_000) / 1e6,
                random.nextLong(2));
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
            List<Batch> batches = new ArrayList<>();
            List<List<?>> rows = new ArrayList<>();
            for (int number = 0; number < keys * rowsPerKey; number++) {
                if (RowHash.partition(hashes[number / rowsPerKey], table.partitions()) == partition) {
                    if (rows.size() == Batch.USUAL_ROWS) {
                        batches.add(Batch.ofRows(types, rows));
                        rows.clear();
                    }
                    rows.add(row.apply(number / rowsPerKey));
                }
            }
            batches.add(Batch.ofRows(types, rows));
            EncodedSegment file = SegmentWriter.encode(table, batches);
            List<Integer> replicas = List.of(partition % NODES, (partition + 1) % NODES, (partition + 2) % NODES);
            segments.add(new Segment(
                    files.size(),
                    file.checksum(),
                    partition,
                    file.rows(),
                    file.bytes().length,
                    file.statistics(),
                    replicas));
            files.add(file);
        }
        tables.put(table.name(), new TableSnapshot(table, segments));
    }

    private static Table table(long id, String name, int partitions, Column... columns) {
        return new Table(id, name, List.of(columns), List.of(0), partitions);
    }
}
