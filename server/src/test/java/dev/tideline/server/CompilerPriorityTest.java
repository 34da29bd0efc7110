package dev.tideline.server;

import static dev.tideline.server.CompilerPriority.LOOK_NANOS;
import static dev.tideline.server.CompilerPriority.getsOnlyGaps;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilerPriorityTest {
    @Test
    void itIsKeptToTheGapsOnlyWhileThoseGiveItMoreThanItsUsualShare() {
        assertThat(getsOnlyGaps(false, percent(60, 40), true)).isTrue();
        assertThat(getsOnlyGaps(true, percent(30, 70), true)).isTrue();
        assertThat(getsOnlyGaps(false, percent(30, 70), true)).isFalse();
        assertThat(getsOnlyGaps(true, percent(10, 90), true)).isFalse();
    }

    @Test
    void oneThatNeverRanIsToldFromOneWithoutWork() {
        assertThat(getsOnlyGaps(true, percent(0, 0), true)).isFalse();
        assertThat(getsOnlyGaps(true, percent(0, 0), false)).isTrue();
        assertThat(getsOnlyGaps(false, percent(0, 0), false)).isFalse();
    }

    @Test
    void itWaitsASecondForTheNodesOwnWorkAndNotAtAllForOtherPrograms() {
        assertThat(CompilerPriority.waitsOutBurst(5, LOOK_NANOS * 9 / 10)).isTrue();
        assertThat(CompilerPriority.waitsOutBurst(6, LOOK_NANOS * 9 / 10)).isFalse();
        assertThat(CompilerPriority.waitsOutBurst(1, LOOK_NANOS / 20)).isFalse();
    }

    private static CompilerPriority.Times percent(int ran, int waited) {
        return new CompilerPriority.Times(LOOK_NANOS * ran / 100, LOOK_NANOS * waited / 100);
    }
}
