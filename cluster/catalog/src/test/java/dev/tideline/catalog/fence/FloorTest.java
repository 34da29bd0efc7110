package dev.tideline.catalog.fence;

import static dev.tideline.catalog.fence.Floor.Evidence.ALL_THERE_CAN_BE;
import static dev.tideline.catalog.fence.Floor.Evidence.ENOUGH;
import static dev.tideline.catalog.fence.Floor.Evidence.TOO_LITTLE;
import static dev.tideline.catalog.fence.VoterReport.Standing.CURRENT;
import static dev.tideline.catalog.fence.VoterReport.Standing.LOST;
import static dev.tideline.catalog.fence.VoterReport.Standing.NEW;
import static dev.tideline.catalog.fence.VoterReport.Standing.RESTARTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.fence.VoterReport.Standing;
import dev.tideline.transport.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FloorTest {
    private static final Map<Integer, Address> FOUNDERS = group(0, 1, 2, 3, 4);

    private static Map<Integer, Address> group(int... nodes) {
        Map<Integer, Address> group = new HashMap<>();
        for (int node : nodes) {
            group.put(node, new Address("host", node));
        }
        return group;
    }

    private static VoterReport report(Standing standing) {
        return new VoterReport(
                standing, 1, standing.looksWhole() ? new Position(1, 9) : Position.EMPTY, List.of(FOUNDERS));
    }

    /** The first standing is node 0's own. */
    private static Floor.Evidence weigh(Standing own, Standing... others) {
        Map<Integer, VoterReport> reports = new HashMap<>();
        for (Standing other : others) {
            reports.put(reports.size() + 1, report(other));
        }
        return Floor.weigh(0, report(own), reports);
    }

    @Test
    void aRestartNeedsThreeOthersAndThreeWholeDisks() {
        assertThat(weigh(RESTARTED, CURRENT, CURRENT)).isEqualTo(TOO_LITTLE);
        assertThat(weigh(LOST, CURRENT, CURRENT, CURRENT)).isEqualTo(ALL_THERE_CAN_BE);
        assertThat(weigh(RESTARTED, RESTARTED, CURRENT, CURRENT)).isEqualTo(ENOUGH);
        assertThat(weigh(RESTARTED, RESTARTED, RESTARTED, NEW, LOST)).isEqualTo(ALL_THERE_CAN_BE);
        assertThat(weigh(NEW, CURRENT, CURRENT, NEW)).isEqualTo(TOO_LITTLE);
        assertThat(weigh(RESTARTED, RESTARTED, NEW, NEW, NEW)).isEqualTo(TOO_LITTLE);
    }

    @Test
    void foundingNeedsAllFiveAndNoneThatRemembersALoss() {
        assertThat(weigh(NEW, NEW, NEW, NEW, NEW)).isEqualTo(ALL_THERE_CAN_BE);
        assertThat(weigh(NEW, NEW, NEW, NEW)).isEqualTo(TOO_LITTLE);
        assertThat(weigh(NEW, NEW, NEW, NEW, LOST)).isEqualTo(TOO_LITTLE);
    }

    @Test
    void theFreshestLogSaysWhoTheVotersAreAndAChangeNeedsBothGroups() {
        var changing = new VoterReport(CURRENT, 3, new Position(2, 5), List.of(group(0, 1, 2, 4, 5), FOUNDERS));
        Map<Integer, VoterReport> reports = new HashMap<>(Map.of(1, changing, 2, report(CURRENT), 3, report(CURRENT)));
        assertThat(Floor.weigh(0, report(RESTARTED), reports)).isEqualTo(TOO_LITTLE);

        reports.put(5, changing);
        assertThat(Floor.weigh(0, report(RESTARTED), reports)).isEqualTo(ALL_THERE_CAN_BE);
        assertThat(Floor.of(report(RESTARTED), reports)).isEqualTo(new Floor(3, new Position(2, 5)));
    }

    @Test
    void theFenceAllowsOnlyWhatNoForgottenPromiseForbids() {
        var fence = new Fence();
        var floor = new Position(2, 5);
        assertThat(fence.allowsLeader(99)).isFalse();
        assertThat(fence.allowsVote(true, 99, new Position(99, 99))).isFalse();

        fence.set(new Floor(3, floor));
        assertThat(fence.allowsLeader(2)).isFalse();
        assertThat(fence.allowsLeader(3)).isTrue();
        assertThat(fence.allowsVote(false, 3, floor)).isFalse();
        assertThat(fence.allowsVote(false, 4, floor)).isTrue();
        assertThat(fence.allowsVote(false, 4, new Position(1, 99))).isFalse();
    }

    @Test
    void aTokenChangesOnceForEachStartOfAPeerAndAnElectionKeepsTheOnesItBeganWith() {
        var tokens = new StartTokens();
        long first = tokens.own();
        tokens.beforeReport(1, 100);
        long second = tokens.own();
        tokens.beforeReport(1, 100);
        assertThat(tokens.own()).isEqualTo(second).isNotEqualTo(first);
        tokens.beforeReport(1, 101);
        assertThat(tokens.own()).isNotIn(first, second);

        tokens.learn(2, 7);
        assertThat(tokens.knownBefore(5)).isEqualTo(Map.of(2, 7L));
        tokens.learn(2, 8);
        assertThat(tokens.knownBefore(5)).isEqualTo(Map.of(2, 7L));
        assertThat(tokens.knownBefore(6)).isEqualTo(Map.of(2, 8L));
    }
}
