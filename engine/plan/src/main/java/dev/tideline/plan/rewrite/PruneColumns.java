package dev.tideline.plan.rewrite;

import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Drops the columns that nothing reads. A filter on groups whose aggregates nothing else reads becomes a
 * {@link Plan.Having}: its rows hold no value that can still move, so they may be able to leave early.
 */
final class PruneColumns {
    /** By identity, the steps that must also keep what their copies' readers want. Each adds what its own does. */
    private final IdentityHashMap<Plan, BitSet> shared;

    private PruneColumns(IdentityHashMap<Plan, BitSet> shared) {
        this.shared = shared;
    }

    static Plan apply(Plan plan) {
        return apply(plan, new IdentityHashMap<>());
    }

    static Plan apply(Plan plan, IdentityHashMap<Plan, BitSet> shared) {
        return new PruneColumns(shared).keepAll(plan);
    }

    /** Only those of the projection directly beneath a grouping. */
    static Plan beneath(Plan.Aggregate grouping) {
        Plan.Project project = (Plan.Project) grouping.input();
        BitSet arguments = new BitSet();
        grouping.calls().forEach(call -> call.arguments().forEach(arguments::set));
        List<Integer> read = with(arguments, grouping.keys());
        return new Plan.Aggregate(
                MergeProjections.apply(Plans.select(project, read)),
                Lists.map(grouping.keys(), read::indexOf),
                Lists.map(
                        grouping.calls(),
                        call -> new AggregateCall(
                                call.function(), Lists.map(call.arguments(), read::indexOf), call.result())));
    }

    private Plan keepAll(Plan plan) {
        return keep(plan, Plans.positions(0, Plans.width(plan)));
    }

    /** A plan with exactly the wanted columns, which are in ascending order. */
    private Plan keep(Plan plan, List<Integer> wanted) {
        if (shared.get(plan) instanceof BitSet ofAllReaders) {
            List<Integer> held = with(ofAllReaders, wanted);
            return narrow(keepOnly(plan, held), held, wanted);
        }
        return keepOnly(plan, wanted);
    }

    private Plan keepOnly(Plan plan, List<Integer> wanted) {
        return switch (plan) {
            case Plan.Scan scan -> new Plan.Scan(scan.table(), Lists.map(wanted, scan.ordinals()::get), scan.source());
            case Plan.Filter filter -> filter(filter, wanted);
            case Plan.Project project -> project(project, wanted);
            case Plan.Grouped grouped -> grouped(grouped, wanted);
            case Plan.Sort sort -> sort(sort, wanted);
            case Plan.Window window -> window(window, wanted);
            case Plan.Unnest unnest -> unnest(unnest, wanted);
            case Plan.Limit limit -> Plans.mapInputs(limit, input -> keep(input, wanted));
            case Plan.Join join -> join(join, wanted);
            case Plan.Union union ->
                new Plan.Union(
                        Lists.map(union.inputs(), input -> keep(input, wanted)),
                        Lists.map(wanted, union.columns()::get));
            // These compare whole rows, or have none to spare.
            case Plan.Leaf _, Plan.SetOperation _, Plan.Recursion _ ->
                Plans.select(Plans.mapInputs(plan, this::keepAll), wanted);
        };
    }

    private Plan filter(Plan.Filter filter, List<Integer> wanted) {
        if (filter.input() instanceof Plan.Aggregate grouping
                && !shared.containsKey(grouping)
                && !grouping.calls().isEmpty()
                && PercentileStep.of(grouping).isEmpty()
                && (wanted.isEmpty() || wanted.getLast() < grouping.keys().size())) {
            return grouped(
                    new Plan.Having(grouping.input(), grouping.keys(), grouping.calls(), filter.condition()), wanted);
        }
        List<Integer> read = with(Expressions.columnsUsed(filter.condition()), wanted);
        return narrow(
                new Plan.Filter(keep(filter.input(), read), Expressions.remap(filter.condition(), read::indexOf)),
                read,
                wanted);
    }

    private Plan project(Plan.Project project, List<Integer> wanted) {
        List<Expression> expressions = Lists.map(wanted, project.expressions()::get);
        BitSet used = new BitSet();
        expressions.forEach(expression -> Expressions.addColumnsUsed(expression, used));
        List<Integer> read = Lists.of(used);
        return new Plan.Project(
                keep(project.input(), read),
                Lists.map(expressions, expression -> Expressions.remap(expression, read::indexOf)),
                Lists.map(wanted, project.columns()::get));
    }

