package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.segment.PartitionRuns;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.storage.ingest.FreshPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small commits into many partitions, and the upkeep that follows them, with crashes at each of its steps. */
class FreshUpkeepTest {
    private static final int PARTITIONS = 40;
    private static final int FIRST_ROWS = 400;
    private static final Outcome LOST = new Outcome.NotSaved("the test lost it");

    @TempDir
    Path directory;

    private StorageCluster cluster;
    private Table table;
    private long rows = FIRST_ROWS;

    @BeforeEach
    void loadOnce() {
        cluster = new StorageCluster(directory, 5);
        table = cluster.create("events", PARTITIONS);
        cluster.insert(0, table, 0, FIRST_ROWS);
        assertThat(fresh()).isEmpty();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aSmallCommitIsOneFileOnThreeNodesInOrderOfPartition() {
        holdBack(Command.DealSegments.class);
        commit(1, 1000);

        Segment segment = fresh().getFirst();
        assertThat(cluster.content("events").segmentCount()).isEqualTo(PARTITIONS + 1);
        assertThat(segment.replicas()).hasSize(3);
        assertThat(cluster.read(segment.replicas().getFirst(), segment).stream().map(FreshUpkeepTest::partitionOf))
                .hasSize(1000)
                .isSorted();
        assertThat(cluster.node(0).health().getFirst().isSettled()).isFalse();
    }

    @Test
    void manyAreMergedAndThenDealt() {
        holdBack(Command.DealSegments.class);
        commit(40, 50);
        cluster.catalog.interceptor = (_, _) -> null;
        long arrivals = cluster.content("events").arrivals();

        assertSettlesWithEveryRowInItsPartition();
        // Otherwise upkeep would conflict with a block that drops the table.
        assertThat(cluster.content("events").arrivals()).isEqualTo(arrivals);
    }

    @Test
    void whileCommitsKeepComingTheyAreMergedAndNotDealt() {
        holdBack(Command.DealSegments.class);
        await("fresh segments have been merged", () -> {
            commit(1, 10);
            return fresh().stream().anyMatch(segment -> segment.rows() >= 160);
        });
        for (Segment segment : fresh()) {
            assertThat(cluster.read(segment.replicas().getFirst(), segment).stream()
                            .map(FreshUpkeepTest::partitionOf))
                    .isSorted();
        }
        assertThat(cluster.read("events")).isEqualTo(ids(0, rows));
    }

    /** Its files are on their nodes by then. If the command was saved, the node never hears so. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void aNodeThatCrashesAsItCommitsLosesNoRowAndLeavesNoFile(boolean dealing, boolean saved) {
        Class<?> kind = dealing ? Command.DealSegments.class : Command.MergeSegments.class;
        AtomicInteger victim = new AtomicInteger(-1);
        cluster.catalog.interceptor = (node, command) -> {
            if (kind.isInstance(command) && victim.compareAndSet(-1, node) && saved) {
                cluster.catalog.apply(command).orThrow();
            }
            return node == victim.get() && !isCommit(command) ? new Outcome.Unknown("it has crashed") : null;
        };
        await("a node has crashed", () -> {
            if (!dealing || rows == FIRST_ROWS) {
                try {
                    commit(1, 200);
                } catch (SqlException _) {
                    assertThat(victim.get()).isNotNegative();
                }
            }
            return victim.get() >= 0;
        });
        cluster.stop(victim.get());
        cluster.wipe(victim.get());
        assertThat(cluster.read("events")).isEqualTo(ids(0, rows));

        await("another has stepped in", () -> fresh().isEmpty());
        cluster.catalog.interceptor = (_, _) -> null;
        cluster.start(victim.get());
        assertSettlesWithEveryRowInItsPartition();
    }

    @Test
    void ofTwoNodesThatDealTheSameSegmentsOnlyOneCounts() {
        List<Command> held = new CopyOnWriteArrayList<>();
        cluster.catalog.interceptor = (_, command) -> {
            if (command instanceof Command.DealSegments) {
                held.add(command);
                await("a second node has dealt them too", () -> held.size() >= 2);
            }
            return null;
        };
        commit(1, 500);
        await("both have been heard", () -> held.size() >= 2);
        assertSettlesWithEveryRowInItsPartition();
    }

    @Test
    void aDealDoesNotCountACopyOnANodeThatRestartedMeanwhile() {
        AtomicInteger restarted = new AtomicInteger(-1);
        AtomicBoolean isBack = new AtomicBoolean();
        cluster.catalog.interceptor = (node, command) -> {
            if (command instanceof Command.DealSegments && restarted.compareAndSet(-1, (node + 1) % 5)) {
                await("the holder is back", isBack::get);
                assertThat(cluster.catalog.state().apply(command, 0).outcome()).isInstanceOf(Outcome.Refused.class);
            }
            return null;
        };
        commit(1, 500);
        await("a deal is about to commit", () -> restarted.get() >= 0);
        cluster.stop(restarted.get());
        cluster.wipe(restarted.get());
        cluster.start(restarted.get());
        isBack.set(true);
        assertSettlesWithEveryRowInItsPartition();
    }

    @Test
    void oneThatCannotBeDealtIsStillRepairedAndDrained() {
        holdBack(Command.DealSegments.class);
        commit(1, 500);
        int lost = fresh().getFirst().replicas().getFirst();
        cluster.stop(lost);
        await("it has three copies elsewhere", () -> hasThreeCopiesBut(lost));

        cluster.start(lost);
        int drained = fresh().getFirst().replicas().getFirst();
        cluster.catalog.apply(new Command.Join("127.0.0.1", 5)).orThrow();
        cluster.catalog.apply(new Command.Drain(drained)).orThrow();
        await("it has left the node that is drained", () -> hasThreeCopiesBut(drained));
        assertThat(cluster.read(fresh().getFirst().replicas().getFirst(), fresh().getFirst()))
                .hasSize(500);
    }

    /** A small one is kept in memory, and a large one in a file. */
    @ParameterizedTest
    @CsvSource({"1000", "300000"})
    void anyNodeCanBorrowOneAndGivesItBack(int size) {
        holdBack(Command.DealSegments.class);
        commit(1, size);
        Segment segment = fresh().getFirst();
        int stranger = IntStream.range(0, 5)
                .filter(node -> !segment.replicas().contains(node))
                .findFirst()
                .orElseThrow();
        // A hedged commit may have left it a spare copy, and repair may give it one once a holder has stopped.
        cluster.awaitSwept();
        assertThatThrownBy(() -> cluster.read(stranger, segment)).isInstanceOf(SegmentUnavailableException.class);
        cluster.stop(segment.replicas().getFirst());

        PartitionRuns runs = cluster.node(stranger)
                .borrow(table, segment.id(), segment.checksum(), segment.replicas(), 7)
                .join()
                .runs();
        List<Long> stored = cluster.read(stranger, segment);
        List<Long> ofSeventh = new ArrayList<>();
        runs.forEach(7, (from, to, _) -> ofSeventh.addAll(stored.subList(from, to)));
        assertThat(ofSeventh)
                .isEqualTo(ids(FIRST_ROWS, rows).stream()
                        .filter(id -> partitionOf(id) == 7)
                        .toList());

        cluster.catalog.interceptor = (_, _) -> null;
        await("the copy is gone", () -> {
            // Reading it counts as a use.
            StorageCluster.letBeatsPass(15);
            String[] files =
                    cluster.folder(stranger).resolve("scratch").toFile().list((_, name) -> name.startsWith("borrowed"));
            return (files == null || files.length == 0)
                    && catchThrowable(() -> cluster.read(stranger, segment)) instanceof SegmentUnavailableException;
        });
    }

    @Test
    void aStreamOfCommitsSharesUploadsThatEndWithIt() {
        Set<Long> used = ConcurrentHashMap.newKeySet();
        AtomicBoolean shared = new AtomicBoolean();
        cluster.catalog.interceptor = (_, command) -> {
            if (command instanceof Command.CommitTransaction commit && !used.add(commit.upload())) {
                shared.set(true);
            }
            return null;
        };
        await("two commits have shared an upload", () -> {
            cluster.insert(0, table, rows, ++rows);
            return shared.get();
        });
        assertSettlesWithEveryRowInItsPartition();
        await("no upload is open", () -> cluster.catalog.state().uploads().isEmpty());
    }

    /** Without a stand-in of its own, such a commit would wait for a second. */
    @Test
    void aSmallCommitDoesNotWaitForASilentNode() {
        holdBack(Command.DealSegments.class);
        for (int commit = 0; commit < 10; commit++) {
            cluster.insert(0, table, rows, ++rows);
        }
        int silent = fresh().getLast().replicas().stream()
                .filter(node -> node != 0)
                .findFirst()
                .orElseThrow();
        cluster.setDeaf(silent, true);
        long startNanos = System.nanoTime();
        cluster.insert(0, table, rows, ++rows);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofMillis(950));
        assertThat(fresh().getLast().replicas()).hasSize(3).doesNotContain(silent);
    }

