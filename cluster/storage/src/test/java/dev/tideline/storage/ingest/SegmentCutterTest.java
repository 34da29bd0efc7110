package dev.tideline.storage.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentCutterTest {
    private static final int ROWS = 200_000;
    private static final List<Column> COLUMNS = List.of(new Column("id", Type.BIGINT, false));
    private static final Table KEYED = new Table(1, "t", COLUMNS, List.of(0), 10);

    private record Cut(int partition, long[] ids) {}

    @TempDir
    Path scratch;

    @Test
    void aLoadFarLargerThanMemoryStillMakesOneSegmentForEachPartition() {
        List<Cut> cuts = cut(KEYED, 0, new LoadMemory(100_000, 1 << 30), scratch);

        assertThat(cuts).hasSize(10);
        assertHashedAndInOrder(cuts);
        assertThat(scratch).isEmptyDirectory();
    }

    @Test
    void withoutALocalDiskSegmentsAreSmallButNoRowIsLost() throws IOException {
        Path notAFolder = Files.createFile(scratch.resolve("file"));
        List<Cut> cuts = cut(KEYED, 0, new LoadMemory(100_000, 1 << 30), notAFolder);

        assertThat(cuts).hasSizeGreaterThan(100);
        assertHashedAndInOrder(cuts);
    }

    @Test
    void noSegmentOutgrowsItsMemory() {
        List<Cut> cuts = cut(KEYED, 0, new LoadMemory(100_000, 5000 * Long.BYTES), scratch);

        assertThat(cuts).allSatisfy(cut -> assertThat(cut.ids()).hasSizeLessThanOrEqualTo(5000));
        assertHashedAndInOrder(cuts);
    }

    @Test
    void withoutAKeyPartitionsTakeTurnsFromWhereTheTableLeftOff() {
        Table keyless = new Table(1, "t", COLUMNS, List.of(), 10);
        List<Cut> cuts = cut(keyless, 8L * Partitioner.KEYLESS_TURN_ROWS, new LoadMemory(1 << 30, 1 << 30), scratch);

        assertThat(cuts).extracting(Cut::partition).containsExactlyInAnyOrder(8, 9, 0, 1);
        assertThat(cuts.stream().mapToInt(cut -> cut.ids().length).sum()).isEqualTo(ROWS);
    }

    /** Rows are deleted by these places, so a change of the cutter's order would lose others. */
    @Test
    void rowsLieWhereTheirPlacesSay() {
        Batch all =
                new Batch(5000, List.of(new LongVector(LongStream.range(0, 5000).toArray(), null, 5000)));
        BitSet some = new BitSet();
        IntStream.range(0, 1000).forEach(row -> some.set(5 * row + row % 3));
        for (Table table : List.of(KEYED, new Table(1, "t", COLUMNS, List.of(), 10))) {
            for (boolean mayBeFresh : List.of(false, !table.partitionKey().isEmpty())) {
                List<Segment> segments = new ArrayList<>();
                List<Batch> contents = new ArrayList<>();
                SegmentCutter.Output output = (partition, _, file) -> {
                    segments.add(new Segment(
                            segments.size(),
                            file.checksum(),
                            partition,
                            file.rows(),
                            file.bytes().length,
                            file.statistics(),
                            List.of(0)));
                    contents.add(Batches.concatenate(
                            SegmentReader.of(file.bytes(), file.checksum()).readAll()));
                };
                try (SegmentCutter cutter =
                        new SegmentCutter(table, 0, mayBeFresh, new LoadMemory(1 << 30, 1 << 30), scratch, output)) {
                    cutter.add(all);
                    cutter.flush();
                }
                List<Object> found = new ArrayList<>();
                for (DeletedRows place :
                        PartitionOrder.placesOf(table, all, some, segments).orElseThrow()) {
                    Batch content = contents.get((int) place.segment());
                    IntStream.range(0, content.size())
                            .filter(place.rows().inRisingOrder())
                            .forEach(row -> found.add(content.column(0).get(row)));
                }
                assertThat(found)
                        .containsExactlyInAnyOrderElementsOf(
                                some.stream().asLongStream().boxed().toList());

                BitSet every = new BitSet();
                every.set(0, all.size());
                assertThat(PartitionOrder.placesOf(table, all, every, segments)).isEmpty();
            }
        }
    }

    private static List<Cut> cut(Table table, long tableRows, LoadMemory memory, Path scratch) {
        List<Cut> cuts = new ArrayList<>();
        SegmentCutter.Output output = (partition, _, segment) -> cuts.add(new Cut(
                partition,
                SegmentReader.of(segment.bytes(), segment.checksum()).readAll().stream()
                        .flatMapToLong(batch -> Arrays.stream(((LongVector) batch.column(0)).values(), 0, batch.size()))
                        .toArray()));
        try (SegmentCutter cutter = new SegmentCutter(table, tableRows, memory, scratch, output)) {
            for (int first = 0; first < ROWS; first += 1000) {
                cutter.add(batch(LongStream.range(first, first + 1000).toArray()));
            }
            cutter.flush();
        }
        return cuts;
    }

    private static void assertHashedAndInOrder(List<Cut> cuts) {
        long[] hashes = RowHash.of(batch(LongStream.range(0, ROWS).toArray()).columns(), ROWS);
        for (int partition = 0; partition < KEYED.partitions(); partition++) {
            int wanted = partition;
            assertThat(cuts.stream()
                            .filter(cut -> cut.partition() == wanted)
                            .flatMapToLong(cut -> Arrays.stream(cut.ids()))
                            .toArray())
                    .isEqualTo(LongStream.range(0, ROWS)
                            .filter(id -> RowHash.partition(hashes[(int) id], KEYED.partitions()) == wanted)
                            .toArray());
        }
    }

    private static Batch batch(long[] ids) {
        return new Batch(ids.length, List.of(new LongVector(ids, null, ids.length)));
    }
}
