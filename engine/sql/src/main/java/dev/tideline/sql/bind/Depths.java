package dev.tideline.sql.bind;

import java.util.stream.Stream;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.typing.Literals;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.sql.SqlNode;

/**
 * A recursion's {@linkplain NaturalOrders natural order} is by depth: the number of steps in which a row is first derived.
 * A LIMIT sorts by it, and {@link dev.tideline.plan.rewrite.Horizons} then finds how deep the recursion must go.
 */
final class Depths {
    private static final Column DEPTH = new Column("depth", Type.BIGINT, false);

    private Depths() {}

    static Result inOrder(Binding binding, SqlNode text, Plan.Recursion recursion) {
        Result plain = Result.of(binding, recursion);
        // Its first level would have no end.
        return hasNoEnd(recursion.seed())
                ? plain
                : binding.naturalOrders().of(text, plain, () -> Result.of(binding, counted(recursion)), false);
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

    /** Under UNION a row may be derived at several depths, and the least counts. */
    private static Plan counted(Plan.Recursion plain) {
        int depth = plain.columns().size();
        Plan step = carrying(plain.step(), plain.id());
        List<Expression> deeper = Expressions.references(step.columns());
        deeper.add(new Call(Function.ADD, List.of(deeper.removeLast(), Literals.bigint(1)), Type.BIGINT));
        Plan all = new Plan.Recursion(
                plain.id(),
                atDepthZero(plain.seed()),
                new Plan.Project(step, deeper, step.columns()),
                plain.distinct(),
                withDepth(plain.columns()),
                plain.distinct() ? Optional.of(new Plan.Recursion.Best(depth, true)) : Optional.empty(),
                true);
        return plain.distinct()
                ? new Plan.Aggregate(
                        all, Plans.positions(0, depth), List.of(new AggregateCall(BuiltIn.MIN, List.of(depth), DEPTH)))
                : all;
    }

    /** The same rows, each followed by the depth of the found row that it comes from. {@link Linearity} allows no other steps. */
    private static Plan carrying(Plan step, int id) {
        if (Linearity.reads(step, id) == 0) {
            return atDepthZero(step);
        }
        return switch (step) {
            case Plan.WorkTable found -> new Plan.WorkTable(id, withDepth(found.columns()));
            case Plan.Filter _ -> Plans.mapInputs(step, input -> carrying(input, id));
            case Plan.Project project -> {
                List<Expression> values = new ArrayList<>(project.expressions());
                values.add(new Reference(Plans.width(project.input()), Type.BIGINT));
                yield new Plan.Project(carrying(project.input(), id), values, withDepth(project.columns()));
            }
            case Plan.Union union ->
                new Plan.Union(
                        union.inputs().stream().map(input -> carrying(input, id)).toList(), withDepth(union.columns()));
            case Plan.Join join when Linearity.reads(join.left(), id) == 0 ->
                new Plan.Join(JoinKind.INNER, join.left(), carrying(join.right(), id), join.keys(), join.residual());
            case Plan.Join join -> {
                int depth = Plans.width(join.left());
                Expression residual = Expressions.remap(join.residual(), column -> column < depth ? column : column + 1);
                Plan joined = new Plan.Join(join.kind(), carrying(join.left(), id), join.right(), join.keys(), residual);
                List<Integer> depthLast = Plans.positions(0, Plans.width(joined));
                depthLast.add(depthLast.remove(depth));
                yield Plans.select(joined, depthLast);
            }
            default -> throw new IllegalArgumentException("Not a linear step: " + step);
        };
    }

    private static Plan atDepthZero(Plan rows) {
        List<Expression> values = Expressions.references(rows.columns());
        values.add(Literals.bigint(0));
        return new Plan.Project(rows, values, withDepth(rows.columns()));
    }

    private static List<Column> withDepth(List<Column> columns) {
        List<Column> all = new ArrayList<>(columns);
        all.add(DEPTH);
        return all;
    }
}
