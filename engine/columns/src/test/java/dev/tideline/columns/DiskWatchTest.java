package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DiskWatchTest {
    private final DiskWatch disk = new DiskWatch(Duration.ofMillis(400));

    @Test
    void aHungFileIsTriedOnceAndOthersStillAnswer() throws IOException {
        CompletableFuture<String> never = new CompletableFuture<>();
        assertThatThrownBy(() -> disk.call("bad", never::join)).isInstanceOf(DiskWatch.HungException.class);
        assertThatThrownBy(() -> disk.call("bad", () -> "unasked")).isInstanceOf(DiskWatch.HungException.class);
        assertThat(disk.call("good", () -> "bytes")).isEqualTo("bytes");
        assertThatThrownBy(() -> disk.call("short", () -> {
                    throw new EOFException();
                }))
                .isInstanceOf(EOFException.class);
        never.complete("");
    }

    @Test
    void aHungDiskKeepsOnlyAFewThreads() {
        CompletableFuture<String> never = new CompletableFuture<>();
        AtomicInteger calls = new AtomicInteger();
        for (int file = 0; file < 100; file++) {
            int name = file;
            assertThatThrownBy(() -> disk.call(name, () -> calls.incrementAndGet() + never.join()))
                    .isInstanceOf(DiskWatch.HungException.class);
        }
        assertThat(calls).hasValueLessThanOrEqualTo(8);
        never.complete("");
    }

    @Test
    void aDiskThatIsAlwaysLateIsWaitedFor() throws InterruptedException {
        DiskWatch.Call<String> slow = () -> CompletableFuture.supplyAsync(
                        () -> "bytes", CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS))
                .join();
        // Only the timeout can end this, if patience never grows.
        CountDownLatch answered = new CountDownLatch(1);
        while (!answered.await(20, TimeUnit.MILLISECONDS)) {
            try {
                disk.call("slow", slow);
                answered.countDown();
            } catch (IOException _) {
                // As a scheduler would, ask again.
            }
        }
    }
}
