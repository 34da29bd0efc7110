package dev.tideline.plan.rewrite;

import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.RankLimit;
import dev.tideline.plan.WindowCall;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The LIMIT of a correlated subquery: a window numbers each key's rows by depth, and a join looks up the first of them.
 * It is full once every outer row's key has that many.
 *
 * @param step the join, or a filter above it that has its condition
 * @param keys pair values of the outer rows with all the columns of the window's partition
 */
record FirstRowsOfEachKey(Plan step, Plan outer, RankLimit limit, List<Equality> keys, DepthOrder order)
        implements DepthGoal {
    static Optional<FirstRowsOfEachKey> of(Plan step) {
        return switch (step) {
            case Plan.Join join
            when join.kind() != JoinKind.FULL && join.kind() != JoinKind.NOT_IN -> of(step, join, join.residual());
            case Plan.Filter(Plan.Join join, Expression condition)
            when join.kind() == JoinKind.INNER -> of(step, join, condition);
            default -> Optional.empty();
        };
    }

    private static Optional<FirstRowsOfEachKey> of(Plan step, Plan.Join join, Expression condition) {
        if (!Plans.hasRecursion(join.right())) {
            return Optional.empty();
        }
        List<Equality> keys = Expressions.conjuncts(condition).stream()
                .flatMap(conjunct -> Equality.of(conjunct, Plans.width(join.left())).stream())
                .toList();
        // A trial must end, and must see the rows that the query will.
        return trace(step, join.left(), join.right(), keys, Optional.empty())
                .filter(goal -> !Plans.readsFound(join)
                        && !Plans.hasRecursion(goal.outer)
                        && !takesAnyRows(goal.outer)
                        && !chooses(goal.order.rows()));
    }

    /**
     * Goes only through steps whose rows for one key depend on no other key's.
     *
     * @param limit that of the last filter on the way
     */
    private static Optional<FirstRowsOfEachKey> trace(
            Plan step, Plan outer, Plan rows, List<Equality> keys, Optional<RankLimit> limit) {
        return switch (rows) {
            case Plan.Project project ->
                trace(step, outer, project.input(), beneath(project.expressions(), keys), limit);
            case Plan.Aggregate groups -> {
                List<Expression> columns = Expressions.references(groups.input().columns());
                List<Equality> grouped = among(Plans.positions(0, groups.keys().size()), keys);
                yield trace(
                        step,
                        outer,
                        groups.input(),
                        beneath(Lists.map(groups.keys(), columns::get), grouped),
                        Optional.empty());
            }
            case Plan.Filter filter -> trace(step, outer, filter.input(), keys, RankLimit.of(filter));
            case Plan.Window window
            when limit.isPresent()
                    && window.calls().stream().allMatch(WindowCall::tellsPeersApart)
                    && window.partition().stream()
                            .noneMatch(column -> among(List.of(column), keys).isEmpty()) ->
                DepthOrder.of(new Plan.Sort(window.input(), window.order(), Plan.Sort.ALL))
                        .map(order -> new FirstRowsOfEachKey(
                                step, outer, limit.get(), among(window.partition(), keys), order));
            default -> Optional.empty();
        };
    }

    private static List<Equality> beneath(List<Expression> values, List<Equality> keys) {
        return keys.stream()
                .filter(key -> key.right() instanceof Expression.Reference)
                .map(key -> new Equality(key.left(), Expressions.substitute(key.right(), values), key.nullsMatch()))
                .toList();
    }

    private static List<Equality> among(List<Integer> columns, List<Equality> keys) {
        return keys.stream()
                .filter(key -> key.right() instanceof Expression.Reference copy && columns.contains(copy.column()))
                .toList();
    }

    /** To make such a LIMIT repeatable would take all the rows that it is there to spare. */
    private static boolean takesAnyRows(Plan step) {
        return (step instanceof Plan.Limit && !Plans.isSorted(step))
                || step.inputs().stream().anyMatch(FirstRowsOfEachKey::takesAnyRows);
    }

    private static boolean chooses(Plan step) {
        return step instanceof Plan.Limit
                || step instanceof Plan.Window
                || (step instanceof Plan.Sort sort && sort.limit() != Plan.Sort.ALL)
                || step.inputs().stream().anyMatch(FirstRowsOfEachKey::chooses);
    }

    @Override
    public long wanted() {
        return limit.most();
    }

    @Override
    public OptionalLong fullAt(long horizon, DepthTrials trials) {
        Plan numbered = Plans.withInputs(limit.window(), List.of(order.rows()));
        Expression isLast = Expressions.test(
                Function.EQUAL,
                new Expression.Reference(Plans.width(order.rows()) + limit.call(), Type.BIGINT),
                new Expression.Literal(wanted(), Type.BIGINT));
        Expression sameKey = Expressions.and(Lists.map(keys, key -> key.overPair(Plans.width(outer))));
        Plan unfilled = new Plan.Join(
                JoinKind.ANTI, trials.repeatable(outer), new Plan.Filter(numbered, isLast), List.of(), sameKey);
        return trials.count(unfilled, horizon) == 0 ? OptionalLong.of(horizon) : OptionalLong.empty();
    }

    /** Each trial reads the outer rows, which a short recursion is not worth. Whether an error counts is left to the query. */
    @Override
    public Plan settled(DepthTrials trials) {
        long horizon = Tentative.value(trials::endsSoon).orElse(false)
                ? DepthTrials.WHOLE
                : Tentative.value(() -> trials.horizonFor(this)).orElse(DepthTrials.WHOLE);
        return trials.upTo(horizon, horizon == DepthTrials.WHOLE ? step : withOuter(step, trials.repeatable(outer)));
    }

    private static Plan withOuter(Plan step, Plan rows) {
        return step instanceof Plan.Join join
                ? Plans.withInputs(join, List.of(rows, join.right()))
                : Plans.mapInputs(step, join -> withOuter(join, rows));
    }
}
