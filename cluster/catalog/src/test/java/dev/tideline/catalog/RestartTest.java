package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.files;
import static dev.tideline.catalog.CatalogCluster.votersBut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.raft.Requests;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.SqlException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Voters that come back with the wrong disk. docs/operate/restarts.md tells the same stories. */
class RestartTest {
    /** Longer than the fence waits for more reports, with an election on top. */
    private static final Duration LONG_ENOUGH = Duration.ofSeconds(6);

    @TempDir
    Path directory;

    @Test
    void aVoterWithAnOldDiskWaitsForOneThatHoldsTheWrite() throws Exception {
        try (var cluster = onlyTheFirstThreeHoldAWrite()) {
            cluster.restore(2);
            cluster.start(2, 3, 4);
            assertUnavailable(cluster, 2);

            // Node 0 might be as old as node 2, for all that the others can tell.
            cluster.start(0);
            assertUnavailable(cluster, 2);

            cluster.start(1);
            cluster.awaitReady(0, 1, 2, 3, 4);
            assertThat(cluster.tables(4)).containsExactlyInAnyOrder("before", "acknowledged");
        }
    }

    @Test
    void twoEmptyDisksWaitForTheOnlyOneThatHoldsTheWrite() throws Exception {
        try (var cluster = onlyTheFirstThreeHoldAWrite()) {
            cluster.wipe(1);
            cluster.wipe(2);
            cluster.start(1, 2, 3, 4);
            assertUnavailable(cluster, 3);

            cluster.start(0);
            cluster.awaitReady(0, 1, 2, 3, 4);
            assertThat(cluster.tables(1)).containsExactlyInAnyOrder("before", "acknowledged");
        }
    }

    @Test
    void theOverrideGoesOnWithThreeAndLosesWhatTheyLack() throws Exception {
        try (var cluster = onlyTheFirstThreeHoldAWrite()) {
            cluster.restore(2);
            for (int node = 2; node < 5; node++) {
                cluster.start(node, true);
            }
            cluster.awaitReady(2, 3, 4);
            cluster.create(2, "after");

            cluster.wipe(0);
            cluster.wipe(1);
            cluster.start(0, 1);
            cluster.awaitReady(0, 1);
            cluster.stop(3, 4);
            assertThat(cluster.tables(0)).containsExactlyInAnyOrder("before", "after");
        }
    }

    @Test
    void theOverrideKeepsWhatOnlyASuccessorHoldsThatNoOtherLogNames() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.replaceVoterAfter = Duration.ofSeconds(3);
            cluster.startAll();
            cluster.start(5);
            cluster.awaitReady(5);
            cluster.stop(1, 3);
            await(() -> !cluster.node(0).read().voters().containsAll(List.of(1, 3)));
            cluster.create(0, "t");
            cluster.stopAll();

