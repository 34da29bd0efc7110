package dev.tideline.catalog.fence;

import static dev.tideline.catalog.fence.VoterReport.Standing.CURRENT;
import static dev.tideline.catalog.fence.VoterReport.Standing.RESTARTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.fence.VoterReport.Standing;
import dev.tideline.transport.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which logs an election may give up, and which need an operator. Node 0 is the one that is starting. */
class RivalsTest {
    private static final Log FOUNDED = new Log(Ancestry.FOUNDED);
    private static final long DRAWN = Ancestry.drawAfter(0);

    private record Log(Ancestry ancestry) {
        Log electedIn(long era) {
            return new Log(ancestry.movedTo(era == 0 ? 0 : DRAWN + era));
        }

        /** With the era that a voter draws. */
        Log overridden() {
            return new Log(ancestry.movedTo(
                    new Reports(0, of(RESTARTED), Map.of()).floorInNextEra(0).era()));
        }

        VoterReport of(Standing standing) {
            return of(standing, 0, 1, 2, 3, 4);
        }

        VoterReport of(Standing standing, int... voters) {
            Map<Integer, Address> group = new HashMap<>();
            for (int voter : voters) {
                group.put(voter, new Address("host", voter));
            }
            var last = new Position(Position.firstTermOf(ancestry.era()) + 1, 9);
            return new VoterReport(
                    standing, last.term(), last, List.of(group), 0, Committed.NOTHING, 7, true, ancestry);
        }
    }

    private static boolean areRivals(Log one, Log other) {
        boolean forOne = new Reports(0, one.of(RESTARTED), Map.of(1, other.of(RESTARTED))).needAChoice();
        assertThat(new Reports(0, other.of(RESTARTED), Map.of(1, one.of(RESTARTED))).needAChoice())
                .isEqualTo(forOne);
        return forOne;
    }

    @Test
    void anOverrideGivesUpOnlyTheErasThatItHasSeen() {
        Log first = FOUNDED.electedIn(10);
        Log wentOn = first.electedIn(10).electedIn(10);
        assertThat(areRivals(FOUNDED.electedIn(0), first)).isFalse();
        assertThat(areRivals(wentOn, first.electedIn(10))).isFalse();
        assertThat(areRivals(wentOn, first.electedIn(20).electedIn(30))).isFalse();

        assertThat(areRivals(wentOn, FOUNDED.electedIn(20))).isTrue();
        assertThat(areRivals(first.electedIn(20), first.electedIn(30))).isTrue();
    }

    @Test
    void twoOverridesFromTheSameDisksAtTheSameMomentAreRivals() {
        Log one = FOUNDED.overridden();
        Log twin = FOUNDED.overridden();

        assertThat(areRivals(one, one.overridden())).isFalse();
        assertThat(areRivals(one, twin)).isTrue();
        assertThat(areRivals(one, twin.overridden())).isTrue();
    }

    @Test
    void ofAnEarlierReleasesErasOnlyTheLastIsAnAncestor() {
        Log overridden = new Log(Ancestry.FOUNDED.movedTo(1));

        assertThat(areRivals(overridden, overridden.electedIn(20))).isFalse();
        assertThat(areRivals(overridden, FOUNDED.electedIn(20))).isTrue();
        assertThat(areRivals(overridden, new Log(overridden.ancestry().movedTo(2))))
                .isTrue();
    }

    @Test
    void aVoterWaitsBesideThreeOfAnotherOverrideWhicheverHasTheHigherNumber() {
        VoterReport serving = FOUNDED.electedIn(10).electedIn(20).of(CURRENT);
        Map<Integer, VoterReport> three = Map.of(1, serving, 2, serving, 3, serving);

        assertThat(Stream.of(0, 5, 10, 15, 20, 25)
                        .filter(era ->
                                new Reports(0, FOUNDED.electedIn(era).of(RESTARTED), three).anotherOverrideIsServing()))
                .containsExactly(5, 15, 25);
    }

    @Test
    void aRivalYieldsOnlyToThreeOfItsOwnGroup() {
        VoterReport own = FOUNDED.electedIn(10).of(RESTARTED);
        Log other = FOUNDED.electedIn(20);
        VoterReport serving = other.of(CURRENT);
        assertThat(new Reports(0, own, Map.of(2, serving, 3, serving, 4, serving)).needAChoice())
                .isFalse();

        VoterReport elsewhere = other.of(CURRENT, 3, 4, 5, 6, 7);
        assertThat(new Reports(0, own, Map.of(3, elsewhere, 4, elsewhere, 5, elsewhere)).needAChoice())
                .isTrue();
    }

    @Test
    void aRivalThatHasNotYetFoundItselfSupersededRaisesNoFloor() {
        Log ours = FOUNDED.electedIn(10);
        VoterReport serving = ours.of(CURRENT);
        VoterReport rival = FOUNDED.electedIn(20).of(RESTARTED);
        var heard = new Reports(0, ours.of(RESTARTED), Map.of(1, serving, 2, serving, 3, serving, 4, rival));
        assertThat(heard.needAChoice()).isFalse();
        assertThat(heard.floor()).isEqualTo(new Floor(serving.term(), serving.last()));
    }
}
