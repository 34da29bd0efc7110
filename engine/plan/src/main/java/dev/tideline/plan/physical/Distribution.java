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

    /** What a step needs if it must see all the rows of a key at once. Without a key, that is all rows. */
    static Distribution together(List<Integer> columns) {
        return columns.isEmpty() ? SINGLE : shuffledBy(columns, false);
    }

    /** Whether rows that lie like this need no exchange to meet the need. A hash of part of the key will do. */
    default boolean satisfies(Distribution need) {
        return switch (need) {
            case Single _, Replicated _ -> equals(need);
            case Arbitrary _ -> !(this instanceof Replicated);
            case Ranged _ -> this instanceof Single || equals(need);
            case Hashed wanted ->
                this instanceof Single
                        || this instanceof Hashed has
                                && (wanted.inPasses || !has.inPasses)
                                && has.partitioning.keepsTogether(wanted.partitioning.columns());
        };
    }
}
