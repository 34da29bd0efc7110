package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.columns.Heap;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A process of the superuser cannot be limited in its threads, so this takes a node's guard by itself. */
class RefusedThreadsTest {
    private static final int HALTED = 3;

    /** Raft's timer starts an election's thread, and catches nothing if that is refused. A thread here does the same. */
    @Test
    @KnownIssue(name = "a-query-halts-replicas-in-turn", failsWith = "halted")
    void aNodeOutlastsALibraryThatIsRefusedAThread() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        RefusedThreadsTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(process.waitFor(3, TimeUnit.MINUTES)).isTrue();
        } finally {
            process.destroyForcibly();
        }
        assertThat(process.exitValue()).as("the process halted").isNotEqualTo(HALTED);
        assertThat(process.exitValue()).isZero();
    }

    public static void main(String[] arguments) throws InterruptedException {
        Heap.guard();
        Thread.ofPlatform()
                .start(() -> Thread.ofPlatform().stackSize(1L << 50).start(() -> {}))
                .join();
    }
}
