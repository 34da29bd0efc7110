package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.letBeatsPass;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sweeper deletes nothing that may be the only copy of saved rows. */
class LastCopiesTest {
    private static final List<Integer> NODES = IntStream.range(0, 6).boxed().toList();

    @TempDir
    Path directory;

    private StorageCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void disksOnTheWrongNodesKeepTheirFilesWhileTheCatalogTakesNoWrites() throws IOException {
        cluster = new StorageCluster(directory, NODES.size());
        cluster.insert(0, cluster.create("t", 1), 0, 100);
        cluster.awaitSettled();
        cluster.awaitSwept();
        List<Integer> holders = cluster.content("t").segments().getFirst().replicas();
        List<Integer> others =
                NODES.stream().filter(node -> !holders.contains(node)).toList();

        cluster.catalog.interceptor = (_, _) -> new Outcome.NotSaved("the voters' disks are full");
        NODES.forEach(cluster::stop);
        endUploads();
        for (int i = 0; i < holders.size(); i++) {
            Path holder = cluster.folder(holders.get(i));
            Files.createDirectories(cluster.folder(others.get(i)));
            Files.move(cluster.folder(others.get(i)), directory.resolve("empty-" + i));
            Files.move(holder, cluster.folder(others.get(i)));
        }
        NODES.forEach(cluster::start);
        letBeatsPass(100);
        assertThat(cluster.fileCount()).isEqualTo(3);

        cluster.catalog.interceptor = (_, _) -> null;
        await(
                "the listed copies are there",
                () -> cluster.content("t").segments().getFirst().replicas().stream()
                        .allMatch(node -> cluster.files(node).size() == 1));
    }

    @Test
    void whenTheCatalogGoesBackMergedFilesAreKeptAndTheirPartsMadeAgain() {
        cluster = new StorageCluster(directory, NODES.size());
        Table table = cluster.create("t", 2);
        cluster.catalog.interceptor =
                (_, command) -> command instanceof Command.MergeSegments ? new Outcome.NotSaved("not yet") : null;
        for (int write = 0; write < 3; write++) {
            cluster.insert(write, table, write * 100, write * 100 + 100);
        }
        CatalogState beforeMerging = cluster.catalog.state();
        cluster.insert(0, table, 300, 400);
        cluster.catalog.interceptor = (_, _) -> null;
        await("the parts are merged", () -> cluster.content("t").segmentCount() == 2);
        cluster.awaitSettled();
        cluster.awaitSwept();
        List<Path> merged =
                NODES.stream().flatMap(node -> cluster.files(node).stream()).toList();

        NODES.forEach(cluster::stop);
        cluster.catalog.goBackTo(beforeMerging);
        // So that the files' uploads look like any that have ended.
        IntStream.range(0, 1000).forEach(_ -> cluster.catalog.apply(new Command.Nothing()));
        NODES.forEach(cluster::start);

        await("the sweepers have been", () -> merged.stream().noneMatch(Files::exists));
        assertThat(merged)
                .allSatisfy(file -> assertThat(
                                file.getParent().resolveSibling("set-aside").resolve(file.getFileName()))
                        .exists());
        cluster.awaitSettled();
        cluster.awaitSwept();
        assertThat(cluster.read("t")).isEqualTo(ids(0, 300));
    }

    @Test
    void filesThatWereSetAsideAreNotSearchedForWhatRepairCanCopy() throws IOException {
        cluster = new StorageCluster(directory, 4);
        cluster.insert(0, cluster.create("t", 1), 0, 100);
        cluster.awaitSettled();
        cluster.awaitSwept();
        Segment segment = cluster.content("t").segments().getFirst();
        List<Integer> holders = segment.replicas();
        int bystander = NODES.stream()
                .filter(node -> !holders.contains(node))
                .findFirst()
                .orElseThrow();
        Path file = cluster.files(holders.getFirst()).getFirst();
        Path setAside = Files.createDirectories(cluster.folder(bystander).resolve("set-aside"));
        Files.copy(file, setAside.resolve(file.getFileName()));
        // To save what it has found, it would begin an upload.
        var found = new AtomicBoolean();
        cluster.catalog.interceptor = (node, command) -> {
            found.compareAndSet(false, node == bystander && command instanceof Command.BeginUpload);
            return new Outcome.NotSaved("not now");
        };

        strikeOff(segment, holders.get(0));
        letBeatsPass(50);
        assertThat(found).isFalse();

        strikeOff(segment, holders.get(1));
        await("the last record is doubted", found::get);
    }

    private void strikeOff(Segment segment, int node) {
        var change = new Command.ReplicaChange(segment.id(), List.of(), List.of(node));
        cluster.catalog.apply(new Command.ChangeReplicas(0, List.of(change))).orThrow();
    }

    @Test
    void anOrdinaryRestartSetsNothingAside() {
        cluster = new StorageCluster(directory, NODES.size());
        cluster.insert(0, cluster.create("t", 4), 0, 100);
        NODES.forEach(cluster::stop);
        cluster.catalog.apply(new Command.DropTable("t"));
        NODES.forEach(cluster::start);

        await("the files are deleted", () -> cluster.fileCount() == 0);
        assertThat(NODES).noneMatch(node -> Files.exists(cluster.folder(node).resolve("set-aside")));
    }

    /** A link that leads nowhere stands for a full disk, in a folder of an earlier build: no note, and no way to make one. */
    @Test
    void aDiskWithNoRoomForItsFirstNoteIsSweptAllTheSame() throws IOException {
        cluster = new StorageCluster(directory, NODES.size());
        cluster.insert(0, cluster.create("t", 4), 0, 100);
        NODES.forEach(cluster::stop);
        for (int node : NODES) {
            Path note = Files.createDirectories(cluster.folder(node)).resolve("swept-by");
            Files.deleteIfExists(note);
            Files.createSymbolicLink(note, directory.resolve("nowhere/note"));
        }
        NODES.forEach(cluster::start);
        cluster.catalog.apply(new Command.DropTable("t"));

        await("the files are deleted", () -> cluster.fileCount() == 0);
    }

    private void endUploads() {
        cluster.catalog.state().uploads().keySet().forEach(id -> cluster.catalog.apply(new Command.AbortUpload(id)));
    }
}
