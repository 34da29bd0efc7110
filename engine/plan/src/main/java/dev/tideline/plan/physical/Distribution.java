package dev.tideline.plan.physical;

import dev.tideline.plan.SortKey;
import dev.tideline.plan.estimate.Partitioning;
import java.util.List;

/** Where the rows of a step are. Each step needs some distribution of its inputs, and an exchange changes one. */
public sealed interface Distribution {
    Distribution SINGLE = new Single();
    Distribution ARBITRARY = new Arbitrary();
    Distribution REPLICATED = new Replicated();

    /** All on the gateway. Only a result, or something thought to be small, belongs there. */
    record Single() implements Distribution {}

    /** Spread over splits, with no promise of which row is in which. */
    record Arbitrary() implements Distribution {}

    /** Every split sees every row. */
    record Replicated() implements Distribution {}

    /**
     * Rows with equal keys go to one place: a table's partition, or a shuffle's bucket.
     *
     * @param inPasses they may get there in several passes, so no one task is sure to see them all
     */
    record Hashed(Partitioning partitioning, boolean inPasses) implements Distribution {}

    /**
     * Each split has one range of an order, and the splits follow that order. The bounds come from a sample, and are then
     * fixed for the query. The keys are all the columns, and only identical rows can be on both sides of a bound.
     */
    record Ranged(List<SortKey> keys) implements Distribution {}

    /** What a shuffle on these columns gives. */
    static Hashed shuffledBy(List<Integer> columns, boolean inPasses) {
        return new Hashed(Partitioning.ofShuffle(columns), inPasses);
    }

    /** Whether one task sees all the rows that agree on these columns at once. A hash of some of them will do. */
    static boolean keepsTogether(Distribution rows, List<Integer> columns) {
        return rows instanceof Single
                || !columns.isEmpty()
                        && rows instanceof Hashed hashed
                        && !hashed.inPasses
                        && hashed.partitioning.keepsTogether(columns);
    }
}
