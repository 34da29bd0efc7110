package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Again and again: voters are replaced, two miss a write, a power cut tears every log, two disks go bad, and the nodes start one by
 * one. Whatever is read on the way must hold every acknowledged write, and the cluster must come back by itself.
 */
@Tag("long")
class RandomRestartsTest {
    private static final int NODES = 9;
    private static final int ROUNDS = 6;

    @TempDir
    Path directory;

    private final Set<String> saved = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "5, true", "6, true"})
    @Timeout(900)
    void noOrderOfStartingLosesAWrite(long seed, boolean foreignDisks) throws Exception {
        var random = new Random(seed);
        try (var cluster = new CatalogCluster(directory, NODES)) {
            cluster.replaceVoterAfter = Duration.ofSeconds(3);
            cluster.snapshotEvery = 32;
            if (foreignDisks) {
                runAnEarlierCluster(cluster);
            }
            cluster.startAll();
            cluster.stopAll();
            for (int node = 0; node < NODES; node++) {
                cluster.backUp(node);
            }
            cluster.startAll();
            for (int round = 0; round < ROUNDS; round++) {
                List<Integer> former = shuffled(cluster.node(0).read().voters(), random);
                if (random.nextBoolean()) {
                    replace(cluster, former.get(0), former.get(1), random.nextBoolean());
                }
                List<Integer> voters = shuffled(cluster.node(0).read().voters(), random);
                cluster.stop(voters.get(0), voters.get(1));
                cluster.create(voters.get(2), "t" + round);
                saved.add("t" + round);
                cluster.stopAll();
                cluster.backUp(voters.get(0));
                for (int voter : voters) {
                    LogFiles.tear(cluster.disk(voter));
                }
                for (int holder : voters.subList(2, 4)) {
                    if (random.nextInt(3) == 0) {
                        cluster.wipe(holder);
                    } else if (foreignDisks) {
                        CatalogCluster.copyTree(directory.resolve("earlier-" + holder), cluster.disk(holder));
                    } else {
                        cluster.restore(holder);
                    }
                }
                startOneByOne(cluster, random, voters.get(4));
            }
        }
    }

    /** At the same addresses, and with later terms. */
    private void runAnEarlierCluster(CatalogCluster cluster) throws Exception {
        cluster.startAll();
        cluster.stopAll();
        for (int voter = 0; voter < 5; voter++) {
            LogFiles.raiseTerm(cluster.disk(voter), 1000);
        }
        cluster.startAll();
        cluster.stopAll();
        for (int node = 0; node < NODES; node++) {
            Files.move(cluster.disk(node), directory.resolve("earlier-" + node));
        }
        cluster.founded = false;
    }

    private static void replace(CatalogCluster cluster, int one, int other, boolean wiped) throws Exception {
        cluster.stopUntilReplaced(one, other);
        if (wiped) {
            cluster.wipe(one);
            cluster.wipe(other);
        }
        cluster.start(one, other);
        cluster.awaitReady(one, other);
    }

    private void startOneByOne(CatalogCluster cluster, Random random, int last) throws InterruptedException {
        List<Integer> early = shuffled(
                IntStream.range(0, NODES).filter(node -> node != last).boxed().toList(), random);
        for (int node : early) {
            cluster.start(node);
            Duration patience = Duration.ofMillis(node == early.getLast() ? 6000 : random.nextInt(2500));
            try {
                assertThat(cluster.node(early.getFirst())
                                .read(patience)
                                .snapshot()
                                .tables()
                                .keySet())
                        .containsAll(saved);
            } catch (SqlException stillWaiting) {
                // That is always a safe answer.
            }
        }
        cluster.start(last);
        for (int node = 0; node < NODES; node++) {
            cluster.awaitReady(node);
            assertThat(cluster.tables(node)).containsAll(saved);
        }
    }

    private static List<Integer> shuffled(List<Integer> nodes, Random random) {
        List<Integer> copy = new ArrayList<>(nodes);
        Collections.shuffle(copy, random);
        return copy;
    }
}
