package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.wire.WireWriter;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.management.NotificationEmitter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case runs out of memory in a process of its own, with a heap laid out as a node's is. */
class HeapTest {
    private static Object[] kept;
    private static volatile byte[] garbage;

    @ParameterizedTest
    @CsvSource({
        "Serial, oneHugeArray, 0",
        "Serial, manySmallOnes, 3",
        "Serial, manySmallOnesAlreadyCollected, 3",
        "Parallel, oneHugeArray, 0",
        "Parallel, manySmallOnes, 3",
        "Parallel, manySmallOnesAlreadyCollected, 3"
    })
    void aNodeSurvivesOnlyIfItsOtherThreadsHadRoom(String collector, String greed, int exitCode)
            throws IOException, InterruptedException {
        assertThat(run(collector, greed)).isEqualTo(exitCode);
    }

    /** It exits with 0 only if the greedy work alone was stopped, and without a long run of full collections. */
    @ParameterizedTest
    @CsvSource({
        "Serial, fastLeak",
        "Serial, slowLeak",
        "Parallel, fastLeak",
        "Parallel, slowLeak",
        "Parallel, unwatchedSlowLeak"
    })
    void theGreedyWorkIsStoppedAndItsNeighbourIsNot(String collector, String greed)
            throws IOException, InterruptedException {
        assertThat(run(collector, greed)).isZero();
    }

    /** It exits with 0 only if every scan got its chunk, though the heap has room for few of them at once. */
    @ParameterizedTest
    @CsvSource({"Serial", "Parallel"})
    void scansOfLargeChunksWaitForRoom(String collector) throws IOException, InterruptedException {
        assertThat(run(collector, "manyScans")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"Serial", "Parallel"})
    void aChunkForWhichNoRoomComesIsRefusedAndCanBeReadLater(String collector)
            throws IOException, InterruptedException {
        assertThat(run(collector, "scanWithoutRoom")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"Serial", "Parallel"})
    void aBufferThatKeepsDoublingIsRefusedBeforeAnAllocationFails(String collector)
            throws IOException, InterruptedException {
        assertThat(run(collector, "endlessBuffer")).isZero();
    }

    /** It exits with 0 only if the work was stopped before an allocation failed. */
    @ParameterizedTest
    @CsvSource({
        "Serial, uncheckedCopies",
        "Parallel, uncheckedCopies",
        "Serial, uncheckedSlices",
        "Parallel, uncheckedSlices"
    })
    void aLoopWithNoCheckOfItsOwnIsStoppedWhereItsBuffersGrow(String collector, String greed)
            throws IOException, InterruptedException {
        assertThat(run(collector, greed)).isZero();
    }

    @Test
    void aNodeThatOnlyCollectsGarbageHalts() throws IOException, InterruptedException {
        assertThat(run("Serial", "endlessCollections")).isEqualTo(3);
    }

    /** As on a stuck node, no allocation fails, small objects make each collection long, and megabytes count as free. */
    private static void keepCollectingForMinutes() {
        for (int count = 0; count < 6_000_000; count++) {
            kept = new Object[] {kept};
        }
        for (long until = System.nanoTime() + 180_000_000_000L; System.nanoTime() < until; ) {
            System.gc();
        }
    }

    @Test
    void workThatWasStoppedForAFullHeapCanStillCleanUp() throws IOException, InterruptedException {
        assertThat(run("Serial", "cleanUp")).isZero();
    }

    /** It exits with 0 only if no query was stopped, though together they unpack far more than the heap holds. */
    @ParameterizedTest
    @CsvSource({"Serial, statisticsOfPages", "Parallel, statisticsOfPages", "Serial, statisticsOfSegments"})
    void whatEarlierQueriesUnpackedMakesRoomForLaterOnes(String collector, String greed)
            throws IOException, InterruptedException {
        assertThat(run(collector, greed)).isZero();
    }

    private static void queryEachTableOnce(ObjIntConsumer<TableSnapshot> unpackColumn) {
        List<Column> columns = IntStream.range(0, 100)
                .mapToObj(column -> new Column("c" + column, Type.TEXT, true))
                .toList();
        var statistics = Collections.nCopies(columns.size(), new ColumnStatistics("a", "z", 2, 0, 2));
        List<Segment> segments = IntStream.range(0, 50)
                .mapToObj(partition -> new Segment(partition, 0, partition, 2, 100, statistics, List.of(0, 1, 2)))
                .toList();
        Table table = new Table(1, "t", columns, List.of(0), segments.size());
        List<SegmentPage> pages = new TableSnapshot(table, segments).pageList();
        for (int count = 0; count < 500; count++) {
            TableSnapshot content = TableSnapshot.of(
                    table,
                    pages.stream()
                            .map(page -> SegmentPage.decode(page.encoded()))
                            .toList(),
                    segments.size());
            kept = new Object[] {kept, content};
            Cancellation.run(() -> {}, () -> {
                for (int column = 0; column < columns.size(); column++) {
                    Cancellation.checkBetweenBatches();
                    unpackColumn.accept(content, column);
                }
            });
        }
    }

