package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.letBeatsPass;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Segment;
import dev.tideline.storage.disk.DiskReport.State;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy counts only while its disk works and it can be read. */
class FailingDisksTest {
    private static final int PATIENCE_BEATS = 150;
    private static final Duration PATIENCE = StorageCluster.BEAT.multipliedBy(PATIENCE_BEATS);
    static final StorageOptions OPTIONS = new StorageOptions(64 << 20, 64 << 20, 32, StorageCluster.BEAT, PATIENCE);

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void itsCopiesAreMadeAgainAndItIsUsedOnceItRecovers(DiskFault fault) throws Exception {
        try (StorageCluster cluster = loaded(6, 8)) {
            List<Segment> before = segments(cluster);
            int victim = before.getFirst().replicas().getFirst();
            try (var _ = fault.strike(cluster.folder(victim))) {
                await("three other nodes have each segment", () -> areAllOnThreeBut(cluster, List.of(victim)));
                cluster.awaitSettled();
                assertThat(state(cluster, victim)).isEqualTo(State.FAILED);
                assertThat(cluster.read("t")).isEqualTo(ids(0, 2000));
            }

            await("its copies have come home", () -> held(segments(cluster), victim) == held(before, victim));
            assertThat(state(cluster, victim)).isEqualTo(State.OK);
            cluster.awaitSettled();
            assertThat(cluster.read("t")).isEqualTo(ids(0, 2000));
        }
    }

    @Test
    void aDiskWhoseProbeLingersIsCalledSlowUntilOneIsQuick() throws Exception {
        try (StorageCluster cluster = loaded(5, 1)) {
            await("it is quick", () -> !cluster.catalog.slowDisks.contains(1));
            try (var _ = DiskFault.HUNG.strike(cluster.folder(1))) {
                await("it is slow", () -> cluster.catalog.slowDisks.contains(1));
            }
            await("it is quick again", () -> !cluster.catalog.slowDisks.contains(1));
        }
    }

    @Test
    void aReadOnlyDiskThatHasTheLastCopyIsItsSource() throws Exception {
        try (StorageCluster cluster = loaded(7, 1)) {
            List<Integer> holders = segments(cluster).getFirst().replicas();
            try (var _ = DiskFault.READ_ONLY.strike(cluster.folder(holders.get(0)));
                    var _ = DiskFault.DEAD.strike(cluster.folder(holders.get(1)))) {
                cluster.stop(holders.get(2));

                await("three other nodes have it", () -> areAllOnThreeBut(cluster, holders));
                assertThat(cluster.read("t")).isEqualTo(ids(0, 2000));
            }
        }
    }

    @Test
    void whenEveryDiskTurnsReadOnlyEveryCopyStaysListed() throws Exception {
        try (StorageCluster cluster = loaded(5, 8)) {
            List<AutoCloseable> cures = new ArrayList<>();
            for (int node = 0; node < 5; node++) {
                cures.add(DiskFault.READ_ONLY.strike(cluster.folder(node)));
            }
            await(
                    "all have failed",
                    () -> IntStream.range(0, 5).allMatch(node -> state(cluster, node) == State.FAILED));
            letBeatsPass(PATIENCE_BEATS / 3);

            assertThat(segments(cluster)).allMatch(segment -> segment.replicas().size() >= 2);
            assertThat(cluster.read("t")).isEqualTo(ids(0, 2000));
            assertThat(cluster.fileCount()).isEqualTo(3 * 8);
            assertThat(cluster.node(0).health().getFirst().underReplicated()).isEqualTo(8);

            for (AutoCloseable cure : cures) {
                cure.close();
            }
            cluster.awaitSettled();
            assertThat(areAllOnThreeBut(cluster, List.of())).isTrue();
        }
    }

