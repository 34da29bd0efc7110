package dev.tideline.operators.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.DictionaryBuilder;
import dev.tideline.columns.Heap;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On the heap of a 512 MB node, an operator may hold 34 MB of texts before it is told to spill. */
class LongTextKeysTest {
    private static final int MEGABYTE = 1 << 20;
    private static final int TEXT_BYTES = 512;
    private static final int ROWS = MEGABYTE / TEXT_BYTES;

    /** What the rest of such a node and its queries may hold. */
    private static byte[][] others;

    @ParameterizedTest
    @ValueSource(strings = {"keys", "stored"})
    void theyFitBesideTheRestOfAFullPool(String holder) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xms248m",
                        "-Xmx248m",
                        "-Xmn61m",
                        "-XX:SurvivorRatio=4",
                        "-XX:SoftRefLRUPolicyMSPerMB=100000000",
                        "-XX:+UseSerialGC",
                        "--add-modules=jdk.incubator.vector",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LongTextKeysTest.class.getName(),
                        holder)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    static void main(String[] arguments) {
        Heap.guard();
        others = new byte[80][MEGABYTE];
        TextKeys keys = new TextKeys();
        DictionaryBuilder stored = DictionaryBuilder.allowingRepeats();
        Cancellation.run(() -> {}, () -> {
            for (int batch = 0; batch < 34; batch++) {
                TextVector texts = texts(batch * ROWS);
                if (arguments[0].equals("keys")) {
                    keys.insert(List.of(texts), ROWS, new int[ROWS]);
                } else {
                    stored.addAll(texts, new int[ROWS], 0);
                }
            }
        });
    }

    private static TextVector texts(int first) {
        List<List<String>> rows = IntStream.range(first, first + ROWS)
                .mapToObj(number -> List.of("%08d".formatted(number).repeat(TEXT_BYTES / 8)))
                .toList();
        return (TextVector) Batch.ofRows(List.of(Type.TEXT), rows).column(0);
    }
}
