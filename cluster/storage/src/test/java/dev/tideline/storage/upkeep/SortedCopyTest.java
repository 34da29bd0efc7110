package dev.tideline.storage.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.ingest.LoadMemory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SortedCopyTest {
    private static final long MEMORY = 32 << 20;
    private static final int ROWS = 2 * Chunk.MAX_ROWS + 777;
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.DOUBLE, Type.decimal(38, 0));
    private static final Table TABLE = new Table(
            1,
            "t",
            TYPES.stream().map(type -> new Column(type.toString(), type, true)).toList(),
            List.of(),
            1);
    private static final List<List<Object>> ARRIVED = randomRows();

    @TempDir
    Path scratch;

    @Test
    void eachStretchIsSortedAndEveryRowKeepsItsNumberThroughAnotherSort() throws InterruptedException {
        SegmentReader file = fileOf(ARRIVED);
        int stretch = Chunk.MAX_ROWS;
        for (List<Integer> key : List.of(List.of(1, 0), List.of(2, 3), List.of(3, 1, 2, 0))) {
            file = sorted(TABLE.withSortKey(key), file, stretch);
            long rows = stretch;
            assertInOrder(file, key, row -> numberOf(row) / rows);
            stretch *= 2;
        }
    }

    @Test
    void tilesAreKeptAndEachIsSorted() throws IOException, InterruptedException {
        Table table = TABLE.withPartitionKey(List.of(0)).withSortKey(List.of(1));
        SegmentReader tiled = merged(table, List.of(fileOf(ARRIVED)), 4);
        SegmentReader file = sorted(table, tiled, Chunk.MAX_ROWS);

        long[] positions = KeyRange.positions(Batch.ofRows(TYPES, ARRIVED).columns(List.of(0)), ROWS);
        assertInOrder(file, table.sortKey(), row -> TileIndex.tileOf(positions[numberOf(row)], 4));
        KeyRange second = new KeyRange(KeyRange.POSITIONS / 4, KeyRange.POSITIONS / 2);
        assertThat(file.tiles().span(second)).isEqualTo(tiled.tiles().span(second));
    }

    @Test
    void aTableWithoutAPartitionKeyIsMergedInOrderOfArrival() throws IOException, InterruptedException {
        Table table = TABLE.withSortKey(List.of(1));
        SegmentReader first = sorted(table, fileOf(ARRIVED.subList(0, 70_000)), Chunk.MAX_ROWS);
        SegmentReader file = merged(table, List.of(first, fileOf(ARRIVED.subList(70_000, ROWS))), 4);

        assertInOrder(file, List.of(), _ -> 0);
    }

    @Test
    void itGivesUpRatherThanHoldAStripeThatIsTooLarge() throws InterruptedException {
        Table table = TABLE.withSortKey(List.of(1));
        assertThat(new SortedCopy(table, fileOf(ARRIVED), Chunk.MAX_ROWS, 1 << 20, scratch, () -> {}).write(_ -> {}))
                .isEmpty();
    }

    private static void assertInOrder(SegmentReader file, List<Integer> key, ToLongFunction<List<Object>> stretch) {
        Comparator<List<Object>> order = Comparator.comparingLong(stretch);
        for (int column : key) {
            order = order.thenComparing(row -> row.get(column), Comparator.nullsLast(Values::compare));
        }
        List<List<Object>> expected = IntStream.range(0, ROWS)
                .mapToObj(number -> Stream.concat(ARRIVED.get(number).stream(), Stream.of((long) number))
                        .toList())
                .sorted(order)
                .toList();
        List<List<Object>> found = new ArrayList<>();
        for (int stripe = 0; stripe < file.stripes(); stripe++) {
            for (Batch batch : file.readNumbered(stripe)) {
                IntStream.range(0, batch.size())
                        .forEach(row -> found.add(batch.columns().stream()
                                .<Object>map(column -> column.get(row))
                                .toList()));
            }
        }
        assertThat(found.size()).isEqualTo(ROWS);
        assertThat(IntStream.range(0, ROWS)
                        .filter(row -> !found.get(row).equals(expected.get(row)))
                        .findFirst())
                .isEmpty();
    }

    private static int numberOf(List<Object> row) {
        return ((Long) row.getLast()).intValue();
    }

    private SegmentReader sorted(Table table, SegmentReader old, int stretchRows) throws InterruptedException {
        ByteArrayOutputStream chunks = new ByteArrayOutputStream();
        SegmentWriter.Head head = new SortedCopy(table, old, stretchRows, MEMORY, scratch, () -> {})
                .write(chunks::writeBytes)
                .orElseThrow();
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.writeBytes(head.directory());
        file.writeBytes(chunks.toByteArray());
        return SegmentReader.of(file.toByteArray(), head.checksum());
    }

    private SegmentReader merged(Table table, List<SegmentReader> parts, int tiles)
            throws IOException, InterruptedException {
        try (LargeMerge merge =
                new LargeMerge(table, parts, tiles, new LoadMemory(MEMORY, MEMORY), scratch, () -> {})) {
            LargeMerge.Merged file = merge.run();
            return SegmentReader.of(
                    file.bytes().read(0, (int) file.length()), file.head().checksum());
        }
    }

    private static SegmentReader fileOf(List<List<Object>> rows) {
        EncodedSegment file = SegmentWriter.encode(TABLE, List.of(Batch.ofRows(TYPES, rows)));
        return SegmentReader.of(file.bytes(), file.checksum());
    }

    private static List<List<Object>> randomRows() {
        SplittableRandom random = new SplittableRandom(1);
        double[] doubles = {Double.NaN, Double.NEGATIVE_INFINITY, -2.5, -1, -0.0, 0, 1e-300, 7};
        return Stream.generate(() -> {
                    Object[] row = {
                        random.nextLong() >> random.nextInt(64),
                        "a\u00e9\uffff".substring(random.nextInt(4)) + random.nextInt(30),
                        doubles[random.nextInt(doubles.length)],
                        BigInteger.valueOf(random.nextInt(-9, 9)).shiftLeft(random.nextInt(58, 68))
                    };
                    Arrays.setAll(row, column -> random.nextInt(10) == 0 ? null : row[column]);
                    return Arrays.asList(row);
                })
                .limit(ROWS)
                .toList();
    }
}
