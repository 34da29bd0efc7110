package dev.tideline.catalog.fence;

import static dev.tideline.catalog.fence.Reports.Evidence.EVERY_VOTER;
import static dev.tideline.catalog.fence.Reports.Evidence.THREE_CURRENT;
import static dev.tideline.catalog.fence.Reports.Evidence.TOO_LITTLE;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FloorTest {
    private static final long OURS = 7;
    private static final Map<Integer, Address> FOUNDERS = group(0, 1, 2, 3, 4);

    private static Map<Integer, Address> group(int... nodes) {
        Map<Integer, Address> group = new HashMap<>();
        for (int node : nodes) {
            group.put(node, new Address("host", node));
        }
        return group;
    }

    private static VoterReport report(Standing standing) {
        return report(standing, 0, Committed.NOTHING);
    }

    private static VoterReport report(Standing standing, long start, Committed committed) {
        Position last = standing.looksWhole() ? new Position(1, 9) : Position.EMPTY;
        return new VoterReport(
                standing,
                1,
                last,
                List.of(FOUNDERS),
                start,
                committed,
                standing == NEW ? 0 : OURS,
                standing.looksWhole(),
                Ancestry.FOUNDED);
    }

    /** The first report is node 0's own. */
    private static Reports reports(VoterReport own, VoterReport... others) {
        Map<Integer, VoterReport> byNode = new HashMap<>();
        for (VoterReport other : others) {
            byNode.put(byNode.size() + 1, other);
        }
        return new Reports(0, own, byNode);
    }

    private static Reports.Evidence weigh(Standing own, Standing... others) {
        return reports(report(own), Stream.of(others).map(FloorTest::report).toArray(VoterReport[]::new))
                .evidence();
    }

    @Test
    void aRestartNeedsThreeCurrentVotersOrAllFiveWithThreeWholeDisks() {
        assertThat(weigh(RESTARTED, CURRENT, CURRENT)).isEqualTo(TOO_LITTLE);
        assertThat(weigh(LOST, CURRENT, CURRENT, CURRENT)).isEqualTo(THREE_CURRENT);
        assertThat(weigh(RESTARTED, RESTARTED, CURRENT, CURRENT)).isEqualTo(TOO_LITTLE);
        assertThat(weigh(RESTARTED, RESTARTED, RESTARTED, RESTARTED)).isEqualTo(TOO_LITTLE);
        assertThat(weigh(RESTARTED, RESTARTED, RESTARTED, NEW)).isEqualTo(TOO_LITTLE);
        assertThat(weigh(RESTARTED, RESTARTED, CURRENT, CURRENT, RESTARTED)).isEqualTo(EVERY_VOTER);
        assertThat(weigh(RESTARTED, RESTARTED, RESTARTED, NEW, LOST)).isEqualTo(EVERY_VOTER);
        assertThat(weigh(NEW, CURRENT, CURRENT, NEW)).isEqualTo(TOO_LITTLE);
        assertThat(weigh(RESTARTED, RESTARTED, NEW, NEW, NEW)).isEqualTo(TOO_LITTLE);
    }

    @Test
    void foundingNeedsAllFiveAndNoneThatRemembersALoss() {
        assertThat(weigh(NEW, NEW, NEW, NEW, NEW)).isEqualTo(EVERY_VOTER);
        assertThat(weigh(NEW, NEW, NEW, NEW)).isEqualTo(TOO_LITTLE);
        assertThat(weigh(NEW, NEW, NEW, NEW, LOST)).isEqualTo(TOO_LITTLE);
    }

    @Test
    void emptyVotersThatAnInitLetVoteDoNotVouchForOneDiskOfACluster() {
        var elected = new VoterReport(
                CURRENT, 1, new Position(1, 0), List.of(FOUNDERS), 0, Committed.NOTHING, 0, false, Ancestry.FOUNDED);
        VoterReport whole = report(RESTARTED);
        assertThat(reports(whole, elected, elected, elected, elected).evidence())
                .isEqualTo(TOO_LITTLE);
        assertThat(reports(whole, whole, whole, elected, elected).evidence()).isEqualTo(EVERY_VOTER);
    }

    @Test
    void theFreshestLogSaysWhoTheVotersAreAndAChangeNeedsBothGroups() {
        var changing = new VoterReport(
                CURRENT,
                3,
                new Position(2, 5),
                List.of(group(0, 1, 2, 4, 5), FOUNDERS),
                0,
                Committed.NOTHING,
                OURS,
                true,
                Ancestry.FOUNDED);
        Map<Integer, VoterReport> reports = new HashMap<>(Map.of(1, changing, 2, report(CURRENT), 3, report(CURRENT)));
        assertThat(new Reports(0, report(RESTARTED), reports).evidence()).isEqualTo(TOO_LITTLE);

        reports.put(5, changing);
        assertThat(new Reports(0, report(RESTARTED), reports).evidence()).isEqualTo(THREE_CURRENT);
        assertThat(new Reports(0, report(RESTARTED), reports).floor()).isEqualTo(new Floor(3, new Position(2, 5)));
    }

    @Test
    void aFormerVoterWithNoLogStillShowsThatTheOthersLogsAreOutOfDate() {
        VoterReport whole = report(RESTARTED);
        var later = new Committed(new Position(1, 10), group(4, 5, 6, 7, 8));
        Reports heard = reports(whole, whole, report(NEW), report(NEW, 0, later), whole);
        assertThat(heard.evidence()).isEqualTo(TOO_LITTLE);
        assertThat(heard.silentVoters()).containsOnlyKeys(5, 6, 7, 8);
        assertThat(heard.selfWasReplaced()).isTrue();

        var reached = new Committed(whole.last(), FOUNDERS);
        assertThat(reports(whole, whole, report(NEW), report(NEW, 0, reached), whole)
                        .evidence())
                .isEqualTo(EVERY_VOTER);
    }

    @Test
    void aDiskOfAnotherCatalogCountsAsALostOneAndGetsNoFloorItself() {
        var far = new Position(50, 9000);
        var foreign = new VoterReport(
                RESTARTED,
                50,
                far,
                List.of(FOUNDERS),
                0,
                new Committed(far, FOUNDERS),
                OURS + 1,
                true,
                Ancestry.FOUNDED);
        var empty = new VoterReport(
                NEW, 0, Position.EMPTY, List.of(FOUNDERS), 0, Committed.NOTHING, 0, false, Ancestry.FOUNDED);
        VoterReport whole = report(RESTARTED);
        for (Reports heard :
                List.of(reports(whole, foreign, whole, foreign, whole), reports(empty, foreign, whole, whole, whole))) {
            assertThat(heard.evidence()).isEqualTo(EVERY_VOTER);
            assertThat(heard.floor()).isEqualTo(new Floor(1, whole.last()));
            assertThat(heard.catalog()).isEqualTo(OURS);
        }
        assertThat(reports(whole, whole, foreign, foreign, empty).evidence()).isEqualTo(TOO_LITTLE);
        VoterReport current = report(CURRENT);
        assertThat(reports(foreign, current, current, current, current).evidence())
                .isEqualTo(TOO_LITTLE);
    }

    @Test
    void aVoterThatStartsAgainBetweenTwoRoundsConfirmsNothing() {
        VoterReport whole = report(RESTARTED);
        Reports first = reports(whole, whole, whole, whole, whole);
        assertThat(reports(whole, whole, whole, whole, report(CURRENT)).confirm(first))
                .isTrue();
        assertThat(reports(whole, whole, whole, whole, report(RESTARTED, 1, Committed.NOTHING))
                        .confirm(first))
                .isFalse();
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
