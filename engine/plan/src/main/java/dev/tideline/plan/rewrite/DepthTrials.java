package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** Finds how deep one recursion must go to fill a LIMIT, by iterative deepening. */
final class DepthTrials {
    /** How many rows there are, and the depth of the deepest, or -1. */
    record Extent(long rows, long depth) {}

    /** The horizon of a recursion that is not cut off. */
    static final long WHOLE = Long.MAX_VALUE;

    /** A trial with no more rows than this costs no more than an empty one. */
    private static final long FEW_ROWS = 4096;

    private static final int GROWTH = 4;
    private static final int FEW_LEVELS = 16;

    /** A stride that gives this many times the rows that it aimed for was too long. */
    private static final int OVERSHOOT = 16;

    private static final Column NUMBER = new Column("number", Type.BIGINT, true);
    private static final AggregateCall COUNT = new AggregateCall(BuiltIn.COUNT, List.of(), NUMBER);

    private final Plan.Recursion recursion;
    private final List<PaddingJoin> padding;
    private final Horizons.Trials trials;
    private final UnaryOperator<Plan> repeatable;

    DepthTrials(DepthOrder order, UnaryOperator<Plan> repeatable, Horizons.Trials trials) {
        this.repeatable = repeatable;
        this.recursion = order.recursion();
        this.padding = order.padding();
        this.trials = trials;
    }

    /**
     * {@link #WHOLE} if the recursion ends before the LIMIT is full. An error in a value counts only if the LIMIT is not full
     * before the level that raises it.
     */
    long horizonFor(DepthGoal goal) {
        long wanted = goal.wanted();
        Plan found = recursion.atLeastDepths();
        Extent tooFew = new Extent(1, -1);
        long failsAt = Long.MAX_VALUE;
        // A chain has one row at each depth, so no less will do. Any other may grow by any factor.
        long horizon = recursion.isChain() ? wanted - 1 : Math.min(wanted - 1, 1);
        while (wanted > 0) {
            try {
                while (horizon > tooFew.depth + 1 && overshoots(horizon, tooFew)) {
                    horizon = tooFew.depth + (horizon - tooFew.depth) / 2;
                }
                OptionalLong enough = goal.fullAt(horizon, this);
                if (enough.isPresent()) {
                    return enough.getAsLong();
                }
                Extent all = extent(found, Plans.width(found) - 1, horizon);
                if (all.depth < horizon) {
                    return WHOLE;
                }
                horizon += stride(tooFew, all);
                tooFew = all;
            } catch (SqlException error) {
                if (!error.isCausedByValues() || horizon == tooFew.depth + 1) {
                    throw error;
                }
                failsAt = horizon;
            }
            horizon = horizon < failsAt ? horizon : tooFew.depth + Math.ceilDiv(failsAt - tooFew.depth, 2);
        }
        return 0;
    }

    /** Settles their ties, so that each trial and the query see the same ones. */
    Plan repeatable(Plan rows) {
        return DeepStack.call(() -> repeatable.apply(rows));
    }

    /** Whether the whole recursion has few rows. */
    boolean endsSoon() {
        return count(new Plan.Limit(recursion, 0, FEW_ROWS), WHOLE) < FEW_ROWS;
    }

    long count(Plan rows, long horizon) {
        return (Long) totals(rows, List.of(COUNT), horizon).column(0).get(0);
    }

    Extent extent(Plan rows, int depthColumn, long horizon) {
        Batch row = totals(rows, List.of(COUNT, new AggregateCall(BuiltIn.MAX, List.of(depthColumn), NUMBER)), horizon);
        return new Extent((Long) row.column(0).get(0), row.column(1).get(0) instanceof Long depth ? depth : -1);
    }

    /** Bounds every copy of the recursion. The others only tell correlated subqueries which values its rows have. */
    Plan upTo(long horizon, Plan plan) {
        Plan needed = horizon == WHOLE ? plan : DeepStack.call(() -> PaddingJoin.unpadded(plan, padding));
        return DeepStack.call(() -> Plans.transformUp(needed, step -> switch (step) {
            case Plan.WorkTable found
            when found.id() == recursion.id() ->
                new Plan.Filter(
                        found,
                        Expressions.test(
                                Function.LESS,
                                Expressions.references(found.columns()).getLast(),
                                new Expression.Literal(horizon, Type.BIGINT)));
            case Plan.Recursion copy
            when copy.id() == recursion.id() ->
                new Plan.Recursion(copy.id(), copy.seed(), copy.step(), copy.distinct(), copy.columns(), copy.best());
            default -> step;
        }));
    }

    private Batch totals(Plan rows, List<AggregateCall> calls, long horizon) {
        return trials.onlyRow(DeepStack.call(() -> new Plan.Aggregate(upTo(horizon, rows), List.of(), calls)));
    }

    /** A recursion may begin to branch at any level, so each stride is first tried under a LIMIT, which ends it early. */
    private boolean overshoots(long horizon, Extent before) {
        long most = OVERSHOOT * Math.max(FEW_ROWS, GROWTH * before.rows);
        Plan capped = new Plan.Limit(recursion, 0, most);
        return !recursion.isChain()
                && before.depth >= 0
                && extent(capped, Plans.width(capped) - 1, horizon).rows == most;
    }

    /** So many more levels as should give a few times the rows, so that all trials together cost little more than the last. */
    private static long stride(Extent before, Extent now) {
        double growthPerLevel = Math.log((double) now.rows / before.rows) / (now.depth - before.depth);
        double levels = Math.log(Math.max(GROWTH, (double) FEW_ROWS / now.rows)) / growthPerLevel;
        return Math.clamp((long) levels, 1, GROWTH * now.depth + FEW_LEVELS);
    }
}
