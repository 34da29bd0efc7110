package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Estimates;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * When one side of a join has few rows, only the other side's rows with their keys matter. A semi join with those keys
 * goes down that side, through its joins, groupings and unions, to the scans, which it filters. The few rows are then read
 * twice, but {@linkplain SharedColumns made once}. A broadcast filters only the scan beside it, and only for an inner or
 * semi join whose small side is on the right.
 */
@SuppressWarnings("ReferenceEquality") // A step that is not narrowed is the very same.
record PassKeysDown(Estimates estimates, boolean ignoresCosts) {
    private static final double MOST_KEYS = 20_000;

    /** A smaller input is simply broadcast. */
    private static final double LEAST_ROWS = 100_000;

    private static final double MOST_SHARE_KEPT = 0.2;
    private static final double MOST_SURPLUS = 3;

    /** The scan must wait for the keys, which is not worth it if it is far less work than finding them. */
    private static final double LEAST_SHARE_OF_WAIT = 0.125;

    /** A side that passes its keys on is in the plan twice, so the plan could double with each. */
    private static final int MOST_STEPS_COPIED = 100;

    /** Keys also go to the scans that earlier joins' keys have added, so without a limit those could double with each. */
    private static final int MOST_COPIES = 16;

    /**
     * @param rows one column
     * @param pays whether a semi join of a scan with it is worth making, given whether a broadcast reaches that scan
     * @param areAsGood whether other keys, by which the column is narrowed already, leave nothing to gain
     */
    private record Keys(Plan rows, BiPredicate<Plan.Join, Boolean> pays, Predicate<Plan> areAsGood) {}

    Plan apply(Plan plan) {
        return ignoresCosts || estimates.hasSamples() ? Plans.transformUp(plan, this::atJoin) : plan;
    }

    /**
     * For a {@link CarefulPlan}, in which a row that fails costs a thousand times more than one that is dropped. However many
     * they are, a join's left keys go down its right side, to before any value is tried.
     */
    static Plan beforeFailures(Plan plan) {
        if (!(plan instanceof Plan.Join join)
                || join.kind() == JoinKind.FULL
                || !triesValues(join.right())
                || Plans.hasRecursion(join.left())
                || !mayPassKeys(join.left(), join)) {
            return plan;
        }
        for (Plan.Join.Key key : join.hashableKeys()) {
            Keys keys = new Keys(Plans.select(join.left(), List.of(key.left())), (_, _) -> true, _ -> false);
            Plan narrowed = key.nullsMatch() ? join.right() : narrowed(join.right(), key.right(), keys, false);
            if (narrowed != join.right()) {
                return Plans.withInputs(join, List.of(join.left(), narrowed));
            }
        }
        return plan;
    }

    private static boolean triesValues(Plan step) {
        return (step instanceof Plan.Filter filter && triesValues(filter.condition()))
                || (step instanceof Plan.Project project
                        && project.expressions().stream().anyMatch(PassKeysDown::triesValues))
                || step.inputs().stream().anyMatch(PassKeysDown::triesValues);
    }

    private static boolean triesValues(Expression value) {
        return value instanceof Call call
                && (call.function() == Function.TRY || call.arguments().stream().anyMatch(PassKeysDown::triesValues));
    }

    private static boolean mayPassKeys(Plan side, Plan.Join join) {
        return steps(side) <= MOST_STEPS_COPIED && !Plans.readsFound(join) && Plans.hasOneAnswer(side);
    }

    /** @param delaysOthers whether steps other than the join wait for that scan */
    private boolean pays(Plan.Join semi, boolean isReached, boolean delaysOthers) {
        double rows = estimates.rows(semi.left());
        return ignoresCosts
                || (!isReached
                        && rows >= LEAST_ROWS
                        && (!delaysOthers || rows >= LEAST_SHARE_OF_WAIT * storedRows(semi.right()))
                        && estimates.rows(semi) <= MOST_SHARE_KEPT * rows);
    }

    private Plan atJoin(Plan plan) {
        if (!(plan instanceof Plan.Join join)
                || join.kind() == JoinKind.FULL
                || join.kind() == JoinKind.NOT_IN
                || join.keys().isEmpty()) {
            return plan;
        }
        boolean dropsLeftRows = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
        boolean fromRight = dropsLeftRows && estimates.rows(join.right()) < estimates.rows(join.left());
        Plan few = fromRight ? join.right() : join.left();
        Plan many = fromRight ? join.left() : join.right();
        if ((!ignoresCosts
                        && (estimates.rows(few) > MOST_KEYS
                                || isAsNarrow(many, few, join)
                                || (BroadcastSmallSide.isCoLocated(join) && !UniqueKeys.isLookup(join))))
                || !mayPassKeys(few, join)) {
            return plan;
        }
        for (Plan.Join.Key key : join.keys()) {
            if (!key.nullsMatch()) {
                Keys keys = new Keys(
                        soonest(few, fromRight ? key.right() : key.left(), MOST_SURPLUS * estimates.rows(few)),
                        (semi, isReached) ->
                                pays(semi, isReached, Plans.scanBeneath(many).isEmpty()),
                        others -> !ignoresCosts && estimates.rows(others) <= MOST_SURPLUS * estimates.rows(few));
                Plan narrowed = narrowed(many, fromRight ? key.left() : key.right(), keys, fromRight);
                // Each copy comes with its semi join.
                if (narrowed != many && steps(narrowed) - steps(many) <= MOST_COPIES * (steps(keys.rows) + 1)) {
                    return Plans.withInputs(join, fromRight ? List.of(narrowed, few) : List.of(few, narrowed));
                }
            }
        }
        return plan;
    }

