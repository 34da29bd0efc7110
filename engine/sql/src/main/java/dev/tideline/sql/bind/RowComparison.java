package dev.tideline.sql.bind;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.tree.ComparisonOperator;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;

/** Compares two rows of values. A single value is a row of one. */
final class RowComparison {

    private RowComparison() {}

    static Expression of(ComparisonOperator operator, List<TypedExpression> left, List<TypedExpression> right) {
        if (left.size() != right.size()) {
            throw Syntax.syntaxError("the rows being compared have different numbers of columns");
        }
        Function function = switch (operator) {
            case EQUAL -> Function.EQUAL;
            case NOT_EQUAL -> Function.NOT_EQUAL;
            case LESS -> Function.LESS;
            case LESS_OR_EQUAL -> Function.LESS_OR_EQUAL;
            case GREATER -> Function.GREATER;
            case GREATER_OR_EQUAL -> Function.GREATER_OR_EQUAL;
            case DISTINCT, NOT_DISTINCT -> Function.NOT_DISTINCT;
        };
        List<Expression> pairs = new ArrayList<>();
        for (int index = 0; index < left.size(); index++) {
            pairs.add(Conditions.compare(function, left.get(index), right.get(index)));
        }
        return switch (function) {
            case EQUAL, NOT_DISTINCT ->
                Conditions.notIf(operator == ComparisonOperator.DISTINCT, Expressions.and(pairs));
            case NOT_EQUAL -> Conditions.or(pairs);
            default -> {
                // The first pair that is not equal decides.
                Expression rest = pairs.getLast();
                for (int index = left.size() - 2; index >= 0; index--) {
                    Expression same = Conditions.compare(Function.EQUAL, left.get(index), right.get(index));
                    rest = Conditions.choose(same, rest, pairs.get(index));
                }
                yield rest;
            }
        };
    }
}
