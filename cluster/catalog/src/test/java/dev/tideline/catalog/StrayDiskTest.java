package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.raft.Proposals;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.transport.Channel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voter 4 comes back with a disk of another history, whose later log would win it the election. */
class StrayDiskTest {
    private static final int[] VOTERS = {0, 1, 2, 3, 4};
    private static final int[] GOOD = {0, 1, 2, 3};

    @TempDir
    Path directory;

    @Test
    void aDiskFromAnEarlierClusterIsOneBadDisk() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.snapshotEvery = 16;
            cluster.startAll();
            getFarAhead(cluster);
            for (int voter : VOTERS) {
                cluster.wipe(voter);
            }
            cluster.snapshotEvery = 8192;
            cluster.founded = false;
            cluster.startAll();
            cluster.create(0, "ours");
            cluster.stopAll();

            cluster.restore(4);
            cluster.wipe(3);
            cluster.startAll();
            assertThat(tables(cluster, 4)).containsExactly("ours");
            assertThat(cluster.disk(4).resolve("raft-damaged")).isNotEmptyDirectory();
            cluster.stop(0, 1);
            cluster.create(4, "with the votes of both");
        }
    }

    /** Whichever of the two catalogs has got further. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void aNodeOfAnEarlierClusterThatStillRunsStopsOnlyItself(int earlierVersions) throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            for (int version = 0; version < earlierVersions; version++) {
                cluster.node(5).submit(new Command.Nothing()).orThrow();
            }
            foundAgainWithout(5, cluster);
            for (int version = 0; version < 50; version++) {
                cluster.node(0).submit(new Command.Nothing()).orThrow();
            }
            var stopped = new CompletableFuture<Void>();
            cluster.node(5).onFork(() -> stopped.complete(null));

            cluster.heal();
            assertThatThrownBy(() -> cluster.node(5).read(Duration.ofSeconds(60)))
                    .hasMessageContaining("has stopped");
            stopped.get();
            cluster.create(0, "ours");
            for (int voter : VOTERS) {
                assertThat(tables(cluster, voter)).containsExactly("ours");
                assertThat(cluster.node(voter).isUp(5)).isFalse();
            }
        }
    }

    /** The left-over node is all that the starting one can hear at first. Its terms are the later, as after an override. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVoterThatStartsBesideSuchANodeDoesNotTakeItsCatalog(boolean emptyDisk) throws Exception {
        try (var cluster = new CatalogCluster(directory, 6)) {
            IntStream.range(0, 6).forEach(node -> cluster.start(node, true));
            cluster.found();
            cluster.awaitReady(0, 1, 2, 3, 4, 5);
            cluster.create(5, "theirs");
            foundAgainWithout(5, cluster);
            cluster.create(0, "ours");
            cluster.stop(4);
            if (emptyDisk) {
                cluster.wipe(4);
            }
            cluster.isolate(4);
            cluster.join(4, 5);
            cluster.start(4);
            assertThatThrownBy(() -> cluster.node(4).read(Duration.ofSeconds(4)))
                    .hasMessageContaining("cannot reach");
            assertThat(cluster.node(4).local().version()).isZero();

            cluster.heal();
            cluster.awaitReady(4);
            cluster.create(4, "and this");
            for (int voter : VOTERS) {
                assertThat(tables(cluster, voter)).containsExactlyInAnyOrder("ours", "and this");
            }
            assertThatThrownBy(() -> cluster.node(5).read(Duration.ofSeconds(60)))
                    .hasMessageContaining("another catalog");
        }
    }

    /** It had read its own catalog, and was waiting for a leader. */
    @Test
    void aWriteThatSuchANodeHadBegunIsNotSavedInTheNewCluster() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            Entry drop = Entry.of(new Command.DropTable(List.of("t"), true, false), Entry.REPEATABLE)
                    .getFirst();
            foundAgainWithout(5, cluster);
            cluster.create(0, "t");

            cluster.heal();
            ((Proposals) Internals.get(cluster.node(5), "proposals")).commit(drop, Duration.ofSeconds(2));
            assertThat(tables(cluster, 0)).containsExactly("t");
        }
    }

    /** Its files would displace the new cluster's, which have the same ids. The catalog's message follows on the same connection. */
    @Test
    void nothingThatSuchANodeSendsReachesStorageOrTheEngine() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            foundAgainWithout(5, cluster);
            List<Channel> channels = List.of(Channel.urgent(0), Channel.urgent(20), Channel.urgent(19));
            Set<String> heard = ConcurrentHashMap.newKeySet();
            for (Channel channel : channels) {
                cluster.node(0).transport().listen(channel, (from, _) -> heard.add(from + " on " + channel.number()));
            }

            cluster.heal();
            await(() -> {
                for (int sender : List.of(1, 5)) {
                    channels.forEach(channel -> cluster.node(sender).transport().send(0, channel, new byte[1]));
                }
                return heard.containsAll(List.of("1 on 0", "1 on 20", "5 on 19"));
            });
            assertThat(heard).doesNotContain("5 on 0", "5 on 20");
        }
    }

    private static void foundAgainWithout(int stray, CatalogCluster cluster) throws Exception {
        cluster.isolate(stray);
        cluster.stop(VOTERS);
        for (int voter : VOTERS) {
            cluster.wipe(voter);
        }
        cluster.start(VOTERS);
        cluster.found();
        cluster.awaitReady(VOTERS);
    }

    /** With no snapshot to send, the two sides mostly have the same terms, and Raft takes their entries for the same. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneSideOfAForkNeitherReplacesTheOtherNorIsJoinedToIt(boolean bySnapshot) throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.snapshotEvery = bySnapshot ? 16 : 8192;
            cluster.startAll();
            cluster.create(0, "before");
            cluster.stopAll();
            for (int voter : VOTERS) {
                CatalogCluster.copyTree(cluster.disk(voter), directory.resolve("backup-" + voter));
            }
            cluster.startAll();
            if (bySnapshot) {
                getFarAhead(cluster);
            } else {
                for (int table = 0; table < 50; table++) {
                    cluster.create(4, "theirs" + table);
                }
                cluster.stopAll();
                cluster.backUp(4);
            }
            for (int voter : VOTERS) {
                CatalogCluster.copyTree(directory.resolve("backup-" + voter), cluster.disk(voter));
            }
            cluster.snapshotEvery = 8192;
            cluster.startAll();
            cluster.create(0, "ours");
            cluster.awaitReady(VOTERS); // Saves the bookmarks now, rather than within two seconds.
            cluster.stopAll();

            cluster.restore(4);
            cluster.start(VOTERS);
            await(() -> IntStream.of(GOOD)
                    .allMatch(voter -> Files.exists(cluster.disk(voter).resolve("has-met-a-fork"))));
            cluster.stopAll();

            IntStream.of(GOOD).forEach(voter -> cluster.start(voter, true));
            assertThat(tables(cluster, 0)).containsExactlyInAnyOrder("before", "ours");

            cluster.start(4);
            cluster.awaitReady(4);
            assertThat(tables(cluster, 4)).containsExactlyInAnyOrder("before", "ours");
            assertThat(cluster.disk(4).resolve("raft-damaged")).isNotEmptyDirectory();
        }
    }

    /** Stops the cluster, and keeps the disk of voter 4, whose log no longer starts at the beginning. */
    private static void getFarAhead(CatalogCluster cluster) throws Exception {
        cluster.create(0, "theirs");
        cluster.stopAll();
        for (int voter : VOTERS) {
            LogFiles.raiseTerm(cluster.disk(voter), 1000);
        }
        cluster.startAll();
        for (int entries = 0; entries < 50 || !LogFiles.startAfter(cluster.disk(4), 50); entries++) {
            cluster.node(0)
                    .submit(new Command.DropTable(List.of("x".repeat(50_000)), true, false))
                    .orThrow();
        }
        cluster.stopAll();
        cluster.backUp(4);
    }

    private static Set<String> tables(CatalogCluster cluster, int node) {
        return cluster.node(node)
                .read(Duration.ofSeconds(60))
                .snapshot()
                .tables()
                .keySet();
    }
}
