package dev.tideline.columns.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Values;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ZoneMapsTest {
    private final Random random = new Random(1);

    @Test
    void marksNeverStrikeOffAMatchAndAreExactWhenTheySaySo() {
        double[] odd = {Double.NaN, Double.NEGATIVE_INFINITY, Double.MAX_VALUE, -Double.MAX_VALUE, 0.0, -0.0};
        List<Supplier<Object>> kinds = List.of(
                random::nextLong,
                () -> random.nextLong(300),
                () -> Long.MAX_VALUE - random.nextLong(5000),
                () -> new BigInteger(100, random),
                () -> random.nextInt(50) == 0 ? odd[random.nextInt(odd.length)] : random.nextGaussian());
        int settled = 0;
        for (int round = 0; round < 5000; round++) {
            Supplier<Object> values = kinds.get(round % kinds.size());
            ColumnStatistics[] segments = new ColumnStatistics[random.nextInt(1, SegmentPage.MOST_SEGMENTS + 1)];
            for (int index = 0; index < segments.length; index++) {
                segments[index] = only(values.get()).merge(only(values.get()));
            }
            Object constant = values.get();
            boolean keepAbove = random.nextBoolean();
            BitSet chosen = new BitSet();
            chosen.set(0, segments.length);
            boolean exact = ZoneMaps.of(Summary.of(segments).merged(), segments).strikeOff(constant, keepAbove, chosen);
            settled += exact ? 1 : 0;
            for (int index = 0; index < segments.length; index++) {
                int side = keepAbove
                        ? Values.compare(segments[index].maximum(), constant)
                        : Values.compare(constant, segments[index].minimum());
                assertThat(chosen.get(index) ? !exact || side > 0 : side < 0)
                        .as("round %d, segment %d", round, index)
                        .isTrue();
            }
        }
        assertThat(settled).isGreaterThan(2500);
    }

    private static ColumnStatistics only(Object value) {
        return new ColumnStatistics(value, value, 1, 0, 1);
    }
}
