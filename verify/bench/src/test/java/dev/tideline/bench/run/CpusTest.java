package dev.tideline.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class CpusTest {
    @Test
    void theProgramMovesWhileItsThreadsEnd() throws Exception {
        Cpus one = Cpus.range(Cpus.ALL.numbers().getLast(), 1);
        List<String> before = allowedHere();
        for (int round = 0; round < 3; round++) {
            try (var _ = one.occupy()) {
                assertThat(allowedHere()).containsExactly("Cpus_allowed_list:\t" + one);
                endThreadsInTurn();
            }
            assertThat(allowedHere()).isEqualTo(before);
        }
    }

    private static void endThreadsInTurn() {
        Semaphore turn = new Semaphore(0);
        for (int client = 0; client < 800; client++) {
            Thread.ofPlatform().daemon().start(() -> {
                turn.acquireUninterruptibly();
                LockSupport.parkNanos(100_000);
                turn.release();
            });
        }
        turn.release();
    }

    private static List<String> allowedHere() throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list"))
                .toList();
    }
}
