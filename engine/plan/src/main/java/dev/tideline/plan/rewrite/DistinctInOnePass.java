package dev.tideline.plan.rewrite;

import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Estimates;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * {@code count(DISTINCT x)} beside {@code sum(y)} is written as two groupings of the same rows, joined by their keys.
 * But the grouping that finds each distinct x can sum y as it goes, and the one that counts them can add up those sums.
 * Both sides have the same groups, so the join dropped none, and every value is computed for the same rows as before.
 */
final class DistinctInOnePass {
    private static final double SMALL_SHARE = 0.1;

    private DistinctInOnePass() {}

    /** The join is still as the binder wrote it: a product, beneath a filter if there are keys to compare. */
    static Plan apply(Plan plan, Bounds bounds, Estimates estimates) {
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
        return fused(left, right, bounds, estimates)
                .map(both -> new Plan.Project(both.groups(), Lists.join(both.distinct(), both.plain()), join.columns()))
                .or(() -> fused(right, left, bounds, estimates)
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

    private static Optional<Fused> fused(
            Plan.Aggregate distinct, Plan.Aggregate plain, Bounds bounds, Estimates estimates) {
        if (!(distinct.input() instanceof Plan.Aggregate values)
                || !values.calls().isEmpty()
                || values.keys().isEmpty()
                || !distinct.hasOneStatePerGroup()) {
            return Optional.empty();
        }
        Plan.Project forValues = asProjection(values.input());
        Plan.Project forPlain = asProjection(plain.input());
        List<Expression> finerKeys = Lists.map(values.keys(), forValues.expressions()::get);
        // A second scan costs less than carrying sums through the finer grouping. A second join does not, nor a
        // filter that drops nearly all rows.
        if (Plans.scanBeneath(forValues)
                        .filter(scan -> estimates.rows(forValues) > SMALL_SHARE * estimates.rows(scan))
                        .isPresent()
                || !forValues.input().equals(forPlain.input())
                || !Lists.map(distinct.keys(), finerKeys::get)
                        .equals(Lists.map(plain.keys(), forPlain.expressions()::get))) {
            return Optional.empty();
        }

        TwoStepTotals totals = new TwoStepTotals(forValues.input(), bounds);
        List<Integer> earlyKeys = Lists.map(finerKeys, totals::column);
        distinct.calls().forEach(totals::addOfKeys);
        for (AggregateCall call : plain.calls()) {
            if (!totals.add(call, Lists.map(call.arguments(), forPlain.expressions()::get), Expression.TRUE)) {
                return Optional.empty();
            }
        }
        Plan finer = totals.by(earlyKeys);
        List<Expression> keys = Lists.map(distinct.keys(), Expressions.references(finer.columns())::get);
        Plan groups = totals.totals(finer, earlyKeys.size(), keys, UnaryOperator.identity());
        List<Expression> columns = Expressions.references(groups.columns());
        int width = Plans.width(distinct);
        return Optional.of(new Fused(
                groups,
                columns.subList(0, width),
                Lists.join(columns.subList(0, keys.size()), columns.subList(width, columns.size()))));
    }

    private static Plan.Project asProjection(Plan plan) {
        return Projector.view(MergeProjections.apply(plan));
    }
}
