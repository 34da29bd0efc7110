package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.columns.Heap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * The two halts that remain. A process of the superuser cannot be limited in its threads, and statements fill the heap
 * unchecked only by chance, so these take a node's guard by itself.
 */
class OpenHaltsTest {
    private static final int HALTED = 3;

    /** Raft's timer starts an election's thread, and catches nothing if that is refused. A thread here does the same. */
    @Test
    @KnownIssue(name = "a-query-halts-replicas-in-turn", failsWith = "halted")
    void aNodeOutlastsALibraryThatIsRefusedAThread() throws Exception {
        assertOutlasts("refusedThread");
    }

    @Test
    @KnownIssue(name = "a-query-halts-replicas-in-turn", failsWith = "halted")
    void aNodeOutlastsAThreadThatFillsTheHeapUnchecked() throws Exception {
        assertOutlasts("fullHeap");
    }

    private static void assertOutlasts(String mishap) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        OpenHaltsTest.class.getName(),
                        mishap)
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
        Runnable mishap = arguments[0].equals("fullHeap") ? OpenHaltsTest::fillTheHeap : OpenHaltsTest::askForAThread;
        Thread.ofPlatform().start(mishap).join();
    }

    private static void askForAThread() {
        Thread.ofPlatform().stackSize(1L << 50).start(() -> {});
    }

    private static void fillTheHeap() {
        List<byte[]> kept = new ArrayList<>();
        while (true) {
            kept.add(new byte[64 << 10]);
        }
    }
}
