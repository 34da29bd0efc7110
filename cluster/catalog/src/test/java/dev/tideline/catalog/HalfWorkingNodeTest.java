package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.votersBut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.liveness.FailedDisks;
import dev.tideline.catalog.liveness.Slowness;
import dev.tideline.catalog.raft.Proposals;
import dev.tideline.catalog.state.Entry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** All nodes come to know which is sick, and it does not stay the leader. */
@Timeout(180)
class HalfWorkingNodeTest {
    private static final int NODES = 7;

    @TempDir
    Path directory;

    @Test
    void aLeaderThatLosesOnlyFullSizedPacketsIsNamedAndReplaced() throws Exception {
        try (var cluster = new CatalogCluster(directory, NODES).startAll()) {
            int sick = cluster.leader(0);
            cluster.node(sick).transport().ignore(from -> from != sick, 1400);
            awaitOnAll(cluster, node -> node.health().isCutOff(sick));
            await(() -> cluster.leader(5) != sick);
            cluster.node(sick).transport().ignore(_ -> false);
            awaitOnAll(
                    cluster,
                    node -> node.isUp(sick) && node.health().faults(sick).isEmpty());
        }
    }

    @Test
    void aNodeThatReachesNobodyEndsTheWaitsThatItHadBegun() throws Exception {
        try (var cluster = new CatalogCluster(directory, NODES).startAll()) {
            ReplicatedCatalog sick = cluster.node(6);
            sick.transport().ignore(from -> from != 6, 1400);
            List<Entry> entries = Entry.of(CatalogCluster.table("t".repeat(2000)), Entry.REPEATABLE);
            var proposals = (Proposals) Internals.get(sick, "proposals");

            // It is saved, but is too large to come back.
            assertThat(proposals.commit(entries.getFirst(), Duration.ofDays(1))).isEqualTo(Proposals.Fate.UNKNOWN);
            assertThatThrownBy(() -> sick.read(Duration.ofDays(1))).hasMessageContaining("cannot reach");
        }
    }

    @Test
    void aCutLinkIsNamedAtBothEndsAndNeitherCountsAsDown() throws Exception {
        try (var cluster = new CatalogCluster(directory, NODES).startAll()) {
            cluster.cut(5, 6);
            awaitOnAll(
                    cluster,
                    node -> node.isUp(5)
                            && node.isUp(6)
                            && node.health().faults(5).equals("no link to 6")
                            && node.health().faults(6).equals("no link to 5"));
        }
    }

    @Test
    void theLeadPassesOverVotersWithSlowProcessorsOrDisks() throws Exception {
        try (var cluster = new CatalogCluster(directory, NODES).startAll()) {
            int first = cluster.leader(0);
            int[] others = votersBut(first);
            cluster.node(others[0]).saySlow(Slowness.LASTING);
            cluster.node(others[1]).saySlow(Slowness.LASTING);
            cluster.node(others[2]).sayOfDisks(true, FailedDisks.NONE);
            cluster.node(first).sayOfDisks(true, FailedDisks.NONE);
            await(() -> cluster.leader(5) == others[3]);
            assertThat(cluster.node(others[3]).health().faults(others[3])).isEmpty();
        }
    }

    @Test
    void aSlowMajorityOfTheVotersLosesASeat() throws Exception {
        try (var cluster = new CatalogCluster(directory, NODES).startAll()) {
            List<Integer> slow =
                    IntStream.of(votersBut(cluster.leader(0))).limit(3).boxed().toList();
            slow.forEach(node -> cluster.node(node).saySlow(Slowness.LASTING));
            await(() -> {
                List<Integer> voters = cluster.node(5).read().voters();
                return voters.size() == 5 && !voters.containsAll(slow);
            });
        }
    }

    private static void awaitOnAll(CatalogCluster cluster, Predicate<Catalog> condition) {
        await(() -> IntStream.range(0, NODES).mapToObj(cluster::node).allMatch(condition));
    }
}
