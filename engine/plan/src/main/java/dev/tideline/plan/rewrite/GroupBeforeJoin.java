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
import dev.tideline.plan.estimate.Partitioning;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * Groups a join's left input first, if all the aggregates read only that side and few groups result. Left
 * rows that agree on every column used above match the same right rows, so they can be joined as one.
 * With samples, {@link GroupingCosts} may choose to do that beneath several joins.
 */
final class GroupBeforeJoin {
    /** Each morsel makes its own groups, so they must be far fewer than a morsel's rows. */
    private static final double MOST_GROUPS = 4096;

    private static final double LEAST_ROWS_PER_GROUP = 100;
    /** Groups that lie within one partition are made only once, so they may be many. */
    private static final double LEAST_ROWS_PER_LOCAL_GROUP = 10;

    /** A join that drops most rows is better done first, where its keys can filter the scan. */
    private static final double LEAST_SHARE_MATCHED = 0.25;

    /** A right side of up to this many rows is taken to be broadcast, so that the left rows stay where they are. */
    private static final double MOST_BROADCAST_ROWS = 200_000;

    /** With this many grouping sets, one more grouping is worth the risk that it merges few rows. */
    private static final int MANY_COPIES = 4;

    private static final double LEAST_ROWS_PER_COPIED_GROUP = 4;

    /** A right side of more rows is likely to be shuffled, and the left rows with it. */
    private static final double LEAST_SHUFFLED_ROWS = 40_000;

    private static final double LEAST_ROWS_TO_PART_SETS = 100_000;
    private static final int MOST_SETS_TO_PART = 64;

    private final Bounds bounds;
    private final Estimates estimates;
    private final int nodes;
    private final boolean ignoresCosts;

    /** A grouping, with its aggregates restated over the groups of its join's left input. */
    private record Split(TwoStepTotals subtotals, Plan early, int earlyKeys, Plan whole) {}

    GroupBeforeJoin(Bounds bounds, Estimates estimates, int nodes, boolean ignoresCosts) {
        this.nodes = nodes;
        this.bounds = bounds;
        this.estimates = estimates;
        this.ignoresCosts = ignoresCosts;
    }

    Plan whereItPays(Plan plan) {
        return rewrite(Plans.transformUp(plan, MergeProjections::apply), true);
    }

    Plan whereItSparesAShuffle(Plan plan) {
        return rewrite(Plans.transformUp(plan, MergeProjections::apply), false);
    }

    private Plan rewrite(Plan plan, boolean everywhere) {
        Plan rolledUp = plan instanceof Plan.Union union && everywhere ? rollUp(union) : plan;
        if (rolledUp != plan) {
            return rolledUp;
        }
        return split(plan, everywhere)
                .map(Split::whole)
                .orElseGet(() -> Plans.mapInputs(plan, input -> rewrite(input, everywhere)));
    }

    /**
     * ROLLUP and CUBE are a grouping of rows that are repeated for each set, in a union with a grand total of the same
     * rows. Both can start from the finest groups, or else from those of the {@link CoarseSets}.
     */
    private Plan rollUp(Plan.Union union) {
        if (!(union.inputs().size() == 2
                && Projector.view(union.inputs().getFirst()) instanceof Plan.Project ofSets
                && Projector.view(union.inputs().getLast()) instanceof Plan.Project ofAll
                && ofSets.input() instanceof Plan.Aggregate sets
                && ofAll.input() instanceof Plan.Aggregate all
                && all.keys().isEmpty()
                && Projector.view(sets.input()) instanceof Plan.Project between
                && between.input() instanceof Plan.Join join
                && copies(join) > 0
                && Projector.view(join.left()) instanceof Plan.Project repeated
                && Projector.view(all.input()) instanceof Plan.Project totalled
                && repeated.input().equals(totalled.input())
                && sets.calls().size() == all.calls().size())) {
            return union;
        }
        for (int index = 0; index < all.calls().size(); index++) {
            AggregateCall ofSet = sets.calls().get(index);
            AggregateCall total = all.calls().get(index);
            List<Expression> arguments = Lists.map(ofSet.arguments(), between.expressions()::get);
            if (!ofSet.function().equals(total.function())
                    || !ofSet.result().type().equals(total.result().type())
                    || !arguments.stream().allMatch(value -> Expressions.readsOnly(value, 0, Plans.width(repeated)))
                    || !Lists.map(arguments, value -> Expressions.substitute(value, repeated.expressions()))
                            .equals(Lists.map(total.arguments(), totalled.expressions()::get))) {
                return union;
            }
        }
        List<Plan> branches = new ArrayList<>();
        // Tests get both forms.
        Optional<Split> found = ignoresCosts && copies(join) % 2 == 1 ? Optional.empty() : split(sets, true);
        boolean isLarge = estimates.hasSamples() && estimates.rows(join.left()) >= LEAST_ROWS_TO_PART_SETS;
        if (found.isEmpty() && (ignoresCosts || isLarge) && copies(join) <= MOST_SETS_TO_PART) {
            for (CoarseSets parts : CoarseSets.of(sets)) {
                found = split(parts.coarse(), true);
                if (found.isPresent()) {
                    branches.add(Plans.withInputs(ofSets, List.of(rewrite(parts.fine(), true))));
                    break;
                }
            }
        }
        if (!(found.orElse(null) instanceof Split split)) {
            return union;
        }
        Plan total = split.subtotals.totals(split.early, split.earlyKeys, List.of(), UnaryOperator.identity());
        branches.add(Plans.withInputs(ofSets, List.of(split.whole)));
        branches.add(Plans.withInputs(ofAll, List.of(total)));
        return Plans.withInputs(union, branches);
    }

