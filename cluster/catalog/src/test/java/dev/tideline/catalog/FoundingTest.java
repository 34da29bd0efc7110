package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tideline.catalog.raft.Requests;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class FoundingTest {
    private static final int[] FOUNDERS = {0, 1, 2, 3, 4};

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptySeedsElectNobodyAndSayWhatToRun(boolean trustDisk) {
        try (var cluster = new CatalogCluster(directory, 6)) {
            IntStream.range(0, 6).forEach(node -> cluster.start(node, trustDisk));

            assertThatThrownBy(() -> cluster.node(0).read(Duration.ofSeconds(5)))
                    .isInstanceOf(SqlException.class);
            for (int node = 0; node < 6; node++) {
                assertThat(cluster.node(node).canVote()).isFalse();
                assertThat(cluster.node(node).whyNotReady()).contains("./tideline init --url");
            }
        }
    }

    @Test
    void initNeedsTheFirstFiveSeedsAndWorksOnce() throws Exception {
        try (var cluster = new CatalogCluster(directory, 7)) {
            cluster.start(0, 1, 2, 3, 5);
            await(() -> cluster.node(0).whyNotReady().contains("waiting for voters [4]"));
            assertRefused(cluster, 5, SqlState.UNREACHABLE, "seeds [4] do not answer");

            cluster.start(4);
            cluster.foundThrough(5);
            cluster.awaitReady(0, 1, 2, 3, 4, 5);
            cluster.create(5, "kept");

            assertRefused(cluster, 0, SqlState.WRONG_STATE, "a cluster already");
            assertThat(cluster.tables(0)).containsExactly("kept");
        }
    }

    @Test
    void oneSeedThatOnlyJoinsRefusesForAll() {
        try (var cluster = new CatalogCluster(directory, 6)) {
            cluster.joinOnly.add(5);
            cluster.start(5, 0, 1, 2, 3, 4);
            assertRefused(cluster, 0, SqlState.WRONG_STATE, "node 5 was started with --join-only");
        }
    }

    /** A voter has its log, and any other seed only its bookmark. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void soDoesOneThatKeptItsDisk(int kept) throws Exception {
        try (var cluster = new CatalogCluster(directory, 6).startAll()) {
            cluster.stopAll();
            for (int node = 0; node < 6; node++) {
                if (node != kept) {
                    cluster.wipe(node);
                }
                cluster.start(node);
            }
            assertRefused(cluster, 0, SqlState.WRONG_STATE, "node " + kept);
        }
    }

    @Test
    void ofFiveInitsAtOnceExactlyOneFounds() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.start(FOUNDERS);
            await(() -> cluster.node(0).whyNotReady().contains("nor has any other"));
            List<CompletableFuture<Throwable>> inits = IntStream.of(FOUNDERS)
                    .mapToObj(node -> CompletableFuture.supplyAsync(
                            () -> catchThrowable(cluster.node(node)::found), Thread::startVirtualThread))
                    .toList();

            assertThat(inits.stream().map(CompletableFuture::join).filter(Objects::nonNull))
                    .hasSize(4)
                    .allSatisfy(refusal -> assertThat(refusal).hasMessageContaining("a cluster already"));
            assertServes(cluster);
        }
    }

    /** Raft has had three leaders by then, so its logs are not empty. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInitThatStoppedBeforeItsCommitIsFinishedByAnother(boolean allRestart) throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            for (int attempt = 0; attempt < 3; attempt++) {
                cluster.stopAll();
                cluster.start(FOUNDERS);
                for (int node : FOUNDERS) {
                    await(() -> cluster.node(node).whyNotReady().contains("nor has any other"));
                    Requests.allowFounding(cluster.node(node));
                }
                var first = new Requests(cluster.node(0));
                long entry = attempt;
                await(() -> first.last().index() >= entry);
            }
            assertThat(cluster.node(0).whyNotReady()).contains("./tideline init --url");
            if (allRestart) {
                cluster.stopAll();
                cluster.start(FOUNDERS);
            }

            cluster.foundThrough(2);
            assertServes(cluster);
        }
    }

    /** The commit may be lost with the crash or not. The seeds then serve by themselves, or take another init. */
    @Test
    void soIsOneWhoseNodesAllCrashAsItIsLogged() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.start(FOUNDERS);
            ReplicatedCatalog seed = cluster.node(0);
            await(() -> seed.whyNotReady().contains("nor has any other"));
            var log = new Requests(seed);
            Thread init = Thread.startVirtualThread(() -> {
                var _ = catchThrowable(seed::found);
            });
            while (log.last().index() < 1) {
                Thread.onSpinWait();
            }
            init.interrupt();
            cluster.stopAll();

            cluster.start(FOUNDERS);
            await(() -> catchThrowable(cluster.node(0)::found) == null
                    || cluster.node(0).local().version() > 0);
            assertServes(cluster);
        }
    }

    private static void assertServes(CatalogCluster cluster) throws InterruptedException {
        cluster.awaitReady(FOUNDERS);
        cluster.create(0, "first");
        for (int node : FOUNDERS) {
            assertThat(cluster.tables(node)).containsExactly("first");
        }
    }

    private static void assertRefused(CatalogCluster cluster, int node, SqlState state, String why) {
        assertThatThrownBy(state == SqlState.UNREACHABLE ? cluster.node(node)::found : () -> cluster.foundThrough(node))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(state))
                .hasMessageContaining(why);
    }
}