    /** Deleting a file on another node takes a message, and so may whatever else a budget lets go of. */
    private static void cleanUpAfterBeingStopped() {
        MemoryBudget budget = new MemoryBudget(1 << 20).child();
        List<byte[]> sent = new ArrayList<>();
        budget.remember("file", () -> sent.add(message(100_000)));
        Cancellation.run(() -> {}, () -> {
            assertThatThrownBy(() -> {
                        while (true) {
                            kept = new Object[] {kept, message(100_000)};
                        }
                    })
                    .isInstanceOf(FullHeapException.class);
            sent.add(message(100));
            budget.close();
        });
        assertThat(sent).hasSize(2);
    }

    private static byte[] message(int bytes) {
        WireWriter message = new WireWriter();
        message.writeSizedBytes(new byte[bytes]);
        return message.toBytes();
    }

    @Test
    void aThreadThatCannotBeStartedHaltsNothing() throws IOException, InterruptedException {
        assertThat(run("Serial", "noThread")).isZero();
    }

    /** Raft's timer starts an election's thread, and dies if that is refused. The voter would never stand again. */
    @Test
    void aThreadThatDiesForWantOfAnotherHaltsItsNode() throws IOException, InterruptedException {
        assertThat(run("Serial", "noThreadUncaught")).isEqualTo(3);
    }

    private static void keepWithoutChecking(Supplier<Object> copy) {
        assertThatThrownBy(() -> Cancellation.run(() -> {}, () -> {
                    List<Object> copies = new ArrayList<>();
                    while (true) {
                        copies.add(copy.get());
                    }
                }))
                .isInstanceOf(FullHeapException.class);
    }

    private static void askForAThreadTooMany() {
        Executor refused = Thread.ofPlatform().stackSize(1L << 50)::start;
        OutOfMemoryError refusal = catchThrowableOfType(OutOfMemoryError.class, () -> refused.execute(() -> {}));
        Heap.haltIfOutOfMemory(refusal);
        assertThat(Heap.survive(refusal)).hasMessageContaining("could not start a thread");
        Threads.executeOrRun(refused, () -> garbage = new byte[1]);
        assertThat(garbage).hasSize(1);
    }

