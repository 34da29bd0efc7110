package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.votersBut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.raft.Requests;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader that has cut its whole log sends a snapshot even to a voter whose own log is longer. */
@Timeout(180)
class CutLogTest {
    private static final int UNCOMMITTED_ENTRIES = 100;

    @TempDir
    Path directory;

    @Test
    void entriesThatWereNeverCommittedAreNoFork() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.cutLogEvery = Duration.ofSeconds(1);
            cluster.startAll();
            int absent = votersBut(cluster.leader(0))[0];
            int[] others = votersBut(absent);
            Position tail = stopWithUncommittedEntries(cluster, absent);
            var witness = new Requests(cluster.node(others[0]));
            while (witness.last().term() <= tail.term()) {
                for (int node : others) {
                    cluster.node(node).handOverLead();
                }
                Thread.sleep(100);
            }
            cluster.create(others[0], "meanwhile");
            await(() -> IntStream.of(others).noneMatch(node -> hasLog(cluster, node)));
            assertThat(witness.last().index()).isLessThan(tail.index());

            cluster.start(absent);
            cluster.awaitReady(absent);
            var returned = new Requests(cluster.node(absent));
            cluster.create(absent, "after");
            long end = witness.last().index();
            await(() -> returned.hasFailed() || returned.ratis().getRaftLog().getLastCommittedIndex() >= end);
            assertThat(returned.hasFailed()).isFalse();

            cluster.stopAll();
            cluster.startAll();
            assertThat(cluster.tables(absent)).containsExactlyInAnyOrder("meanwhile", "after");
        }
    }

    /** As if its leader had reached this voter alone, and had then lost them in a crash. Gives the last. */
    private static Position stopWithUncommittedEntries(CatalogCluster cluster, int node) throws Exception {
        var requests = new Requests(cluster.node(node));
        cluster.isolate(node);
        await(() -> requests.ratis().getInfo().getLeaderId() == null);
        int leader = (int) Internals.get(cluster.node(node), "voter", "run", "guard", "admitted", "node");
        for (int entry = 0; entry < UNCOMMITTED_ENTRIES; entry++) {
            requests.appendAfter(leader, requests.last()).get();
        }
        Position last = requests.last();
        cluster.stop(node);
        cluster.heal();
        return last;
    }

    private static boolean hasLog(CatalogCluster cluster, int node) {
        return CatalogCluster.files(cluster.disk(node))
                .anyMatch(file -> file.getFileName().toString().startsWith("log_"));
    }
}
