package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.flipAByte;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.letBeatsPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.placement.Placement;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealingTest {
    @TempDir
    Path directory;

    private StorageCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aWipedNodeIsStruckOffBeforeItServesAndThenRefilled() {
        loadAndSettle(5);
        int held = cluster.files(2).size();
        cluster.stop(2);
        cluster.wipe(2);
        cluster.catalog.interceptor = (node, _) -> node == 2 ? null : new Outcome.NotSaved("repair is held back");
        cluster.start(2);
        cluster.node(2).reconcile();
        assertThat(segments()).noneMatch(segment -> segment.replicas().contains(2));

        cluster.catalog.interceptor = (_, _) -> null;
        assertHealed();
        assertThat(cluster.files(2)).hasSize(held);
    }

    @Test
    void theScrubFindsFlippedBytesThatNoQueryReads() throws IOException {
        loadAndSettle(5);
        Path file = cluster.files(1).getFirst();
        byte[] sound = Files.readAllBytes(file);
        flipAByte(file);

        await("the file is restored", () -> Arrays.equals(sound, bytesOf(file)));
        assertHealed();
    }

    @Test
    void aReadFindsDamageAtOnce() throws IOException {
        cluster = new StorageCluster(directory, 5, new StorageOptions(1 << 20, 1 << 20, Duration.ofHours(1)));
        cluster.insert(0, cluster.create("t", 1), 0, 1000);
        Segment segment = segments().getFirst();
        int victim = segment.replicas().getFirst();
        flipAByte(cluster.files(victim).getFirst());

        assertThatExceptionOfType(SegmentUnavailableException.class).isThrownBy(() -> cluster.read(victim, segment));
        cluster.node(victim).reconcile();
        assertThat(segments().getFirst().replicas()).hasSize(2).doesNotContain(victim);
    }

    @Test
    void twoNodesLostForGoodAreReplacedAndThenTwoMoreMayGo() {
        loadAndSettle(7);
        cluster.stop(5);
        cluster.stop(6);
        assertHealed();

        cluster.stop(0);
        cluster.stop(1);
        assertHealed();
    }

    @Test
    void repairsThatFallToANodeWhichCannotDoThemAreTakenOver() {
        loadAndSettle(5);
        cluster.catalog.interceptor = (node, _) -> node == 1 ? new Outcome.NotSaved("it has no descriptors") : null;
        cluster.stop(2);

        await(
                "every segment is on three running nodes",
                () -> segments().stream()
                        .allMatch(segment -> segment.replicas().stream()
                                        .filter(node -> node != 2)
                                        .count()
                                >= 3));
    }

    @Test
    void aNodeStartsThoughAReadOfItsDiskNeverReturns() throws Exception {
        cluster = new StorageCluster(directory, 5, new StorageOptions(1 << 20, 1 << 20, Duration.ofHours(1)));
        cluster.insert(0, cluster.create("t", 1), 0, 1000);
        int victim = segments().getFirst().replicas().getFirst();
        cluster.stop(victim);
        Path pipe = cluster.files(victim).getFirst();
        Files.delete(pipe);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        cluster.start(victim);
        try {
            CompletableFuture.runAsync(cluster.node(victim)::reconcile).get(40, TimeUnit.SECONDS);
            assertThat(segments().getFirst().replicas())
                    .as("nothing says that it is damaged")
                    .contains(victim);
        } finally {
            // Whoever is waiting to open it goes on once it has a writer.
            try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                Files.delete(pipe);
            }
        }
    }

    @Test
    void aBriefAbsenceMovesNothing() {
        cluster = new StorageCluster(directory, 5, new StorageOptions(1 << 20, 1 << 20, Duration.ofMillis(200)));
        cluster.insert(0, cluster.create("t", 20), 0, 2000);
        cluster.awaitSettled();
        List<Segment> before = segments();
        cluster.stop(4);
        letBeatsPass(50);
        cluster.start(4);
        cluster.awaitSettled();

        assertThat(segments()).isEqualTo(before);
    }

    @Test
    void standInCopiesDriftHome() {
        cluster = new StorageCluster(directory, 6);
        Table table = cluster.create("t", 20);
        cluster.stop(1);
        cluster.stop(2);
        cluster.insert(0, table, 0, 2000);
        cluster.start(1);
        cluster.start(2);

        assertHealed();
        assertThat(segments())
                .allSatisfy(segment -> assertThat(segment.replicas())
                        .containsExactlyInAnyOrderElementsOf(Placement.of(20, 6).home(segment.partition(), 0)));
    }

    @Test
    void whenEveryDiskSeemsEmptyOneRecordStaysAndAnyReturningCopyIsTakenBack() throws IOException {
        cluster = new StorageCluster(directory, 5);
        cluster.insert(0, cluster.create("t", 1), 0, 2000);
        cluster.awaitSettled();
        cluster.awaitSwept();
        List<Integer> holders = segments().getFirst().replicas();
        cluster.catalog.interceptor = (node, _) -> new Outcome.NotSaved("all three go at once");
        holders.forEach(cluster::stop);
        for (int node : holders) {
            Files.move(cluster.folder(node), directory.resolve("unmounted-" + node));
        }
        holders.forEach(cluster::start);
        cluster.catalog.interceptor = (_, _) -> null;
        holders.forEach(node -> cluster.node(node).reconcile());
        assertThat(segments().getFirst().replicas()).hasSize(1);

        int struckOff = holders.stream()
                .filter(node -> !segments().getFirst().replicas().contains(node))
                .findFirst()
                .orElseThrow();
        cluster.stop(struckOff);
        Files.move(directory.resolve("unmounted-" + struckOff), cluster.folder(struckOff));
        cluster.start(struckOff);
        assertHealed();
    }

    @Test
    void aPartitionThatGrowsFarBeyondANodesShareIsSpreadOverMoreNodes() {
        cluster = new StorageCluster(directory, 6);
        Table table = cluster.create("t", 1);
        for (int slice = 0; slice < 2; slice++) {
            cluster.insert(slice, table, slice * 1_000_000L, (slice + 1) * 1_000_000L);
        }
        cluster.awaitSettled();

        assertThat(segments().stream().flatMap(segment -> segment.replicas().stream()))
                .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
    }

    private void loadAndSettle(int nodes) {
        cluster = new StorageCluster(directory, nodes);
        cluster.insert(0, cluster.create("t", 20), 0, 2000);
        assertHealed();
    }

    private void assertHealed() {
        await("disks are whole and the table has settled", () -> {
            cluster.awaitSettled();
            return cluster.catalog.up.stream()
                    .allMatch(node -> cluster.files(node).size()
                            == segments().stream()
                                    .filter(segment -> segment.replicas().contains(node))
                                    .count());
        });
        assertThat(cluster.read("t")).isEqualTo(ids(0, 2000));
        assertThat(segments())
                .allSatisfy(segment -> assertThat(segment.replicas()).hasSize(3).isSubsetOf(cluster.catalog.up));
    }

    private List<Segment> segments() {
        return cluster.content("t").segments();
    }

    private static byte[] bytesOf(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException _) {
            return new byte[0];
        }
    }
}
