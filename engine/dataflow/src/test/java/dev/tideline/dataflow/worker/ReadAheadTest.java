package dev.tideline.dataflow.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.dataflow.protocol.SplitData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadAheadTest {
    private static final int STRIPES = 5;

    private final List<Runnable> reads = new ArrayList<>();
    private final MemoryBudget budget = new MemoryBudget(1 << 30);
    private final List<Task> tasks = IntStream.range(0, STRIPES)
            .mapToObj(stripe -> new Task(
                    stripe,
                    new SplitData.Scan(
                            0,
                            List.of(new SplitData.Morsel(
                                    1, 0, stripe * Chunk.MAX_ROWS, (stripe + 1) * Chunk.MAX_ROWS))),
                    false,
                    null))
            .toList();
    private Path file;
    private ReadAhead readAhead;

    @BeforeEach
    void storeASegment(@TempDir Path folder) throws IOException {
        int rows = STRIPES * Chunk.MAX_ROWS;
        Vector values = new LongVector(new Random(1).longs(rows).toArray(), null, rows);
        EncodedSegment segment = SegmentWriter.encode(
                List.of(Type.BIGINT, Type.BIGINT), List.of(new Batch(rows, List.of(values, values))));
        file = Files.write(folder.resolve("segment"), segment.bytes());
        ChunkCache none = new ChunkCache(0);
        readAhead = new ReadAhead(
                reads::add, 1, (_, _) -> SegmentReader.open(file, segment.checksum(), none, () -> {}), budget);
    }

    @Test
    void onceTheDiskWasNeededAFewMorselsOfThoseColumnsAreHeld() throws IOException {
        assertThat(readAhead.prepare(tasks)).isNull();
        readAhead.neededDisk((_, _) -> List.of(1), false);
        CompletableFuture<?> first = readAhead.prepare(tasks);
        assertThat(first).isNotDone();
        assertThat(reads).hasSize(3).allSatisfy(Runnable::run);
        assertThat(readAhead.prepare(tasks)).isNull();

        Files.delete(file);
        SegmentReader reader = readAhead.open(morsel(2));
        assertThat(reader.chunk(2, 1)).isNotNull();
        assertThatThrownBy(() -> reader.chunk(2, 0)).isInstanceOf(SegmentUnavailableException.class);
        assertThat(budget.usedBytes()).isPositive();
        tasks.forEach(readAhead::release);
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void aReadThatFailsOrIsGivenUpKeepsNobodyWaiting() throws IOException {
        readAhead.neededDisk((_, _) -> List.of(0), false);
        CompletableFuture<?> givenUp = readAhead.prepare(tasks);
        CompletableFuture<?> failing = readAhead.prepare(tasks.subList(1, STRIPES));
        readAhead.release(tasks.getFirst());
        assertThat(givenUp).isDone();

        Files.delete(file);
        reads.forEach(Runnable::run);
        assertThat(failing).isDone();
        assertThatThrownBy(() -> readAhead.open(morsel(1))).isInstanceOf(SegmentUnavailableException.class);
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void nothingIsReadThatThereIsNoRoomFor() {
        readAhead.neededDisk((_, _) -> List.of(0), false);
        CompletableFuture<?> first = readAhead.prepare(tasks);
        budget.reserve(budget.limitBytes() / 4 * 3);
        reads.forEach(Runnable::run);
        assertThat(first).isDone();
        assertThat(budget.usedBytes()).isEqualTo(budget.limitBytes() / 4 * 3);
    }

    @Test
    void nothingIsReadForAKeyRangeSinceItsPassHasTheRows() {
        SplitData.Scan partition = (SplitData.Scan) tasks.getFirst().work();
        Task range = new Task(0, partition.with(new SplitData.Keys(KeyRange.ALL.part(0, 2))), false, null);
        readAhead.neededDisk((_, _) -> List.of(0), false);
        assertThat(readAhead.prepare(List.of(range))).isNull();
        assertThat(reads).isEmpty();
    }

    @Test
    void itStopsAmongCachedMorselsAndStartsAgainAtTheNextMiss() {
        readAhead.neededDisk((_, _) -> List.of(0), false);
        IntStream.range(0, 8).forEach(_ -> readAhead.foundCached());
        assertThat(readAhead.prepare(tasks)).isNull();
        assertThat(reads).isEmpty();

        readAhead.neededDisk((_, _) -> List.of(0), false);
        readAhead.foundCached();
        assertThat(readAhead.prepare(tasks)).isNotDone();
    }

    @Test
    void aJobThatHasStoppedKeepsNothing() {
        readAhead.neededDisk((_, _) -> List.of(0), false);
        readAhead.prepare(tasks);
        reads.forEach(Runnable::run);
        readAhead.forgetAll();
        assertThat(budget.usedBytes()).isZero();
        assertThat(readAhead.open(morsel(0)).heldBytes()).isZero();
    }

    private SplitData.Morsel morsel(int task) {
        return ((SplitData.Scan) tasks.get(task).work()).morsels().getFirst();
    }
}
