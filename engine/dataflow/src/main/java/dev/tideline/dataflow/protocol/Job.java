package dev.tideline.dataflow.protocol;

import dev.tideline.columns.Batch;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.plan.Expression;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PlanFragment;
import java.util.List;
import java.util.Map;

/**
 * What to do with each split. Everything here is fixed, so a split gives the same result on any node and at any
 * attempt. A job's inputs go by the ids of the exchanges that they come through.
 *
 * @param broadcasts the rows of the inputs that every split needs whole
 * @param fresh by the id of the scan, the fresh segments whose rows belong to splits that are cut by key
 * @param names of the broadcasts that nodes keep for later jobs. On its way, a job may lack the rows of those
 * @param origins of the broadcasts that are all that some scan gives, so that a later gateway need not gather them
 */
public record Job(
        PlanFragment fragment,
        Increment increment,
        Map<Integer, List<Batch>> broadcasts,
        OutputSpec output,
        Policy policy,
        Map<Integer, List<FreshFile>> fresh,
        Map<Integer, BroadcastName> names,
        Map<Integer, Fingerprint> origins) {
    /** The id of an input that comes through no exchange of the plan: a recursion's found rows, or what is combined. */
    public static final int UNPLANNED = 0;

    /** No plan has a node with so great an id. */
    private static final int MOST_NODES = 1 << 24;

    private static final int MAX_SPLITS_PER_TASK = 8;
    private static final int MIN_TASKS_PER_CORE = 8;

    public Job(
            PlanFragment fragment,
            Increment increment,
            Map<Integer, List<Batch>> broadcasts,
            OutputSpec output,
            Policy policy) {
        this(fragment, increment, broadcasts, output, policy, Map.of(), Map.of(), Map.of());
    }

    public Job with(Map<Integer, List<Batch>> rows, Map<Integer, BroadcastName> theirNames) {
        return new Job(fragment, increment, rows, output, policy, fresh, theirNames, origins);
    }

    /** The id under which a job gets the part of an input that earlier passes covered. */
    public static int earlier(int input) {
        return -1 - input;
    }

    /** The id under which a job gets the part of an input that comes before one of several stops. The last keeps the input's. */
    public static int stretch(int input, int stop, int stops) {
        return stop == stops - 1 ? input : earlier(input) - (stop + 1) * MOST_NODES;
    }

    /** Whether a split may be part of two accepted pieces. Its readings would be counted twice. */
    public boolean idempotent() {
        return output.idempotent() && !policy.measured();
    }

    /** Whether a split is far cheaper where it ran in the last round, so that its replicas are best tried in order. */
    public boolean prefersFirstReplica() {
        return fragment.indexedInput().isPresent();
    }

    /** Whether it reads a recursion's found rows or indexed edges, so that its output may be read shard by shard. */
    public boolean feedsShards() {
        return fragment.indexedInput().isPresent() || fragment.source().operation() instanceof Operation.FoundRows;
    }

    /** About how many splits should share a task, if it has so many for each core. */
    public int splitsPerTask(int splitsPerCore) {
        OutputSpec.Route route = output.route();
        OutputForm form = output.form();
        return splitsPerCore >= MIN_TASKS_PER_CORE
                        && (route instanceof OutputSpec.Route.Send || route instanceof OutputSpec.Route.Hold)
                        && (form instanceof OutputForm.Partials
                                || form instanceof OutputForm.Top
                                || form.equals(OutputForm.Rows.ALL))
                        && goesRowByRow(fragment)
                ? Math.min(MAX_SPLITS_PER_TASK, Integer.highestOneBit(splitsPerCore / MIN_TASKS_PER_CORE))
                : 1;
    }

    /** Whether what it gives for some rows is all that it would give for each of them alone. */
    private boolean goesRowByRow(PlanFragment node) {
        return switch (node.operation()) {
            case Operation.Scan read ->
                read.cut() instanceof Operation.Scan.RowRanges
                        || read.cut() instanceof Operation.Scan.LowestFirst
                                && output.form() instanceof OutputForm.Partials;
            case Operation.Filter _, Operation.Project _, Operation.Union _ ->
                node.inputs().size() == 1 && goesRowByRow(node.input());
            case Operation.Join _ ->
                node.inputs().getLast().operation() instanceof Operation.Exchange
                        && broadcasts.containsKey(node.inputs().getLast().id())
                        && goesRowByRow(node.input());
            default -> false;
        };
    }

    /** Which of its fragment's rows a pass gives, where the parts of the inputs that it is given do not say that. */
    public sealed interface Increment {
        Increment PLAIN = new Plain();

        record Plain() implements Increment {}

        /** The groups, or windows, that are settled now, and were not on the earlier parts alone. */
        record Settled(Expression before, Expression now, boolean byKeys) implements Increment {}

        /** The groups that leave at the new stops. Each stop has a {@linkplain #stretch stretch} of the input before it. */
        record Decided(List<Stop> stops) implements Increment {}

        /** The groups that leave by their keys, and then by their values. Those of an earlier pass's stop have left already. */
        record Stop(Expression settled, Expression decided, boolean isNew) {}

        /** Every key that passes a threshold so far. Only a pass that has the whole input raises errors. */
        record KeysSoFar(boolean whole) implements Increment {}

        /** Perhaps a full join's matches, and the unmatched rows of each input that meet a condition. */
        record OfFullJoin(boolean matches, Expression padsLeft, Expression padsRight) implements Increment {}
    }

    /**
     * @param brief the query may run a great many such jobs, so workers forget each one when it ends
     * @param measured pieces bring {@link Readings}
     * @param reuse workers may keep partial states, and use those that earlier jobs left
     */
    public record Policy(
            boolean hedging, double failureRate, long deadlineNanos, boolean brief, boolean measured, boolean reuse) {
        public Policy forBriefJob() {
            return new Policy(hedging, failureRate, deadlineNanos, true, measured, reuse);
        }

        public Policy unmeasured() {
            return new Policy(hedging, failureRate, deadlineNanos, brief, false, reuse);
        }
    }
}
