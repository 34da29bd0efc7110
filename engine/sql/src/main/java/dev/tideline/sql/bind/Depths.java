package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.Literals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A recursion's {@linkplain NaturalOrders natural order} is by depth: the number of steps in which a row is first derived.
 * A LIMIT sorts by it, and {@link dev.tideline.plan.rewrite.Horizons} then finds how deep the recursion must go.
 */
final class Depths {
    private static final Column DEPTH = new Column("depth", Type.BIGINT, false);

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

    /** For a LIMIT that takes a recursion's rows as they come. One chain has that order anyway, and an endless input has no levels. */
    static Plan inLevels(Plan rows) {
        if (rows instanceof Plan.Recursion recursion) {
            return recursion.isChain() || recursion.inputs().stream().anyMatch(Depths::hasNoEnd)
                    ? recursion
                    : recursion.levelByLevel();
        }
        return Plans.isRowByRow(rows) ? Plans.mapInputs(rows, Depths::inLevels) : rows;
    }

    /** Whether a branch of the step adds rows of its own, which come when they like, and so belong to no level. */
    static boolean addsRowsOfItsOwn(Plan step, int id) {
        return step.inputs().stream()
                .anyMatch(input ->
                        Linearity.reads(input, id) == 0 ? step instanceof Plan.Union : addsRowsOfItsOwn(input, id));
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
        carried.add(DEPTH);
        List<Column> columns = with(plain.columns(), carried);
        int depth = columns.size() - 1;

        Plan step = carrying(plain.step(), plain.id(), carried);
        List<Expression> deeper = Expressions.references(step.columns());
        deeper.add(new Call(Function.ADD, List.of(deeper.removeLast(), Literals.bigint(1)), Type.BIGINT));
        Plan.Recursion all = new Plan.Recursion(
                plain.id(),
                seed.relation()
                        .project(first, columns.stream().map(Column::name).toList(), "a recursion"),
                new Plan.Project(step, deeper, step.columns()),
                plain.distinct(),
                columns,
                plain.distinct() ? Optional.of(new Plan.Recursion.Best(depth, true)) : Optional.empty(),
                /* countsDepth= */ true,
                /* inLevels= */ false);
        Result rows = Result.of(seed.relation().binding(), all.atLeastDepths());
        List<WindowStep.Key> ties = IntStream.range(0, seedOrder.size())
                .mapToObj(key ->
                        seedOrder.get(key).of(rows.values().get(plain.columns().size() + key)))
                .toList();
        return new Result(rows.relation().withOrder(ImpliedOrder.written(ties)), rows.fields());
    }

    /** The same rows, each followed by what the found row that it comes from carries. {@link Linearity} allows no other steps. */
    static Plan carrying(Plan step, int id, List<Column> carried) {
        UnaryOperator<Plan> input = rows -> carrying(rows, id, carried);
        if (Linearity.reads(step, id) == 0) {
            // A branch that adds rows of its own. Only a UNION has one, and that carries nothing but the depth.
            List<Expression> values = with(Expressions.references(step.columns()), List.of(Literals.bigint(0)));
            return new Plan.Project(step, values, with(step.columns(), carried));
        }
        return switch (step) {
            case Plan.WorkTable found
            when Field.isUnstarred(found.columns().getLast().name()) -> {
                // The step was offered them already.
                int own = found.columns().size() - carried.size();
                Plan rows = new Plan.WorkTable(id, with(found.columns().subList(0, own), carried));
                List<Expression> values = Expressions.references(rows.columns());
                yield new Plan.Project(
                        rows, with(values, values.subList(own, values.size())), with(found.columns(), carried));
            }
            case Plan.WorkTable found -> new Plan.WorkTable(id, with(found.columns(), carried));
            case Plan.Filter _ -> Plans.mapInputs(step, input);
            case Plan.Project project -> {
                Plan rows = input.apply(project.input());
                List<Expression> copies =
                        Expressions.references(rows.columns()).subList(Plans.width(project.input()), Plans.width(rows));
                yield new Plan.Project(rows, with(project.expressions(), copies), with(project.columns(), carried));
            }
            case Plan.Unnest unnest ->
                carriedLast(Plans.mapInputs(unnest, input), Plans.width(unnest.input()), carried.size());
            case Plan.Union union ->
                new Plan.Union(union.inputs().stream().map(input).toList(), with(union.columns(), carried));
            case Plan.Join join
            when Linearity.reads(join.left(), id) == 0 ->
                Plans.withInputs(join, List.of(join.left(), input.apply(join.right())));
            case Plan.Join join -> {
                int from = Plans.width(join.left());
                Expression residual =
                        Expressions.remap(join.residual(), column -> column < from ? column : column + carried.size());
                Plan joined = new Plan.Join(join.kind(), input.apply(join.left()), join.right(), join.keys(), residual);
                yield carriedLast(joined, from, carried.size());
            }
            default -> throw new IllegalArgumentException("Not a linear step: " + step);
        };
    }

    private static Plan carriedLast(Plan rows, int from, int count) {
        List<Integer> order = Plans.positions(0, Plans.width(rows));
        Collections.rotate(order.subList(from, order.size()), -count);
        return Plans.select(rows, order);
    }

    private static <T> List<T> with(List<T> first, List<T> more) {
        return Stream.concat(first.stream(), more.stream()).toList();
    }
}
