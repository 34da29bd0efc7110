package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.health.HedgeBudget.Suspect;
import dev.tideline.dataflow.protocol.NodeLoad;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HedgeBudgetTest {
    private static final NodeLoad IDLE = new NodeLoad(1, 0);
    private static final NodeLoad BUSY = new NodeLoad(12, 0);
    private static final NodeLoad STARVED = new NodeLoad(2, 70 * MILLISECOND);
    private static final Suspect A_LITTLE_LATE = new Suspect(3, 10, 20 * MILLISECOND, 20 * MILLISECOND, SECOND);

    private long now;
    private long ownLag;
    private final PeerLoads loads = new PeerLoads(() -> now, () -> ownLag);
    private final HedgeBudget budget = new HedgeBudget(loads);

    @Test
    void secondAttemptsAreFreeWhileThereIsTimeToSpare() {
        allAre(IDLE);
        assertThat(budget.trySpend(A_LITTLE_LATE, () -> false)).isTrue();
    }

    @Test
    void inABusyClusterTheyAreATwentiethOfTheFirstAndGoOnlyToIdleNodes() {
        allAre(BUSY);
        budget.earn(800);
        assertThat(budget.trySpend(A_LITTLE_LATE, () -> false)).isFalse();
        assertThat(IntStream.range(0, 100).filter(_ -> budget.trySpend(A_LITTLE_LATE, () -> true)))
                .hasSize(4);
    }

    @Test
    void aNodeThatLagsIsSlowOnlyIfItsPeersDoNot() {
        allAre(BUSY);
        loads.note(3, STARVED);
        assertThat(budget.trySpend(A_LITTLE_LATE, () -> false)).isTrue();

        allAre(STARVED);
        assertThat(budget.trySpend(A_LITTLE_LATE, () -> false)).isFalse();
    }

    @Test
    void aCoordinatorThatLagsDoesNotBlameItsPeers() {
        Suspect unheard = new Suspect(3, 10, 200 * MILLISECOND, 0, 0);
        allAre(BUSY);
        assertThat(budget.trySpend(unheard, () -> false)).isTrue();

        ownLag = STARVED.lagNanos();
        allAre(IDLE);
        assertThat(budget.trySpend(unheard, () -> false)).isFalse();
    }

    @Test
    void nobodyWaitsForEverForWantOfBudget() {
        allAre(STARVED);
        assertThat(budget.trySpend(new Suspect(3, 1000, 2 * SECOND, 0, SECOND), () -> false))
                .isTrue();
        assertThat(budget.trySpend(new Suspect(3, 1000, 0, 3 * SECOND, SECOND), () -> false))
                .isTrue();
    }

    @Test
    void aCrowdThatHasLeftIsForgotten() {
        allAre(STARVED);
        now += 6 * SECOND;
        assertThat(budget.trySpend(A_LITTLE_LATE, () -> false)).isTrue();
    }

    private void allAre(NodeLoad load) {
        now += SECOND;
        IntStream.range(0, 16).forEach(node -> loads.note(node, load));
    }
}
