package dev.tideline.server.queue;

import static dev.tideline.server.queue.SimulatedQueues.MILLI;
import static dev.tideline.server.queue.SimulatedQueues.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.server.queue.GatewayReports.Presence;
import dev.tideline.server.queue.SimulatedQueues.Node;
import dev.tideline.server.queue.SimulatedQueues.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Overload makes queries wait, and nothing else. In simulated time. */
class AdmissionControllerTest {
    private static final long ADA = 1;
    private static final long BO = 2;
    private static final int SEATS = 16;

    /** Two more controllers may each admit other queries than the first. */
    private static final int RACES = 2 * AdmissionController.MAX_UNCONFIRMED;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void starvedNodesDoNotLetACrowdIn(int seed) {
        SimulatedQueues cluster = new SimulatedQueues(40, seed);
        cluster.mostDelayNanos = 1500 * MILLI;
        cluster.lostShare = 0.05;
        cluster.nodes.forEach(node -> node.lagNanos = 100 * MILLI);
        for (int client = 0; client < 120; client++) {
            cluster.node(client % 40).keepAsking(seed == 1 ? ADA : client, 10 * SECOND);
        }
        for (int second = 0; second < 60; second++) {
            Node victim = cluster.node(cluster.random.nextInt(second % 2 == 0 ? 5 : 40));
            victim.pausedUntil = victim.nanos() + 4 * SECOND;
            cluster.runFor(SECOND);
        }

        assertThat(cluster.mostRunning).isLessThanOrEqualTo(SEATS + RACES + OpenSeats.LEAST);
        assertThat(cluster.ended).hasSizeGreaterThan(15).allMatch(query -> query.failure.isEmpty());
    }

    @Test
    void withNoControllerInReachNothingLargeStartsAndTheClientIsTold() {
        SimulatedQueues cluster = new SimulatedQueues(8, 1);
        cluster.lostShare = 1;
        cluster.node(0).start(ADA, QuerySize.LARGE, MILLI, _ -> {});
        cluster.runFor(Slot.MAX_UNANSWERED.toNanos() + SECOND);

        assertThat(cluster.mostRunning).isZero();
        assertThat(cluster.ended).extracting(query -> query.failure).containsExactly("58000");
    }

