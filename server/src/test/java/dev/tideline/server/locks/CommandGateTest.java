package dev.tideline.server.locks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommandGateTest {
    private static final int CROWD = 40;

    @Test
    void aCrowdGoesAFewAtATime() {
        AtomicInteger inside = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        crowd(new CommandGate(Long.MAX_VALUE), () -> {
            most.accumulateAndGet(inside.incrementAndGet(), Math::max);
            LockSupport.parkNanos(20_000_000);
            return inside.decrementAndGet();
        });
        assertThat(most.get()).isBetween(1, CommandGate.WIDTH);
    }

    @Test
    void allGoOnceNoneEnds() {
        Phaser together = new Phaser(CROWD);
        crowd(new CommandGate(1), together::arriveAndAwaitAdvance);
        assertThat(together.getPhase()).isOne();
    }

    private static void crowd(CommandGate gate, Supplier<Integer> command) {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int member = 0; member < CROWD; member++) {
                threads.execute(() -> gate.pass(command));
            }
        }
    }
}
