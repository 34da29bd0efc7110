package dev.tideline.plan.placement;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Cells;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Estimates;
import java.util.Set;

/**
 * Whether a grouping that has more than a few groups is still best merged by the relays and the gateway. Among many nodes,
 * a shuffle is two more stages in series and up to ten times the messages. journal/decisions/planner/tree-or-shuffle.md has the figures.
 */
record MergeTree(Estimates estimates, Capacity capacity) {
    /** The gateway takes a broadcast's rows too, and a group costs it as much as several of those. */
    private static final int ROWS_PER_GROUP = 4;

    /** With the usual sizes a million states, which one thread merges in about as long as a stage takes. */
    private static final int STATES_TIMES_USUAL_GROUPS = 128;

    /** A core sends all its groups twice a second, in which time it scans at least about so many rows. */
    private static final double SCANNED_ROWS_PER_PIECE = 16e6;

    private static final Set<AggregateFunction> SMALL_STATES = Set.of(
            BuiltIn.COUNT, BuiltIn.SUM, BuiltIn.AVG, BuiltIn.MIN, BuiltIn.MAX, BuiltIn.BOOL_AND, BuiltIn.BOOL_OR);

    boolean suits(Plan.Grouped grouped) {
        if (capacity.nodes() <= Cells.MOST_DIRECT_HOLDERS
                || !grouped.calls().stream().allMatch(MergeTree::hasSmallState)) {
            return false;
        }
        double groups = estimates.distinct(grouped.input(), grouped.keys());
        double rows = estimates.rows(grouped.input());
        double cores = (double) capacity.nodes() * capacity.coresPerNode();
        double pieces = Math.ceil(Math.max(rows, scannedRows(grouped.input())) / cores / SCANNED_ROWS_PER_PIECE);
        int cells = Cells.count(capacity.nodes());
        double atRelay = Math.min(rows, groups * pieces * cores) / cells;
        double atGateway = Math.min(rows, groups * pieces * cells);
        return groups <= (double) capacity.mostBroadcastRows() / ROWS_PER_GROUP
                && Math.max(atRelay, atGateway) <= (double) STATES_TIMES_USUAL_GROUPS * capacity.mostGatewayGroups();
    }

    private static boolean hasSmallState(AggregateCall call) {
        return SMALL_STATES.contains(call.function()) && call.result().type().layout() != Type.Layout.TEXT;
    }

    /** Before any filter. A join's right side is read in an earlier stage. */
    private double scannedRows(Plan plan) {
        return plan.inputs().isEmpty() || plan instanceof Plan.Union
                ? estimates.rows(plan)
                : scannedRows(plan.inputs().getFirst());
    }
}