    /** Two sides that are each as narrow as the other have nothing to tell each other, and had better not wait. */
    private boolean isAsNarrow(Plan many, Plan few, Plan.Join join) {
        return join.kind() == JoinKind.INNER
                && estimates.rows(many) < MOST_SURPLUS * estimates.rows(few)
                && steps(few) > MOST_STEPS_COPIED / 4;
    }

    /** The column, from before the subqueries that drop few of its rows. Several of those then need not wait for each other. */
    private Plan soonest(Plan side, int column, double mostRows) {
        if (side instanceof Plan.Join join
                && join.kind() != JoinKind.INNER
                && join.kind() != JoinKind.FULL
                && column < Plans.width(join.left())
                && estimates.rows(join.left()) <= mostRows) {
            return soonest(join.left(), column, mostRows);
        }
        return side instanceof Plan.Project project && project.expressions().get(column) instanceof Reference copy
                ? soonest(project.input(), copy.column(), mostRows)
                : Plans.select(side, List.of(column));
    }

    /**
     * The very same plan, or one with none of the rows that lack a key. With only some of them, a group that the original
     * never had could raise an error.
     *
     * @param isReached whether the join's own broadcast will filter the leftmost scan of this side anyway
     */
    private static Plan narrowed(Plan side, int column, Keys keys, boolean isReached) {
        if (Plans.scanBeneath(side).isPresent() && !(side instanceof Plan.Project)) {
            if (side instanceof Plan.Filter filter && triesValues(filter.condition())) {
                List<Expression> all = Expressions.conjuncts(filter.condition());
                int plain = (int) all.stream().takeWhile(it -> !triesValues(it)).count();
                Plan beneath = Plans.filter(filter.input(), all.subList(0, plain));
                Plan narrow = narrowed(beneath, column, keys, isReached);
                return narrow == beneath ? side : Plans.filter(narrow, all.subList(plain, all.size()));
            }
            Plan.Join semi = withKeys(side, column, keys);
            return keys.pays.test(semi, isReached) ? semi : side;
        }
        return switch (side) {
            case Plan.Filter _ -> Plans.mapInputs(side, input -> narrowed(input, column, keys, isReached));
            case Plan.Union union -> {
                List<Plan> branches = new ArrayList<>();
                boolean any = false;
                for (Plan branch : union.inputs()) {
                    Plan narrow = narrowed(branch, column, keys, isReached);
                    any |= narrow != branch;
                    branches.add(narrow == branch ? withKeys(branch, column, keys) : narrow);
                }
                yield any ? Plans.withInputs(union, branches) : union;
            }
            case Plan.Project project
            when project.expressions().get(column) instanceof Reference copy ->
                Plans.mapInputs(side, input -> narrowed(input, copy.column(), keys, isReached));
            case Plan.Grouped grouped
            when column < grouped.keys().size() ->
                Plans.mapInputs(side, input -> narrowed(input, grouped.keys().get(column), keys, false));
            case Plan.Window window
            when window.partition().contains(column) ->
                Plans.mapInputs(side, input -> narrowed(input, column, keys, false));
            case Plan.Join join when join.kind() != JoinKind.FULL -> throughJoin(join, column, keys, isReached);
            default -> side;
        };
    }

    /** The other input is narrowed too, if the column is a key of this join. */
    private static Plan throughJoin(Plan.Join join, int column, Keys keys, boolean isReached) {
        int leftWidth = Plans.width(join.left());
        int leftColumn = column < leftWidth ? column : -1;
        int rightColumn = column < leftWidth ? -1 : column - leftWidth;
        if (leftColumn < 0 && join.kind() != JoinKind.INNER) {
            return join;
        }
        for (Plan.Join.Key key : join.hashableKeys()) {
            if (column < leftWidth && key.left() == column) {
                if (join.kind() == JoinKind.SEMI && keys.areAsGood.test(join.right())) {
                    return join;
                }
                rightColumn = key.right();
            } else if (column >= leftWidth && key.right() == column - leftWidth) {
                leftColumn = key.left();
            }
        }
        boolean isBeside = isReached && column < leftWidth;
        Plan left = leftColumn < 0 ? join.left() : narrowed(join.left(), leftColumn, keys, isBeside);
        boolean dropsUnmatched = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
        Plan right = rightColumn < 0 || (!dropsUnmatched && left == join.left())
                ? join.right()
                : narrowed(join.right(), rightColumn, keys, isBeside && BroadcastSmallSide.isCoLocated(join));
        return left == join.left() && right == join.right() ? join : Plans.withInputs(join, List.of(left, right));
    }

    private static Plan.Join withKeys(Plan rows, int column, Keys keys) {
        return new Plan.Join(
                JoinKind.SEMI, rows, keys.rows, List.of(new Plan.Join.Key(column, 0, false)), Expression.TRUE);
    }

    private double storedRows(Plan plan) {
        return plan instanceof Plan.Scan
                ? estimates.rows(plan)
                : plan.inputs().stream().mapToDouble(this::storedRows).sum();
    }

    private static int steps(Plan plan) {
        int steps = 1;
        for (Plan input : plan.inputs()) {
            steps += steps(input);
        }
        return steps;
    }
}
