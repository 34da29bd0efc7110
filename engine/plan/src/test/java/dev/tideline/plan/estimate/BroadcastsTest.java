package dev.tideline.plan.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BroadcastsTest {
    @Test
    void aShuffleInTwoHopsMustSaveTwiceAsMuch() {
        assertThat(shuffles(32, 500_000)).isFalse();
        assertThat(shuffles(32, 300_000)).isTrue();
        assertThat(shuffles(200, 300_000)).isFalse();
        assertThat(shuffles(200, 100_000)).isTrue();
    }

    private static boolean shuffles(int nodes, double leftVolumePerNode) {
        return new Broadcasts(nodes, Broadcasts.USUAL_MOST_ROWS)
                .shuffleIsBetter(150_000, 750_000, leftVolumePerNode * nodes, true);
    }
}
