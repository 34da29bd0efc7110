package dev.tideline.sql.bind;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A LIMIT over an {@link OrderedUnion} sorts, and a sort reads all its input. But a branch that has no order of its own
 * may give any of its rows, so it gets a LIMIT too, and a large table is not read to its end.
 */
final class UnsortedBranches {
    private UnsortedBranches() {}

    /** @param keys the columns by which the first {@code count} rows will be taken */
    static Plan limited(Plan rows, List<Integer> keys, long count) {
        return limited(rows, keys, List.of(), count);
    }

    /**
     * Returns the very same step if it has no such branch.
     *
     * @param conditions those that a row must pass further up, and so must pass before it counts towards a LIMIT
     */
    private static Plan limited(Plan step, List<Integer> keys, List<Expression> conditions, long count) {
        if (keys.stream().allMatch(key -> isConstant(step, key))) {
            return Plans.hasRecursion(step) || (readsTable(step) && !Plans.hasAtMostOneRow(step))
                    ? new Plan.Limit(Plans.filter(step, conditions), 0, count)
                    : step;
        }
        return switch (step) {
            case Plan.Union _ -> Plans.mapInputs(step, branch -> limited(branch, keys, conditions, count));
            case Plan.Filter filter -> {
                List<Expression> all = new ArrayList<>(Expressions.conjuncts(filter.condition()));
                all.addAll(conditions);
                yield Plans.mapInputs(step, input -> limited(input, keys, all, count));
            }
            case Plan.Project project
            when onlyCopies(project, keys, conditions) -> {
                List<Integer> sources = keys.stream()
                        .flatMap(key -> Expressions.columnsUsed(
                                        project.expressions().get(key))
                                .stream()
                                .boxed())
                        .toList();
                List<Expression> beneath = conditions.stream()
                        .map(condition -> Expressions.substitute(condition, project.expressions()))
                        .toList();
                yield Plans.mapInputs(step, input -> limited(input, sources, beneath, count));
            }
            default -> step;
        };
    }

    private static boolean isConstant(Plan step, int column) {
        return switch (step) {
            case Plan.Filter filter -> isConstant(filter.input(), column);
            case Plan.Project project ->
                project.expressions().get(column) instanceof Expression.Reference copy
                        ? isConstant(project.input(), copy.column())
                        : project.expressions().get(column) instanceof Expression.Literal;
            default -> false;
        };
    }

    private static boolean onlyCopies(Plan.Project project, List<Integer> keys, List<Expression> conditions) {
        Stream<Integer> tested = conditions.stream()
                .flatMap(
                        condition -> Expressions.columnsUsed(condition).stream().boxed());
        return Stream.concat(keys.stream(), tested)
                .map(project.expressions()::get)
                .allMatch(value -> value instanceof Expression.Reference || value instanceof Expression.Literal);
    }

    private static boolean readsTable(Plan step) {
        return step instanceof Plan.Scan || step.inputs().stream().anyMatch(UnsortedBranches::readsTable);
    }
}
