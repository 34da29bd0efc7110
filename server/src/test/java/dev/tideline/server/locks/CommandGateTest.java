package dev.tideline.server.locks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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
        crowd(new CommandGate(System::nanoTime), () -> {
            most.accumulateAndGet(inside.incrementAndGet(), Math::max);
            LockSupport.parkNanos(20_000_000);
            inside.decrementAndGet();
            return new Outcome.Saved(1, 0, false);
        });
        assertThat(most.get()).isBetween(1, CommandGate.WIDTH);
    }

    @Test
    void thoseThatHaveWaitedLongFailWithThoseThatGetNoAnswer() {
        assertThat(savedBehindUnansweredCommands(4, false)).isZero();
    }

    @Test
    void thoseThatHaveJustComeGetTheirOwnTry() {
        assertThat(savedBehindUnansweredCommands(6, false)).isEqualTo(CROWD);
    }

    @Test
    void nobodyFailsWithOneWhileOthersAreAnswered() {
        assertThat(savedBehindUnansweredCommands(4, true)).isEqualTo(CROWD);
    }

    /** The gate is full from time 0 to time 10, and a crowd comes in between. */
    private static int savedBehindUnansweredCommands(long crowdComesAt, boolean isAnotherAnswered) {
        AtomicLong now = new AtomicLong(-10);
        Semaphore looks = new Semaphore(0);
        CommandGate gate = new CommandGate(() -> {
            long time = now.get();
            looks.release();
            return time;
        });
        now.set(0);
        Semaphore inside = new Semaphore(0);
        CompletableFuture<Outcome> ending = new CompletableFuture<>();
        AtomicInteger saved = new AtomicInteger();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int ahead = 1; ahead <= CommandGate.WIDTH; ahead++) {
                if (isAnotherAnswered && ahead == CommandGate.WIDTH) {
                    gate.pass(() -> new Outcome.Saved(1, 0, false));
                    // The last has seen no answer. It comes so early that it fails none of the crowd.
                    now.set(-10);
                }
                threads.execute(() -> gate.pass(() -> {
                    inside.release();
                    return ending.join();
                }));
                inside.acquireUninterruptibly();
            }
            now.set(crowdComesAt);
            looks.drainPermits();
            for (int member = 0; member < CROWD; member++) {
                threads.execute(() -> gate.pass(() -> new Outcome.Saved(saved.incrementAndGet(), 0, false)));
            }
            looks.acquireUninterruptibly(CROWD);
            now.set(10);
            ending.complete(new Outcome.NotSaved("no leader"));
        }
        return saved.get();
    }

    @Test
    void aRequestInDoubtFailsBeforeItsReleaseHasEnded() {
        CompletableFuture<Object> released = new CompletableFuture<>();
        CompletableFuture<Outcome> answerToRelease = new CompletableFuture<>();
        var catalog = (Catalog) Proxy.newProxyInstance(
                Catalog.class.getClassLoader(), new Class<?>[] {Catalog.class}, (_, _, arguments) -> {
                    if (arguments[0] instanceof Command.TakeLock) {
                        return new Outcome.Unknown("no answer");
                    }
                    released.complete(arguments[0]);
                    return answerToRelease.join();
                });
        SessionLocks locks = new SessionLocks(() -> 1, () -> Duration.ZERO);
        locks.attach(new NodeLocks(catalog), 0);
        var name = new SessionLocks.Name(CatalogLock.Kind.TABLE, 1, CatalogLock.Mode.EXCLUSIVE);

        assertThatThrownBy(() -> locks.take(name, true, false)).hasMessageContaining("could not be reached");
        assertThat(((Command.KeepLocks) released.join()).released()).hasSize(1);
        answerToRelease.complete(new Outcome.Unknown("no answer"));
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
