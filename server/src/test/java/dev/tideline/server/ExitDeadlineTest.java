package dev.tideline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ExitDeadlineTest {
    /** Its exit never ends, as on a disk that hangs. */
    static final class Stuck {
        private Stuck() {}

        static void main() {
            ExitDeadline.addShutdownHook(new Thread(() -> System.out.print("stopped")));
            Runtime.getRuntime().addShutdownHook(new Thread(new CompletableFuture<Void>()::join));
            System.exit(0);
        }
    }

    @Test
    void aProcessEndsThoughItsExitHangs() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Stuck.class.getName())
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .isEqualTo("stopped");
            assertThat(process.exitValue()).isEqualTo(143);
        } finally {
            process.destroyForcibly();
        }
    }
}
