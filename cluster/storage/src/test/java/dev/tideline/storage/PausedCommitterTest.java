package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Revisions;
import dev.tideline.catalog.state.Vouching;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.placement.Placement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks are lost after their nodes have vouched for a file, and before the command that lists it reaches the log. */
class PausedCommitterTest {
    /** So that nothing is found or mended in the background. */
    private static final Duration NO_BEATS = Duration.ofHours(1);

    @TempDir
    Path directory;

    private StorageCluster cluster;
    private Table table;
    private List<Integer> holders;
    private int gateway;
    private volatile boolean released;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aCommitWhoseHoldersWereAllReplacedIsRefused() {
        start(5, NO_BEATS);
        pauseTheCommitWhile(() -> holders.forEach(this::replaceDisk));
        assertNothingIsSaved();
    }

    @Test
    void aCommitWithOneCopyLeftMakesTheOthersAgain() {
        start(5, NO_BEATS);
        pauseTheCommitWhile(() -> holders.subList(0, 2).forEach(this::replaceDisk));
        assertSavedThreeTimes();
    }

    @Test
    void aFileIsFetchedFromLateHoldersIfTheOneThatVouchedFallsSilent() {
        start(5, NO_BEATS);
        try (WriteSet changes = staged()) {
            cluster.hearOnly(holders.get(0), gateway, number -> number == 0);
            holders.subList(1, 3).forEach(late -> cluster.hearOnly(late, gateway, number -> number > 0));
            assertThat(changes.commit()).isInstanceOf(Outcome.Saved.class);
        }
        assertThreeSoundCopies();
    }

    @Test
    void theWaitForAFileCanBeCancelled() {
        start(5, NO_BEATS);
        try (WriteSet changes = staged()) {
            var askedForFile = new AtomicBoolean();
            cluster.hearOnly(holders.get(0), gateway, number -> {
                askedForFile.set(number > 0);
                return number == 0;
            });
            holders.subList(1, 3).forEach(node -> cluster.setDeaf(node, true));
            assertThatExceptionOfType(SqlException.class)
                    .isThrownBy(() -> Cancellation.run(Cancellation.when(askedForFile::get), changes::commit))
                    .returns(SqlState.CANCELLED, SqlException::state);
        }
    }

    @Test
    void lostCopiesAreFetchedSideBySide() {
        start(5, NO_BEATS);
        try (WriteSet changes = staged()) {
            for (int more = 0; more < 3; more++) {
                changes.write(cluster.content("t")).add(rows(0, 100));
                changes.stage(_ -> true);
            }
            var askedForSecondFile = new AtomicBoolean();
            cluster.hearOnly(holders.get(0), gateway, number -> {
                askedForSecondFile.set(number > 1);
                return number == 0;
            });
            holders.subList(1, 3).forEach(node -> cluster.setDeaf(node, true));
            // No file ever comes, so a commit that waited for the first would end as unreachable.
            assertThatExceptionOfType(SqlException.class)
                    .isThrownBy(() -> Cancellation.run(Cancellation.when(askedForSecondFile::get), changes::commit))
                    .returns(SqlState.CANCELLED, SqlException::state);
        }
    }

    @Test
    void restartsThatLoseNothingFailNoCommit() {
        start(5, NO_BEATS);
        pauseTheCommitWhile(() -> holders.forEach(node -> {
            cluster.stop(node);
            cluster.start(node);
        }));
        assertSavedThreeTimes();
    }

    @Test
    void theRuleHoldsWhileANodeThatIsDownHasNotBeenUpgraded() {
        start(6, NO_BEATS);
        int old = others().getLast();
        cluster.stop(old);
        cluster.catalog.apply(new Command.SetRevision(old, 1));
        pauseTheCommitWhile(() -> {
            replaceDisk(holders.getFirst());
            cluster.setRefusingFiles(gateway, false);
        });
        assertSavedThreeTimes();
    }

    /** Such a command could come just after the node's own, as it starts with the new build. */
    @Test
    void theLeaderNeverLogsTheRevisionOfANodeThatHasYetToBeUpgraded() {
        start(7, StorageCluster.BEAT);
        List<Command> logged = new CopyOnWriteArrayList<>();
        cluster.catalog.interceptor = (_, command) -> {
            logged.add(command);
            return null;
        };
        cluster.catalog.apply(new Command.SetRevision(5, 1));
        try (WriteSet _ = staged()) {
            cluster.stop(5);
            cluster.stop(6);
            await(
                    "the later one is reported gone",
                    () -> logged.contains(Vouching.withdrawal(
                            cluster.catalog.state().members().get(6))));
        }
        assertThat(logged).doesNotContain(new Command.SetRevision(5, 1));
    }

    @Test
    void aCommitWhoseHoldersAreAllGoneForGoodIsRefused() {
        start(11, StorageCluster.BEAT);
        pauseTheCommitWhile(() -> {
            // Others take the votes of those that go, as they would one at a time.
            for (int node : others()) {
                cluster.catalog.apply(
                        new Command.ChangeVoter(cluster.catalog.state().voters(), node, true));
            }
            holders.forEach(cluster::stop);
            awaitWithdrawal();
        });
        assertNothingIsSaved();
    }

    @Test
    void aCommitWhoseCopiesWereFoundDamagedMeanwhileIsRefused() {
        start(5, StorageCluster.BEAT);
        pauseTheCommitWhile(() -> {
            holders.forEach(node -> cluster.files(node).forEach(StorageCluster::flipAByte));
            awaitWithdrawal();
        });
        assertNothingIsSaved();
    }

