package dev.tideline.plan.rewrite;

import static dev.tideline.plan.rewrite.HiddenErrors.checked;
import static dev.tideline.plan.rewrite.HiddenErrors.firstOf;
import static dev.tideline.plan.rewrite.HiddenErrors.isPresent;
import static dev.tideline.plan.rewrite.HiddenErrors.onlyIf;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Finds the rows that a join might pair with another, if only something had not failed. Each method gives the same rows,
 * with that error in a last column. It takes a left join with a second read of the other input, and so repeats a
 * marked row for each of its partners that the conditions tell apart.
 *
 * @param raises whether the query will fail on any marked row, and so may as well at once
 */
record DoubtfulMatch(Bounds bounds, boolean raises) {
    /** The rows whose own key has this error, and that meet the conditions with some other row. */
    HiddenErrors ofOwnKey(HiddenErrors rows, Expression error, HiddenErrors others, List<Expression> conditions) {
        return marked(rows, others.plan(), possibly(rows, others, conditions), error);
    }

    /** The rows that meet the conditions with some other row that has this error. */
    HiddenErrors ofOtherRow(HiddenErrors rows, HiddenErrors others, Expression error, List<Expression> conditions) {
        int width = Plans.width(rows.plan());
        return marked(
                rows,
                others.plan(),
                possibly(rows, others, conditions),
                Expressions.remap(error, column -> column + width));
    }

    /** The rows that pass the tests, which are over both plans, with a row that is doubtful or on which a condition fails. */
    HiddenErrors ofPair(HiddenErrors rows, HiddenErrors others, List<Expression> tests, List<Expression> conditions) {
        int width = Plans.width(rows.plan());
        HiddenErrors pairs = rows.beside(others);
        List<Expression> errors = Lists.map(conditions, condition -> pairs.errorOf(condition, bounds));
        errors.addFirst(Expressions.remap(others.rowError(), column -> column + width));
        return passing(rows, others, tests, conditions, firstOf(errors));
    }

    /** Likewise, for pairs that have this error, which is over both plans too. */
    HiddenErrors passing(
            HiddenErrors rows,
            HiddenErrors others,
            List<Expression> tests,
            List<Expression> conditions,
            Expression error) {
        return marked(rows, others.plan(), Lists.join(tests, possibly(rows, others, conditions)), error);
    }

    private List<Expression> possibly(HiddenErrors rows, HiddenErrors others, List<Expression> conditions) {
        HiddenErrors pairs = rows.beside(others);
        return Lists.map(conditions, condition -> pairs.possibly(condition, bounds));
    }

    private HiddenErrors marked(HiddenErrors rows, Plan others, List<Expression> tests, Expression error) {
        int width = Plans.width(rows.plan());
        Predicate<Expression> isOfOthers = it -> Expressions.readsOnly(it, width, Integer.MAX_VALUE);
        UnaryOperator<Expression> overOthers = it -> Expressions.remap(it, column -> column - width);
        List<Expression> onOthers = new ArrayList<>();
        List<Expression> onPairs = new ArrayList<>();
        for (Expression test : Expressions.conjuncts(Expressions.and(Lists.join(tests, List.of(isPresent(error)))))) {
            if (isOfOthers.test(test)) {
                onOthers.add(overOthers.apply(test));
            } else {
                onPairs.add(test);
            }
        }

        // One partner stands for all that agree in the columns that are tested.
        boolean isTheirs = isOfOthers.test(error);
        BitSet read = Expressions.columnsUsed(Expressions.and(onPairs));
        List<Integer> tested = Lists.of(read.get(width, Math.max(width, read.length())));
        Projector partners = Projector.extending(Plans.filter(others, onOthers));
        List<Integer> keys = Lists.join(tested, List.of(partners.add(Expression.TRUE)));
        List<AggregateCall> least = isTheirs
                ? List.of(new AggregateCall(
                        BuiltIn.MIN, List.of(partners.add(overOthers.apply(error))), HiddenErrors.COLUMN))
                : List.of();
        IntUnaryOperator grouped = column -> column < width ? column : width + tested.indexOf(column - width);
        Expression matched = new Reference(width + tested.size(), Type.BOOLEAN);
        Expression found = isTheirs ? new Reference(width + keys.size(), Type.TEXT) : Expressions.remap(error, grouped);

        List<Expression> residual = Lists.map(onPairs, test -> Expressions.remap(test, grouped));
        if (!isTheirs && Expressions.readsOnly(error, 0, width)) {
            // As a key, this keeps the sound rows from trying any partner.
            residual.addFirst(Expressions.test(Function.EQUAL, isPresent(error), matched));
        }
        if (raises) {
            residual.add(checked(found, matched));
        }
        Plan joined = new Plan.Join(
                JoinKind.LEFT,
                rows.plan(),
                new Plan.Aggregate(partners.build(), keys, least),
                List.of(),
                Expressions.and(residual));
        return rows.over(joined).plus(onlyIf(matched, found), "error");
    }
}
