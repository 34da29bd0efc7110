package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.copy.Bookmark;
import dev.tideline.catalog.copy.Fork;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.raft.BookmarkFile;
import dev.tideline.catalog.raft.Proposals;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.SqlException;
import dev.tideline.transport.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More disks go bad than the fence can bear, so the catalog forks. A node that saw the other history must notice. */
class ForkTest {
    private static final int LOST_VERSIONS = 20;

    @TempDir
    Path directory;

    /** Without TLS, only TCP's weak checksum guards a message, and a false alarm would last until an operator came. */
    @Test
    void aDamagedMessageIsNotTakenForAFork() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            Map<Integer, byte[]> longest = new ConcurrentHashMap<>();
            int victim = cluster.leader(0) == 4 ? 2 : 4;
            cluster.node(victim).transport().eavesdrop((message, channel) -> {
                // Answers to reads, gossip and Raft. A call's first byte tells a question from a reply.
                if (channel == 10 || (channel == 12 || channel == 13) && message[0] == 0) {
                    longest.merge(channel, message, (one, other) -> one.length > other.length ? one : other);
                }
            });
            cluster.create(victim, "before");
            await(() -> longest.size() == 3);

            Map.copyOf(longest).forEach((channel, message) -> {
                for (int at = 0; at < message.length; at++) {
                    byte[] damaged = message.clone();
                    damaged[at] ^= 2;
                    cluster.node(3).transport().send(victim, Channel.urgent(channel), damaged);
                }
            });
            cluster.create(3, "meanwhile");
            cluster.create(victim, "after");
            assertThat(cluster.tables(0)).containsExactlyInAnyOrder("before", "meanwhile", "after");
        }
    }

    /** The bookmarks are as a release would have left them whose rules gave the last entry the other verdict. */
    @Test
    void aReplayThatGivesAnotherCatalogStopsTheNode() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.create(0, "before");
            cluster.stopAll();
            for (int node = 0; node < 5; node++) {
                Bookmark seen = new BookmarkFile(cluster.disk(node)).load();
                Tip tip = seen.tip();
                var other = new Tip(tip.version(), ~tip.hash(), tip.leader(), tip.position());
                try (var file = new BookmarkFile(cluster.disk(node))) {
                    file.follow(new LocalCatalog(new Bookmark(seen.catalog(), other, seen.voters())));
                }
            }

            cluster.start(0, 1, 2, 3, 4);
            await(() -> IntStream.range(0, 5)
                    .anyMatch(node -> cluster.node(node).localCopy().fork() instanceof Fork fork
                            && fork.explanation().contains("replays")));
            for (int node = 0; node < 5; node++) {
                assertThat(cluster.node(node).local().version()).isZero();
                assertThat(cluster.disk(node).resolve("has-met-a-fork")).doesNotExist();
            }
        }
    }

    @Test
    void aNodeThatSawALostWriteStopsTheClusterUntilTheOperatorChooses() throws Exception {
        try (var cluster = afterAllFiveVotersWereRestored()) {
            cluster.create(0, "forked");
            writeNothing(cluster, 2 * LOST_VERSIONS);

            cluster.start(5);
            assertThatThrownBy(() -> cluster.awaitReady(5)).hasMessageContaining("FORKED");
            for (int voter = 0; voter < 5; voter++) {
                ReplicatedCatalog node = cluster.node(voter);
                await(() -> node.whyNotReady().contains("FORKED"));
                assertThatThrownBy(node::read).hasMessageContaining("FORKED");
                assertThat(node.submit(CatalogCluster.table("refused"))).isInstanceOf(Outcome.NotSaved.class);
                assertThat(cluster.disk(voter).resolve("raft-damaged")).doesNotExist();
            }

            await(() -> IntStream.range(0, 5)
                    .allMatch(voter -> Files.exists(cluster.disk(voter).resolve("has-met-a-fork"))));
            cluster.stopAll();
            cluster.start(0, 1, 2, 3, 4);
            await(() -> cluster.node(0).whyNotReady().contains("waiting for an operator"));
            assertThatThrownBy(() -> cluster.node(0).read(Duration.ofSeconds(4)))
                    .isInstanceOf(SqlException.class);

            cluster.stopAll();
            for (int voter = 0; voter < 5; voter++) {
                cluster.start(voter, true);
            }
            cluster.awaitReady(0, 1, 2, 3, 4);
            cluster.start(5);
            cluster.awaitReady(5);
            assertThat(cluster.tables(5)).containsExactlyInAnyOrder("before", "forked");

            cluster.stopAll();
            cluster.startAll();
            assertThat(cluster.tables(5)).containsExactlyInAnyOrder("before", "forked");
        }
    }

    /** No version of the two differs yet, and an idle cluster would never get far enough for one to. */
    @Test
    void soDoesOneThatSawMoreVersionsThanTheVotersNowHave() throws Exception {
        try (var cluster = afterAllFiveVotersWereRestored()) {
            cluster.start(5);
            assertThatThrownBy(() -> cluster.awaitReady(5)).hasMessageContaining("FORKED");
            await(() -> cluster.node(0).whyNotReady().contains("FORKED"));
        }
    }

    @Test
    void aVoterLeftRunningInAHigherEraOfAnotherOverrideStopsNobody() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.create(0, "before");
            cluster.stopAll();
            for (int voter = 0; voter < 3; voter++) {
                cluster.backUp(voter);
            }
            for (int earlier = 0; earlier < 2; earlier++) {
                overrideWithThreeVoters(cluster);
                cluster.stopAll();
            }
            overrideWithThreeVoters(cluster);
            cluster.start(4);
            cluster.awaitReady(4);
            cluster.create(4, "lost");
            long givenUp = era(cluster);
            cluster.isolate(4);
            while (era(cluster) >= givenUp) {
                cluster.stop(0, 1, 2);
                for (int voter = 0; voter < 3; voter++) {
                    cluster.restore(voter);
                }
                overrideWithThreeVoters(cluster);
            }
            long serving = era(cluster);
            cluster.create(0, "acknowledged");

            cluster.heal();
            // A write would stop it before the calls that were lost in the cut are made again.
            Thread.sleep(12_000);
            cluster.create(2, "later");
            assertThat(era(cluster)).isEqualTo(serving);
            assertThat(cluster.tables(1)).contains("before", "acknowledged").doesNotContain("lost");
        }
    }

    /** The backups know nothing of the overrides that the other two voters have seen. */
    @Test
    void theLatestOverrideWinsThoughItBeganFromOlderDisks() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.create(0, "before");
            cluster.stopAll();
            for (int voter = 0; voter < 3; voter++) {
                cluster.backUp(voter);
            }
            long givenUp = 0;
            for (int earlier = 0; earlier < 2; earlier++) {
                overrideWithThreeVoters(cluster);
                cluster.start(3, 4);
                cluster.awaitReady(3, 4);
                cluster.create(4, "lost" + earlier);
                givenUp = era(cluster);
                cluster.stopAll();
            }
            for (int voter = 0; voter < 3; voter++) {
                cluster.restore(voter);
            }
            overrideBeyond(givenUp, cluster);
            cluster.create(0, "acknowledged");

            cluster.start(3, 4);
            for (int voter : new int[] {3, 4}) {
                await(() -> cluster.node(voter).whyNotReady().contains("another override"));
                assertThat(cluster.disk(voter).resolve("raft-damaged")).doesNotExist();
                cluster.stop(voter);
                cluster.wipe(voter);
                cluster.start(voter);
            }
            cluster.awaitReady(3, 4);
            for (int voter = 0; voter < 5; voter++) {
                assertThat(cluster.tables(voter)).containsExactlyInAnyOrder("before", "acknowledged");
            }
        }
    }

    @Test
    void votersFromALaterEraDoNotOverruleThreeThatAreServing() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            returnTwoVotersFromALaterEra(cluster);
            cluster.start(5);
            await(() -> cluster.node(5).whyNotReady().contains("another override"));
            cluster.create(0, "after");
            assertThat(cluster.tables(0)).containsExactlyInAnyOrder("acknowledged", "after");

            cluster.stopAll();
            cluster.start(0, 1, 2, 3, 4);
            assertAdviceToMoveAside(cluster, 3, 4);
            cluster.stopAll();
            cluster.start(3);
            assertAdviceToMoveAside(cluster, 3);
            cluster.stopAll();

            // Alone at first: once the other three serve in a new era, these two may catch up.
            IntStream.of(3, 4).forEach(voter -> cluster.start(voter, true));
            assertAdviceToMoveAside(cluster, 3, 4);
            assertServesNothing(cluster.node(3), Duration.ofSeconds(4));
            assertAdviceToMoveAside(cluster, 3, 4);
            overrideWithThreeVoters(cluster);
            assertThat(cluster.tables(0)).containsExactlyInAnyOrder("acknowledged", "after");
            cluster.stopAll();
            cluster.wipe(3);
            cluster.wipe(4);
            cluster.wipe(5);
            assertThat(cluster.startAll().tables(4)).containsExactlyInAnyOrder("acknowledged", "after");
        }
    }

    @Test
    void aVoterRestartsBesideOneOfAnotherOverride() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            returnTwoVotersFromALaterEra(cluster);
            cluster.wipe(5);
            cluster.start(5);
            cluster.stop(0);
            cluster.start(0);
            await(() -> cluster.node(0).canVote());
            cluster.create(0, "after");

            cluster.stop(3);
            cluster.wipe(3);
            cluster.start(3);
            cluster.awaitReady(3);
            cluster.stopAll();
            cluster.start(0, 1, 2, 3, 4, 5);
            cluster.awaitReady(0, 1, 2, 3);
            assertThat(cluster.tables(3)).containsExactlyInAnyOrder("acknowledged", "after");
            assertAdviceToMoveAside(cluster, 4);
        }
    }

    @Test
    void aVoterRestartsBesideAnOrdinaryNodeOfAnotherOverrideToo() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            returnTwoVotersFromALaterEra(cluster);
            cluster.start(5);
            cluster.stop(0);
            cluster.start(0);
            ReplicatedCatalog restarted = cluster.node(0);
            await(() -> restarted.canVote() || restarted.whyNotReady().contains("no log holds all"));
            assertThat(restarted.canVote()).isTrue();
            cluster.create(1, "after");

            cluster.stopAll();
            cluster.wipe(3);
            cluster.wipe(4);
            cluster.wipe(5);
            assertThat(cluster.startAll().tables(5)).containsExactlyInAnyOrder("acknowledged", "after");
        }
    }

    @Test
    void restoredVotersGoOnWhenThoseThatReplacedThemReturnFromALaterEra() throws Exception {
        try (var cluster = new CatalogCluster(directory, 8).startAll()) {
            cluster.stopAll();
            IntStream.range(0, 5).forEach(voter -> keep(cluster, voter, "first"));
            overrideWithThreeVoters(cluster);
            cluster.create(0, "acknowledged");
            long serving = era(cluster);
            cluster.stopAll();
            IntStream.range(0, 3).forEach(voter -> keep(cluster, voter, "serving"));

            IntStream.range(0, 3).forEach(voter -> putBack(cluster, voter, "first"));
            cluster.replaceVoterAfter = Duration.ofSeconds(2);
            overrideBeyond(serving, cluster);
            cluster.start(3, 4, 5, 6, 7);
            cluster.awaitReady(3, 4, 5, 6, 7);
            IntStream.range(0, 3).forEach(cluster::stopUntilReplaced);
            cluster.create(3, "lost");
            cluster.awaitReady(3, 4, 5, 6, 7);
            cluster.stopAll();
            IntStream.of(3, 4).forEach(voter -> keep(cluster, voter, "fast"));

            cluster.replaceVoterAfter = Duration.ofHours(1);
            IntStream.range(0, 3).forEach(voter -> putBack(cluster, voter, "serving"));
            IntStream.of(3, 4).forEach(voter -> putBack(cluster, voter, "first"));
            cluster.start(0, 1, 2, 3, 4);
            cluster.awaitReady(0, 1, 2, 3, 4);
            cluster.stop(3, 4);
            IntStream.of(3, 4).forEach(voter -> putBack(cluster, voter, "fast"));
            cluster.start(3, 4, 5, 6, 7);
            BooleanSupplier stopped = () -> cluster.node(0).whyNotReady().contains("has stopped");
            await(() -> stopped.getAsBoolean()
                    || IntStream.range(3, 8)
                            .allMatch(voter -> cluster.node(voter).whyNotReady().contains("would replace theirs")));
            assertThat(stopped.getAsBoolean()).isFalse();
            assertThat(cluster.disk(0).resolve("raft-damaged")).doesNotExist();
            cluster.create(0, "after");
            assertThat(cluster.tables(0)).containsExactlyInAnyOrder("acknowledged", "after");
        }
    }

    /** It was waiting for a leader. The names and ids in its command stand for other things here. */
    @Test
    void aWriteBegunByANodeLeftRunningInALaterEraIsNotSaved() throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            cluster.stopAll();
            IntStream.range(0, 3).forEach(voter -> keep(cluster, voter, "first"));
            overrideWithThreeVoters(cluster);
            cluster.create(0, "orders");
            long serving = era(cluster);
            cluster.stopAll();
            IntStream.range(0, 3).forEach(voter -> keep(cluster, voter, "serving"));

            IntStream.range(0, 3).forEach(voter -> putBack(cluster, voter, "first"));
            overrideBeyond(serving, cluster);
            cluster.start(5);
            cluster.awaitReady(5);
            cluster.create(5, "orders");
            cluster.isolate(5);
            cluster.stop(0, 1, 2);
            IntStream.range(0, 3).forEach(voter -> putBack(cluster, voter, "serving"));
            cluster.start(0, 1, 2, 3, 4);
            cluster.awaitReady(0, 1, 2, 3, 4);

            cluster.heal();
            Entry drop =
                    Entry.of(new Command.DropTable("orders"), Entry.REPEATABLE).getFirst();
            ((Proposals) Internals.get(cluster.node(5), "proposals")).commit(drop, Duration.ofSeconds(3));
            assertThat(cluster.tables(0)).containsExactly("orders");
        }
    }

    /** The same folders can result if the two overrides are made in the other order. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theOperatorChoosesBetweenOverridesThatNeverSawEachOther(boolean keepLowerEra) throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.stopAll();
            IntStream.range(0, 3).forEach(voter -> keep(cluster, voter, "backup"));
            overrideWithThreeVoters(cluster);
            cluster.create(0, "lower");
            long lower = era(cluster);
            cluster.stopAll();
            IntStream.range(0, 3).forEach(voter -> keep(cluster, voter, "lower"));
            IntStream.range(0, 3).forEach(voter -> putBack(cluster, voter, "backup"));
            overrideBeyond(lower, cluster);
            cluster.start(3, 4);
            cluster.awaitReady(3, 4);
            cluster.create(0, "higher");
            cluster.stop(1, 2);
            cluster.create(0, "held by 3 and 4");
            cluster.stopAll();
            IntStream.range(0, 3).forEach(voter -> putBack(cluster, voter, "lower"));

            cluster.start(0, 1, 2, 3, 4);
            awaitAllNamingTheSides(cluster);
            assertServesNothing(cluster.node(0), Duration.ofSeconds(4));

            // One at a time, so that the other side is answering before the flag's three seconds begin.
            for (int voter = 0; voter < 5; voter++) {
                cluster.stop(voter);
                cluster.start(voter, true);
                awaitAllNamingTheSides(cluster);
            }
            assertServesNothing(cluster.node(0), Duration.ofSeconds(4));
            awaitAllNamingTheSides(cluster);

            // The silence of one side is no choice.
            cluster.stop(3, 4);
            assertServesNothing(cluster.node(0), Duration.ofSeconds(8));
            cluster.stopAll();

            for (int voter : keepLowerEra ? new int[] {3, 4} : new int[] {0, 1, 2}) {
                cluster.wipe(voter);
            }
            IntStream.of(4, 3, 2, 1, 0).forEach(voter -> cluster.start(voter, !keepLowerEra && voter >= 2));
            cluster.awaitReady(0, 1, 2, 3, 4);
            assertThat(cluster.tables(2))
                    .containsExactlyInAnyOrderElementsOf(
                            keepLowerEra ? List.of("lower") : List.of("higher", "held by 3 and 4"));
        }
    }

    @Test
    void anOverrideThatDescendsFromAnotherNeedsNoChoice() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            cluster.stopAll();
            overrideWithThreeVoters(cluster);
            cluster.create(0, "kept");
            cluster.stopAll();
            IntStream.range(0, 3).forEach(voter -> keep(cluster, voter, "backup"));
            cluster.startAll().create(4, "lost");
            cluster.stopAll();
            IntStream.range(0, 3).forEach(voter -> putBack(cluster, voter, "backup"));
            overrideWithThreeVoters(cluster);
            cluster.create(0, "acknowledged");
            cluster.stopAll();

            assertThat(cluster.startAll().tables(4)).containsExactlyInAnyOrder("kept", "acknowledged");
        }
    }

    /** Two voters' disks come from an override that the one which is serving never saw. */
    private void returnTwoVotersFromALaterEra(CatalogCluster cluster) throws Exception {
        cluster.stopAll();
        IntStream.range(0, 5).forEach(voter -> keep(cluster, voter, "first"));
        overrideWithThreeVoters(cluster);
        cluster.create(0, "acknowledged");
        long serving = era(cluster);
        cluster.stopAll();
        IntStream.range(0, 3).forEach(voter -> keep(cluster, voter, "serving"));

        IntStream.range(0, 3).forEach(voter -> putBack(cluster, voter, "first"));
        overrideBeyond(serving, cluster);
        cluster.start(3, 4, 5);
        cluster.awaitReady(3, 4, 5);
        cluster.create(4, "lost");
        cluster.stopAll();
        IntStream.of(3, 4).forEach(voter -> keep(cluster, voter, "fast"));

        IntStream.range(0, 3).forEach(voter -> putBack(cluster, voter, "serving"));
        IntStream.of(3, 4).forEach(voter -> putBack(cluster, voter, "first"));
        cluster.start(0, 1, 2, 3, 4);
        cluster.awaitReady(0, 1, 2, 3, 4);
        cluster.stop(3, 4);
        IntStream.of(3, 4).forEach(voter -> putBack(cluster, voter, "fast"));
        for (int voter : new int[] {3, 4}) {
            cluster.start(voter);
            await(() -> cluster.node(voter).whyNotReady().contains("would replace theirs")
                    || cluster.node(0).whyNotReady().contains("given up")
                    || Files.exists(cluster.disk(0).resolve("raft-damaged")));
        }
    }

    private static void awaitAllNamingTheSides(CatalogCluster cluster) {
        for (int voter = 0; voter < 5; voter++) {
            ReplicatedCatalog node = cluster.node(voter);
            await(() -> node.whyNotReady().contains("Voters [0, 1, 2] and voters [3, 4]"));
        }
    }

    private static void assertServesNothing(ReplicatedCatalog node, Duration within) {
        assertThatThrownBy(() -> node.read(within)).isInstanceOf(SqlException.class);
    }

    private static void assertAdviceToMoveAside(CatalogCluster cluster, int... voters) {
        for (int voter : voters) {
            await(() -> cluster.node(voter).whyNotReady().startsWith("Node " + voter));
            assertThat(cluster.node(voter).whyNotReady())
                    .contains("move catalog/ aside")
                    .doesNotContain("--trust-disk");
        }
    }

    private void keep(CatalogCluster cluster, int voter, String name) {
        copy(cluster.disk(voter), directory.resolve(name + voter));
    }

    private void putBack(CatalogCluster cluster, int voter, String name) {
        copy(directory.resolve(name + voter), cluster.disk(voter));
    }

    private static void copy(Path from, Path to) {
        try {
            CatalogCluster.copyTree(from, to);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void overrideWithThreeVoters(CatalogCluster cluster) throws InterruptedException {
        for (int voter = 0; voter < 3; voter++) {
            cluster.start(voter, true);
        }
        cluster.awaitReady(0, 1, 2);
    }

    /** Eras are drawn at random, and a test must not leave it to chance which is the higher. */
    private static void overrideBeyond(long era, CatalogCluster cluster) throws InterruptedException {
        overrideWithThreeVoters(cluster);
        while (era(cluster) <= era) {
            cluster.stopAll();
            overrideWithThreeVoters(cluster);
        }
    }

    private static long era(CatalogCluster cluster) {
        return cluster.node(0).localCopy().history().era();
    }

    /** The voters are serving. Node 5 is stopped, and saw versions that they have lost. */
    private CatalogCluster afterAllFiveVotersWereRestored() throws Exception {
        var cluster = new CatalogCluster(directory, 6).startAll();
        cluster.create(0, "before");
        cluster.stopAll();
        for (int voter = 0; voter < 5; voter++) {
            cluster.backUp(voter);
        }
        cluster.startAll();
        writeNothing(cluster, LOST_VERSIONS);
        cluster.create(5, "lost");
        cluster.awaitReady(5); // Saves its bookmark now, rather than within two seconds.
        cluster.stopAll();

        for (int voter = 0; voter < 5; voter++) {
            cluster.restore(voter);
        }
        cluster.start(0, 1, 2, 3, 4);
        cluster.awaitReady(0, 1, 2, 3, 4);
        return cluster;
    }

    private static void writeNothing(CatalogCluster cluster, int times) {
        for (int i = 0; i < times; i++) {
            cluster.node(0).submit(new Command.Nothing()).orThrow();
        }
    }
}
