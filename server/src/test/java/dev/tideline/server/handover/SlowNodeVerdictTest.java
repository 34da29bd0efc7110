package dev.tideline.server.handover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.server.handover.HandoverMessage.TellPace;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNodeVerdictTest {
    @Test
    void aNodeThatIsStoppedInBurstsKnowsByTheSecondAndForgetsSoonAfterTheLast() {
        OwnPace pace = calm();
        sleeps(pace, 1, 80, 5);
        assertThat(pace.isSlow()).isFalse();
        sleeps(pace, 1, 80, 5);
        assertThat(pace.isSlow()).isTrue();
        sleeps(pace, 50, 0, 0);
        assertThat(pace.isSlow()).isTrue();
        sleeps(pace, 70, 0, 0);
        assertThat(pace.isSlow()).isFalse();
    }

    @Test
    void neitherALonePauseNorItsOwnWorkMakesANodeSlow() {
        OwnPace pace = calm();
        sleeps(pace, 1, 30_000, 0);
        for (int sleep = 0; sleep < 20; sleep++) {
            sleeps(pace, 1, 1, 0);
            assertThat(pace.isSlow()).isFalse();
        }
        sleeps(pace, 100, 80, 100);
        assertThat(pace.isSlow()).isFalse();
    }

    @Test
    void whicheverNodesAreSlowMostStayReady() {
        for (int nodes = 5; nodes <= 10; nodes++) {
            for (int slow = 0; slow < 1 << nodes; slow++) {
                int unready = 0;
                for (int node = 0; node < nodes; node++) {
                    unready += helpersOf(node, nodes, slow).isSlowerThanItsNeighbours() ? 1 : 0;
                }
                assertThat(2 * unready).isLessThan(nodes);
                if (Integer.bitCount(slow) == 1) {
                    assertThat(unready).isOne();
                }
            }
        }
    }

    @Test
    void onlyNodesThatAreMuchBetterOffAndAnswerAreHelpers() {
        assertThat(helpersOf(0, 5, 0b11111).hasAny(Set.of())).isFalse();
        Helpers helpers = helpersOf(0, 5, 0b10111);
        assertThat(helpers.next(Set.of())).hasValue(3);
        for (int round = 0; round < 20; round++) {
            helpers.beginRound(Set.of(), _ -> {});
        }
        assertThat(helpers.hasAny(Set.of())).isFalse();
    }

    @Test
    void aNodeThatIsCutOffHandsItsReadsToAnyThatIsWell() {
        Helpers helpers = helpersOf(0, 5, 0b10110);
        helpers.heard(1, new TellPace(1, true, true));
        helpers.heard(3, new TellPace(1, false, true));
        assertThat(helpers.hasAny(Set.of())).isFalse();
        helpers.noteCutOff(true);
        assertThat(helpers.unfitForNanos()).isPositive();
        assertThat(helpers.next(Set.of())).hasValue(3);
    }

    /** @param slow a bit for each node */
    private static Helpers helpersOf(int node, int nodes, int slow) {
        OwnPace pace = calm();
        sleeps(pace, 10, (slow >> node & 1) * 80L, 0);
        Helpers helpers = new Helpers(node, pace);
        List<Integer> ring = IntStream.range(1, nodes)
                .mapToObj(step -> (node + step) % nodes)
                .toList();
        helpers.chooseFrom(ring);
        helpers.beginRound(Set.of(), peer -> helpers.heard(peer, new TellPace(0, (slow >> peer & 1) == 1, true)));
        return helpers;
    }

    private static OwnPace calm() {
        OwnPace pace = new OwnPace(1);
        sleeps(pace, 20, 0, 0);
        return pace;
    }

    private static void sleeps(OwnPace pace, int count, long lateMillis, long processorMillis) {
        for (int sleep = 0; sleep < count; sleep++) {
            pace.woke(TimeUnit.MILLISECONDS.toNanos(lateMillis), TimeUnit.MILLISECONDS.toNanos(processorMillis));
        }
    }
}
