package dev.tideline.plan.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DistinctValuesTest {
    private static final int ROWS = 5_000_000;
    private static final int SAMPLED = 16_384;

    @ParameterizedTest
    @CsvSource({"300, false", "20000, false", "1000000, false", "1000000, true", "100000000, true"})
    void aSampleGivesTheCountToWithinThreefold(int values, boolean isSkewed) {
        Random random = new Random(values);
        BitSet all = new BitSet();
        Map<Integer, Integer> sampled = new HashMap<>();
        for (int row = 0; row < ROWS; row++) {
            int value = isSkewed ? (int) Math.pow(values, random.nextDouble()) : random.nextInt(values);
            all.set(value);
            if (row < SAMPLED) {
                sampled.merge(value, 1, Integer::sum);
            }
        }
        DistinctValues seen = new DistinctValues(
                sampled.size(),
                Collections.frequency(sampled.values(), 1),
                Collections.frequency(sampled.values(), 2),
                Collections.frequency(sampled.values(), 3));
        assertThat(seen.inTable((double) SAMPLED / ROWS) / all.cardinality()).isBetween(1 / 3.0, 3.0);
    }
}
