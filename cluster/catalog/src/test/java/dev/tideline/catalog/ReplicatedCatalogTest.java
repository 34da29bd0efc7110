package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.table;
import static dev.tideline.catalog.CatalogCluster.votersBut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicatedCatalogTest {
    @TempDir
    Path directory;

    /** Under overload every receipt can come after its call has timed out. */
    @Test
    void aWriteWhoseReceiptsAreAllLostIsFoundInTheWritersOwnCopy() throws Exception {
        int proposals = 14;
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            cluster.node(5).transport().eavesdrop((_, channel) -> {
                if (channel == proposals) {
                    throw new IllegalStateException("dropped on purpose");
                }
            });
            cluster.create(5, "t");
        }
    }

    @Test
    void aNodeThatIsBehindWithItsOwnMessagesDoesNotBlameTheVoters() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            cluster.create(0, "saved");
            cluster.node(5)
                    .transport()
                    .execute(() -> new CompletableFuture<Void>()
                            .completeOnTimeout(null, 5, TimeUnit.SECONDS)
                            .join());

            assertThat(cluster.node(5).read(Duration.ofSeconds(4)).snapshot().tables())
                    .containsKey("saved");
        }
    }

    @Test
    void aWriteThroughOneNodeIsSeenThroughEveryOtherAndSurvivesARestartOfAll() throws Exception {
        try (var cluster = new CatalogCluster(directory, 7).startAll()) {
            for (int writer = 0; writer < 7; writer++) {
                cluster.create(writer, "t" + writer);
                for (int reader = 0; reader < 7; reader++) {
                    assertThat(cluster.tables(reader)).hasSize(writer + 1);
                }
            }
            assertThat(cluster.node(6).submit(table("t0")))
                    .isInstanceOfSatisfying(
                            Outcome.Refused.class,
                            refused -> assertThat(refused.state()).isEqualTo(SqlState.DUPLICATE_TABLE));
            cluster.stopAll();
            cluster.startAll();
            assertThat(cluster.tables(6)).hasSize(7);
        }
    }

    @Test
    void aLoadFarLargerThanALogEntryCommitsAsOneAndReachesANodeThatJoinsLater() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            long table = cluster.create(5, "big");
            long upload =
                    cluster.node(5).submit(new Command.BeginUpload(5)).orThrow().id();
            var statistics = Collections.nCopies(12, new ColumnStatistics(1L << 40, 1L << 50, 1, 0, 1));
            List<Segment> segments = IntStream.range(0, 50_000)
                    .mapToObj(i -> new Segment(Upload.segmentId(upload, i), i, 0, 1, 1, statistics, List.of(0, 1, 2)))
                    .toList();
            Set<Integer> sizesSeen = ConcurrentHashMap.newKeySet();
            cluster.node(1)
                    .onChange(() -> cluster.node(1)
                            .local()
                            .table(table)
                            .ifPresent(big -> sizesSeen.add(big.segments().size())));

            cluster.node(5)
                    .submit(new Command.CommitLoad(upload, table, segments, "load"))
                    .orThrow();

            assertThat(cluster.node(1).snapshot().tables().get("big").segments())
                    .isEqualTo(segments);
            assertThat(sizesSeen).isSubsetOf(0, 50_000);
            cluster.start(6);
            cluster.awaitReady(6);
            assertThat(cluster.node(6).self()).isEqualTo(6);
            assertThat(cluster.node(6).snapshot().tables().get("big").segments())
                    .isEqualTo(segments);
            await(() -> cluster.node(0).isUp(6));

            cluster.stop(6);
            cluster.wipe(6);
            cluster.start(6);
            assertThat(cluster.node(6).self()).isEqualTo(6);
        }
    }

    @Test
    void readsNeedNoLeader() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            cluster.create(5, "t");
            int leader = cluster.leader(5);
            int[] others = votersBut(leader);
            cluster.isolate(leader, others[0]);
            // The three that are left cannot hear each other, so they cannot elect another.
            for (int from : others) {
                for (int to : others) {
                    if (from != to) {
                        cluster.cut(from, to);
                    }
                }
            }
            assertThat(cluster.tables(5)).containsExactly("t");
        }
    }

    @Test
    void aMinorityWithTheLeaderInItNeitherReadsNorWritesWhileTheRestGoOn() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            int leader = cluster.leader(5);
            int[] others = votersBut(leader);
            cluster.isolate(leader, others[0], 5);

            cluster.create(others[1], "majority");

            for (int node : new int[] {leader, 5}) {
                assertThatThrownBy(() -> cluster.node(node).read(Duration.ofSeconds(1)))
                        .isInstanceOfSatisfying(
                                SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.UNREACHABLE));
            }
            assertThat(cluster.node(leader).submit(table("minority"))).isInstanceOf(Outcome.NotSaved.class);
            cluster.heal();
            assertThat(cluster.tables(leader)).containsExactly("majority");
        }
    }

    @Test
    void writesGoOnThroughOneWayCutsAroundTheLeader() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            int leader = cluster.leader(5);
            cluster.cut(5, leader);
            cluster.create(5, "relayed");

            IntStream.range(0, 6).forEach(node -> cluster.cut(node, leader));
            cluster.create(5, "deaf");

            cluster.heal();
            await(() -> cluster.node(5).leader().orElse(leader) != leader);
            int next = cluster.leader(5);
            IntStream.range(0, 6).forEach(node -> cluster.cut(next, node));
            cluster.create(5, "mute");
            assertThat(cluster.tables(leader)).containsExactlyInAnyOrder("relayed", "deaf", "mute");
        }
    }

    @Test
    void aLeaderThatIsStoppedMostOfTheTimeHandsOver() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            int slow = cluster.leader(5);
            cluster.node(slow)
                    .transport()
                    .loop()
                    .scheduleWithFixedDelay(() -> LockSupport.parkNanos(95_000_000), 0, 5, TimeUnit.MILLISECONDS);
            await(() -> cluster.node(5).leader().orElse(slow) != slow);
            cluster.create(slow, "t");
        }
    }

    @Test
    void everyNodeLearnsWhoIsDownAndWhoIsBack() throws Exception {
        try (var cluster = new CatalogCluster(directory, 12).startAll()) {
            Set<Integer> restarted = ConcurrentHashMap.newKeySet();
            await(() -> IntStream.range(0, 12).allMatch(cluster.node(0)::isUp));
            cluster.node(0).onRestart(restarted::add);
            cluster.stop(7, 8);
            cluster.isolate(9);
            await(() -> IntStream.range(0, 7)
                    .allMatch(node -> IntStream.range(7, 10).noneMatch(cluster.node(node)::isUp)));

            cluster.heal();
            cluster.start(7, 8);
            cluster.awaitReady(7, 8);
            await(() -> IntStream.range(0, 12)
                    .allMatch(node -> IntStream.range(0, 12).allMatch(cluster.node(node)::isUp)));
            assertThat(restarted).containsExactlyInAnyOrder(7, 8);
        }
    }
}