            cluster.wipe(0);
            for (int node : List.of(0, 1, 3, 5)) {
                cluster.start(node, true);
            }
            cluster.awaitReady(0);
            assertThat(cluster.tables(0)).containsExactly("t");
        }
    }

    @Test
    void theOverrideKeepsWhatOnlyAVoterHoldsThatWasJustJoining() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            int leader = cluster.leader(0);
            int[] others = votersBut(leader);
            stopWhileNode5TakesTheSeatOf(cluster, leader);

            cluster.wipe(others[2]);
            for (int node : List.of(others[0], others[1], others[2], 5)) {
                cluster.start(node, true);
            }
            cluster.awaitReady(others[0]);
            assertThat(cluster.tables(others[0])).containsExactly("t");
        }
    }

    @Test
    void theOverrideKeepsWhatOnlyAVoterHoldsThatWasLeaving() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            int leader = cluster.leader(0);
            int[] others = votersBut(leader);
            stopWhileNode5TakesTheSeatOf(cluster, leader);

            cluster.wipe(others[2]);
            for (int node : List.of(leader, others[0], others[1], others[2])) {
                cluster.start(node, true);
            }
            cluster.awaitReady(others[0]);
            cluster.create(others[0], "after");
            assertThat(cluster.tables(others[0])).containsExactlyInAnyOrder("t", "after");
        }
    }

    /** The first two other voters lack the table t. */
    private static void stopWhileNode5TakesTheSeatOf(CatalogCluster cluster, int leader) throws Exception {
        int[] others = votersBut(leader);
        cluster.stop(others[0], others[1]);
        cluster.create(leader, "t");
        RaftServer.Division ratis = new Requests(cluster.node(leader)).ratis();
        // The change never commits, since these two take no more entries. The leader waits for them.
        Internals.set(ratis.properties(), "rpcTimeoutMax", TimeDuration.ONE_DAY);
        for (int voter : List.of(others[2], others[3])) {
            ((Executor) Internals.get(cluster.node(voter), "voter", "run", "inbox", "logThread")).execute(() -> {
                while (!Thread.currentThread().isInterrupted()) {
                    LockSupport.park();
                }
            });
        }
        List<RaftPeer> peers = new ArrayList<>(ratis.getRaftConf().getCurrentPeers());
        peers.remove(ratis.getPeer());
        peers.add(Requests.peer(cluster.node(leader).local().members().get(5)));
        var _ = ratis.getRaftServer()
                .setConfigurationAsync(new SetConfigurationRequest(
                        ClientId.randomId(), ratis.getId(), ratis.getGroup().getGroupId(), 0, peers));
        await(() -> Requests.isSeatedOnDisk(cluster.node(5)));
        cluster.stopAll();
    }

    @Test
    void theOverrideSaysWhoseLogToCopyIfNoVoterHasOne() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            cluster.create(cluster.leader(0), "t");
            Path latest = cluster.disk(cluster.leader(0)).resolve("raft");
            cluster.stopAll();
            CatalogCluster.copyTree(latest, cluster.disk(5).resolve("raft"));
            for (int node : List.of(0, 1, 2)) {
                cluster.wipe(node);
                cluster.start(node, true);
            }
            cluster.start(5, true);
            await(() -> cluster.node(0).whyNotReady().contains("copy catalog/raft from node 5"));
            cluster.stopAll();

            cluster.wipe(0);
            Files.createDirectories(cluster.disk(0));
            CatalogCluster.copyTree(
                    cluster.disk(5).resolve("raft"), cluster.disk(0).resolve("raft"));
            for (int node : List.of(0, 1, 2)) {
                cluster.start(node, true);
            }
            cluster.awaitReady(0, 1, 2);
            assertThat(cluster.tables(1)).containsExactly("t");
        }
    }

    @Test
    void theOverrideDoesNotWaitForALogThatNoVoterHolds() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            cluster.create(0, "before");

            cluster.stop(3, 4);
            await(() -> cluster.node(0).submit(new Command.Nothing()) instanceof Outcome.Saved);
            cluster.stopAll();

            // Such is the disk of a node that was being filled for a seat.
            CatalogCluster.copyTree(
                    cluster.disk(0).resolve("raft"), cluster.disk(5).resolve("raft"));
            cluster.wipe(0);
            for (int node : List.of(0, 3, 4, 5)) {
                cluster.start(node, true);
            }
            cluster.awaitReady(0, 3, 4);
            cluster.create(3, "after");
            assertThat(cluster.tables(4)).contains("after");
        }
    }

    @Test
    void aVoterThatReturnsAfterAnOverrideGivesUpTheHistoryThatWasLost() throws Exception {
        try (var cluster = onlyTheFirstThreeHoldAWrite()) {
            cluster.wipe(1);
            cluster.wipe(2);
            for (int node = 1; node < 4; node++) {
                cluster.start(node, true);
            }
            cluster.awaitReady(1, 2, 3);
            cluster.create(2, "after");

            cluster.start(0);
            cluster.awaitReady(0);
            cluster.stop(3);
            cluster.create(0, "with its vote");
            assertThat(cluster.tables(0)).containsExactlyInAnyOrder("before", "after", "with its vote");
            assertThat(cluster.disk(0).resolve("raft-damaged")).isNotEmptyDirectory();
        }
    }

    @Test
    void aNodeWhoseJoiningAnOverrideGaveUpJoinsAfresh() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.create(0, "t");
            cluster.stopAll();
            for (int voter = 0; voter < 5; voter++) {
                cluster.backUp(voter);
            }
            cluster.startAll();
            cluster.start(5);
            cluster.awaitReady(5);
            cluster.stopAll();
            for (int voter = 0; voter < 5; voter++) {
                cluster.restore(voter);
                cluster.start(voter, true);
            }
            cluster.awaitReady(0, 1, 2, 3, 4);

            cluster.start(5);
            assertThatThrownBy(() -> cluster.awaitReady(5)).hasMessageContaining("Start it again");
            cluster.stop(5);
            cluster.start(5);
            cluster.awaitReady(5);
            assertThat(cluster.tables(5)).containsExactly("t");
        }
    }

    /** All are stopped, and node 2 has a backup from before the write. */
    private CatalogCluster onlyTheFirstThreeHoldAWrite() throws Exception {
        var cluster = new CatalogCluster(directory, 5).startAll();
        cluster.create(0, "before");
        cluster.stop(2);
        cluster.backUp(2);
        cluster.start(2);
        cluster.awaitReady(2);
        cluster.stop(3, 4);
        cluster.create(0, "acknowledged");
        cluster.stopAll();
        return cluster;
    }

    @Test
    void emptyDisksNeverFoundASecondCluster() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            cluster.create(0, "t");
            cluster.stop(0, 1, 2, 3, 4);
            for (int node = 0; node < 4; node++) {
                cluster.wipe(node);
            }
            cluster.start(0, 1, 2, 3);
            assertUnavailable(cluster, 0);

            cluster.wipe(4);
            cluster.start(4);
            assertUnavailable(cluster, 0);
        }
    }

    @Test
    void aRestartedVoterDoesNotHelpAStaleMinorityToRead() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.isolate(3, 4);
            cluster.create(0, "unseen by 3 and 4");
            cluster.stop(2);
            cluster.wipe(2);
            cluster.isolate(0, 1);
            cluster.join(2, 3, 4);
            cluster.start(2);
            assertUnavailable(cluster, 3);

            cluster.heal();
            assertThat(cluster.tables(3)).isNotEmpty();
        }
    }

    @Test
    void wipedAndRolledBackFollowersCatchUpUnderTheSameLeaderFromASnapshot() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.snapshotEvery = 16;
            cluster.startAll();
            int leader = cluster.leader(0);
            int[] others = votersBut(leader);
            cluster.stop(others[0]);
            cluster.backUp(others[0]);
            cluster.start(others[0]);
            fillSeveralLogFiles(cluster, leader);
            await(() -> files(cluster.disk(leader))
                    .noneMatch(file -> file.getFileName().toString().matches("log_(0-.*|inprogress_0)")));

            cluster.stop(others[0], others[1]);
            cluster.restore(others[0]);
            cluster.wipe(others[1]);
            cluster.start(others[0], others[1]);
            cluster.awaitReady(others[0], others[1]);

            cluster.stop(others[2], others[3]);
            cluster.create(others[1], "needs both");
            cluster.stopAll();
            cluster.startAll();
            assertThat(cluster.tables(0)).containsExactly("needs both");
        }
    }

    private static void fillSeveralLogFiles(CatalogCluster cluster, int node) {
        for (int i = 0; i < 40; i++) {
            cluster.node(node)
                    .submit(new Command.DropTable(List.of("x".repeat(100_000)), true, false))
                    .orThrow();
        }
    }

    @Test
    void threeVotersReadAndWriteThoughASuccessorFellSilentAsItWasListed() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.replaceVoterAfter = Duration.ofSeconds(3);
            cluster.startAll();
            cluster.start(5);
            cluster.awaitReady(5);
            var listed = new CompletableFuture<Void>();
            for (int node : List.of(0, 2, 4)) {
                ReplicatedCatalog staying = cluster.node(node);
                staying.transport()
                        .ignore(sender ->
                                sender == 5 && staying.local().voters().contains(5));
                staying.onChange(() -> {
                    if (staying.local().voters().size() == 6) {
                        listed.complete(null);
                    }
                });
            }
            cluster.stop(1, 3);
            listed.get();
            cluster.stop(5);

            assertThat(cluster.node(0).read().voters()).contains(5);
            cluster.create(2, "by three");
            assertThat(cluster.tables(4)).containsExactly("by three");
        }
    }

    @Test
    void twoDeadVotersAreReplacedSoThatTwoMoreMayDie() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.replaceVoterAfter = Duration.ofSeconds(3);
            cluster.startAll();
            cluster.start(5, 6);
            cluster.awaitReady(5, 6);
            cluster.create(0, "first");

            cluster.stop(0, 1);
            await(() -> cluster.node(2).read().voters().equals(List.of(2, 3, 4, 5, 6)));
            cluster.stopAll();
            cluster.start(2, 3, 4, 5, 6);
            cluster.awaitReady(2, 3, 4, 5, 6);
            cluster.stop(2, 3);
            cluster.create(6, "second");

            cluster.wipe(1);
            cluster.start(0, 1);
            cluster.awaitReady(0, 1);
            assertThat(cluster.tables(0)).containsExactlyInAnyOrder("first", "second");
            await(() -> cluster.node(1).read().voters().equals(List.of(0, 1, 4, 5, 6)));
            cluster.stop(5, 6);
            cluster.create(0, "third");
        }
    }

    @Test
    void anyTwoNodesMayBeDownWhileAVoterIsReplaced() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6)) {
            cluster.replaceVoterAfter = Duration.ofSeconds(3);
            cluster.startAll();
            List<Integer> before = cluster.node(5).read().voters();
            int leader = cluster.leader(5);
            List<Integer> others =
                    before.stream().filter(voter -> voter != leader).toList();
            int paused = others.get(0);
            int second = others.get(1);
            int witness = others.get(2);

            cluster.isolate(paused);
            var halfWay = new CompletableFuture<Void>();
            ReplicatedCatalog leading = cluster.node(leader);
            leading.onChange(() -> {
                if (!leading.local().voters().equals(before) && !halfWay.isDone()) {
                    cluster.heal();
                    cluster.isolate(leader, second);
                    halfWay.complete(null);
                }
            });
            halfWay.get();
            cluster.stop(leader, second);

            // The change that is half made is committed by the next leader at the latest.
            await(() -> !cluster.node(witness).local().voters().equals(before));
            cluster.node(witness).read(Duration.ofSeconds(60));
            cluster.create(witness, "with two down");
        }
    }

    private static void assertUnavailable(CatalogCluster cluster, int node) {
        assertThatThrownBy(() -> cluster.node(node).read(LONG_ENOUGH)).isInstanceOf(SqlException.class);
    }
}
