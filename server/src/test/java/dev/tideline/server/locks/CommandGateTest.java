package dev.tideline.server.locks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.catalog.state.Outcome;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
        crowd(new CommandGate(), () -> {
            most.accumulateAndGet(inside.incrementAndGet(), Math::max);
            LockSupport.parkNanos(20_000_000);
            inside.decrementAndGet();
            return new Outcome.Saved(1, 0, false);
        });
        assertThat(most.get()).isBetween(1, CommandGate.WIDTH);
    }

    @Test
    void thoseThatWaitGoTogetherOnceOneGetsNoAnswer() {
        CommandGate gate = new CommandGate();
        AtomicInteger inside = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        while (most.get() <= CommandGate.WIDTH) {
            crowd(gate, () -> {
                most.accumulateAndGet(inside.incrementAndGet(), Math::max);
                LockSupport.parkNanos(200_000_000);
                inside.decrementAndGet();
                return new Outcome.NotSaved("no leader");
            });
        }
        assertThat(inside.get()).isZero();
    }

    @Test
    void aCrowdLooksSeldomButStretchesNoShortTimeout() {
        long waitedMillis = 0;
        while (waitedMillis < 100) {
            waitedMillis += CommandGate.pollMillis(1500, waitedMillis);
        }
        assertThat(waitedMillis).isLessThanOrEqualTo(150);
        assertThat(CommandGate.pollMillis(1500, 2000)).isEqualTo(1000);
        assertThat(CommandGate.pollMillis(1, 2000)).isEqualTo(50);
    }

    @Test
    void aRequestThatWasNotSavedIsNotReleased() {
        AtomicInteger commands = new AtomicInteger();
        var catalog = (Catalog)
                Proxy.newProxyInstance(Catalog.class.getClassLoader(), new Class<?>[] {Catalog.class}, (_, _, _) -> {
                    commands.incrementAndGet();
                    return new Outcome.NotSaved("no leader");
                });
        SessionLocks locks = new SessionLocks(() -> 1, () -> Duration.ZERO);
        locks.attach(new NodeLocks(catalog), 0);
        var name = new SessionLocks.Name(CatalogLock.Kind.TABLE, 1, CatalogLock.Mode.EXCLUSIVE);

        assertThatThrownBy(() -> locks.take(name, true, false)).hasMessageContaining("could not be reached");
        assertThat(commands.get()).isOne();
    }

    private static void crowd(CommandGate gate, Supplier<Outcome> command) {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int member = 0; member < CROWD; member++) {
                threads.execute(() -> gate.pass(command));
            }
        }
    }
}
