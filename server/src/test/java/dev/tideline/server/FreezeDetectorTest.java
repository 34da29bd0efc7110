package dev.tideline.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class FreezeDetectorTest {
    @Test
    void itHaltsOnlyOnceTheThreadStopsAnswering() throws InterruptedException {
        var asked = new AtomicInteger();
        var askedAtHalt = new AtomicInteger();
        Executor freezing = task -> {
            if (asked.incrementAndGet() <= 20) {
                task.run();
            }
        };
        new FreezeDetector(freezing, Duration.ofMillis(1), 3, () -> askedAtHalt.set(asked.get()))
                .start()
                .join();
        assertThat(askedAtHalt).hasValue(21);
    }
}
