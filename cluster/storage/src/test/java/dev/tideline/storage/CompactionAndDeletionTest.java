package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.letBeatsPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.upkeep.Sweeper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionAndDeletionTest {
    @TempDir
    Path directory;

    private StorageCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void manySlicesSettleIntoFewSegmentsInArrivalOrder() {
        cluster = new StorageCluster(directory, 5);
        Table table = cluster.create("t", 8);
        for (int slice = 0; slice < 100; slice++) {
            cluster.insert(slice % 5, table, slice * 80, slice * 80 + 80);
        }
        cluster.awaitSettled();
        cluster.awaitSwept();

        assertThat(cluster.read("t")).isEqualTo(ids(0, 8000));
        for (int partition = 0; partition < 8; partition++) {
            int wanted = partition;
            List<Segment> segments = cluster.content("t").segments().stream()
                    .filter(segment -> segment.partition() == wanted)
                    .toList();
            assertThat(segments).hasSizeBetween(1, 3);
            assertThat(segments.stream()
                            .flatMap(segment -> cluster.read(segment.replicas().getFirst(), segment).stream())
                            .toList())
                    .isSorted();
        }
    }

    @Test
    void aPinnedSnapshotOutlivesCompactionAndDrop() {
        cluster = new StorageCluster(directory, 5);
        Table table = cluster.create("t", 4);
        cluster.insert(0, table, 0, 100);
        PinnedSnapshot pinned = cluster.node(3).pinSnapshot();
        cluster.insert(1, table, 100, 200);
        cluster.awaitSettled();
        assertThat(cluster.content("t").segments()).hasSize(4);
        cluster.catalog.apply(new Command.DropTable("t"));
        letBeatsPass(30);

        assertThat(cluster.read(pinned.snapshot().tables().get("t"))).isEqualTo(ids(0, 100));
        pinned.close();
        await("the files are deleted", () -> cluster.fileCount() == 0);
    }

    @Test
    void aGatewayThatDoesNotAnswerMayHoldAnyPin() {
        cluster = new StorageCluster(directory, 5);
        cluster.insert(0, cluster.create("t", 4), 0, 100);
        cluster.awaitSettled();
        cluster.awaitSwept();
        cluster.setDeaf(4, true);
        cluster.catalog.apply(new Command.DropTable("t"));
        letBeatsPass(150);
        assertThat(cluster.fileCount()).isEqualTo(12);

        cluster.setDeaf(4, false);
        await("the files are deleted", () -> cluster.fileCount() == 0);
    }

    @Test
    void aDeadNodeDoesNotBlockDeletionForEver() {
        cluster = new StorageCluster(directory, 5, new StorageOptions(1 << 20, 1 << 20, Duration.ofMillis(2)));
        cluster.stop(4);
        cluster.insert(0, cluster.create("t", 4), 0, 100);
        cluster.catalog.apply(new Command.DropTable("t"));

        await("the files are deleted", () -> cluster.fileCount() == 0);
    }

    @Test
    void aGatewayKeepsItsSnapshotHoweverLongItIsPausedUnlessTheDisksNeedTheRoom() throws IOException {
        cluster = new StorageCluster(directory, 5, new StorageOptions(1 << 20, 1 << 20, Duration.ofMillis(2)));
        cluster.insert(0, cluster.create("t", 4), 0, 100);
        cluster.awaitSettled();
        cluster.awaitSwept();
        List<Path> files = IntStream.range(0, 4)
                .boxed()
                .flatMap(node -> cluster.files(node).stream())
                .toList();
        try (PinnedSnapshot _ = cluster.node(4).pinSnapshot()) {
            cluster.catalog.apply(new Command.DropTable("t"));
            cluster.setDeaf(4, true);
            cluster.catalog.up.remove(4);

            // A file that seems to be as large as the disk. When it goes, the gateway has been given up.
            Path large =
                    files.stream().max(Comparator.comparing(Path::getFileName)).orElseThrow();
            cluster.keepHugeUntilDeleted(large);
            letBeatsPass(25);
            assertThat(files).filteredOn(Files::notExists).containsExactly(large);

            cluster.stop(4);
            await("its process is known to be gone", () -> files.stream().allMatch(Files::notExists));
        }
    }

    /** Small writes leave millions of merged files in days, which take no room to speak of, but memory and inodes. */
    @Test
    void onlySoManyFilesAreKeptForAMachineThatStaysSilent() throws IOException {
        cluster = new StorageCluster(directory, 5, new StorageOptions(1 << 20, 1 << 20, Duration.ofMillis(2)));
        cluster.stop(3);
        Path folder = Files.createDirectories(cluster.folder(3).resolve("segments"));
        for (int file = 0; file < Sweeper.MOST_SILENT_FILES + 10; file++) {
            Files.createFile(folder.resolve("%016x-%016x.segment".formatted(Upload.segmentId(1, file), 0)));
        }
        cluster.setDeaf(4, true);
        cluster.catalog.up.remove(4);
        cluster.start(3);

        await("the newest files are deleted", () -> cluster.files(3).size() == Sweeper.MOST_SILENT_FILES);
    }

    @Test
    void filesWaitForACommitThatIsLateAndForNodesThatHaveNotHeardOfIt() {
        cluster = new StorageCluster(directory, 5);
        Table table = cluster.create("t", 10);
        letBeatsPass(5);
        cluster.catalog.lagging.addAll(List.of(3, 4));
        cluster.catalog.interceptor = (_, command) -> {
            if (command instanceof Command.CommitTransaction) {
                letBeatsPass(30);
            }
            return null;
        };
        cluster.insert(0, table, 0, 500);
        letBeatsPass(30);

        assertThat(cluster.read("t")).isEqualTo(ids(0, 500));
    }

    @Test
    void anAbandonedUploadIsAbortedBeforeItsFilesGoSoItsCommitCannotLandLater() {
        cluster = new StorageCluster(directory, 5);
        Table table = cluster.create("t", 4);
        AtomicReference<Command> delayed = new AtomicReference<>();
        cluster.catalog.interceptor = (_, command) -> {
            if (command instanceof Command.CommitTransaction) {
                delayed.set(command);
            }
            return command instanceof Command.BeginUpload ? null : new Outcome.Unknown("the gateway is dying");
        };
        assertThatExceptionOfType(SqlException.class).isThrownBy(() -> cluster.insert(0, table, 0, 100));
        cluster.stop(0);
        letBeatsPass(20);
        assertThat(cluster.fileCount()).isGreaterThanOrEqualTo(12);

        cluster.catalog.interceptor = (_, _) -> null;
        cluster.start(0);
        await("the files are deleted", () -> cluster.fileCount() == 0);
        assertThat(cluster.catalog.apply(delayed.get())).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void everySnapshotIsWholeWhileWritesCompactionAndDeletionRace() {
        cluster = new StorageCluster(directory, 5, new StorageOptions(1 << 20, 1 << 20, Duration.ofMillis(2)));
        Table table = cluster.create("t", 3);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int slice = 0; slice < 200; slice++) {
                cluster.insert(slice % 5, table, slice * 10, slice * 10 + 10);
            }
        });
        for (int gateway = 0; !writer.isDone(); gateway = (gateway + 1) % 5) {
            try (PinnedSnapshot pinned = cluster.node(gateway).pinSnapshot()) {
                letBeatsPass(2);
                List<Long> ids = cluster.read(pinned.snapshot().tables().get("t"));
                assertThat(ids).isEqualTo(ids(0, ids.size() / 10 * 10));
            }
        }
        writer.join();
        assertThat(cluster.read("t")).isEqualTo(ids(0, 2000));
    }
}
