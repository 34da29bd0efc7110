package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.letBeatsPass;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.disk.SegmentStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table of one segment is dropped while a snapshot of it is pinned, on a node that holds no copy. */
class RetiredFilesTest {
    private static final int NODES = 9;

    @TempDir
    Path directory;

    private StorageCluster cluster;
    private Table table;
    private Segment segment;
    private int gateway;
    private PinnedSnapshot snapshot;

    @BeforeEach
    void dropAPinnedTable() {
        cluster = new StorageCluster(directory, NODES);
        // Nodes are given up only while most voters are in sight.
        for (int node = 5; node < NODES; node++) {
            cluster.catalog.apply(
                    new Command.ChangeVoter(cluster.catalog.state().voters(), node, true));
        }
        table = cluster.create("t", 1);
        cluster.insert(0, table, 0, 100);
        cluster.awaitSettled();
        cluster.awaitSwept();
        segment = cluster.content("t").segments().getFirst();
        gateway = bystander();
        snapshot = cluster.node(gateway).pinSnapshot();
        cluster.catalog.apply(new Command.DropTable(List.of("t"), false, false)).orThrow();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theFileOutlastsAllItsHoldersAndGoesWithTheSnapshot() {
        loseTheHoldersInTurn();
        await("the gateway has been sent it", () -> {
            cluster.node(gateway).recall(segment.id(), segment.checksum());
            return holders().contains(gateway);
        });
        letBeatsPass(10);
        assertThat(cluster.read(gateway, segment)).isEqualTo(ids(0, 100));

        segment.replicas().forEach(cluster::start);
        snapshot.close();
        await("every copy is deleted", () -> cluster.fileCount() == 0);
    }

    @Test
    void itCanBeBorrowedThoughItsFirstHoldersAreLost() {
        loseTheHoldersInTurn();
        int borrower = cluster.catalog.up.stream()
                .filter(node -> !holders().contains(node))
                .findAny()
                .orElseThrow();
        await(
                "it is borrowed",
                () -> cluster.node(borrower)
                        .borrow(table, segment.id(), segment.checksum(), segment.replicas(), 0)
                        .handle((_, failure) -> failure == null)
                        .join());
    }

    @Test
    void aHolderThatHasForgottenTheOthersRepairsItToo() {
        restartTheHoldersWithOneCopyAndAwaitThree();
    }

    private void restartTheHoldersWithOneCopyAndAwaitThree() {
        segment.replicas().forEach(cluster::stop);
        segment.replicas().subList(0, 2).forEach(cluster::wipe);
        segment.replicas().forEach(cluster::start);
        awaitThreeCopies();
    }

    @Test
    void aHolderReplacesACopyThatItHasLost() throws IOException {
        int holder = segment.replicas().getFirst();
        Files.delete(file(holder));
        cluster.node(holder).findMissingFiles();
        awaitThreeCopies();
    }

    /** Else a repair would put off the erasure of its rows. */
    @Test
    void aSnapshotFromAfterTheDropKeepsNoNewCopy() {
        letBeatsPass(50);
        try (PinnedSnapshot _ = cluster.node(gateway).pinSnapshot()) {
            int holder = segment.replicas().getFirst();
            cluster.stop(holder);
            awaitThreeCopies();
            cluster.wipe(holder);
            cluster.start(holder);
            snapshot.close();
            await("every copy is deleted", () -> cluster.fileCount() == 0);
        }
    }

    @Test
    void aHolderThatWasDownDoesNotSpreadWhatWasErasedMeanwhile() {
        eraseWhileAHolderIsAway(cluster::stop, cluster::start);
    }

    @Test
    void norDoesOneThatWasCutOff() {
        eraseWhileAHolderIsAway(
                node -> {
                    cluster.catalog.lagging.add(node);
                    cluster.catalog.up.remove(node);
                },
                node -> {
                    cluster.catalog.lagging.remove(node);
                    cluster.catalog.up.add(node);
                    // Which makes it doubt the other copies.
                    int other = segment.replicas().getLast();
                    cluster.stop(other);
                    letBeatsPass(10);
                    cluster.start(other);
                });
    }

    @Test
    void aRestartedHolderStillRepairsWhenTheOthersHaveRunForLong() {
        cluster.eraseWithinThirtySeconds();
        letBeatsPass(800);
        segment = newSegment("recent");
        try (PinnedSnapshot _ = cluster.node(bystander()).pinSnapshot()) {
            cluster.catalog
                    .apply(new Command.DropTable(List.of("recent"), false, false))
                    .orThrow();
            letBeatsPass(50);
            restartTheHoldersWithOneCopyAndAwaitThree();
        }
    }

    private void eraseWhileAHolderIsAway(IntConsumer leave, IntConsumer comeBack) {
        snapshot.close();
        cluster.eraseWithinThirtySeconds();
        segment = newSegment("secret");
        int away = segment.replicas().getFirst();
        leave.accept(away);
        cluster.catalog
                .apply(new Command.DropTable(List.of("secret"), false, false))
                .orThrow();
        letBeatsPass(850);
        await("the others have erased it", () -> holders().isEmpty());
        try (PinnedSnapshot _ = cluster.node(bystander()).pinSnapshot()) {
            cluster.catalog.letTimePass(Duration.ofSeconds(1));
            comeBack.accept(away);
            letBeatsPass(150);
            assertThat(holders()).isSubsetOf(away);
        }
        await("it has erased its own", () -> holders().isEmpty());
    }

    private Segment newSegment(String name) {
        cluster.insert(0, cluster.create(name, 1), 0, 100);
        cluster.awaitSettled();
        letBeatsPass(25);
        return cluster.content(name).segments().getFirst();
    }

    private int bystander() {
        return IntStream.range(0, NODES)
                .filter(node -> !segment.replicas().contains(node))
                .findFirst()
                .orElseThrow();
    }

    private void loseTheHoldersInTurn() {
        for (int holder : segment.replicas()) {
            cluster.stop(holder);
            awaitThreeCopies();
        }
    }

    private void awaitThreeCopies() {
        await("three running nodes hold it", () -> holders().size() >= 3);
    }

    private List<Integer> holders() {
        return cluster.catalog.up.stream()
                .filter(node -> Files.exists(file(node)))
                .toList();
    }

    private Path file(int node) {
        return cluster.folder(node).resolve("segments", SegmentStore.fileName(segment.id(), segment.checksum()));
    }
}
