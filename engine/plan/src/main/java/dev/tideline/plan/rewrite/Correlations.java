package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Carries a join's conditions down its right input. Each is over a left row, followed by a row of the step that it has reached.
 *
 * @param width of a left row
 */
record Correlations(int width) {
    /** Conditions that every matching pair meets, and that cannot fail. */
    static List<Expression> of(Plan.Join join, FailingSteps failures) {
        int width = Plans.width(join.left());
        Plan pairs = new Plan.Join(JoinKind.INNER, join.left(), join.right(), List.of(), Expression.TRUE);
        List<Expression> references = Expressions.references(pairs.columns());
        List<Expression> conditions = Lists.map(
                join.hashableKeys(),
                key -> Expressions.test(
                        key.nullsMatch() ? Function.NOT_DISTINCT : Function.EQUAL,
                        references.get(key.left()),
                        references.get(width + key.right())));
        for (Expression conjunct : Expressions.conjuncts(join.residual())) {
            conditions.add(failures.of(pairs, conjunct) ? orFails(conjunct) : conjunct);
        }
        return conditions;
    }

    /** A pair on which the condition fails is kept for the join, which will raise the error if it is one. */
    static Expression orFails(Expression condition) {
        Expression tried = tried(condition).orElse(condition);
        return Expressions.test(Function.CASE, Expressions.test(Function.SUCCEEDS, tried), tried, Expression.TRUE);
    }

    /** What {@link #orFails} was given, if it made this condition. */
    static Optional<Expression> tried(Expression condition) {
        return condition instanceof Expression.Call choice
                        && choice.function() == Function.CASE
                        && choice.arguments().getFirst() instanceof Expression.Call test
                        && test.function() == Function.SUCCEEDS
                        && choice.arguments()
                                .equals(List.of(test, test.arguments().getFirst(), Expression.TRUE))
                ? Optional.of(test.arguments().getFirst())
                : Optional.empty();
    }

    /** The conditions that keep or drop whole groups of rows with these keys. */
    List<Expression> onGroups(List<Expression> conditions, List<Integer> keys) {
        return reading(conditions, keys::contains).stream()
                .filter(condition -> !Regrouping.splitsGroups(condition))
                .toList();
    }

    List<Expression> reading(List<Expression> conditions, Predicate<Integer> allowed) {
        return conditions.stream()
                .filter(condition -> columnsRead(condition).stream().allMatch(allowed))
                .toList();
    }

    /** Like {@link #over}, but a row whose value fails is kept for the projection, which will raise the error. */
    List<Expression> beneath(Plan.Project project, List<Expression> conditions, FailingSteps failures) {
        List<Expression> values = project.expressions();
        Predicate<Integer> mayFail = column -> failures.of(project.input(), values.get(column));
        return over(Lists.map(conditions, it -> columnsRead(it).stream().anyMatch(mayFail) ? orFails(it) : it), values);
    }

    /** Of the step. */
    List<Integer> columnsRead(Expression condition) {
        return Expressions.columnsUsed(condition).stream()
                .filter(column -> column >= width)
                .mapToObj(column -> column - width)
                .toList();
    }

    /** Puts in the definitions of the step's columns, which moves the conditions to its input. */
    List<Expression> over(List<Expression> conditions, List<Expression> definitions) {
        return Lists.map(
                conditions,
                condition -> Expressions.replace(
                        condition,
                        read -> read.column() < width
                                ? read
                                : Expressions.remap(definitions.get(read.column() - width), column -> column + width)));
    }
}
