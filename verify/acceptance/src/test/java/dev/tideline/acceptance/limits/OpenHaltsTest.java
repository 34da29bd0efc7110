package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.columns.Heap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Statements fill the heap unchecked only by chance, so this takes a node's guard by itself. */
class OpenHaltsTest {
    private static final int HALTED = 3;

    @Test
    @KnownIssue(name = "a-query-halts-replicas-in-turn", failsWith = "halted")
    void aNodeOutlastsAThreadThatFillsTheHeapUnchecked() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        OpenHaltsTest.class.getName())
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
        Thread.ofPlatform().start(OpenHaltsTest::fillTheHeap).join();
    }

    private static void fillTheHeap() {
        List<byte[]> kept = new ArrayList<>();
        while (true) {
            kept.add(new byte[64 << 10]);
        }
    }
}
