package dev.tideline.plan.subscribe;

import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans for how a {@link SubscriptionPlan}'s answer differs after some commits. They need no state, so they work at any size
 * and on any node. Increments.v proves the rules.
 */
public record Increments(CommitRange range) {
    /** The rows that the answer has gained, or nothing if there can be none. */
    public Optional<Plan> gained(Plan plan) {
        return range.onlyGrew() ? added(plan) : Optional.of(except(range.after(plan), range.before(plan)));
    }

    /** The rows that a delete has taken from the answer. */
    public Plan lost(Plan plan) {
        return except(range.before(plan), range.after(plan));
    }

    /** The rows that the inserted ones add, given that none was deleted. */
    public Optional<Plan> added(Plan plan) {
        if (!range.feeds(plan)) {
            return Optional.empty();
        }
        return Optional.of(
                switch (plan) {
                    case Plan.Scan scan -> range.inserted(scan);
                    case Plan.Filter _, Plan.Project _, Plan.Unnest _ ->
                        Plans.mapInputs(plan, input -> added(input).orElseThrow());
                    case Plan.Union union ->
                        union(union, union.inputs().stream().map(this::added));
                    case Plan.Join join -> ofJoin(join);
                    case Plan.Grouped grouped when !grouped.keys().isEmpty() -> ofGroups(grouped);
                    default -> except(range.after(plan), range.before(plan));
                });
    }

    /** Unless it is an inner or a semi join, its right input is constant. */
    private Plan ofJoin(Plan.Join join) {
        Optional<Plan> byLeft =
                added(join.left()).map(left -> Plans.withInputs(join, List.of(left, range.after(join.right()))));
        Optional<Plan> byRight =
                added(join.right()).map(right -> Plans.withInputs(join, List.of(range.before(join.left()), right)));
        if (join.kind() == JoinKind.SEMI) {
            byRight = byRight.map(matched ->
                    new Plan.Join(JoinKind.ANTI, matched, range.before(join.right()), join.keys(), join.residual()));
        }
        return union(join, Stream.of(byLeft, byRight));
    }

    /** Only a key that has new rows can be new. */
    private Plan ofGroups(Plan.Grouped grouped) {
        Plan touched = new Plan.Aggregate(added(grouped.input()).orElseThrow(), grouped.keys(), List.of());
        UnaryOperator<Plan> ofTouched =
                input -> Plans.withInputs(grouped, List.of(byKeys(JoinKind.SEMI, input, grouped.keys(), touched)));
        return byKeys(
                JoinKind.ANTI,
                grouped instanceof Plan.Having ? ofTouched.apply(range.after(grouped.input())) : touched,
                Plans.positions(0, grouped.keys().size()),
                ofTouched.apply(range.before(grouped.input())));
    }

    private static Plan byKeys(JoinKind kind, Plan rows, List<Integer> columns, Plan keys) {
        List<Plan.Join.Key> pairs = IntStream.range(0, columns.size())
                .mapToObj(key -> new Plan.Join.Key(columns.get(key), key, true))
                .toList();
        return new Plan.Join(kind, rows, keys, pairs, Expression.TRUE);
    }

    private static Plan union(Plan whole, Stream<Optional<Plan>> parts) {
        List<Plan> some = parts.flatMap(Optional::stream).toList();
        return some.size() == 1 ? some.getFirst() : new Plan.Union(some, whole.columns());
    }

    private static Plan except(Plan left, Plan right) {
        return new Plan.SetOperation(Plan.SetOperation.Kind.EXCEPT, left, right);
    }
}