    private Optional<Split> split(Plan plan, boolean everywhere) {
        // A lone total is no dearer after the join.
        if (!(plan instanceof Plan.Aggregate grouping
                && !grouping.keys().isEmpty()
                && Projector.view(grouping.input()) instanceof Plan.Project between
                && between.input() instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && (everywhere
                        || estimates.rows(join.right()) > MOST_BROADCAST_ROWS
                                && !BroadcastSmallSide.isCoLocated(join)))) {
            return Optional.empty();
        }
        List<Expression> keys = Lists.map(grouping.keys(), between.expressions()::get);
        JoinChain one = new JoinChain(List.of(join));
        Optional<Split> byCost = everywhere && copies(join) == 0
                ? cheapest(grouping, between, one).flatMap(chain -> split(grouping, between, chain, true))
                : Optional.empty();
        // A DISTINCT streams as it is.
        boolean isDistinct = grouping.calls().isEmpty();
        return byCost.or(
                () -> (ignoresCosts ? everywhere || !isDistinct : !isDistinct && pays(join, one.baseColumnsUsed(keys)))
                        ? split(grouping, between, one, everywhere)
                        : Optional.empty());
    }

    private Optional<JoinChain> cheapest(Plan.Aggregate grouping, Plan.Project between, JoinChain one) {
        if (ignoresCosts || !estimates.hasSamples()) {
            return one.longer().filter(_ -> ignoresCosts);
        }
        List<Expression> keys = Lists.map(grouping.keys(), between.expressions()::get);
        BitSet summed = new BitSet();
        Set<List<Object>> subtotals = new HashSet<>();
        for (AggregateCall call : grouping.calls()) {
            List<Expression> arguments = Lists.map(call.arguments(), between.expressions()::get);
            arguments.replaceAll(argument -> pivot(argument).map(List::getLast).orElse(argument));
            arguments.forEach(argument -> Expressions.addColumnsUsed(argument, summed));
            subtotals.add(List.of(call.function(), arguments));
        }
        return new GroupingCosts(estimates, nodes, grouping, keys, subtotals.size()).cheapest(one, summed.length());
    }

    private Optional<Split> split(Plan.Aggregate grouping, Plan.Project between, JoinChain chain, boolean everywhere) {
        int leftWidth = Plans.width(chain.base());
        List<Expression> keys = Lists.map(grouping.keys(), between.expressions()::get);
        TwoStepTotals subtotals = new TwoStepTotals(chain.base(), bounds);
        List<Integer> earlyKeys = chain.baseColumnsUsed(keys);
        if (earlyKeys.isEmpty()
                || keys.stream().anyMatch(Regrouping::splitsGroups)
                || chain.joins().stream().anyMatch(join -> Regrouping.splitsGroups(join.residual()))
                || !grouping.calls().stream()
                        .allMatch(call ->
                                add(subtotals, call, Lists.map(call.arguments(), between.expressions()::get), chain))) {
            return Optional.empty();
        }
        Plan.Aggregate finest = subtotals.by(earlyKeys);
        // Beneath grouping sets lies the query's own grouping, which may in turn go before a join.
        Plan early = copies(chain.top()) > 0
                ? rewrite(Plans.mapInputs(finest, MergeProjections::apply), everywhere)
                : Plans.mapInputs(finest, input -> rewrite(input, everywhere));
        int earlyWidth = Plans.width(early);
        IntUnaryOperator moved =
                column -> column < leftWidth ? earlyKeys.indexOf(column) : column - leftWidth + earlyWidth;
        Plan.Join joined = chain.over(early, moved, right -> rewrite(right, everywhere));
        UnaryOperator<Expression> restated = value -> Expressions.remap(value, moved);
        Plan whole = subtotals.totals(withFewerBuilt(joined), earlyKeys.size(), Lists.map(keys, restated), restated);
        return Optional.of(new Split(subtotals, early, earlyKeys.size(), whole));
    }

