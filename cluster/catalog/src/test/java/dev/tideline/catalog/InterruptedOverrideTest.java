package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.raft.Requests;
import dev.tideline.catalog.raft.Voter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Raft starts again within a process that was given the operator's word. */
@Timeout(180)
class InterruptedOverrideTest {
    @Test
    void theWordHoldsUntilThereIsALeader(@TempDir Path directory) throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.create(0, "before");
            cluster.stopAll();
            for (int node = 0; node < 3; node++) {
                cluster.isolate(node);
                cluster.start(node, true);
            }
            await(voter(cluster, 0)::hasCaughtUp);

            assertThat(startRaftAgain(cluster, 0).waiting()).isEmpty();

            cluster.heal();
            cluster.awaitReady(0, 1, 2);
            cluster.create(0, "after");
            assertThat(cluster.tables(1)).containsExactlyInAnyOrder("before", "after");
        }
    }

    @Test
    void neitherALeaderNorItsFollowerTakesItAgain(@TempDir Path directory) throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.stopAll();
            for (int node = 0; node < 3; node++) {
                cluster.start(node, true);
            }
            cluster.awaitReady(0, 1, 2);
            cluster.create(0, "after");

            for (int node = 0; node < 3; node++) {
                assertThat(startRaftAgain(cluster, node).waiting().orElse("it votes"))
                        .contains("is waiting for voters");
            }
        }
    }

    /** Returns once the voter has passed its fence again, or has said why it cannot. */
    private static Voter startRaftAgain(CatalogCluster cluster, int node) throws ReflectiveOperationException {
        Voter voter = voter(cluster, node);
        new Requests(cluster.node(node)).fail();
        await(() -> !voter.hasCaughtUp());
        await(() -> voter.hasCaughtUp() || voter.waiting().isPresent());
        return voter;
    }

    private static Voter voter(CatalogCluster cluster, int node) throws ReflectiveOperationException {
        return (Voter) Internals.get(cluster.node(node), "voter");
    }
}
