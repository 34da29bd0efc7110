package dev.tideline.plan.certificate;

import dev.tideline.plan.Expression;
import java.util.List;

/** When a step lets a row go. Execution obeys this, and EXPLAIN reports it. */
public sealed interface Release {
    /** Whether a row waits only for the part of the input that could affect it. */
    default boolean isSealed() {
        return this instanceof ByPartition
                || this instanceof ByRange
                || this instanceof ByRanges
                || this instanceof ByBounds
                || this instanceof ByMargin;
    }

    /** As soon as the rows received so far prove it. */
    record AtOnce() implements Release {}

    /** Only when all input is in. */
    record AtEnd() implements Release {}

    /** Left rows stream once the right input is complete. */
    record AfterRight() implements Release {}

    /**
     * A grouping that takes the least of a distance which its recursion never lowers: a group leaves once no row that is
     * still to be found can be nearer. Between the two are only filters, and projections that copy the distance.
     */
    record ByPending() implements Release {}

    /** An outer join: matches leave at once, and each padded row once the other input is complete. */
    record MatchesFirst() implements Release {}

    /**
     * A grouping whose keys hold the partition key: a group leaves once its partition is merged.
     * Between it and the scan are only filters, projections, unions, the left inputs of joins and steps of this same kind. So
     * too for a window, whose keys are its PARTITION BY. A join beneath it may have this seal as well: a left row is joined
     * once its own partition of the right is in. The group also waits for the whole right input of any other join.
     *
     * @param keys for each column of the partition key, its position among the grouping's keys, or a join's left columns
     */
    record ByPartition(List<Integer> keys) implements Release {}

    /**
     * A group, or a window, leaves once no unmerged segment's statistics admit its key. Between the step and the
     * scan are only filters and projections, and perhaps a DISTINCT that keeps the key.
     *
     * @param key a position among the step's keys
     * @param ordinal the table column that the key is computed from
     * @param mapping the key as a never-decreasing function of that column, as reference 0
     */
    record ByRange(int key, int ordinal, Expression mapping) implements Release {}

    /**
     * As {@link ByRange}, for a grouping that reads unions and joins too. Every row takes its key from one of some
     * scans, through the left inputs of the joins, and a group also waits for the whole of their right inputs.
     *
     * @param scans how the one key is computed from each of those scans, from left to right
     */
    record ByRanges(List<ByRange> scans) implements Release {}

    /**
     * A row leaves once no unmerged segment's bounds could beat it: a group whose aggregates are all extremes, or
     * the next row of a sort. Between the step and the scan are only filters and projections, and beneath a sort
     * perhaps a grouping that is sealed by the range of the sort's first key. Truths alone need no statistics, so
     * any steps may lie beneath them.
     *
     * @param ordinals the table column that each aggregate reads, or that the sort begins with in each scan
     */
    record ByBounds(List<Integer> ordinals) implements Release {
        /** In place of a column, for BOOL_OR and BOOL_AND: nothing is beyond TRUE and FALSE. */
        public static final int TRUTH = -1;

        public boolean areTruths() {
            return ordinals.stream().allMatch(ordinal -> ordinal == TRUTH);
        }
    }

    /**
     * A key leaves once its condition would hold even if every unmerged row did its worst to the sums. Between the
     * step and the scan are only filters and projections.
     */
    record ByMargin(List<Sum> sums) implements Release {
        /**
         * A SUM of a stored column that has both signs.
         *
         * @param call its position among the aggregates
         * @param least whether the condition is tried on the least that it could still become, or on the greatest
         */
        public record Sum(int call, int ordinal, boolean least) {}
    }
}