    /** The groups may be far fewer than the rows that they are joined to. */
    private Plan withFewerBuilt(Plan.Join join) {
        double others = estimates.rows(join.right());
        if (!estimates.hasSamples() || others < LEAST_SHUFFLED_ROWS || 2 * estimates.rows(join.left()) > others) {
            return join;
        }
        int width = Plans.width(join.right());
        return Plans.select(
                Plans.turnedRound(JoinKind.INNER, join),
                Lists.join(Plans.positions(width, Plans.width(join)), Plans.positions(0, width)));
    }

    /** A pivot, as in {@code sum(CASE WHEN day_name = 'Monday' THEN price END)}, may choose its rows by the right side. */
    private boolean add(TwoStepTotals subtotals, AggregateCall call, List<Expression> arguments, JoinChain chain) {
        int leftWidth = Plans.width(chain.base());
        Expression condition = Expression.TRUE;
        if (arguments.size() == 1
                && pivot(arguments.getFirst()).orElse(null) instanceof List<Expression> choice
                && !Expressions.readsOnly(arguments.getFirst(), 0, leftWidth)
                && Expressions.readsOnly(choice.getFirst(), leftWidth, Plans.width(chain.top()))) {
            condition = choice.getFirst();
            arguments = List.of(choice.getLast());
        }
        boolean seesEveryRow = copies(chain.top()) > 0 && Expressions.isTrue(condition);
        for (Expression argument : arguments) {
            // It must not fail on a row that the join or the condition drops.
            if (!Expressions.readsOnly(argument, 0, leftWidth)
                    || !seesEveryRow && bounds.mayFail(chain.base(), argument)) {
                return false;
            }
        }
        return subtotals.add(call, arguments, condition);
    }

    /** The condition and the value of a CASE that has one WHEN and no ELSE. */
    private static Optional<List<Expression>> pivot(Expression argument) {
        return argument instanceof Expression.Call choice
                        && choice.function() == Function.CASE
                        && choice.arguments().size() == 3
                        && choice.arguments().getLast() instanceof Expression.Literal otherwise
                        && otherwise.value() == null
                ? Optional.of(choice.arguments().subList(0, 2))
                : Optional.empty();
    }

    private boolean pays(Plan.Join join, List<Integer> keys) {
        double rows = estimates.rows(join.left());
        double groups = estimates.distinct(join.left(), keys);
        boolean staysInPartitions = Partitioning.of(join.left())
                .filter(lying -> lying.keepsTogether(keys))
                .isPresent();
        boolean shrinks = staysInPartitions
                ? rows >= groups * LEAST_ROWS_PER_LOCAL_GROUP
                : groups <= MOST_GROUPS && rows >= groups * LEAST_ROWS_PER_GROUP;
        return sparesCopies(join, keys) || shrinks && keepsMostRows(join);
    }

    private boolean keepsMostRows(Plan.Join join) {
        return estimates.rows(join) >= estimates.rows(join.left()) * LEAST_SHARE_MATCHED;
    }

    /** Without samples, the guess for several keys errs far too high. So before many copies, only a key that is nearly unique by itself deters. */
    private boolean sparesCopies(Plan.Join join, List<Integer> keys) {
        double fewGroups = estimates.rows(join.left()) / LEAST_ROWS_PER_COPIED_GROUP;
        if (copies(join) < MANY_COPIES || estimates.hasSamples()) {
            return copies(join) > 1 && estimates.distinct(join.left(), keys) <= fewGroups;
        }
        return keys.stream().allMatch(key -> estimates.domain(join.left(), key) <= Math.max(MOST_GROUPS, fewGroups));
    }

    /** How many times the join is sure to repeat every left row. ROLLUP and CUBE repeat it for each grouping set. */
    private static int copies(Plan.Join join) {
        return join.keys().isEmpty() && Expressions.isTrue(join.residual()) && join.right() instanceof Plan.Rows sets
                ? sets.rows().size()
                : 0;
    }
}
