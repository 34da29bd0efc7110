package dev.tideline.dataflow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.protocol.TaskOutput.Held;
import org.junit.jupiter.api.Test;

/** A round leaves out the shards whose buckets are said to be empty, so no estimate may say so. */
class OccupiedBucketsTest {
    private static final Held COUNTED = twoRows(0, new long[] {1, 0, 0, 0, 0, 0, 0, 1});
    private static final Held UNCOUNTED = twoRows(1, new long[0]);

    @Test
    void aHistogramShowsWhichAreEmpty() {
        assertThat(COUNTED.occupiedBuckets().stream()).containsExactly(10, 17);
    }

    @Test
    void withoutOneAnyMayHaveRows() {
        assertThat(UNCOUNTED.occupiedBuckets().cardinality()).isEqualTo(8);
    }

    @Test
    void aCountThatWasRoundedToZeroProvesNothing() {
        Held joined = COUNTED.plus(UNCOUNTED);

        assertThat(joined.rowsIn(12)).isZero();
        assertThat(joined.occupiedBuckets().cardinality()).isEqualTo(8);
    }

    private static Held twoRows(long id, long[] rowsByBucket) {
        return new Held(0, id, 1, 2, 16, 10, 18, rowsByBucket, new long[0]);
    }
}
