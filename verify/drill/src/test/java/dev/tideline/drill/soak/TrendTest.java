package dev.tideline.drill.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrendTest {
    @Test
    void warmingUpAndSpikesAreNotLeaks() {
        assertThat(levelsOff(Gauge.OPEN_FILES, minute -> Math.min(minute, 20) * 10 + (minute == 55 ? 500 : 0)))
                .isTrue();
    }

    @Test
    void oneSocketAMinuteIsALeak() {
        assertThat(levelsOff(Gauge.OPEN_FILES, minute -> 100 + minute)).isFalse();
    }

    @Test
    void aLogMustBeCut() {
        assertThat(levelsOff(Gauge.RAFT_LOG, minute -> minute % 13 * 200)).isTrue();
        assertThat(levelsOff(Gauge.RAFT_LOG, minute -> minute * 200)).isFalse();
    }

    private static boolean levelsOff(Gauge gauge, LongUnaryOperator reading) {
        return Trend.of(0, gauge, LongStream.range(0, 60).map(reading).boxed().toList())
                .levelsOff();
    }
}