    @Test
    void theFilesOfAnOpenTransactionOutlastThreeDisksInTurn() {
        try (WriteSet changes = cluster.node(0).begin()) {
            Table fewer = cluster.create("fewer", 16);
            changes.write(cluster.content("fewer")).add(StorageCluster.rows(0, 1000));
            changes.stage(_ -> true);
            for (int node : List.of(1, 2, 3, 4)) {
                cluster.stop(node);
                cluster.wipe(node);
                cluster.start(node);
                await(
                        "every file has three copies again",
                        () -> changes.over(cluster.catalog.state()).table(fewer.id()).orElseThrow().segments().stream()
                                .allMatch(segment -> segment.replicas().stream()
                                                .filter(holder -> holds(holder, segment))
                                                .count()
                                        >= 3));
            }
            changes.commit().orThrow();
        }
        assertThat(cluster.read("fewer")).isEqualTo(ids(0, 1000));
    }

    private boolean holds(int node, Segment segment) {
        return cluster.files(node).stream()
                .anyMatch(file -> SegmentStore.named(file).orElseThrow().segment() == segment.id());
    }

    @Test
    void writersWaitLongerTheFurtherUpkeepIsBehind() {
        FreshPolicy policy = new FreshPolicy(1L << 30);
        IntFunction<Duration> pauseWith = millions -> policy.pause(new TableSnapshot(
                table,
                IntStream.range(0, millions)
                        .mapToObj(id -> new Segment(id, 0, Segment.FRESH, 1 << 20, 100, List.of(), List.of(0)))
                        .toList()));
        assertThat(pauseWith.apply(3)).isZero();
        assertThat(pauseWith.apply(4)).isPositive().isLessThan(pauseWith.apply(5));
        assertThat(pauseWith.apply(100)).isEqualTo(Duration.ofSeconds(2));
    }

