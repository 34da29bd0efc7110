package dev.tideline.plan;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Passes further columns from a recursion's found rows to the rows that they derive. */
public final class Carrying {
    public static final Column DEPTH = new Column("depth", Type.BIGINT, false);

    private Carrying() {}

    /** How often a plan reads a recursion's found rows. */
    public static int reads(Plan plan, int id) {
        int reads = plan instanceof Plan.WorkTable found && found.id() == id ? 1 : 0;
        for (Plan input : plan.inputs()) {
            reads += reads(input, id);
        }
        return reads;
    }

    /**
     * The same recursion, counting depth.
     *
     * @param seed has the carried columns too, of which {@link #DEPTH} is the last
     */
    public static Plan.Recursion counted(Plan.Recursion plain, Plan seed, List<Column> carried) {
        List<Column> columns = with(plain.columns(), carried);
        Plan step = along(plain.step(), plain.id(), carried);
        List<Expression> deeper = Expressions.references(step.columns());
        deeper.add(new Call(
                Function.ADD, List.of(deeper.removeLast(), new Expression.Literal(1L, Type.BIGINT)), Type.BIGINT));
        return new Plan.Recursion(
                plain.id(),
                seed,
                new Plan.Project(step, deeper, step.columns()),
                plain.distinct(),
                columns,
                plain.distinct() ? Optional.of(new Plan.Recursion.Best(columns.size() - 1, true)) : Optional.empty(),
                true);
    }

    /** The same rows, each followed by what the found row that it comes from carries. A linear recursion has no other steps. */
    public static Plan along(Plan step, int id, List<Column> carried) {
        UnaryOperator<Plan> input = rows -> along(rows, id, carried);
        if (reads(step, id) == 0) {
            // A branch that adds rows of its own. Only a UNION has one, and that carries nothing but the depth.
            List<Expression> values =
                    with(Expressions.references(step.columns()), List.of(new Expression.Literal(0L, Type.BIGINT)));
            return new Plan.Project(step, values, with(step.columns(), carried));
        }
        return switch (step) {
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
            when reads(join.left(), id) == 0 -> Plans.withInputs(join, List.of(join.left(), input.apply(join.right())));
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
