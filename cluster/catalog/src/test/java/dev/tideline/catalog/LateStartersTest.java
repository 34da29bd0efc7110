package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The whole cluster stops, some disks go bad, and the only nodes that know of a write start last. */
class LateStartersTest {
    /** Time for several elections, had the early nodes thought that they knew enough. */
    private static final Duration LATE = Duration.ofSeconds(8);

    enum Disk {
        OLD,
        EMPTY
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"OLD, EMPTY", "OLD, OLD"})
    void twoBadDisksWaitForTheThirdHolderOfAWrite(Disk second, Disk third) throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.create(0, "before");
            backUp(cluster, 2);
            backUp(cluster, 3);
            cluster.isolate(0, 1);
            cluster.create(4, "acknowledged");
            cluster.stopAll();
            cluster.heal();
            spoil(cluster, 2, second);
            spoil(cluster, 3, third);

            cluster.start(0, 1, 2, 3);
            assertUnavailable(cluster, 0);
            assertThat(cluster.node(0).whyNotReady()).contains("waiting for voters [4]", "--trust-disk");

            cluster.start(4);
            assertEveryNodeHolds(cluster, 5, "before", "acknowledged");
        }
    }

    /** Nodes 0 and 1 have whole logs from when they voted, 2 and 3 have none, and only node 4's disk is bad. */
    @Test
    void formerVotersAndOneOldDiskDoNotReviveTheOldCatalog() throws Exception {
        try (var cluster = afterFourVotersWereReplaced()) {
            cluster.start(0, 1, 2, 3);
            cluster.awaitReady(0, 1, 2, 3);
            cluster.create(4, "acknowledged");
            cluster.stopAll();
            cluster.restore(4);

            cluster.start(0, 1, 2, 3, 4);
            assertUnavailable(cluster, 0);
            assertThat(cluster.node(4).whyNotReady()).contains("waiting for voters [5, 6, 7, 8]");

            cluster.start(5, 6, 7, 8);
            assertEveryNodeHolds(cluster, 9, "before", "acknowledged");
        }
    }

    /** The same at an upgrade from a build that kept no bookmarks. Nodes 2 and 3 can tell only that they have served. */
    @Test
    void formerVotersWithNoBookmarkDoNotReviveTheOldCatalog() throws Exception {
        try (var cluster = afterFourVotersWereReplaced()) {
            cluster.create(4, "acknowledged");
            cluster.stopAll();
            cluster.restore(4);
            for (int node = 0; node < 9; node++) {
                Files.deleteIfExists(bookmark(cluster, node));
                cluster.haveServed.add(node);
            }

            cluster.start(0, 1, 2, 3, 4);
            assertUnavailable(cluster, 0);
            assertThat(cluster.node(4).whyNotReady()).contains("may have been replaced", "--trust-disk");

            cluster.start(5, 6, 7, 8);
            assertEveryNodeHolds(cluster, 9, "before", "acknowledged");
        }
    }

    /** Nodes 2 and 3 never caught up after they were wiped, so three disks are bad. The others are given time to start. */
    @Test
    void votersWithNoDiskToSpareWaitAWhileForTheOtherSeeds() throws Exception {
        try (var cluster = afterFourVotersWereReplaced()) {
            cluster.create(4, "acknowledged");
            cluster.stopAll();
            cluster.restore(4);
            cluster.replaceVoterAfter = Duration.ofHours(1);

            cluster.start(0, 1, 2, 3, 4);
            assertUnavailable(cluster, 0);

            cluster.start(5, 6, 7, 8);
            assertEveryNodeHolds(cluster, 9, "before", "acknowledged");
        }
    }

    @Test
    void aSeedThatNeverStartsHoldsTheVotersUpOnlyForThatWhile() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            cluster.create(0, "acknowledged");
            cluster.stopAll();
            cluster.wipe(0);
            cluster.wipe(1);
            cluster.replaceVoterAfter = Duration.ofSeconds(3);

            cluster.start(0, 1, 2, 3, 4);
            assertEveryNodeHolds(cluster, 5, "acknowledged");
        }
    }

    /** All five are needed, so the two must learn their numbers and each other's addresses with no catalog to ask. */
    @Test
    void wipedVotersThatAreNotSeedsFindTheirWayBack() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.replaceVoterAfter = Duration.ofSeconds(3);
            cluster.startAll();
            cluster.start(5, 6);
            cluster.awaitReady(5, 6);
            cluster.stopUntilReplaced(0, 1);
            cluster.create(2, "acknowledged");
            cluster.awaitReady(2, 3, 4); // Saves their bookmarks now, rather than within two seconds.
            cluster.stopAll();
            cluster.wipe(5);
            cluster.wipe(6);

            cluster.start(2, 3, 4, 5, 6);
            cluster.awaitReady(2, 3, 4, 5, 6);
            assertThat(cluster.tables(6)).containsExactly("acknowledged");
        }
    }

    /** A bookmark is up to two seconds behind, and the seeds' logs are not. */
    @Test
    void aWipedVoterFindsItsWayBackThoughNoBookmarkListsItYet() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.replaceVoterAfter = Duration.ofSeconds(3);
            cluster.startAll();
            cluster.start(5);
            cluster.awaitReady(5);
            byte[] beforeTheChange = Files.readAllBytes(bookmark(cluster, 1));
            cluster.stopUntilReplaced(0);
            cluster.create(2, "acknowledged");
            cluster.stopAll();
            for (int node = 1; node < 5; node++) {
                Files.write(bookmark(cluster, node), beforeTheChange);
            }
            cluster.wipe(5);

            cluster.start(0, 1, 2, 3, 4, 5);
            assertEveryNodeHolds(cluster, 6, "acknowledged");
        }
    }

    private static Path bookmark(CatalogCluster cluster, int node) {
        return cluster.disk(node).resolve("bookmark");
    }

    /** Voters 4 to 8 are running. Node 4 has a backup from the first voters' time, and nodes 2 and 3 are wiped. */
    private CatalogCluster afterFourVotersWereReplaced() throws Exception {
        var cluster = new CatalogCluster(directory, 9);
        cluster.startAll();
        cluster.create(0, "before");
        backUp(cluster, 4);
        cluster.stop(0, 1);
        // Only now, or a voter that is slow to start could be replaced while these three disks still hear of it.
        cluster.replaceVoterAfter = Duration.ofSeconds(3);
        for (int node = 2; node < 9; node++) {
            Internals.set(Internals.get(cluster.node(node), "succession"), "patience", cluster.replaceVoterAfter);
        }
        cluster.stopUntilReplaced();
        cluster.stopUntilReplaced(2, 3);
        cluster.wipe(2);
        cluster.wipe(3);
        return cluster;
    }

    private static void backUp(CatalogCluster cluster, int node) throws Exception {
        cluster.stop(node);
        cluster.backUp(node);
        cluster.start(node);
        cluster.awaitReady(node);
    }

    private static void spoil(CatalogCluster cluster, int node, Disk disk) throws Exception {
        switch (disk) {
            case OLD -> cluster.restore(node);
            case EMPTY -> cluster.wipe(node);
        }
    }

    private static void assertUnavailable(CatalogCluster cluster, int node) {
        assertThatThrownBy(() -> cluster.node(node).read(LATE)).isInstanceOf(SqlException.class);
    }

    private static void assertEveryNodeHolds(CatalogCluster cluster, int nodes, String... tables) throws Exception {
        for (int node = 0; node < nodes; node++) {
            cluster.awaitReady(node);
            assertThat(cluster.tables(node)).containsExactlyInAnyOrder(tables);
        }
    }
}