    @Test
    void aDealHasRoomForFarMoreRowsThanItCouldHoldDecoded() {
        List<ColumnStatistics> tenColumns = Collections.nCopies(10, new ColumnStatistics(0L, 9L, 10_000, 0, 10));
        List<Segment> commits = IntStream.range(0, 200)
                .mapToObj(id -> new Segment(id, 0, Segment.FRESH, 10_000, 160_000, tenColumns, List.of(0)))
                .toList();

        assertThat(new FreshPolicy(40 * commits.getFirst().decodedBytes()).fullDeal(table, commits))
                .isGreaterThan(80);
    }

    private boolean hasThreeCopiesBut(int node) {
        List<Integer> replicas = fresh().getFirst().replicas();
        return replicas.size() == 3 && !replicas.contains(node);
    }

    private void assertSettlesWithEveryRowInItsPartition() {
        cluster.awaitSettled();
        cluster.awaitSwept();
        assertThat(fresh()).isEmpty();
        try (PinnedSnapshot pinned = cluster.node(0).pinSnapshot()) {
            TableSnapshot content = pinned.snapshot().tables().get("events");
            assertThat(cluster.read(content)).isEqualTo(ids(0, rows));
            for (Segment segment : content.segments()) {
                assertThat(cluster.read(segment.replicas().getFirst(), segment))
                        .allMatch(id -> partitionOf(id) == segment.partition());
            }
        }
    }

    private void commit(int commits, int rowsEach) {
        for (int commit = 0; commit < commits; commit++) {
            cluster.insert(commit % 5, table, rows, rows + rowsEach);
            rows += rowsEach;
        }
    }

    private void holdBack(Class<? extends Command> kind) {
        cluster.catalog.interceptor = (_, command) -> kind.isInstance(command) ? LOST : null;
    }

    private List<Segment> fresh() {
        return cluster.content("events").segments(Segment.FRESH);
    }

    private static boolean isCommit(Command command) {
        return command instanceof Command.CommitTransaction;
    }

    private static int partitionOf(long id) {
        return RowHash.partition(RowHash.of(id), PARTITIONS);
    }
}
