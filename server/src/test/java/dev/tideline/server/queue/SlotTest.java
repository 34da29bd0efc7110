package dev.tideline.server.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlotTest {
    private boolean stranded;
    private final Slot slot = new Slot(1, 1, new QueryCost(QuerySize.SMALL, 1), new Slot.Occupant() {
        @Override
        public boolean waitsForClient() {
            return false;
        }

        @Override
        public boolean isStranded() {
            return stranded;
        }

        @Override
        public long processorNanos() {
            return 0;
        }
    });

    @Test
    void aQueryWaitsAgainOnlyForMoreMemoryThanItWasGiven() {
        slot.decide(true);
        Claim seated = slot.claim(0);
        slot.need(30, Duration.ofHours(1));
        assertThat(slot.isWaiting()).isTrue();
        assertThat(slot.claim(0).sinceMicros()).isNotEqualTo(seated.sinceMicros());

        slot.decide(true);
        slot.need(30, Duration.ofHours(1));
        assertThat(slot.turn()).isCompleted();
        slot.need(31, Duration.ofHours(1));
        assertThat(slot.turn()).isNotDone();
    }

    @Test
    void aQueryThatOutlastsItsEstimateKeepsNobodyOut() throws InterruptedException {
        slot.need(30, Duration.ZERO);
        assertThat(slot.claim(0).poolPercent()).isEqualTo(30);
        slot.decide(true);
        while (!slot.isLong()) {
            Thread.sleep(50);
        }
        assertThat(slot.claim(0).poolPercent()).isZero();
    }

    @Test
    void norDoesOneThatWaitsForALostPartition() {
        slot.need(30, Duration.ofHours(1));
        slot.decide(true);
        stranded = true;
        assertThat(slot.claim(0).poolPercent()).isZero();
        stranded = false;
        assertThat(slot.claim(0).poolPercent()).isEqualTo(30);
    }
}
