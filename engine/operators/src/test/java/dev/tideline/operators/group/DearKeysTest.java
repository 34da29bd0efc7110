package dev.tideline.operators.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DearKeysTest {
    private static final int KEYS = 3000;

    @Test
    void severalTextsThatHaveNotRepeatedAreNoLongerHashedBeforeAShuffle() {
        assertThat(statesOfNewKeysGivenTwice(3)).isEqualTo(3 * KEYS);
        assertThat(statesOfNewKeysGivenTwice(1)).isEqualTo(2 * KEYS);
    }

    private static int statesOfNewKeysGivenTwice(int texts) {
        Plan input = new Plan.RemoteSource(0, Collections.nCopies(texts, new Column("t", Type.TEXT, false)));
        Plan.Grouped distinct = (Plan.Grouped) Plans.distinct(input);
        PartialGrouping grouping = PartialGrouping.beforeShuffle(distinct, new MemoryBudget(1L << 30));
        for (int from : new int[] {0, KEYS, KEYS}) {
            Vector keys = Vector.of(
                    Type.TEXT,
                    IntStream.range(from, from + KEYS)
                            .mapToObj(key -> "key " + key)
                            .toList());
            grouping.addRows(new Batch(KEYS, Collections.nCopies(texts, keys)));
        }
        return grouping.size();
    }
}
