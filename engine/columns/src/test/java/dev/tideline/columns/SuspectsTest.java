package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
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
        // Noted under its lock, since the two threads may report in either order once they have left it.
        List<Boolean> verdicts = new ArrayList<>();
        CompletableFuture<Boolean> task = pause(suspects, GREEDY, true, arrived, isShort, verdicts);
        CompletableFuture<Boolean> gateway = pause(suspects, 3 * GREEDY, false, arrived, isShort, verdicts);
        assertThat(task.join()).isFalse();
        assertThat(gateway.join()).isTrue();
        assertThat(verdicts).containsExactly(false, true);
    }

    private static CompletableFuture<Boolean> pause(
            Suspects suspects,
            long bytes,
            boolean canBeRedone,
            AtomicInteger arrived,
            AtomicBoolean isShort,
            List<Boolean> verdicts) {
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
                        verdicts.add(goesOn);
                        isShort.set(false);
                        return goesOn;
                    }
                },
                THREADS);
    }
}
