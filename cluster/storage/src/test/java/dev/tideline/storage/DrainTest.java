package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.letBeatsPass;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Member.Duty;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.disk.SegmentStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DrainTest {
    private static final int LEAVER = 6;

    @TempDir
    Path directory;

    private StorageCluster cluster;
    private Table table;

    @BeforeEach
    void load() {
        cluster = new StorageCluster(directory, 7);
        table = cluster.create("t", 20);
        cluster.insert(0, table, 0, 2000);
        cluster.awaitSettled();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void nodesThatDieBetweenCopyingAndRecordingLoseNothing() {
        AtomicBoolean copied = new AtomicBoolean();
        cluster.catalog.interceptor = (_, command) -> {
            copied.compareAndSet(false, command instanceof Command.ChangeReplicas);
            return command instanceof Command.ChangeReplicas ? new Outcome.Unknown("its node has died") : null;
        };
        drain();
        await("files have been copied", copied::get);
        cluster.stop(LEAVER);
        cluster.wipe(LEAVER);
        cluster.stop(1);
        cluster.wipe(1);
        assertThat(cluster.read("t")).isEqualTo(ids(0, 2000));

        cluster.catalog.interceptor = (_, _) -> null;
        cluster.start(1);
        assertDrainedWith(2000);
    }

    @Test
    void aMergeThatAlwaysFailsDoesNotHoldUpTheEnd() {
        cluster.catalog.interceptor =
                (_, command) -> command instanceof Command.MergeSegments ? new Outcome.NotSaved("it fails") : null;
        cluster.insert(0, table, 2000, 4000);
        // Until the table is at rest no merge is planned, and its segments would simply move.
        letBeatsPass(25);
        drain();
        await(
                "the node is drained",
                () -> cluster.catalog.state().members().get(LEAVER).duty() == Member.Duty.DRAINED);
        assertThat(cluster.read("t")).isEqualTo(ids(0, 4000));
    }

    @Test
    void aNodeThatOnlyTheLeaderCannotReachHoldsUpNoDeletion() {
        cluster.cutLink(0, 3);
        cluster.catalog.apply(new Command.DropTable("t"));
        await("the files are deleted", () -> cluster.fileCount() == 0);
    }

    @Test
    void aWriteThatBeganEarlierHoldsUpTheEnd() {
        CompletableFuture<Void> staged = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        cluster.catalog.interceptor = (_, command) -> {
            if (command instanceof Command.CommitTransaction) {
                staged.complete(null);
                released.join();
            }
            return null;
        };
        var write = CompletableFuture.runAsync(() -> cluster.insert(0, table, 2000, 4000));
        staged.join();
        drain();
        assertEmptyButStillDraining();
        released.complete(null);
        write.join();
        assertDrainedWith(4000);
    }

    @Test
    void aQueryThatBeganEarlierHoldsUpTheEnd() {
        try (PinnedSnapshot pinned = cluster.node(2).pinSnapshot()) {
            drain();
            assertEmptyButStillDraining();
            assertThat(cluster.read(pinned.snapshot().tables().get("t"))).isEqualTo(ids(0, 2000));
        }
        assertDrainedWith(2000);
    }

    @Test
    void aDrainedNodeMayComeBack() {
        drain();
        assertDrainedWith(2000);
        cluster.stop(LEAVER);
        cluster.insert(0, table, 2000, 4000);
        cluster.awaitSettled();
        cluster.awaitSwept();

        cluster.start(LEAVER);
        cluster.catalog.apply(new Command.Resume(LEAVER));
        cluster.awaitSettled();
        assertThat(leaverIsEmpty()).isFalse();
        assertThat(cluster.read("t")).isEqualTo(ids(0, 4000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void notesOfRewritesStayBehind(boolean isCutFromTheLeader) throws IOException {
        leaversNotes();
        List<ByteBuffer> notes = cluster.notesOn(LEAVER);
        if (isCutFromTheLeader) {
            cluster.catalog.interceptor =
                    (_, command) -> command instanceof Command.FinishDrain ? new Outcome.NotSaved("not yet") : null;
        }
        drain();
        await("the leaver is empty", this::leaverIsEmpty);
        if (isCutFromTheLeader) {
            cluster.cutLink(0, LEAVER);
            letBeatsPass(5);
            cluster.catalog.interceptor = (_, _) -> null;
        }
        await("the drain has ended", () -> duty() == Duty.DRAINED);

        List<Set<ByteBuffer>> kept = IntStream.range(0, LEAVER)
                .mapToObj(node -> Set.copyOf(cluster.notesOn(node)))
                .toList();
        assertThat(notes)
                .isNotEmpty()
                .allSatisfy(note -> assertThat(kept.stream().filter(some -> some.contains(note)))
                        .hasSizeGreaterThanOrEqualTo(3));
    }

    @Test
    void aWipedNodeGetsItsNotesBack() throws IOException {
        Path notes = leaversNotes().getParent();
        cluster.stop(LEAVER);
        cluster.wipe(LEAVER);
        cluster.start(LEAVER);
        cluster.node(LEAVER).strikeOffMissingFiles();
        cluster.awaitSettled();

        await("it has notes again", () -> notes.toFile().list() instanceof String[] names && names.length > 0);
    }

    @Test
    void filesThatOnlyThePastNeedsHoldUpTheEndAndOutlastTheNode() {
        cluster.catalog.apply(new Command.KeepPast()).orThrow();
        List<Path> past = cluster.files(LEAVER);
        cluster.insert(0, table, 2000, 4000);
        cluster.awaitSettled();
        drain();
        assertEmptyButStillDraining();
        assertThat(past).allMatch(Files::exists);

        cluster.stop(LEAVER);
        await("the drain has ended", () -> duty() == Duty.DRAINED);
        assertThat(past).allMatch(file -> othersThatHold(file) >= 3);
        assertDrainedWith(4000);
    }

    @Test
    void aLeaverThatIsDownIsNotDrainedWhileThePastLacksItsCopies() {
        cluster.catalog.apply(new Command.KeepPast()).orThrow();
        List<Path> past = cluster.files(LEAVER);
        cluster.catalog.apply(new Command.DropTable("t")).orThrow();
        cluster.catalog.interceptor = (_, command) ->
                command instanceof Command.BeginUpload ? new Outcome.NotSaved("nothing is copied yet") : null;
        cluster.catalog.apply(new Command.Drain(LEAVER)).orThrow();
        cluster.stop(LEAVER);

        letBeatsPass(100);
        assertThat(duty()).isEqualTo(Duty.DRAINING);
        await("the holders say so", () -> scarcePast() > 0);

        cluster.catalog.interceptor = (_, _) -> null;
        await("the drain has ended", () -> duty() == Duty.DRAINED);
        assertThat(past).isNotEmpty().allMatch(file -> othersThatHold(file) >= 3);
        await("the holders say so", () -> scarcePast() == 0);
    }

    @Test
    void norWhileEveryHolderOfAFileOfThePastIsDown() {
        cluster.catalog.apply(new Command.KeepPast()).orThrow();
        Segment file = segments().stream()
                .filter(segment -> segment.replicas().contains(LEAVER))
                .findAny()
                .orElseThrow();
        cluster.catalog.apply(new Command.DropTable("t")).orThrow();
        file.replicas().forEach(cluster::stop);
        cluster.catalog.apply(new Command.Drain(LEAVER)).orThrow();

        letBeatsPass(400);
        assertThat(duty()).isEqualTo(Duty.DRAINING);

        file.replicas().stream().filter(node -> node != LEAVER).forEach(cluster::start);
        await("the drain has ended", () -> duty() == Duty.DRAINED);
        assertThat(othersThatHold(Path.of(SegmentStore.fileName(file.id(), file.checksum()))))
                .isGreaterThanOrEqualTo(3);
    }

    /** The one that is up has come back with an empty disk. */
    @Test
    void norWhileThreeAreLeavingThoughOneOfThemIsUp() {
        List<Integer> holders = stopTheHoldersOfAFileOfThePast();
        holders.forEach(this::sendAway);
        cluster.wipe(holders.getLast());
        cluster.start(holders.getLast());

        assertStillDraining(holders.subList(0, 2));
    }

    @Test
    void butOneWhoseDiskIsWholeMayPassOnTheFilesOfTheOtherTwo() {
        List<Integer> holders = stopTheHoldersOfAFileOfThePast();
        List<Path> past = cluster.files(holders.getFirst());
        holders.forEach(this::sendAway);
        cluster.start(holders.getLast());

        await("the drain has ended", () -> dutyOf(holders.getFirst()) == Duty.DRAINED);
        assertThat(past)
                .isNotEmpty()
                .allSatisfy(file -> assertThat(
                                IntStream.range(0, 8).filter(node -> !holders.contains(node) && holds(node, file)))
                        .hasSizeGreaterThanOrEqualTo(3));
    }

    /** Among eight nodes, so that all three may leave. */
    private List<Integer> stopTheHoldersOfAFileOfThePast() {
        cluster.close();
        cluster = new StorageCluster(directory.resolve("eight"), 8);
        cluster.insert(0, cluster.create("t", 20), 0, 2000);
        cluster.awaitSettled();
        cluster.awaitSwept();
        cluster.catalog.apply(new Command.KeepPast()).orThrow();
        List<Integer> holders = segments().getFirst().replicas();
        holders.forEach(cluster::stop);
        cluster.catalog.apply(new Command.DropTable("t")).orThrow();
        return holders;
    }

    /** A voter is never drained. */
    private void sendAway(int node) {
        cluster.catalog
                .apply(new Command.ChangeVoter(cluster.catalog.state().voters(), node, false))
                .orThrow();
        cluster.catalog.apply(new Command.Drain(node)).orThrow();
    }

    private void assertStillDraining(List<Integer> leavers) {
        letBeatsPass(400);
        assertThat(leavers).map(this::dutyOf).containsOnly(Duty.DRAINING);
    }

    /** Only the leaver has the file then, and no node that is up knows of it. */
    @Test
    void norWhileTheOtherHoldersHaveLostTheirDisks() {
        cluster.catalog.apply(new Command.KeepPast()).orThrow();
        Segment file = segments().stream()
                .filter(segment -> segment.replicas().contains(LEAVER))
                .findAny()
                .orElseThrow();
        List<Integer> others =
                file.replicas().stream().filter(node -> node != LEAVER).toList();
        file.replicas().forEach(cluster::stop);
        cluster.catalog.apply(new Command.DropTable("t")).orThrow();
        others.forEach(cluster::wipe);
        others.forEach(cluster::start);
        letBeatsPass(50);
        // They must remember it.
        others.forEach(cluster::stop);
        others.forEach(cluster::start);
        cluster.catalog.apply(new Command.Drain(LEAVER)).orThrow();

        letBeatsPass(400);
        assertThat(duty()).isEqualTo(Duty.DRAINING);

        cluster.start(LEAVER);
        Path name = Path.of(SegmentStore.fileName(file.id(), file.checksum()));
        await("the leaver has passed it on", () -> othersThatHold(name) >= 3);
    }

    @Test
    void norWhileTwoLeaversAreOffAndTheThirdHolderWasWiped() {
        List<Integer> holders = stopTheHoldersOfAFileOfThePast();
        cluster.wipe(holders.getLast());
        cluster.start(holders.getLast());
        holders.subList(0, 2).forEach(this::sendAway);

        assertStillDraining(holders.subList(0, 2));
    }

    /** Every file that the old disk lacks has been retired, so it passes for whole. */
    @Test
    void norWhileTwoLeaversAreOffAndTheThirdHolderHasAnOldDisk() throws IOException {
        List<Integer> holders = stopTheHoldersOfAFileOfThePast();
        startWithoutItsFiles(holders.getLast());
        holders.subList(0, 2).forEach(this::sendAway);

        assertStillDraining(holders.subList(0, 2));
    }

    @Test
    void norWhileBothOtherHoldersHaveOldDisks() throws IOException {
        cluster.catalog.apply(new Command.KeepPast()).orThrow();
        List<Integer> holders = segments().stream()
                .map(Segment::replicas)
                .filter(replicas -> replicas.contains(LEAVER))
                .findAny()
                .orElseThrow();
        holders.forEach(cluster::stop);
        cluster.catalog.apply(new Command.DropTable("t")).orThrow();
        for (int node : holders) {
            if (node != LEAVER) {
                startWithoutItsFiles(node);
            }
        }
        cluster.catalog.apply(new Command.Drain(LEAVER)).orThrow();

        letBeatsPass(400);
        assertThat(duty()).isEqualTo(Duty.DRAINING);
    }

    /** No table listed the file when the window opened, nor does one now. */
    @Test
    void norForAFileThatCameAndWentWithinTheWindow() throws IOException {
        cluster.awaitSwept();
        cluster.catalog.apply(new Command.KeepPast()).orThrow();
        List<Path> older = cluster.files(LEAVER);
        cluster.insert(0, cluster.create("brief", 20), 0, 2000);
        cluster.awaitSettled();
        Segment file = cluster.content("brief").segments().stream()
                .filter(segment -> segment.replicas().contains(LEAVER))
                .findAny()
                .orElseThrow();
        Path name = Path.of(SegmentStore.fileName(file.id(), file.checksum()));
        List<Integer> others =
                file.replicas().stream().filter(node -> node != LEAVER).toList();
        file.replicas().forEach(cluster::stop);
        cluster.catalog.apply(new Command.DropTable("brief")).orThrow();
        for (int node : others) {
            Files.delete(cluster.folder(node).resolve("segments").resolve(name));
            cluster.start(node);
        }
        cluster.catalog.apply(new Command.Drain(LEAVER)).orThrow();

        await("the leaver is empty", this::leaverIsEmpty);
        letBeatsPass(400);
        assertThat(duty()).isEqualTo(Duty.DRAINING);

        cluster.start(LEAVER);
        await("the leaver has passed it on", () -> othersThatHold(name) >= 3);
        cluster.stop(LEAVER);
        await("the drain has ended", () -> duty() == Duty.DRAINED);
        assertThat(older).isNotEmpty().allMatch(kept -> othersThatHold(kept) >= 3);
    }

    @Test
    void norWhileNoNodeCanSayWhichFilesThePastHas() {
        cluster.catalog.apply(new Command.KeepPast()).orThrow();
        cluster.catalog.isPastWithinReach = false;
        cluster.stop(LEAVER);
        drain();
        await("the leaver is empty", this::leaverIsEmpty);
        letBeatsPass(100);
        assertThat(duty()).isEqualTo(Duty.DRAINING);

        cluster.catalog.isPastWithinReach = true;
        await("the drain has ended", () -> duty() == Duty.DRAINED);
    }

    /** As on a copy of its folder from before they were written. */
    private void startWithoutItsFiles(int node) throws IOException {
        for (Path file : cluster.files(node)) {
            Files.delete(file);
        }
        cluster.start(node);
    }

    private long scarcePast() {
        return IntStream.range(0, LEAVER)
                .mapToLong(node -> cluster.node(node).disks().getFirst().scarcePast())
                .sum();
    }

    private long othersThatHold(Path file) {
        return IntStream.range(0, LEAVER).filter(node -> holds(node, file)).count();
    }

    private boolean holds(int node, Path file) {
        return Files.exists(cluster.folder(node).resolve("segments").resolve(file.getFileName()));
    }

    /** What is left of those rows may be on the leaver's disk, so it must not be wiped yet. */
    @Test
    void aSegmentWithNoSoundCopyHoldsUpTheEndUntilItsLossIsAccepted() throws IOException {
        Segment lost = segments().stream()
                .filter(segment -> segment.replicas().contains(LEAVER))
                .findAny()
                .orElseThrow();
        for (int node : lost.replicas().stream().sorted().toList()) {
            Files.delete(cluster.folder(node).resolve("segments", SegmentStore.fileName(lost.id(), lost.checksum())));
        }
        cluster.catalog
                .apply(new Command.ChangeReplicas(
                        0,
                        List.of(new Command.ReplicaChange(
                                lost.id(),
                                List.of(),
                                lost.replicas().stream()
                                        .filter(node -> node != LEAVER)
                                        .toList()))))
                .orThrow();
        lost.replicas().forEach(node -> cluster.node(node).findMissingFiles());
        drain();
        await(
                "the rest has moved",
                () -> segments().stream()
                                .filter(segment -> segment.replicas().contains(LEAVER))
                                .count()
                        == 1);
        letBeatsPass(30);
        assertThat(duty()).isEqualTo(Duty.DRAINING);

        assertThat(cluster.node(0).recovery().salvage(cluster.content("t"), true))
                .hasSize(1);
        await("the drain has ended", () -> duty() == Duty.DRAINED);
    }

    private Path leaversNotes() throws IOException {
        cluster.insert(0, table, 2000, 4000);
        cluster.awaitSettled();
        try (Stream<Path> files = Files.list(cluster.folder(LEAVER).resolve("notes"))) {
            return files.findAny().orElseThrow();
        }
    }

    private void drain() {
        assertThat(leaverIsEmpty()).isFalse();
        cluster.catalog.apply(new Command.Drain(LEAVER)).orThrow();
    }

    private void assertEmptyButStillDraining() {
        await("the leaver is empty", this::leaverIsEmpty);
        letBeatsPass(30);
        assertThat(duty()).isEqualTo(Duty.DRAINING);
    }

    private void assertDrainedWith(int rows) {
        await("the drain has ended", () -> duty() == Duty.DRAINED);
        assertThat(leaverIsEmpty()).isTrue();
        cluster.awaitSettled();
        assertThat(segments()).allMatch(segment -> segment.replicas().size() == 3);
        assertThat(cluster.read("t")).isEqualTo(ids(0, rows));
    }

    private boolean leaverIsEmpty() {
        return segments().stream().noneMatch(segment -> segment.replicas().contains(LEAVER));
    }

    private Duty duty() {
        return dutyOf(LEAVER);
    }

    private Duty dutyOf(int node) {
        return cluster.catalog.state().members().get(node).duty();
    }

    private List<Segment> segments() {
        return cluster.content("t").segments();
    }
}
