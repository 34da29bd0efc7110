package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.votersBut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A lost leader is replaced with no help from Ratis's timers or a call's timeout, and one that a majority hears is not. CandidacyTest says how
 * soon.
 */
class LeaderLossTest {
    private static final Duration FOR_EVER = Duration.ofDays(1);

    @TempDir
    Path directory;

    @Test
    void aLeaderThatRefusesConnectionsIsReplacedWithNoWaitForItsSilence() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int leader = stopRatisTimers(cluster);
            int[] others = votersBut(leader);
            cluster.create(others[1], "before");
            for (int voter : others) {
                Internals.set(
                        Internals.get(cluster.node(voter), "voter", "run", "candidacy"),
                        "silenceNanos",
                        Long.MAX_VALUE);
            }
            cluster.stop(others[0], leader);
            assertThat(timeOfAWrite(cluster, others[1])).isLessThan(Duration.ofSeconds(4));
            assertThat(cluster.tables(others[2])).contains("before", "after");
        }
    }

    @Test
    void writesGoOnAfterTwoVotersFallSilent() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int leader = stopRatisTimers(cluster);
            int[] others = votersBut(leader);
            cluster.create(others[1], "before");
            cluster.isolate(others[0], leader);
            assertThat(timeOfAWrite(cluster, others[1])).isLessThan(Duration.ofMillis(4500));
            assertThat(cluster.tables(others[2])).contains("before", "after");
        }
    }

    @Test
    void writesGoOnPastALeaderThatReachesOnlyOneVoter() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int leader = stopRatisTimers(cluster);
            int[] others = votersBut(leader);
            cluster.create(others[1], "before");

            // A hand-over begins under this lock, so the leader cannot help.
            synchronized (Internals.get(cluster.node(leader), "voter", "run", "notes")) {
                cluster.isolate(others[0]);
                for (int voter : List.of(others[2], others[3])) {
                    cluster.cut(leader, voter);
                    cluster.cut(voter, leader);
                }
                cluster.create(others[2], "after");
            }
            assertThat(cluster.tables(others[3])).contains("before", "after");
        }
    }

    /** Its trial vote can neither pass nor fail while two are silent, and the other two need its vote. */
    @Test
    void aVoterThatRatisHasMadeACandidateHoldsNobodyUpThoughItsLogIsShort() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int leader = stopRatisTimers(cluster);
            int[] others = votersBut(leader);
            int behind = others[1];
            cluster.cut(leader, behind);
            cluster.create(others[2], "before");
            cluster.isolate(others[0], leader);
            RaftServer.Division division = division(cluster, behind);

            beginTrialVote(division);
            cluster.create(others[2], "after");
            assertThat(cluster.tables(behind)).contains("before", "after");
        }
    }

    @Test
    void theOnlyVoterThatCanWinStandsThoughItIsWaitingForATrialVote() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int leader = stopRatisTimers(cluster);
            int[] others = votersBut(leader);
            cluster.cut(leader, others[2]);
            cluster.cut(leader, others[3]);
            cluster.create(others[1], "before");
            cluster.isolate(others[0], leader);
            beginTrialVote(division(cluster, others[1]));
            cluster.create(others[2], "after");
            assertThat(cluster.tables(others[3])).contains("before", "after");
        }
    }

    private static Duration timeOfAWrite(CatalogCluster cluster, int node) {
        long began = System.nanoTime();
        cluster.create(node, "after");
        return Duration.ofNanos(System.nanoTime() - began);
    }

    private static void beginTrialVote(RaftServer.Division division) throws ReflectiveOperationException {
        Method change = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
        change.setAccessible(true);
        synchronized (division) {
            if (division.getInfo().isFollower()) {
                change.invoke(division, false);
            }
        }
    }

    @Test
    void twoVotersThatAreCutOffUnseatNobody() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int[] others = votersBut(cluster.leader(0));
            cluster.isolate(others[0], others[1]);
            long term = division(cluster, others[0]).getInfo().getCurrentTerm();
            Thread.sleep(Duration.ofSeconds(3));
            assertThat(division(cluster, others[0]).getInfo().getCurrentTerm()).isEqualTo(term);
        }
    }

    /** A follower reads its timeout as it falls asleep, and a new leader makes it do so again. Returns that leader. */
    private static int stopRatisTimers(CatalogCluster cluster) throws Exception {
        for (int voter : votersBut()) {
            setTimeouts(division(cluster, voter), FOR_EVER);
            Internals.set(Internals.get(cluster.node(voter), "voter", "run", "rpc"), "callTimeout", FOR_EVER);
        }
        int first = cluster.leader(0);
        while (cluster.leader(0) == first) {
            cluster.node(first).handOverLead();
            Thread.sleep(100);
        }
        await(() -> cluster.node(0).submit(new Command.Nothing()) instanceof Outcome.Saved);
        return cluster.leader(0);
    }

    private static void setTimeouts(RaftServer.Division division, Duration least) throws ReflectiveOperationException {
        Internals.set(division.properties(), "rpcTimeoutMin", TimeDuration.ONE_MILLISECOND);
        Internals.set(
                division.properties(),
                "rpcTimeoutMax",
                TimeDuration.ONE_SECOND.multiply(2.0 * (double) least.toSeconds()));
        Internals.set(
                division.properties(), "rpcTimeoutMin", TimeDuration.ONE_SECOND.multiply((double) least.toSeconds()));
    }

    private static RaftServer.Division division(CatalogCluster cluster, int voter) throws ReflectiveOperationException {
        return (RaftServer.Division) Internals.get(cluster.node(voter), "voter", "run", "division");
    }
}