    private Plan grouped(Plan.Grouped grouped, List<Integer> wanted) {
        int keyCount = grouped.keys().size();
        BitSet outputs =
                grouped instanceof Plan.Having having ? Expressions.columnsUsed(having.condition()) : new BitSet();
        outputs.set(0, keyCount);
        List<Integer> computed = with(outputs, wanted);
        List<AggregateCall> calls = Lists.map(
                computed.subList(keyCount, computed.size()),
                column -> grouped.calls().get(column - keyCount));

        BitSet arguments = new BitSet();
        calls.forEach(call -> call.arguments().forEach(arguments::set));
        List<Integer> read = with(arguments, grouped.keys());
        Plan input = keep(grouped.input(), read);
        List<Integer> keys = Lists.map(grouped.keys(), read::indexOf);
        List<AggregateCall> renumbered = Lists.map(
                calls,
                call -> new AggregateCall(call.function(), Lists.map(call.arguments(), read::indexOf), call.result()));
        Plan pruned = grouped instanceof Plan.Having having
                ? new Plan.Having(input, keys, renumbered, Expressions.remap(having.condition(), computed::indexOf))
                : new Plan.Aggregate(input, keys, renumbered);
        return narrow(pruned, computed, wanted);
    }

    private Plan sort(Plan.Sort sort, List<Integer> wanted) {
        BitSet used = new BitSet();
        sort.keys().forEach(key -> used.set(key.column()));
        List<Integer> read = with(used, wanted);
        List<SortKey> keys = Lists.map(
                sort.keys(), key -> new SortKey(read.indexOf(key.column()), key.descending(), key.nullsFirst()));
        return narrow(new Plan.Sort(keep(sort.input(), read), keys, sort.limit()), read, wanted);
    }

    private Plan window(Plan.Window window, List<Integer> wanted) {
        int width = Plans.width(window.input());
        List<Integer> computed =
                wanted.stream().filter(column -> column >= width).toList();
        if (computed.isEmpty()) {
            return keep(window.input(), wanted);
        }
        Plan.Window fewer = new Plan.Window(
                window.input(),
                window.partition(),
                window.order(),
                window.tieBreakers(),
                Lists.map(computed, column -> window.calls().get(column - width)));
        BitSet used = new BitSet();
        // Renumbering visits every column that the window reads.
        fewer.remap(window.input(), column -> {
            used.set(column);
            return column;
        });
        List<Integer> read = with(used, wanted.subList(0, wanted.size() - computed.size()));
        return narrow(fewer.remap(keep(window.input(), read), read::indexOf), Lists.join(read, computed), wanted);
    }

    private Plan unnest(Plan.Unnest unnest, List<Integer> wanted) {
        int width = Plans.width(unnest.input());
        BitSet used = new BitSet();
        wanted.stream().filter(column -> column < width).forEach(used::set);
        List<Integer> read = with(used, unnest.arrays());
        Plan pruned =
                new Plan.Unnest(keep(unnest.input(), read), Lists.map(unnest.arrays(), read::indexOf), unnest.series());
        return narrow(pruned, Lists.join(read, Plans.positions(width, Plans.width(unnest))), wanted);
    }

    private Plan join(Plan.Join join, List<Integer> wanted) {
        int leftWidth = Plans.width(join.left());
        BitSet used = Expressions.columnsUsed(join.residual());
        for (Plan.Join.Key key : join.keys()) {
            used.set(key.left());
            used.set(leftWidth + key.right());
        }
        List<Integer> read = with(used, wanted);
        List<Integer> left = Lists.of(used.get(0, leftWidth));
        List<Integer> right = Lists.map(read.subList(left.size(), read.size()), column -> column - leftWidth);
        Plan pruned = new Plan.Join(
                join.kind(),
                keep(join.left(), left),
                keep(join.right(), right),
                Lists.map(
                        join.keys(),
                        key -> new Plan.Join.Key(
                                left.indexOf(key.left()), right.indexOf(key.right()), key.nullsMatch())),
                Expressions.remap(join.residual(), read::indexOf));
        return narrow(pruned, read, wanted);
    }

    /** Adds the columns to the set, and lists it. */
    private static List<Integer> with(BitSet used, List<Integer> columns) {
        columns.forEach(used::set);
        return Lists.of(used);
    }

    private static Plan narrow(Plan plan, List<Integer> held, List<Integer> wanted) {
        return Plans.select(plan, Lists.map(wanted, held::indexOf));
    }
}
