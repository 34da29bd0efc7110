package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * {@code count(DISTINCT x)} beside {@code sum(y)} is written as two groupings of the same rows, joined by their keys.
 * But the grouping that finds each distinct x can sum y as it goes, and the one that counts them can add up those sums.
 * Both sides have the same groups, so the join dropped none, and every value is computed for the same rows as before.
 */
final class DistinctInOnePass {
    private DistinctInOnePass() {}

    /** The join is still as the binder wrote it: a product, beneath a filter if there are keys to compare. */
    static Plan apply(Plan plan, Bounds bounds) {
        Plan product = plan instanceof Plan.Filter filter ? filter.input() : plan;
        if (!(product instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && join.keys().isEmpty()
                && Expressions.isTrue(join.residual())
                && join.left() instanceof Plan.Aggregate left
                && join.right() instanceof Plan.Aggregate right
                && left.keys().size() == right.keys().size())) {
            return plan;
        }
        List<Expression> tests =
                plan instanceof Plan.Filter filter ? Expressions.conjuncts(filter.condition()) : List.of();
        int keys = left.keys().size();
        if (tests.size() < keys || !tests.subList(0, keys).equals(sameKeys(join, keys))) {
            return plan;
        }
        return fused(left, right, bounds)
                .map(both -> new Plan.Project(both.groups(), Lists.join(both.distinct(), both.plain()), join.columns()))
                .or(() -> fused(right, left, bounds)
                        .map(both -> new Plan.Project(
                                both.groups(), Lists.join(both.plain(), both.distinct()), join.columns())))
                .map(groups -> Plans.filter(groups, tests.subList(keys, tests.size())))
                .orElse(plan);
    }

    private static List<Expression> sameKeys(Plan.Join join, int keys) {
        List<Expression> columns = Expressions.references(join.columns());
        int leftWidth = Plans.width(join.left());
        return Lists.map(
                Plans.positions(0, keys),
                key -> Expressions.test(Function.NOT_DISTINCT, columns.get(key), columns.get(leftWidth + key)));
    }

    /** One grouping, and the columns of the two that it replaces. */
    private record Fused(Plan groups, List<Expression> distinct, List<Expression> plain) {}

    private static Optional<Fused> fused(Plan.Aggregate distinct, Plan.Aggregate plain, Bounds bounds) {
        if (!(distinct.input() instanceof Plan.Aggregate values)
                || !values.calls().isEmpty()
                || values.keys().isEmpty()
                || !distinct.hasOneStatePerGroup()) {
            return Optional.empty();
        }
        Plan.Project forValues = asProjection(values.input());
        Plan.Project forPlain = asProjection(plain.input());
        List<Expression> finerKeys = Lists.map(values.keys(), forValues.expressions()::get);
        // A second scan costs less than carrying sums through the finer grouping. A second join does not.
        if (Plans.scanBeneath(forValues).isPresent()
                || !forValues.input().equals(forPlain.input())
                || !Lists.map(distinct.keys(), finerKeys::get)
                        .equals(Lists.map(plain.keys(), forPlain.expressions()::get))) {
            return Optional.empty();
        }

        Projector rows = Projector.extending(forValues.input());
        List<AggregateCall> earlyCalls = new ArrayList<>();
        List<AggregateCall> lateCalls = new ArrayList<>(distinct.calls());
        for (AggregateCall call : plain.calls()) {
            List<Expression> arguments = Lists.map(call.arguments(), forPlain.expressions()::get);
            AggregateCall early = new AggregateCall(call.function(), Lists.map(arguments, rows::add), call.result());
            Optional<AggregateFunction> combiner = Regrouping.combiner(early, rows.build(), bounds);
            if (combiner.isEmpty()) {
                return Optional.empty();
            }
            lateCalls.add(new AggregateCall(
                    combiner.get(),
                    List.of(finerKeys.size() + earlyCalls.size()),
                    call.result().orNull()));
            earlyCalls.add(early);
        }
        List<Integer> earlyKeys = Lists.map(finerKeys, rows::add);
        Plan groups =
                new Plan.Aggregate(new Plan.Aggregate(rows.build(), earlyKeys, earlyCalls), distinct.keys(), lateCalls);

        List<Expression> columns = Expressions.references(groups.columns());
        int next = Plans.width(distinct);
        List<Expression> ofPlain =
                new ArrayList<>(columns.subList(0, plain.keys().size()));
        for (AggregateCall call : plain.calls()) {
            Expression total = columns.get(next++);
            // Over no rows, a sum of counts is NULL but a count is 0.
            boolean differsWhenEmpty =
                    call.function() == BuiltIn.COUNT && plain.keys().isEmpty();
            ofPlain.add(differsWhenEmpty ? orZero(total) : total);
        }
        return Optional.of(new Fused(groups, columns.subList(0, Plans.width(distinct)), ofPlain));
    }

    private static Plan.Project asProjection(Plan plan) {
        return Projector.view(MergeProjections.apply(plan));
    }

    private static Expression orZero(Expression count) {
        return new Call(Function.COALESCE, List.of(count, new Literal(0L, count.type())), count.type());
    }
}
