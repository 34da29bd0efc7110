package dev.tideline.operators.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HitRateTest {
    private static final int BATCHES = 64;

    @Test
    void fewHitsOnManyGroupsAreOnlySampled() {
        assertThat(batchesLookedUp(IntStream.range(0, 100).toArray())).isEqualTo(BATCHES / 16);
    }

    @Test
    void asFewOnOneGroupAreAllLookedUp() {
        assertThat(batchesLookedUp(new int[100])).isEqualTo(BATCHES);
    }

    @Test
    void soAreManyOnManyGroups() {
        assertThat(batchesLookedUp(IntStream.range(0, 2000).toArray())).isEqualTo(BATCHES);
    }

    private static int batchesLookedUp(int[] groupsFoundInEach) {
        HitRate rate = new HitRate();
        int lookedUp = 0;
        for (int batch = 0; batch < BATCHES; batch++) {
            if (!rate.skips(Batch.USUAL_ROWS)) {
                rate.note(groupsFoundInEach, groupsFoundInEach.length, Batch.USUAL_ROWS);
                lookedUp++;
            }
        }
        return lookedUp;
    }
}
