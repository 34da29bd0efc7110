package dev.tideline.server.queue;

import static dev.tideline.server.queue.Claim.State.RUNNING;
import static dev.tideline.server.queue.Claim.State.RUNNING_LONG;
import static dev.tideline.server.queue.Claim.State.WAITING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Limit;
import dev.tideline.catalog.state.Limit.Kind;
import dev.tideline.catalog.state.Users;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private static final long ADA = 1;
    private static final long BO = 2;
    private final AdmissionController admissionController = new AdmissionController();
    private final List<Limit> limits = new ArrayList<>(List.of(new Limit(Kind.SEATS, Limit.EVERYONE, 2)));
    private long queries;

    @Test
    void aFloodOverManyGatewaysGetsOnlyItsShare() {
        IntStream.range(0, 100).forEach(node -> report(node, ADA, WAITING));
        report(100, BO, WAITING);
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactly(0, 100);
    }

    @Test
    void whoeverStartedLastGoesLast() {
        limits.set(0, new Limit(Kind.SEATS, Limit.EVERYONE, 1));
        report(0, ADA, RUNNING);
        report(1, ADA, WAITING);
        report(2, BO, WAITING);
        assertThat(decide(0).admitted()).isEmpty();
        admissionController.hear(0, List.of(), 0);
        assertThat(decide(0).admitted()).extracting(Claim::user).containsExactly(BO);
    }

    @Test
    void longQueriesKeepOutTheirOwnerButNobodyElse() {
        report(0, ADA, RUNNING_LONG);
        report(1, ADA, RUNNING_LONG);
        report(2, ADA, WAITING);
        report(3, BO, WAITING);
        report(4, BO, WAITING);
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactly(3);
    }

    @Test
    void aSilentGatewayLosesItsSeats() {
        report(0, ADA, RUNNING);
        report(1, ADA, RUNNING);
        Claim waiting = new Claim(2, 1, BO, 0, WAITING, 0);
        admissionController.hear(2, List.of(waiting), AdmissionController.MEMORY_NANOS);
        assertThat(decide(AdmissionController.MEMORY_NANOS).admitted()).isEmpty();
        assertThat(decide(AdmissionController.MEMORY_NANOS + 1).admitted()).containsExactly(waiting);
    }

    @Test
    void theNewestPastAUsersLimitsAreRefused() {
        limits.add(new Limit(Kind.RUNNING_QUERIES, ADA, 1));
        limits.add(new Limit(Kind.QUEUED_QUERIES, Limit.EVERYONE, 9));
        limits.add(new Limit(Kind.QUEUED_QUERIES, ADA, 1));
        IntStream.range(0, 4).forEach(node -> report(node, ADA, WAITING));
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactly(0);
        assertThat(decide(0).refused()).extracting(Claim::node).containsExactly(2, 3);
    }

    @Test
    void queriesThatDoNotFitTogetherTakeTurnsAndHoldUpNoOthers() {
        limits.clear();
        report(0, ADA, RUNNING, 15);
        report(1, ADA, WAITING, 10);
        report(2, ADA, WAITING, 10);
        report(3, BO, WAITING, 0);
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactlyInAnyOrder(1, 3);
    }

    @Test
    void aQueryWaitsForNoneOfAFarOtherSize() {
        limits.clear();
        report(0, ADA, RUNNING_LONG, 5000);
        report(1, ADA, WAITING, 5000);
        report(2, ADA, WAITING, 40);
        report(3, ADA, WAITING, 40);
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactly(2);

        report(2, ADA, RUNNING, 40);
        admissionController.hear(0, List.of(), 0);
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactly(1);
    }

    @Test
    void aSmallerQueryPassesOnlyThoseThatCameALittleEarlier() {
        limits.clear();
        report(0, ADA, RUNNING, 10);
        report(1, ADA, WAITING, 60);
        report(2, ADA, WAITING, 10);
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactly(2);

        long minuteLater = 60_000_000;
        admissionController.hear(2, List.of(new Claim(2, 9, ADA, minuteLater, WAITING, 10)), 0);
        assertThat(decide(0).admitted()).isEmpty();
    }

    @Test
    void roomThatHasBeenGrantedIsNotGrantedAgainBeforeItIsTaken() {
        report(0, ADA, WAITING, 60);
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactly(0);
        report(1, ADA, WAITING, 20);
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactly(0);
    }

    @Test
    void aFloodOfSmallerQueriesCannotKeepOutAnotherUsersLargeOne() {
        limits.clear();
        report(0, ADA, RUNNING, 10);
        report(1, ADA, WAITING, 10);
        report(2, BO, WAITING, 60);
        assertThat(decide(0).admitted()).isEmpty();
        admissionController.hear(0, List.of(), 0);
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactly(2);
    }

    @Test
    void thoseThatWaitForMemoryCountAsQueued() {
        limits.set(0, new Limit(Kind.QUEUED_QUERIES, ADA, 1));
        IntStream.range(0, 3).forEach(node -> report(node, ADA, WAITING, 60));
        assertThat(decide(0).admitted()).extracting(Claim::node).containsExactly(0);
        assertThat(decide(0).refused()).extracting(Claim::node).containsExactly(2);
    }

    private void report(int node, long user, Claim.State state) {
        report(node, user, state, 0);
    }

    private void report(int node, long user, Claim.State state, int poolPercent) {
        queries++;
        admissionController.hear(node, List.of(new Claim(node, queries, user, queries, state, poolPercent)), 0);
    }

    private SlotAssignment decide(long nanos) {
        return admissionController.decide(new Users(Map.of(), limits), nanos);
    }
}
