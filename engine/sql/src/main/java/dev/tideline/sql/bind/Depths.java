package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.plan.Carrying;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.Literals;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A recursion's {@linkplain NaturalOrders natural order} is by depth: the number of steps in which a row is first derived.
 * A LIMIT sorts by it, and {@link dev.tideline.plan.rewrite.Horizons} then finds how deep the recursion must go.
 */
final class Depths {
    private Depths() {}

    /** @param seed the recursion's, with its order */
    static Result inOrder(SyntaxNode text, Plan.Recursion recursion, Result seed) {
        Binding binding = seed.relation().binding();
        Result plain = Result.of(binding, recursion);
        if (hasNoEnd(recursion.seed())) {
            // Nor has its first level.
            return plain;
        }
        // Under UNION a row may descend from several of the seed's.
        List<WindowStep.Key> seedOrder =
                recursion.distinct() ? List.of() : seed.relation().order().keysFor(ImpliedOrder.Reach.LIMITS);
        return binding.naturalOrders().ofRecursion(text, plain, () -> counted(recursion, seed, seedOrder), seedOrder);
    }

    static boolean hasRecursion(Plan plan) {
        return plan instanceof Plan.Recursion || plan.inputs().stream().anyMatch(Depths::hasRecursion);
    }

    /** Whether it reads a recursion that has no condition at all, with no LIMIT between. */
    static boolean hasNoEnd(Plan plan) {
        return endless(plan).findAny().isPresent();
    }

    /** A correlated subquery reads a copy of the outer rows, which ends when they do. */
    static boolean hasNoEndOfItsOwn(Plan plan, Plan outer) {
        return !endless(outer).toList().containsAll(endless(plan).toList());
    }

    private static Stream<Integer> endless(Plan plan) {
        return switch (plan) {
            case Plan.Limit limit when limit.count() != Plan.Sort.ALL -> Stream.empty();
            case Plan.Sort sort when sort.limit() != Plan.Sort.ALL -> Stream.empty();
            case Plan.Recursion recursion when !hasCondition(recursion.step()) -> Stream.of(recursion.id());
            default -> plan.inputs().stream().flatMap(Depths::endless);
        };
    }

    private static boolean hasCondition(Plan step) {
        return Plans.readsFound(step)
                && (step instanceof Plan.Filter
                        || step instanceof Plan.Join join && !join.kind().keepsRightColumns()
                        || step.inputs().stream().anyMatch(Depths::hasCondition));
    }

    /** Each row carries the keys of the seed's row that it descends from, and then its depth. */
    private static Result counted(Plan.Recursion plain, Result seed, List<WindowStep.Key> seedOrder) {
        List<Expression> first = new ArrayList<>(seed.values());
        seedOrder.forEach(key -> first.add(key.value()));
        first.add(Literals.bigint(0));
        List<Column> carried = new ArrayList<>();
        seedOrder.forEach(key -> carried.add(new Column("order", key.value().type(), true)));
        carried.add(Carrying.DEPTH);
        List<String> names = Stream.concat(plain.columns().stream(), carried.stream())
                .map(Column::name)
                .toList();
        Plan.Recursion all = Carrying.counted(plain, seed.relation().project(first, names, "a recursion"), carried);
        Result rows = Result.of(seed.relation().binding(), all.atLeastDepths());
        List<WindowStep.Key> ties = IntStream.range(0, seedOrder.size())
                .mapToObj(key ->
                        seedOrder.get(key).of(rows.values().get(plain.columns().size() + key)))
                .toList();
        return new Result(rows.relation().withOrder(ImpliedOrder.written(ties)), rows.fields());
    }
}