    @Test
    void whenEveryHoldersDiskIsAwayTheFirstToReturnIsEnough() throws Exception {
        try (StorageCluster cluster = loaded(6, 1)) {
            List<Integer> holders = segments(cluster).getFirst().replicas();
            List<AutoCloseable> cures = new ArrayList<>();
            for (int node : holders) {
                cures.add(DiskFault.DEAD.strike(cluster.folder(node)));
            }
            await(
                    "one record is left",
                    () -> segments(cluster).getFirst().replicas().size() == 1);
            await("all have failed", () -> holders.stream().allMatch(node -> state(cluster, node) == State.FAILED));
            int last = segments(cluster).getFirst().replicas().getFirst();
            int returning = (holders.indexOf(last) + 1) % 3;

            cures.get(returning).close();

            List<Integer> dead = holders.stream()
                    .filter(node -> !node.equals(holders.get(returning)))
                    .toList();
            await("three sound disks have it", () -> areAllOnThreeBut(cluster, dead));
            assertThat(cluster.read("t")).isEqualTo(ids(0, 2000));
        }
    }

    @Test
    void aFileThatNeverOpensIsMadeAgain() throws Exception {
        try (StorageCluster cluster = loaded(5, 8)) {
            Path file = cluster.files(1).getFirst();
            // Not even root may open this for reading.
            DiskFault.link(file, Path.of("/proc/sys/vm/drop_caches"));

            await("it has been replaced", () -> !Files.isSymbolicLink(file));
            assertThat(state(cluster, 1)).isEqualTo(State.OK);
            cluster.awaitSettled();
            assertThat(cluster.read("t")).isEqualTo(ids(0, 2000));
        }
    }

    @Test
    void aFileWhoseReadNeverReturnsIsMadeAgain() throws Exception {
        try (StorageCluster cluster = loaded(5, 8)) {
            Path file = cluster.files(1).getFirst();
            try (var _ = DiskFault.hang(file)) {
                await("it has been replaced", () -> Files.isRegularFile(file));
                assertThat(state(cluster, 1)).isEqualTo(State.OK);
                cluster.awaitSettled();
                assertThat(cluster.read("t")).isEqualTo(ids(0, 2000));
            }
        }
    }

    @Test
    void aFullDiskAndOneThatStallsForAWhileKeepTheirCopies() throws Exception {
        try (StorageCluster cluster = loaded(6, 8)) {
            List<Segment> before = segments(cluster);
            DiskFault.link(cluster.folder(1).resolve("probe"), Path.of("/dev/full"));
            for (int stall = 0; stall < 3; stall++) {
                try (var _ = DiskFault.hang(cluster.folder(2).resolve("probe"))) {
                    await("the stall is noticed", () -> state(cluster, 2) == State.FAILING);
                }
                await("it is over", () -> state(cluster, 2) == State.OK);
            }

            assertThat(state(cluster, 1)).isEqualTo(State.OK);
            assertThat(segments(cluster)).isEqualTo(before);
        }
    }

    private StorageCluster loaded(int nodes, int partitions) {
        StorageCluster cluster = new StorageCluster(directory, nodes, OPTIONS);
        cluster.insert(0, cluster.create("t", partitions), 0, 2000);
        cluster.awaitSettled();
        cluster.awaitSwept();
        await(
                "every disk has been probed",
                () -> IntStream.range(0, nodes)
                        .allMatch(node -> Files.notExists(cluster.folder(node))
                                || Files.exists(cluster.folder(node).resolve("probe"))));
        return cluster;
    }

    private static State state(StorageCluster cluster, int node) {
        return cluster.node(node).disks().getFirst().state();
    }

    private static List<Segment> segments(StorageCluster cluster) {
        return cluster.content("t").segments();
    }

    private static long held(List<Segment> segments, int node) {
        return segments.stream()
                .filter(segment -> segment.replicas().contains(node))
                .count();
    }

    private static boolean areAllOnThreeBut(StorageCluster cluster, List<Integer> unfit) {
        return segments(cluster).stream()
                .allMatch(segment -> segment.replicas().size() == 3
                        && segment.replicas().stream().noneMatch(unfit::contains));
    }
}
