package dev.tideline.operators.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.Sink;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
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
        int[] order = IntStream.range(0, size)
                .boxed()
                .sorted(Comparator.comparing(row -> TileIndex.tileOf(positions[row], tiles)))
                .mapToInt(row -> row)
                .toArray();
        int[] rowsOfTile = new int[tiles];
        LongStream.of(positions).forEach(position -> rowsOfTile[TileIndex.tileOf(position, tiles)]++);
        SegmentReader segment = write(rows.gather(order, size), new TileIndex(rowsOfTile));

        int parts = 1 + random.nextInt(8);
        int total = 0;
        for (int part = 0; part < parts; part++) {
            KeyRange range = KeyRange.ALL.part(part, parts);
            List<Object> found = new ArrayList<>();
            Sink numbers = Sink.of(
                    batch -> {
                        for (int row = 0; row < batch.size(); row++) {
                            found.add(batch.column(0).get(row));
                        }
                    },
                    () -> {});
            for (int from = 0; from < size; from += Chunk.MAX_ROWS) {
                scanner.scan(1, segment, from, Math.min(size, from + Chunk.MAX_ROWS), range, numbers);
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

    private static SegmentReader write(Batch rows, TileIndex tiles) {
        ByteArrayOutputStream chunks = new ByteArrayOutputStream();
        SegmentWriter writer = new SegmentWriter(RandomTable.TYPES, tiles, chunks::writeBytes);
        writer.add(rows);
        SegmentWriter.Head head = writer.finish();
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.writeBytes(head.directory());
        file.writeBytes(chunks.toByteArray());
        return SegmentReader.of(file.toByteArray(), head.checksum());
    }
}
