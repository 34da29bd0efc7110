package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SuspectsTest {
    private static final long GREEDY = 1000;
    private static final Executor THREADS = work -> Thread.ofPlatform().daemon().start(work);

    @Test
    void aTaskIsThrownAwayBeforeGreedierWorkThatCannotBeRedone() {
        AtomicInteger arrived = new AtomicInteger();
        AtomicBoolean isShort = new AtomicBoolean(true);
        // Nobody is judged until both are there, and the task's end makes room.
        Suspects suspects = new Suspects(GREEDY, () -> arrived.get() < 2 || !isShort.get());
        CompletableFuture<Boolean> task = pause(suspects, GREEDY, true, arrived, isShort);
        CompletableFuture<Boolean> gateway = pause(suspects, 3 * GREEDY, false, arrived, isShort);
        assertThat(CompletableFuture.anyOf(task, gateway).join()).isEqualTo(false);
        assertThat(task.join()).isFalse();
        assertThat(gateway.join()).isTrue();
    }

    private static CompletableFuture<Boolean> pause(
            Suspects suspects, long bytes, boolean canBeRedone, AtomicInteger arrived, AtomicBoolean isShort) {
        return CompletableFuture.supplyAsync(
                () -> {
                    AtomicBoolean counted = new AtomicBoolean();
                    // Under its lock, so that no verdict falls between one's leaving and the room that it makes.
                    synchronized (suspects) {
                        boolean goesOn = suspects.awaitVerdict(
                                bytes,
                                canBeRedone,
                                isShort::get,
                                () -> arrived.addAndGet(counted.getAndSet(true) ? 0 : 1));
                        isShort.set(false);
                        return goesOn;
                    }
                },
                THREADS);
    }
}