    @Test
    void aSlowControllerGivesTheSeatsIfNoOtherIsInReach() {
        SimulatedQueues cluster = new SimulatedQueues(8, 1);
        cluster.node(4).throttled = true;
        cluster.node(4).saidToBeSlow = true;
        cluster.node(0).unreached = List.of(2, 3);
        for (int client = 0; client < 2 * SEATS; client++) {
            cluster.node(0).keepAsking(ADA, 3 * SECOND);
        }
        cluster.runFor(60 * SECOND);

        assertThat(cluster.ended).hasSizeGreaterThan(2 * SEATS).allMatch(query -> query.failure.isEmpty());
        assertThat(cluster.mostRunning).isLessThanOrEqualTo(SEATS);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void aGatewayWhoseEveryRulingComesLateGetsItsSeats(int seconds) {
        SimulatedQueues cluster = new SimulatedQueues(8, 1);
        cluster.node(0).sendingNanos = seconds * SECOND;
        cluster.node(0).keepAsking(ADA, SECOND);
        cluster.runFor(100 * SECOND);

        assertThat(cluster.ended).hasSizeGreaterThan(3).allMatch(query -> query.failure.isEmpty());
    }

    /** Such gateways obey it though it is far behind. But it admits only a few before it hears that they have started. */
    @Test
    void aControllerThatWakesFromAPauseLetsNoCrowdInThroughThem() {
        assertThat(mostRunningWithLateGateways(60 * SECOND))
                .isLessThanOrEqualTo(mostRunningWithLateGateways(0) + AdmissionController.MAX_UNCONFIRMED);
    }

    @Test
    void seatsOpenWhileNodesHaveTimeAndCloseWhenTheyLag() {
        SimulatedQueues cluster = crowded();
        assertThat(cluster.mostRunning).isBetween(SEATS, SEATS + RACES);

        cluster.nodes.forEach(node -> node.lagNanos = 50 * MILLI);
        assertThat(mostRunningOnceSettled(cluster)).isBetween(OpenSeats.LEAST, OpenSeats.LEAST + RACES);

        cluster.nodes.forEach(node -> node.lagNanos = 0);
        assertThat(mostRunningOnceSettled(cluster)).isBetween(SEATS, SEATS + RACES);
    }

    @Test
    void gatewaysThatLagOnlyOverTheirOwnQueriesCloseNoSeats() {
        assertThat(waitsOfADay(gateway -> gateway.busyUntil = gateway.nanos() + SECOND))
                .allMatch(millis -> millis < 5);
    }

    @Test
    void whileSeatsAreFreeNoQueryWaitsForOthersToTakeTheirs() {
        List<Long> waits = waitsOfADay(gateway -> gateway.sendingNanos = 10 * MILLI);

        assertThat(waits.get(waits.size() * 98 / 100)).isLessThan(15);
    }

    /** In rising order, in ms, of 50 short queries a second that come at random through 200 gateways. */
    private static List<Long> waitsOfADay(Consumer<Node> asEachArrives) {
        SimulatedQueues cluster = new SimulatedQueues(200, 1);
        for (int query = 0; query < 1000; query++) {
            if (query == 200) {
                cluster.ended.clear();
            }
            Node gateway = cluster.node(5 + cluster.random.nextInt(195));
            asEachArrives.accept(gateway);
            gateway.start(ADA, QuerySize.LARGE, 60 * MILLI, _ -> {});
            cluster.runFor((long) (cluster.random.nextExponential() * 20 * MILLI));
        }
        List<Long> waits = cluster.ended.stream()
                .map(query -> query.slot.waited().toMillis())
                .sorted()
                .toList();
        System.out.printf(
                "Waited %d ms as a rule, %d at p98, and %d at most%n",
                waits.get(waits.size() / 2), waits.get(waits.size() * 98 / 100), waits.getLast());
        return waits;
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void aSlowGatewayKeepsNoOtherNodesClientsWaiting(int slow) {
        SimulatedQueues cluster = new SimulatedQueues(8, 1);
        for (int query = 0; query < 2500; query++) {
            if (query == 500) {
                cluster.ended.clear();
                cluster.node(slow).throttled = true;
            }
            cluster.node(query % 8).start(ADA, QuerySize.LARGE, 200 * MILLI, _ -> {});
            cluster.runFor(20 * MILLI);
        }

        assertThat(cluster.ended)
                .filteredOn(query -> query.gateway.self() != slow)
                .hasSizeGreaterThan(1700)
                .allMatch(query -> query.slot.waited().toMillis() < 100);
        assertThat(cluster.ended)
                .filteredOn(query -> query.gateway.self() == slow)
                .hasSizeGreaterThan(60)
                .allMatch(query -> query.failure.isEmpty());
    }

    @Test
    void strandedQueriesHoldUpOnlyTheirOwnGateway() {
        SimulatedQueues cluster = withAllSeatsOn(6);
        cluster.node(6).strandsQueries = true;
        cluster.node(6).keepAsking(BO, 1000 * SECOND);
        cluster.runFor(10 * SECOND);

        assertThat(waitOf(cluster, 0, ADA, QuerySize.LARGE)).isLessThan(Duration.ofMillis(100));
        assertThat(cluster.node(6).running).isLessThanOrEqualTo(SEATS + 1);
    }

    @Test
    void aLostPartitionLetsNoCrowdIn() {
        SimulatedQueues cluster = new SimulatedQueues(40, 1);
        for (int client = 0; client < 400; client++) {
            cluster.node(client % 40).strandsQueries = true;
            cluster.node(client % 40).keepAsking(ADA, 1000 * SECOND);
        }
        cluster.runFor(20 * SECOND);

        assertThat(cluster.mostRunning).isBetween(2 * SEATS, 3 * SEATS + RACES);
    }

    @Test
    void aGatewayThatIsCutOffDoesNotKeepEverySeat() {
        SimulatedQueues cluster = withAllSeatsOn(6);
        cluster.node(6).cutOff = true;

        assertThat(waitOf(cluster, 0, ADA, QuerySize.LARGE)).isLessThan(Duration.ofMillis(100));
    }

    @ParameterizedTest
    @CsvSource({"2, 3, DOWN", "3, 4, DOWN", "4, 2, GONE", "6, 4, DOWN", "6, 7, GONE"})
    void queriesGoOnPromptlyWhenTwoNodesDieWithAllTheSeats(int one, int other, Presence how) {
        SimulatedQueues cluster = withAllSeatsOn(one);
        cluster.node(one).presence = how;
        cluster.node(other).presence = how;

        assertThat(waitOf(cluster, 0, ADA, QuerySize.LARGE)).isLessThan(Duration.ofMillis(500));
    }

    @ParameterizedTest
    @CsvSource({"UP", "DOWN"})
    void aSilentGatewayLosesItsSeatsWhenItsLeaseEnds(Presence presence) {
        SimulatedQueues cluster = withAllSeatsOn(6);
        cluster.node(6).pausedUntil = 1000 * SECOND;
        cluster.node(6).presence = presence;
        for (int client = 0; client < SEATS; client++) {
            cluster.node(0).keepAsking(ADA, 1000 * SECOND);
        }
        cluster.runFor(presence.leaseNanos - SECOND);
        assertThat(cluster.node(0).running).isEqualTo(SEATS / 2);

        cluster.runFor(2 * SECOND);
        assertThat(cluster.node(0).running).isEqualTo(SEATS);
    }

    @Test
    void roomThatHasBeenGrantedIsNotGrantedAgainBeforeItIsTaken() {
        SimulatedQueues cluster = new SimulatedQueues(8, 1);
        cluster.node(0).startHungry(60);
        cluster.runFor(0);
        cluster.node(0).pausedUntil = 500 * MILLI;
        cluster.runFor(10 * MILLI);
        cluster.node(1).startHungry(20);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.mostRunning).isOne();
        assertThat(cluster.ended).extracting(query -> query.gateway.self()).containsExactly(0, 1);
    }

    @Test
    void aRestartedGatewayGivesBackItsSeatsWithoutHavingAQuery() {
        SimulatedQueues cluster = withAllSeatsOn(6);
        cluster.restart(6);
        for (int client = 0; client < SEATS; client++) {
            cluster.node(0).keepAsking(ADA, 1000 * SECOND);
        }
        cluster.runFor(SECOND);

        assertThat(cluster.running()).isEqualTo(SEATS);
    }

    @Test
    void restartedControllersRuleAtOnceAndLetFewIn() {
        SimulatedQueues cluster = crowded();
        List.of(2, 3, 4).forEach(cluster::restart);

        assertThat(waitOf(cluster, 3, BO, QuerySize.LARGE)).isLessThan(Duration.ofMillis(200));
        assertThat(cluster.mostRunning).isLessThanOrEqualTo(SEATS + RACES + OpenSeats.LEAST);
    }

    @Test
    void usersGetEqualProcessorTimeThoughTheEstimatesAreWrong() {
        SimulatedQueues cluster = new SimulatedQueues(8, 1);
        for (int client = 0; client < 24; client++) {
            cluster.node(client % 8).keepAsking(ADA, SECOND);
            cluster.node(client % 8).keepAsking(BO, 100 * MILLI);
        }
        cluster.runFor(30 * SECOND);

        assertThat(usedBy(cluster, ADA) / usedBy(cluster, BO)).isBetween(0.8, 1.25);
    }

    @Test
    void aLookupDoesNotWaitBehindItsUsersScans() {
        assertThat(waitOf(crowded(), 0, ADA, QuerySize.LOOKUP)).isZero();
    }

    private static int mostRunningWithLateGateways(long pauseOfAController) {
        SimulatedQueues cluster = new SimulatedQueues(8, 1);
        List.of(0, 5, 6).forEach(late -> cluster.node(late).sendingNanos = 3 * SECOND);
        for (int client = 0; client < 80; client++) {
            cluster.node(List.of(0, 1, 5, 6, 7).get(client % 5)).keepAsking(ADA, (1 + client % 7) * SECOND);
        }
        cluster.runFor(20 * SECOND);
        cluster.node(4).pausedUntil = 20 * SECOND + pauseOfAController;
        cluster.runFor(80 * SECOND);
        return cluster.mostRunning;
    }

    private static SimulatedQueues crowded() {
        SimulatedQueues cluster = new SimulatedQueues(8, 1);
        for (int client = 0; client < 80; client++) {
            cluster.node(client % 8).keepAsking(ADA, 100 * MILLI);
        }
        cluster.runFor(3 * SECOND);
        return cluster;
    }

    private static SimulatedQueues withAllSeatsOn(int gateway) {
        SimulatedQueues cluster = new SimulatedQueues(8, 1);
        for (int client = 0; client < 2 * SEATS; client++) {
            cluster.node(gateway).keepAsking(ADA, 1000 * SECOND);
        }
        cluster.runFor(3 * SECOND);
        assertThat(cluster.running()).isEqualTo(SEATS);
        return cluster;
    }

    private static int mostRunningOnceSettled(SimulatedQueues cluster) {
        cluster.runFor(2 * SECOND);
        cluster.mostRunning = 0;
        cluster.runFor(SECOND);
        return cluster.mostRunning;
    }

    private static Duration waitOf(SimulatedQueues cluster, int gateway, long user, QuerySize size) {
        List<Query> over = new ArrayList<>();
        cluster.node(gateway).start(user, size, MILLI, over::add);
        cluster.runFor(2 * SECOND);
        assertThat(over).hasSize(1);
        return over.getFirst().slot.waited();
    }

    private static double usedBy(SimulatedQueues cluster, long user) {
        return cluster.ended.stream()
                .filter(query -> query.user == user)
                .mapToDouble(query -> (double) query.usedNanos)
                .sum();
    }
}
