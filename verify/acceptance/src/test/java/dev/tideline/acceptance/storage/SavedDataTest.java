package dev.tideline.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Promise 3, with real processes: what was acknowledged stays, and the cluster restores its copies unaided. */
class SavedDataTest {
    @Test
    void killingEveryNodeUnderLoadLosesNothingAndRepeatingTheLoadsDoublesNothing() throws Exception {
        try (TestCluster cluster = TestCluster.start(5);
                ExecutorService clients = Executors.newCachedThreadPool()) {
            Parcels parcels = new Parcels(cluster);
            AtomicInteger begun = new AtomicInteger();
            Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
            List<Future<?>> loaders = new ArrayList<>();
            for (int node : cluster.local().nodes()) {
                loaders.add(clients.submit(() -> {
                    while (true) {
                        int slice = begun.getAndIncrement();
                        parcels.load(node, slice);
                        acknowledged.add(slice);
                    }
                }));
            }
            try {
                parcels.await("40 loads are acknowledged", () -> acknowledged.size() >= 40);
                assertThat(loaders).noneMatch(Future::isDone);
            } finally {
                cluster.kill(0, 1, 2, 3, 4);
            }
            parcels.await("the loaders have stopped", () -> loaders.stream().allMatch(Future::isDone));
            cluster.restart();
            assertThat(parcels.slices(2)).containsAll(acknowledged);

            for (int slice = 0; slice < begun.get(); slice++) {
                parcels.load(slice % 5, slice);
            }
            assertThat(parcels.slices(3)).hasSize(begun.get());

            parcels.awaitSettled(0);
            assertThat(cluster.query(0, "SELECT DISTINCT segment FROM system.replicas"))
                    .hasSizeBetween(24, 3 * 24);
            assertThat(parcels.slices(4)).hasSize(begun.get());
            cluster.execute(1, "DROP TABLE parcels");
            parcels.awaitSwept(1, 0, 1, 2, 3, 4);
        }
    }

    @Test
    void twoNodesLostForGoodStopNeitherReadsNorWritesAndTheirCopiesAreMadeAgain() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            Parcels parcels = new Parcels(cluster);
            parcels.load(0, 0);
            // Compaction alone would restore the copies of a table that is written to again.
            cluster.execute(
                    0,
                    "CREATE TABLE cold (id BIGINT) PARTITION BY HASH (id) PARTITIONS 24",
                    "INSERT INTO cold SELECT id FROM parcels");
            cluster.kill(0, 3);
            cluster.wipe(0);
            cluster.wipe(3);

            assertThat(parcels.slices(1)).containsExactly(0);
            parcels.load(2, 1);
            assertThat(parcels.slices(4)).containsExactly(0, 1);

            parcels.awaitSettled(1);
            assertThat(cluster.query(1, "SELECT DISTINCT count(*), sum(node) FROM system.replicas GROUP BY segment"))
                    .containsExactly("3|7");
            assertThat(cluster.query(2, "SELECT count(*) FROM cold")).containsExactly("" + Parcels.SLICE_ROWS);
            assertThat(parcels.slices(2)).containsExactly(0, 1);
        }
    }

    @Test
    void everyDiskMayBeReplacedInTurn() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            Parcels parcels = new Parcels(cluster);
            parcels.load(0, 0);
            for (int node : cluster.local().nodes()) {
                cluster.kill(node);
                cluster.wipe(node);
                cluster.restart(node);
                assertThat(parcels.listed(node, node))
                        .as("copies listed on the new disk")
                        .isLessThanOrEqualTo(parcels.files(node).size());
                assertThat(parcels.slices(node)).containsExactly(0);
                parcels.awaitSettled(node);
            }
            cluster.kill(1, 2);
            assertThat(parcels.slices(0)).containsExactly(0);
        }
    }

    @Test
    void flippedBytesOnTwoNodesChangeNoAnswerAndAreRepaired() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            Parcels parcels = new Parcels(cluster);
            parcels.load(0, 0);
            parcels.awaitSettled(0);
            parcels.awaitSwept(0, 1, 2);
            List<Path> victims = new ArrayList<>(parcels.files(1));
            victims.addAll(parcels.files(2));
            List<byte[]> sound = new ArrayList<>();
            for (Path file : victims) {
                sound.add(flipAByte(file, sound.size() * 97));
            }

            assertThat(parcels.slices(1)).containsExactly(0);
            for (int i = 0; i < victims.size(); i++) {
                Path file = victims.get(i);
                byte[] original = sound.get(i);
                parcels.await(
                        file + " is restored",
                        () -> Files.exists(file) && Arrays.equals(original, Files.readAllBytes(file)));
            }
            parcels.awaitSettled(0);
            cluster.kill(3, 4);
            assertThat(parcels.slices(0)).containsExactly(0);
        }
    }

    @Test
    void writesGoRoundTwoPausedNodesAndTheirCopiesComeHomeAfterwards() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            Parcels parcels = new Parcels(cluster);
            cluster.pause(3, 4);
            parcels.load(0, 0);
            assertThat(cluster.query(1, "SELECT DISTINCT node FROM system.replicas"))
                    .containsExactlyInAnyOrder("0", "1", "2");

            cluster.resume(3, 4);
            parcels.await("both hold copies", () -> parcels.listed(0, 3) > 0 && parcels.listed(0, 4) > 0);
            parcels.awaitSettled(0);
            parcels.awaitSwept(0, 0, 1, 2, 3, 4);
            assertThat(parcels.slices(3)).containsExactly(0);
        }
    }

    /** Returns the file's content from before. */
    private static byte[] flipAByte(Path file, int position) throws IOException {
        byte[] sound = Files.readAllBytes(file);
        byte[] damaged = sound.clone();
        damaged[position % damaged.length] ^= 0x10;
        Files.write(file, damaged);
        return sound;
    }
}
