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
import dev.tideline.columns.segment.QueryReads;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.dataflow.protocol.SplitData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadAheadTest {
    private static final int MORSELS = 12;

    /** Smaller morsels would be read many at a time. */
    private static final int MORSEL_STRIPES = 3;

    private static final int MORSEL_ROWS = MORSEL_STRIPES * Chunk.MAX_ROWS;

    private final Deque<Runnable> reads = new ArrayDeque<>();
    private final MemoryBudget budget = new MemoryBudget(1 << 30);

    /** It has room for the directory, and for no chunk. */
    private final ChunkCache cache = new ChunkCache(100_000);

    private final List<Long> opened = new ArrayList<>();
    private int disks = 1;
    private Path file;
    private long checksum;
    private SharedPass pass;

    /** A task for each morsel. Each goes by its own segment's number, so that it can lie on a disk of its own. */
    private final class Scan {
        final ReadAhead readAhead = new ReadAhead(pass, new QueryReads(), budget);
        final List<Task> tasks = IntStream.range(0, MORSELS)
                .mapToObj(number -> new Task(
                        number,
                        new SplitData.Scan(
                                0,
                                List.of(new SplitData.Morsel(
                                        number, 0, number * MORSEL_ROWS, (number + 1) * MORSEL_ROWS))),
                        false,
                        null))
                .toList();
        final Deque<Task> queue = new ArrayDeque<>(tasks);
        final List<Chunk> chunks = Arrays.asList(new Chunk[MORSELS]);
        final List<Integer> order = new ArrayList<>();
        private int column;

        Scan missing(int wanted) {
            column = wanted;
            readAhead.neededDisk((_, _) -> List.of(wanted), false, pass.segments.open(0, 0), morsel(0));
            return this;
        }

        CompletableFuture<?> prepare() {
            return readAhead.prepare(queue);
        }

        /** False if it must wait, or has ended. */
        boolean step() {
            if (prepare() != null || queue.isEmpty()) {
                return false;
            }
            Task task = queue.remove();
            readAhead.begins(task);
            chunks.set(task.split(), readAhead.open(morsel(task.split())).chunk(task.split() * MORSEL_STRIPES, column));
            order.add(task.split());
            readAhead.release(task);
            return true;
        }

        SplitData.Morsel morsel(int task) {
            return ((SplitData.Scan) tasks.get(task).work()).morsels().getFirst();
        }
    }

    @BeforeEach
    void storeASegment(@TempDir Path folder) throws IOException {
        int rows = MORSELS * MORSEL_ROWS;
        Vector values = new LongVector(new Random(1).longs(rows).toArray(), null, rows);
        EncodedSegment segment = SegmentWriter.encode(
                List.of(Type.BIGINT, Type.BIGINT), List.of(new Batch(rows, List.of(values, values))));
        file = Files.write(folder.resolve("segment"), segment.bytes());
        checksum = segment.checksum();
        SegmentSource segments = new SegmentSource() {
            @Override
            public SegmentReader open(long id, long unused) {
                opened.add(id);
                return SegmentReader.open(file, checksum, cache, () -> {});
            }

            @Override
            public int diskCount() {
                return disks;
            }

            @Override
            public int diskOf(long id, long unused) {
                return (int) (id * disks / MORSELS);
            }
        };
        pass = new SharedPass(segments, reads::add, 1, budget.limitBytes());
    }

    @Test
    void onceTheDiskWasNeededAFewMorselsOfThoseColumnsAreHeld() throws IOException {
        Scan scan = new Scan();
        assertThat(scan.prepare()).isNull();
        assertThat(scan.missing(1).prepare()).isNotDone();
        assertThat(runReads()).isEqualTo(3);
        assertThat(scan.prepare()).isNull();

        Files.delete(file);
        SegmentReader reader = scan.readAhead.open(scan.morsel(2));
        assertThat(reader.chunk(2 * MORSEL_STRIPES, 1)).isNotNull();
        assertThatThrownBy(() -> reader.chunk(2 * MORSEL_STRIPES, 0)).isInstanceOf(SegmentUnavailableException.class);
        assertThat(budget.usedBytes()).isPositive();
        scan.tasks.forEach(scan.readAhead::release);
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void aReadThatFailsOrIsGivenUpKeepsNobodyWaiting() throws IOException {
        Scan scan = new Scan().missing(0);
        CompletableFuture<?> givenUp = scan.prepare();
        scan.readAhead.release(scan.queue.remove());
        assertThat(givenUp).isDone();

        CompletableFuture<?> failing = scan.prepare();
        Files.delete(file);
        runReads();
        assertThat(failing).isDone();
        assertThatThrownBy(scan::step).isInstanceOf(SegmentUnavailableException.class);
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void nothingIsReadThatThereIsNoRoomFor() {
        CompletableFuture<?> first = new Scan().missing(0).prepare();
        budget.reserve(budget.limitBytes() / 4 * 3);
        runReads();
        assertThat(first).isDone();
        assertThat(budget.usedBytes()).isEqualTo(budget.limitBytes() / 4 * 3);
    }

    @Test
    void nothingIsReadForAKeyRangeSinceItsPassHasTheRows() {
        Scan scan = new Scan().missing(0);
        SplitData.Scan partition = (SplitData.Scan) scan.queue.getFirst().work();
        scan.queue.clear();
        scan.queue.add(new Task(0, partition.with(new SplitData.Keys(KeyRange.ALL.part(0, 2))), false, null));
        assertThat(scan.prepare()).isNull();
        assertThat(reads).isEmpty();
    }

    @Test
    void itStopsAmongCachedMorselsAndStartsAgainAtTheNextMiss() {
        Scan scan = new Scan().missing(0);
        IntStream.range(0, 8).forEach(_ -> scan.readAhead.foundCached());
        assertThat(scan.prepare()).isNull();
        assertThat(reads).isEmpty();

        scan.missing(0).readAhead.foundCached();
        assertThat(scan.prepare()).isNotDone();
    }

    @Test
    void aJobThatHasStoppedKeepsNothing() {
        Scan scan = new Scan().missing(0);
        var _ = scan.prepare();
        reads.remove().run();
        scan.readAhead.forgetAll();
        runReads();
        assertThat(budget.usedBytes()).isZero();
        assertThat(scan.readAhead.open(scan.morsel(0)).heldBytes()).isZero();
    }

    @Test
    void aScanJoinsAnotherWhereThatIsAndReadsTheRestLater() {
        Scan first = new Scan().missing(0);
        while (first.order.size() < MORSELS / 2) {
            first.step();
            runReads();
        }
        Scan second = new Scan().missing(0);
        Scan ofOtherColumn = new Scan().missing(1);
        assertThat(second.prepare()).isNotDone();
        runReads();
        finish(second, first, ofOtherColumn);

        assertThat(second.order).endsWith(0, 1, 2, 3, 4, 5);
        assertThat(ofOtherColumn.order).isSorted();
        IntStream.range(MORSELS / 2, MORSELS)
                .forEach(number -> assertThat(second.chunks.get(number)).isSameAs(first.chunks.get(number)));
    }

    @Test
    void aScanThatHasStalledHoldsLittleAndKeepsNoOtherBack() {
        Scan stalled = new Scan().missing(0);
        var _ = stalled.prepare();
        Scan other = new Scan().missing(0);
        while (other.step() || runReads() > 0) {
            assertThat(budget.usedBytes()).isLessThan((MORSELS - 1L) * MORSEL_ROWS * Long.BYTES);
        }
        assertThat(other.order).hasSize(MORSELS);
        finish(stalled);
    }

    @Test
    void everyDiskIsReadAtOnceAndOneThatIsStuckHoldsUpNoOther() {
        disks = 3;
        Scan scan = new Scan().missing(0);
        var _ = scan.prepare();
        List<Runnable> begun = List.copyOf(reads);
        assertThat(begun).hasSize(2 * disks);
        reads.removeAll(List.of(begun.getFirst(), begun.get(disks)));
        while (scan.step() || runReads() > 0) {
            assertThat(scan.order).allMatch(number -> number >= MORSELS / disks);
        }
        assertThat(scan.order).hasSize(MORSELS - MORSELS / disks);
    }

    @Test
    void aTaskWithManyMorselsOnOneDiskLeavesNoOtherIdle() {
        disks = 3;
        Scan scan = new Scan().missing(0);
        scan.queue.clear();
        IntStream.range(0, disks)
                .forEach(disk -> scan.queue.add(
                        Task.of(scan.tasks.subList(disk * MORSELS / disks, (disk + 1) * MORSELS / disks))));
        var _ = scan.prepare();
        opened.clear();
        List.copyOf(reads).forEach(Runnable::run);
        assertThat(opened).containsExactlyInAnyOrder(0L, 1L, 4L, 5L, 8L, 9L);
    }

    private void finish(Scan... scans) {
        boolean hasMoved = true;
        while (hasMoved) {
            hasMoved = Stream.of(scans).filter(Scan::step).count() + runReads() > 0;
        }
        assertThat(scans).allMatch(scan -> scan.order.size() == MORSELS);
        assertThat(budget.usedBytes()).isZero();
    }

    private int runReads() {
        int count = 0;
        for (; !reads.isEmpty(); count++) {
            reads.remove().run();
        }
        return count;
    }
}
