package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedElementsTest {
    @Test
    void longsOfEveryLengthComeBack() {
        List<Object> values = new ArrayList<>();
        Random random = new Random(1);
        for (int shift = 0; shift < Long.SIZE; shift++) {
            values.addAll(
                    Arrays.asList(Long.MAX_VALUE >> shift, null, random.nextLong() >> shift, Long.MIN_VALUE >> shift));
        }
        assertComeBack(Type.BIGINT, values);
    }

    @Test
    void textsComeBackWhereverTheirEscapesFall() {
        List<Object> values = new ArrayList<>();
        for (int length = 0; length < 20; length++) {
            String start = "a".repeat(length);
            values.addAll(Arrays.asList(start + "\1é\2\1", null, start + "\0\3\2", start));
        }
        assertComeBack(Type.TEXT, values);
    }

    @Test
    void shortStringsCompareAsTheirBytesDo() {
        Random random = new Random(2);
        for (int trial = 0; trial < 100_000; trial++) {
            byte[] one = new byte[1 + random.nextInt(44)];
            random.nextBytes(one);
            byte[] other = Arrays.copyOf(one, 1 + random.nextInt(44));
            other[random.nextInt(other.length)] = (byte) random.nextInt();
            int to = random.nextInt(one.length + 1);
            int otherTo = random.nextInt(other.length + 1);
            assertThat(Integer.signum(ShortStrings.compare(one, 0, to, other, 0, otherTo)))
                    .isEqualTo(Integer.signum(Arrays.compareUnsigned(one, 0, to, other, 0, otherTo)));
        }
    }

    private static void assertComeBack(Type type, List<Object> values) {
        byte[] packed =
                PackedElements.eachAsArray(Vector.of(type, values)).dictionary().bytes();
        int length = PackedArray.of(values).length();
        for (byte[] bytes : List.of(packed, Arrays.copyOf(packed, length))) {
            PackedElements elements = new PackedElements(type.layout(), values.size(), Scratchpad.NONE);
            for (int at = 0; at < length; at = PackedArray.next(bytes, at)) {
                assertThat(elements.add(bytes, at)).isEqualTo(PackedArray.next(bytes, at));
            }
            Vector read = elements.build();
            assertThat(IntStream.range(0, read.size()).mapToObj(read::get)).containsExactlyElementsOf(values);
        }
    }
}
