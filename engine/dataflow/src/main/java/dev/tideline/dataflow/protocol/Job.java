package dev.tideline.dataflow.protocol;

import dev.tideline.columns.Batch;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import java.util.List;
import java.util.Map;

/**
 * What to do with each split. Everything here is fixed, so a split gives the same result on
 * any node and at any attempt.
 *
 * @param fragment a chain of steps over input 0, the source; each join's right side is another input
 * @param broadcasts the rows of those other inputs, except for the ones that are shuffled
 */
public record Job(
        Source source, Plan fragment, Map<Integer, List<Batch>> broadcasts, OutputSpec output, Policy policy) {
    public static final int SOURCE = 0;

    /** In a recursion's job, the input that holds the rows found. */
    public static final int PARTNERS = 1;

    /** The number under which a job gets the part of an input that earlier passes covered. */
    public static int earlier(int input) {
        return -1 - input;
    }

    /** Whether a split may be part of two accepted pieces. Its readings would be counted twice. */
    public boolean idempotent() {
        return output.idempotent() && !policy.measured();
    }

    public sealed interface Source {
        /**
         * The given columns of the scanned rows that meet the condition.
         *
         * @param neighbours the other inputs that each split reads for itself, from its own partition
         */
        record Table(Plan.Scan scan, Expression condition, List<Integer> columns, Map<Integer, Neighbour> neighbours)
                implements Source {
            public Table(Plan.Scan scan, Expression condition, List<Integer> columns) {
                this(scan, condition, columns, Map.of());
            }

            public Table with(Map<Integer, Neighbour> others) {
                return new Table(scan, condition, columns, others);
            }
        }

        /** Shuffled rows, or shuffled partial states for the fragment's lowest grouping. */
        record Shuffle(boolean partials) implements Source {}

        /**
         * Shuffled partial states for a threshold whose condition might fail on a value that can still move. Each
         * pass gives every key that passes so far, and only the one that has the whole input raises errors.
         */
        record StatesSoFar(boolean whole) implements Source {}

        /**
         * Shuffled partial states for a grouping under a seal. A pass gives the groups that are settled now, and were
         * not on the earlier states alone. The conditions are over a group's keys and values.
         */
        record Settling(Expression before, Expression now) implements Source {}

        /**
         * Rows, or partial states, shuffled by their table's partition key. A pass takes those of the partitions that
         * are closed now, and were not before. The conditions are over a partition's number.
         */
        record Closing(List<Integer> keyColumns, int partitions, boolean partials, Expression before, Expression now)
                implements Source {}

        /** The shuffled left rows of a full join, and which of its rows this pass gives: matches, or either side's padded. */
        record PartOfFullJoin(boolean matches, boolean padsLeft, boolean padsRight) implements Source {}
    }

    /**
     * @param brief the query may run a great many such jobs, so workers forget each one when it ends
     * @param measured pieces bring {@link Readings}
     */
    public record Policy(boolean hedging, double failureRate, long deadlineNanos, boolean brief, boolean measured) {
        public Policy forBriefJob() {
            return new Policy(hedging, failureRate, deadlineNanos, true, measured);
        }

        public Policy unmeasured() {
            return new Policy(hedging, failureRate, deadlineNanos, brief, false);
        }
    }

    /**
     * A join's right side that is partitioned like its left, and stored beside it.
     *
     * @param fragment a chain over this table, whose joins take their right sides from the job's other inputs
     * @param larger it is read after the left side, whose keys then filter it, and not the other way round
     */
    public record Neighbour(Source.Table table, Plan fragment, boolean larger) {}
}
