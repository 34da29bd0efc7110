package dev.tideline.server.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** With no sleeper, a sleep of the test's own passes for a stop. It has so many cores that it never seems busy. */
class PaceSamplerTest {
    private static final Duration STOP = Duration.ofNanos(2 * OwnPace.STOP_NANOS);

    private final OwnPace pace = new OwnPace(10_000);
    private final PaceSampler sampler = new PaceSampler(pace);

    @Test
    void aWriteThatWakesBeforeTheSleeperSeesTheFirstStopAndWaitsForASecond() throws InterruptedException {
        sampler.begin();
        Thread.sleep(STOP);
        long start = System.nanoTime();
        sampler.awaitVerdict();
        assertThat(System.nanoTime() - start).isGreaterThanOrEqualTo(OwnPace.INTERVAL_NANOS);
        assertThat(pace.hasJustStopped()).isTrue();

        Thread.sleep(STOP);
        sampler.awaitVerdict();
        assertThat(pace.isSlow()).isTrue();
    }
}
