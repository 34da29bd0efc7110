package dev.tideline.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.FullHeapException;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.Heap;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Functions over texts of megabytes. Those that need a full heap have a process of their own, with a node's guard. */
class RowByRowTest {
    private static final int MEGABYTE = 1 << 20;
    private static final List<byte[]> BALLAST = new ArrayList<>();

    @Test
    void longAndShortRowsKeepTheirValuesAndOrder() {
        String wide = "é𝄞".repeat(MEGABYTE / 4);
        Vector left = texts("a", wide, null, wide, "b");
        Vector right = texts("x", "y", wide, "", "z");

        Vector joined = RowByRow.apply(Type.TEXT, values -> (String) values[0] + values[1], left, right);
        Vector lengths = RowByRow.apply(Type.BIGINT, values -> (long) ((String) values[0]).length(), left);

        assertThat(values(joined)).containsExactly("ax", wide + "y", null, wide, "bz");
        assertThat(values(lengths)).containsExactly(1L, (long) wide.length(), null, (long) wide.length(), 1L);
    }

    @Test
    void aRowIsNotCopiedUntilThereIsRoom() throws Exception {
        assertSucceeds("noRoom");
    }

    /** Asking from within the row stands for any other thread that asks while the row lasts. */
    @Test
    void aRowKeepsItsRoomButNobodyWaitsForItForEver() throws Exception {
        assertSucceeds("roomForOne");
    }

    @Test
    void aSearchClaimsNoRoomForAText() throws Exception {
        assertSucceeds("search");
    }

    private static void assertSucceeds(String heap) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xms240m",
                        "-Xmx240m",
                        "-Xmn60m",
                        "-XX:SurvivorRatio=4",
                        "-XX:SoftRefLRUPolicyMSPerMB=100000000",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        RowByRowTest.class.getName(),
                        heap)
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(process.waitFor(3, TimeUnit.MINUTES)).as("it ended").isTrue();
            assertThat(process.exitValue())
                    .as(new String(process.getInputStream().readAllBytes()))
                    .isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        Heap.guard();
        Vector text = texts("a".repeat(12 * MEGABYTE));
        if (arguments[0].equals("noRoom")) {
            fillUntilFree(30);
            assertRefused(() -> RowByRow.apply(Type.TEXT, RowByRowTest::neverReached, text));
        } else if (arguments[0].equals("search")) {
            fillUntilFree(75);
            Cancellation.run(
                    () -> {}, () -> RowByRow.apply(Type.BOOLEAN, _ -> Headroom.call(25 * MEGABYTE, () -> 1L), text));
        } else {
            // Of this, 10 MB are a survivor space, 36 MB are claimed and 12 MB are the argument.
            fillUntilFree(75);
            assertRefused(() -> RowByRow.apply(Type.TEXT, _ -> Headroom.call(30 * MEGABYTE, () -> "room"), text));
        }
        BALLAST.clear();
        Vector copy = Cancellation.call(() -> {}, () -> RowByRow.apply(Type.TEXT, values -> values[0], text));
        assertThat(copy.get(0)).isEqualTo(text.get(0));
    }

    private static Object neverReached(Object[] values) {
        throw new AssertionError("The row was copied though there was no room.");
    }

    private static void assertRefused(Runnable work) {
        assertThatThrownBy(() -> Cancellation.run(() -> {}, work)).isInstanceOf(FullHeapException.class);
    }

    private static void fillUntilFree(long megabytes) {
        System.gc();
        for (long left = Runtime.getRuntime().freeMemory() - megabytes * MEGABYTE; left > 0; left -= 100_000) {
            BALLAST.add(new byte[100_000]);
        }
    }

    private static Vector texts(String... texts) {
        VectorBuilder builder = new VectorBuilder(Type.TEXT);
        Arrays.stream(texts).forEach(builder::add);
        return builder.build();
    }

    private static List<Object> values(Vector vector) {
        return IntStream.range(0, vector.size()).<Object>mapToObj(vector::get).toList();
    }
}
