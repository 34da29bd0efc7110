package dev.tideline.columns.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every form of each inner loop, whichever one this machine would choose. */
class PackingTest {
    private static final int WORDS = 3;
    private static final int COUNT = WORDS * Long.SIZE;
    private static final int AT = 5;

    private final Random random = new Random(1);

    static IntStream widths() {
        return IntStream.range(0, Long.SIZE)
                .map(shift -> BitPacking.width(-1L >>> shift))
                .distinct();
    }

    @ParameterizedTest
    @MethodSource("widths")
    void numbersComeBack(int width) {
        long[] numbers = numbers(width);
        byte[] bytes = pack(numbers, width);
        long[] out = new long[COUNT + 8];
        BitPacking.unpack(bytes, AT, width, 0, out, 0, COUNT);
        assertThat(out).startsWith(numbers);

        long[] selected = random.longs(WORDS).toArray();
        int[] rows = BitSet.valueOf(selected).stream().toArray();
        long[] expected = Arrays.stream(rows).mapToLong(row -> numbers[row] - 7).toArray();
        BitPacking.gather(bytes, AT, width, -7, 0, rows, out, 0, rows.length);
        assertThat(out).startsWith(expected);
        if (width <= Avx2Packing.MAX_WIDTH) {
            Arrays.fill(out, 0);
            Avx2Packing.gather(bytes, AT, width, -7, selected, 0, WORDS, out, 0);
            assertThat(out).startsWith(expected);
        }
        if (width <= SimdPacking.MAX_GATHERED_WIDTH) {
            Arrays.fill(out, 0);
            SimdPacking.gather(bytes, AT, width, -7, selected, 0, WORDS, out, 0);
            assertThat(out).startsWith(expected);
        }
    }

    @ParameterizedTest
    @MethodSource("widths")
    void numbersBetweenTheLimitsFlip(int width) {
        long[] numbers = numbers(width);
        byte[] bytes = pack(numbers, width);
        long[] limits = Arrays.stream(numbers)
                .limit(8)
                .boxed()
                .distinct()
                .sorted(Long::compareUnsigned)
                .mapToLong(limit -> limit)
                .toArray();
        for (int low = 0; low < limits.length; low++) {
            for (int high = low + 1; high < limits.length; high++) {
                long[] before = random.longs(WORDS).toArray();
                long[] expected = before.clone();
                for (int row = 0; row < COUNT; row++) {
                    boolean between = Long.compareUnsigned(numbers[row], limits[low]) > 0
                            && Long.compareUnsigned(numbers[row], limits[high]) <= 0;
                    expected[row / Long.SIZE] ^= (between ? 1L : 0) << row;
                }
                long[] verdicts = before.clone();
                BitPacking.flipBetween(bytes, AT, width, limits[low], limits[high], verdicts, WORDS);
                assertThat(verdicts).isEqualTo(expected);
                if (width <= Avx2Packing.MAX_WIDTH) {
                    verdicts = before.clone();
                    Avx2Packing.flipBetween(bytes, AT, width, limits[low], limits[high], verdicts, WORDS);
                    assertThat(verdicts).isEqualTo(expected);
                }
                if (width <= SimdPacking.MAX_COMPARED_WIDTH) {
                    SimdPacking.flipBetween(bytes, AT, width, limits[low], limits[high], before, WORDS);
                    assertThat(before).isEqualTo(expected);
                }
            }
        }
    }

    private long[] numbers(int width) {
        long[] numbers =
                random.longs(COUNT).map(number -> number >>> Long.SIZE - width).toArray();
        numbers[0] = 0;
        numbers[1] = -1L >>> Long.SIZE - width;
        numbers[2] = numbers[1] - 1;
        numbers[3] = numbers[4] ^ 1;
        return numbers;
    }

    private static byte[] pack(long[] numbers, int width) {
        byte[] bytes = new byte[AT + COUNT * Long.BYTES + 64];
        BitPacking.pack(numbers, 0, COUNT, 0, width, bytes, AT);
        return bytes;
    }
}
