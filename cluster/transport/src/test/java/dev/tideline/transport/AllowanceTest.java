package dev.tideline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllowanceTest {
    private static final int MOST = 1 << 20;
    private final Allowance allowance = new Allowance(MOST);

    @Test
    void fullQueuesRefuseOnlyLargeMessagesToPeersThatAreBehind() {
        assertThat(allowance.mayQueue(MOST / 4, MOST / 2)).isTrue();
        allowance.queued(MOST);
        assertThat(allowance.mayQueue(MOST / 4, MOST / 2)).isFalse();
        assertThat(allowance.mayQueue(100, MOST / 2)).isTrue();
        assertThat(allowance.mayQueue(MOST / 4, 0)).isTrue();
    }

    @Test
    void largeMessagesTakeTurnsUnlessOneHasStalled() {
        assertThat(allowance.mayReceive("a", 2 * MOST, 0)).isTrue();
        assertThat(allowance.mayReceive("b", MOST / 2, 1)).isFalse();
        assertThat(allowance.mayReceive("b", 100, 1)).isTrue();
        assertThat(allowance.mayReceive("b", MOST, 2_000_000_000L)).isTrue();
        assertThat(allowance.mayReceive("c", MOST, 2_000_000_000L)).isFalse();
        allowance.received("b");
        assertThat(allowance.mayReceive("c", MOST, 2_000_000_000L)).isTrue();
    }
}