    private static int run(String collector, String greed) throws IOException, InterruptedException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xms240m",
                        "-Xmx240m",
                        "-Xmn60m",
                        "-XX:SurvivorRatio=4",
                        "-XX:SoftRefLRUPolicyMSPerMB=100000000",
                        "-XX:ActiveProcessorCount=2",
                        "-XX:+Use" + collector + "GC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        HeapTest.class.getName(),
                        greed)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }

    private static void leakBesideANeighbour(int garbagePerLeak) throws InterruptedException {
        Thread neighbour = Thread.ofPlatform()
                .daemon()
                .start(() -> Cancellation.run(() -> {}, () -> {
                    while (true) {
                        Cancellation.checkBetweenBatches();
                        garbage = new byte[10_000];
                        LockSupport.parkNanos(100_000);
                    }
                }));
        try {
            Cancellation.run(() -> {}, () -> {
                for (int count = 0; ; count++) {
                    Cancellation.check();
                    garbage = new byte[1000];
                    // The first 170 MB come at once.
                    kept = count < 170_000 || count % (garbagePerLeak + 1) == 0 ? new Object[] {kept, garbage} : kept;
                }
            });
        } catch (SqlException _) {
            kept = null;
        }
        Cancellation.run(() -> {}, Cancellation::check);
        long fullCollections = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().contains("MarkSweep"))
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
        System.err.println(fullCollections + " full collections");
        System.exit(!neighbour.join(Duration.ofMillis(100)) && fullCollections < 80 ? 0 : 1);
    }

    /** One chunk of 12 MB, which hardly compresses. */
    private static EncodedSegment longTexts() {
        List<Type> types = List.of(Type.TEXT);
        Random random = new Random(1);
        List<List<String>> rows = IntStream.range(0, 12_000)
                .mapToObj(_ -> List.of(new String(random.ints(1000, 1, 128).toArray(), 0, 1000)))
                .toList();
        return SegmentWriter.encode(types, List.of(Batch.ofRows(types, rows)));
    }

    private static void scan(EncodedSegment segment) {
        Cancellation.run(
                () -> {},
                () -> SegmentReader.of(segment.bytes(), segment.checksum()).chunk(0, 0));
    }

    private static void fillUntilFree(long megabytes) {
        System.gc();
        for (long left = Runtime.getRuntime().freeMemory() - (megabytes << 20); left > 0; left -= 100_000) {
            kept = new Object[] {kept, new byte[100_000]};
        }
    }

    private static void scanAllAtOnce() {
        EncodedSegment segment = longTexts();
        fillUntilFree(70);
        Phaser start = new Phaser(16);
        Runnable scanner = () -> {
            start.arriveAndAwaitAdvance();
            scan(segment);
        };
        Executor threads = task -> Thread.ofPlatform().daemon().start(task);
        Stream.generate(() -> CompletableFuture.runAsync(scanner, threads))
                .limit(start.getRegisteredParties())
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static void scanWithoutRoom() {
        EncodedSegment segment = longTexts();
        fillUntilFree(20);
        // Work that cannot be paused is refused too.
        assertThatThrownBy(SegmentReader.of(segment.bytes(), segment.checksum())::readAll)
                .isInstanceOf(SqlException.class);
        kept = null;
        scan(segment);
    }

    private static void writeEndlessly() {
        WireWriter out = new WireWriter();
        assertThatThrownBy(() -> Cancellation.run(() -> {}, () -> {
                    while (true) {
                        out.writeFixed(0);
                    }
                }))
                .isInstanceOf(SqlException.class);
    }

    public static void main(String[] arguments) throws InterruptedException {
        Heap.guard();
        switch (arguments[0]) {
            case "manyScans" -> scanAllAtOnce();
            case "scanWithoutRoom" -> scanWithoutRoom();
            case "endlessBuffer" -> writeEndlessly();
            case "uncheckedCopies" ->
                keepWithoutChecking(() -> {
                    WireWriter page = new WireWriter();
                    page.writeSizedBytes(new byte[200_000]);
                    return page.toBytes();
                });
            case "uncheckedSlices" -> {
                Batch rows = new Batch(10_000, List.of(new LongVector(new long[10_000], null, 10_000)));
                keepWithoutChecking(() -> Batches.slice(rows, 1, 9000));
            }
            case "statisticsOfPages" ->
                queryEachTableOnce((table, column) -> table.pages().forEach(page -> page.statistics(column)));
            case "statisticsOfSegments" ->
                queryEachTableOnce((table, column) ->
                        table.segments().forEach(segment -> segment.statistics().get(column)));
            case "endlessCollections" -> keepCollectingForMinutes();
            case "cleanUp" -> cleanUpAfterBeingStopped();
            case "noThread" -> askForAThreadTooMany();
            case "noThreadUncaught" ->
                Thread.ofPlatform()
                        .start(() -> Thread.ofPlatform().stackSize(1L << 50).start(() -> {}))
                        .join();
            default -> beGreedy(arguments[0]);
        }
    }

    private static void beGreedy(String greed) throws InterruptedException {
        if (greed.startsWith("unwatched")) {
            // As on a busy machine, where the thread that hears of collections gets no processor.
            ManagementFactory.getGarbageCollectorMXBeans()
                    .forEach(collector -> ((NotificationEmitter) collector)
                            .addNotificationListener((_, _) -> new Semaphore(0).acquireUninterruptibly(), null, null));
        }
        if (greed.endsWith("Leak")) {
            leakBesideANeighbour(greed.equals("fastLeak") ? 0 : 30);
        }
        int bytes = greed.equals("oneHugeArray") ? 1 << 30 : 1000;
        // The first error of a node's life loads classes, for which a full heap would have no room.
        Heap.survive(new OutOfMemoryError());
        try {
            while (true) {
                kept = new Object[] {kept, new byte[bytes]};
            }
        } catch (OutOfMemoryError failure) {
            // As when a query's stack unwinds: what it held is garbage now, but has yet to be collected.
            kept = null;
            if (greed.endsWith("AlreadyCollected")) {
                // As when another thread allocates first.
                garbage = new byte[1 << 20];
            }
            Heap.survive(failure);
        }
    }
}
