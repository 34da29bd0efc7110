package dev.tideline.operators.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.SegmentFormat;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class KeyRangeScanTest {
    private static final List<Column> COLUMNS =
            RandomTable.TYPES.stream().map(type -> new Column("c", type, true)).toList();

    @Property(tries = 60, shrinking = ShrinkingMode.OFF)
    void aRangeGivesExactlyTheRowsWhoseKeysLieInItHoweverManyTilesThereAre(@ForAll Random random) {
        int size = 1 + random.nextInt(random.nextInt(4) == 0 ? 140_000 : 6000);
        Batch rows = new RandomTable(random, size).rows;
        List<Integer> key =
                random.ints(1 + random.nextInt(2), 0, COLUMNS.size()).boxed().toList();
        Plan.Scan scan = new Plan.Scan(new Table(1, "t", COLUMNS, key, 1), List.of(0));
        Scanner scanner = new Scanner(scan, Expression.TRUE, List.of(0), List.of());
        long[] positions = KeyRange.positions(rows.columns(key), size);
        int tiles = 1 << random.nextInt(5);
        int[] order = inTileOrder(positions, tiles);
        SegmentReader segment = tiled(rows, key, tiles);

        int parts = 1 + random.nextInt(8);
        int total = 0;
        for (int part = 0; part < parts; part++) {
            KeyRange range = KeyRange.ALL.part(part, parts);
            List<Object> found = new ArrayList<>();
            for (int from = 0; from < size; from += Chunk.MAX_ROWS) {
                scanner.scan(1, segment, from, Math.min(size, from + Chunk.MAX_ROWS), RowSet.EMPTY, range, into(found));
            }
            List<Long> expected = IntStream.of(order)
                    .asLongStream()
                    .filter(row -> range.contains(positions[(int) row]))
                    .boxed()
                    .toList();
            assertThat(found.equals(expected)).as("%s of key %s", range, key).isTrue();
            total += found.size();
        }
        assertThat(total).isEqualTo(size);
    }

    @Property(tries = 6, shrinking = ShrinkingMode.OFF)
    void aLookupFindsItsKeysAndLooksAtNoOtherTiles(@ForAll Random random) {
        int size = 8 * Chunk.MAX_ROWS;
        Batch rows = new RandomTable(random, size).rows;
        SegmentReader segment = tiled(rows, List.of(0), 32);
        Plan.Scan scan = new Plan.Scan(new Table(1, "t", COLUMNS, List.of(0), 1), List.of(0));
        for (int round = 0; round < 50; round++) {
            List<Long> wanted =
                    random.longs(0, size).distinct().limit(2).boxed().toList();
            Expression condition = Expressions.test(
                    Function.IN,
                    new Expression.Reference(0, Type.BIGINT),
                    new Expression.Literal(wanted.getFirst(), Type.BIGINT),
                    new Expression.Literal(wanted.getLast(), Type.BIGINT));
            List<Object> found = new ArrayList<>();
            Scanner scanner = new Scanner(scan, condition, List.of(0), List.of());
            scanner.scan(1, segment, 0, size, into(found));
            assertThat(found).containsExactlyInAnyOrderElementsOf(wanted);

            int looked = 0;
            for (int from = 0; from < size; from += Chunk.MAX_ROWS) {
                Scanner fresh = new Scanner(scan, condition, List.of(0), List.of());
                fresh.scan(1, segment, from, from + Chunk.MAX_ROWS, into(found));
                looked += fresh.forecast()
                        .ordinals(segment, from / Chunk.MAX_ROWS)
                        .size();
            }
            assertThat(looked).isBetween(1, 4);
        }
    }

    private static Sink into(List<Object> firstColumn) {
        return Sink.of(
                batch -> IntStream.range(0, batch.size())
                        .forEach(row -> firstColumn.add(batch.column(0).get(row))),
                () -> {});
    }

    private static int[] inTileOrder(long[] positions, int tiles) {
        return IntStream.range(0, positions.length)
                .boxed()
                .sorted(Comparator.comparing(row -> TileIndex.tileOf(positions[row], tiles)))
                .mapToInt(row -> row)
                .toArray();
    }

    private static SegmentReader tiled(Batch rows, List<Integer> key, int tiles) {
        long[] positions = KeyRange.positions(rows.columns(key), rows.size());
        int[] rowsOfTile = new int[tiles];
        LongStream.of(positions).forEach(position -> rowsOfTile[TileIndex.tileOf(position, tiles)]++);
        ByteArrayOutputStream chunks = new ByteArrayOutputStream();
        SegmentWriter writer = new SegmentWriter(
                RandomTable.TYPES, new TileIndex(rowsOfTile), false, SegmentFormat.UNINDEXED, chunks::writeBytes);
        writer.add(rows.gather(inTileOrder(positions, tiles), rows.size()));
        SegmentWriter.Head head = writer.finish();
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.writeBytes(head.directory());
        file.writeBytes(chunks.toByteArray());
        return SegmentReader.of(file.toByteArray(), head.checksum());
    }
}
