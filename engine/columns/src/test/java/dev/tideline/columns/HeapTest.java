package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case runs out of memory in a process of its own, with a heap laid out as a node's is. */
class HeapTest {
    private static Object[] kept;

    @ParameterizedTest
    @CsvSource({
        "Serial, oneHugeArray, 0",
        "Serial, manySmallOnes, 3",
        "Parallel, oneHugeArray, 0",
        "Parallel, manySmallOnes, 3"
    })
    void aNodeSurvivesOnlyIfItsOtherThreadsHadRoom(String collector, String greed, int exitCode)
            throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xms240m",
                        "-Xmx240m",
                        "-Xmn60m",
                        "-XX:SurvivorRatio=4",
                        "-XX:ActiveProcessorCount=2",
                        "-XX:+Use" + collector + "GC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        HeapTest.class.getName(),
                        greed)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(process.waitFor()).isEqualTo(exitCode);
    }

    public static void main(String[] arguments) {
        Heap.guard();
        int bytes = arguments[0].equals("oneHugeArray") ? 1 << 30 : 1000;
        // The first error of a node's life loads classes, for which a full heap would have no room.
        Heap.survive(new OutOfMemoryError());
        try {
            while (true) {
                kept = new Object[] {kept, new byte[bytes]};
            }
        } catch (OutOfMemoryError failure) {
            // As when a query's stack unwinds: what it held is garbage now, but has yet to be collected.
            kept = null;
            Heap.survive(failure);
        }
    }
}
