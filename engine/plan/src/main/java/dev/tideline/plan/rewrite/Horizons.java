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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A LIMIT that takes a recursion's first rows sorts them by depth, and a sort waits for the recursion's end, which the
 * LIMIT may be there to bring about. So the recursion is given a horizon: the least depth at which the LIMIT is full.
 * Joins and filters decide where that is, so it is found by iterative deepening, with trial runs on the same snapshot.
 */
public final class Horizons {
    /** Runs a plan that gives one row. */
    public interface Trials {
        Batch onlyRow(Plan plan);
    }

    /** How many rows there are, and the depth of the deepest, or -1. */
    private record Extent(long rows, long depth) {}

    private record Search(Plan.Sort sort, DepthOrder order) {}

    /** A trial with no more rows than this costs no more than an empty one. */
    private static final double FEW_ROWS = 4096;

    private static final int GROWTH = 4;
    private static final int FEW_LEVELS = 16;

    /** A stride that gives this many times the rows that it aimed for was too long. */
    private static final int OVERSHOOT = 16;

    private Horizons() {}

    /** Takes a plan that has not been rewritten. Returns the very same one if no LIMIT in it sorts by depth. */
    public static Plan set(Plan original, Trials trials) {
        Plan plan = original;
        for (Optional<Search> next; (next = next(plan)).isPresent(); ) {
            Search search = next.get();
            long horizon = find(search, trials);
            Plan before = plan;
            // Copies of a LIMIT that is read twice are equal, and are settled together.
            plan = DeepStack.call(() -> Plans.transformUp(
                    before,
                    step -> step instanceof Plan.Sort && step.equals(search.sort)
                            ? upTo(horizon, step, search.order.recursion())
                            : step));
        }
        Plan bounded = plan;
        if (DeepStack.call(() -> neverEnds(bounded))) {
            throw SqlException.notSupported(
                    "Taking the rows of an endless recursion in order, in a correlated subquery or beneath a step that needs them all,");
        }
        return bounded;
    }

    /** Inner LIMITs go first, since a trial must end. But one that an outer LIMIT may never fill is settled with that. */
    private static Optional<Search> next(Plan plan) {
        List<Search> all = DeepStack.call(() -> searches(plan));
        return all.stream()
                .filter(inner -> all.stream()
                        .flatMap(outer -> outer.order.limits().stream())
                        .noneMatch(limit -> limit == inner.sort))
                .findFirst();
    }

    private static List<Search> searches(Plan step) {
        List<Search> found = new ArrayList<>();
        for (Plan input : step.inputs()) {
            found.addAll(searches(input));
        }
        if (step instanceof Plan.Sort sort && sort.limit() != Plan.Sort.ALL) {
            DepthOrder.of(sort).ifPresent(order -> found.add(new Search(sort, order)));
        }
        return found;
    }

    /** An error in a value counts only if the LIMIT is not full before the level that raises it. */
    private static long find(Search search, Trials trials) {
        long wanted = search.sort.limit();
        Plan.Recursion recursion = search.order.recursion();
        Plan found = recursion.atLeastDepths();

        Extent tooFew = new Extent(1, -1);
        long failsAt = Long.MAX_VALUE;
        // A chain has one row at each depth, so no less will do. Any other may grow by any factor.
        long horizon = recursion.isChain() ? wanted - 1 : Math.min(wanted - 1, 1);
        while (wanted > 0) {
            try {
                while (horizon > tooFew.depth + 1 && overshoots(recursion, horizon, tooFew, trials)) {
                    horizon = tooFew.depth + (horizon - tooFew.depth) / 2;
                }
                Extent taken = taken(search, horizon, trials);
                if (taken.rows == wanted) {
                    // Earlier branches of a union may have keys of their own in the same column.
                    return search.order.looksAhead() ? horizon : Math.clamp(taken.depth, 0, horizon);
                }
                Extent all = extent(found, Plans.width(found) - 1, horizon, recursion, trials);
                if (all.depth < horizon || anyIsFull(search.order.limits(), horizon, trials)) {
                    return horizon;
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

    /** A recursion may begin to branch at any level, so each stride is first tried under a LIMIT, which ends it early. */
    private static boolean overshoots(Plan.Recursion recursion, long horizon, Extent before, Trials trials) {
        long most = OVERSHOOT * Math.max((long) FEW_ROWS, GROWTH * before.rows);
        Plan capped = new Plan.Limit(recursion, 0, most);
        return !recursion.isChain()
                && before.depth >= 0
                && extent(capped, Plans.width(capped) - 1, horizon, recursion, trials).rows == most;
    }

    private static boolean anyIsFull(List<Plan.Sort> limits, long horizon, Trials trials) {
        return limits.stream()
                .flatMap(sort -> DepthOrder.of(sort).map(order -> new Search(sort, order)).stream())
                .anyMatch(inner -> taken(inner, horizon, trials).rows == inner.sort.limit());
    }

    private static Extent taken(Search search, long horizon, Trials trials) {
        Plan first = new Plan.Sort(search.order.rows(), search.sort.keys(), search.sort.limit());
        return extent(
                first, search.sort.keys().get(search.order.key()).column(), horizon, search.order.recursion(), trials);
    }

    /** So many more levels as should give a few times the rows, so that all trials together cost little more than the last. */
    private static long stride(Extent before, Extent now) {
        double growthPerLevel = Math.log((double) now.rows / before.rows) / (now.depth - before.depth);
        double levels = Math.log(Math.max(GROWTH, FEW_ROWS / now.rows)) / growthPerLevel;
        return Math.clamp((long) levels, 1, GROWTH * now.depth + FEW_LEVELS);
    }

    private static Extent extent(Plan rows, int depthColumn, long horizon, Plan.Recursion recursion, Trials trials) {
        Column number = new Column("number", Type.BIGINT, true);
        Batch row = trials.onlyRow(DeepStack.call(() -> new Plan.Aggregate(
                upTo(horizon, rows, recursion),
                List.of(),
                List.of(
                        new AggregateCall(BuiltIn.COUNT, List.of(), number),
                        new AggregateCall(BuiltIn.MAX, List.of(depthColumn), number)))));
        return new Extent((Long) row.column(0).get(0), row.column(1).get(0) instanceof Long depth ? depth : -1);
    }

    /** Bounds every copy of the recursion. The others only tell correlated subqueries which values its rows have. */
    private static Plan upTo(long horizon, Plan plan, Plan.Recursion recursion) {
        return Plans.transformUp(plan, step -> switch (step) {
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
        });
    }

    private static boolean hasARow(Plan seed) {
        return seed instanceof Plan.Project project
                ? hasARow(project.input())
                : seed instanceof Plan.Rows rows && !rows.rows().isEmpty();
    }

    private static boolean neverEnds(Plan step) {
        return switch (step) {
            case Plan.Limit limit when !Plans.isSorted(limit) -> false;
            case Plan.Recursion recursion
            when recursion.countsDepth() && !recursion.distinct() && recursion.isEndless() -> hasARow(recursion.seed());
            default -> step.inputs().stream().anyMatch(Horizons::neverEnds);
        };
    }
}