    @Test
    void aCommitReadsItsCopiesAndReplacesTheDamagedOnes() {
        start(5, NO_BEATS);
        try (WriteSet changes = staged()) {
            holders.subList(0, 2).forEach(node -> cluster.files(node).forEach(StorageCluster::flipAByte));
            changes.commit().orThrow();
        }
        assertThreeSoundCopies();
    }

    @Test
    void aCommitWithOnlyDamagedCopiesIsRefused() {
        start(5, NO_BEATS);
        try (WriteSet changes = staged()) {
            holders.forEach(node -> cluster.files(node).forEach(StorageCluster::flipAByte));
            assertThatExceptionOfType(SqlException.class)
                    .isThrownBy(() -> changes.commit().orThrow())
                    .returns(SqlState.UNREACHABLE, SqlException::state);
        }
        assertThat(cluster.content("t").segments()).isEmpty();
    }

    @Test
    void aMergeWhoseHolderWasReplacedDoesNotTakeThePlaceOfItsParts() {
        start(5, StorageCluster.BEAT);
        var held = hold(command -> command instanceof Command.MergeSegments merge
                && !merge.merges().isEmpty());
        cluster.insert(gateway, table, 0, 50);
        cluster.insert(gateway, table, 50, 100);
        await("a merge is ready", () -> held.get() != null);
        int worker = ownerOf(((Command.MergeSegments) held.get()).upload());
        replaceDisk(holders.stream().filter(node -> node != worker).findFirst().orElseThrow());

        assertRefusedAndDoneAgain(held);
    }

    @Test
    void aMoveWhoseTargetWasReplacedStrikesOffNoCopy() {
        start(5, StorageCluster.BEAT);
        int home = holders.getFirst();
        cluster.stop(home);
        cluster.setRefusingFiles(gateway, false);
        cluster.insert(gateway, table, 0, 100);
        var held = hold(command -> command instanceof Command.ChangeReplicas move
                && !move.changes().isEmpty());
        cluster.start(home);
        await("a move is ready", () -> held.get() != null);
        replaceDisk(home);

        assertRefusedAndDoneAgain(held);
    }

    private void start(int nodes, Duration beat) {
        cluster = new StorageCluster(directory, nodes, new StorageOptions(1 << 20, 1 << 20, beat));
        table = cluster.create("t", 1);
        holders = Placement.of(1, nodes).home(0, 0);
        gateway = others().getFirst();
        // On a busy machine a stand-in might otherwise take a copy.
        others().forEach(node -> cluster.setRefusingFiles(node, true));
    }

    private List<Integer> others() {
        return IntStream.range(0, cluster.catalog.state().members().size())
                .filter(node -> !holders.contains(node))
                .boxed()
                .toList();
    }

    private WriteSet staged() {
        WriteSet changes = cluster.node(gateway).begin();
        changes.write(cluster.content("t")).add(rows(0, 100));
        changes.stage(_ -> true);
        return changes;
    }

    private void replaceDisk(int node) {
        cluster.stop(node);
        cluster.wipe(node);
        cluster.start(node);
    }

    private void pauseTheCommitWhile(Runnable meanwhile) {
        AtomicBoolean paused = new AtomicBoolean();
        cluster.catalog.interceptor = (_, command) -> {
            if (command instanceof Command.CommitTransaction && !paused.getAndSet(true)) {
                meanwhile.run();
            }
            return Revisions.refusal(cluster.catalog.state(), command).orElse(null);
        };
    }

    private void awaitWithdrawal() {
        await(
                "the catalog has heard",
                () -> cluster.catalog.state().uploads().values().stream()
                        .anyMatch(upload -> !upload.withdrawals().isEmpty()));
    }

    /** Keeps the sender of the first such command waiting, until it is released. */
    private AtomicReference<Command> hold(Predicate<Command> wanted) {
        AtomicReference<Command> held = new AtomicReference<>();
        cluster.catalog.interceptor = (_, command) -> {
            if (wanted.test(command) && held.compareAndSet(null, command)) {
                await("the command is let go", () -> released);
            }
            return wanted.test(command) ? new Outcome.NotSaved("held back") : null;
        };
        return held;
    }

    private int ownerOf(long upload) {
        return cluster.catalog.state().uploads().get(upload).owner();
    }

    private void assertRefusedAndDoneAgain(AtomicReference<Command> held) {
        Outcome outcome = cluster.catalog.apply(held.get());
        cluster.catalog.interceptor = (_, _) -> null;
        released = true;
        assertThat(outcome).isInstanceOf(Outcome.Refused.class);
        cluster.awaitSettled();
        cluster.awaitSwept();
        assertThreeSoundCopies();
    }

    private void assertNothingIsSaved() {
        assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> cluster.insert(gateway, table, 0, 100))
                .returns(SqlState.UNREACHABLE, SqlException::state);
        assertThat(cluster.content("t").segments()).isEmpty();
    }

    private void assertSavedThreeTimes() {
        cluster.insert(gateway, table, 0, 100);
        assertThreeSoundCopies();
    }

    private void assertThreeSoundCopies() {
        assertThat(cluster.content("t").segments()).map(Segment::replicas).allMatch(nodes -> nodes.size() == 3);
        assertThat(cluster.read("t")).isEqualTo(ids(0, 100));
    }
}
