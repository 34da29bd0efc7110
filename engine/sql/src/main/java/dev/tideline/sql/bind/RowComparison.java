package dev.tideline.sql.bind;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlKind;

/** Compares two rows of values. A single value is a row of one. */
final class RowComparison {
    private static final Map<SqlKind, Function> FUNCTIONS = Map.of(
            SqlKind.EQUALS, Function.EQUAL,
            SqlKind.NOT_EQUALS, Function.NOT_EQUAL,
            SqlKind.LESS_THAN, Function.LESS,
            SqlKind.LESS_THAN_OR_EQUAL, Function.LESS_OR_EQUAL,
            SqlKind.GREATER_THAN, Function.GREATER,
            SqlKind.GREATER_THAN_OR_EQUAL, Function.GREATER_OR_EQUAL,
            SqlKind.IS_NOT_DISTINCT_FROM, Function.NOT_DISTINCT,
            SqlKind.IS_DISTINCT_FROM, Function.NOT_DISTINCT);

    private RowComparison() {}

    static boolean isComparison(SqlKind kind) {
        return FUNCTIONS.containsKey(kind);
    }

    static Expression of(SqlKind kind, List<TypedExpression> left, List<TypedExpression> right) {
        if (left.size() != right.size()) {
            throw Syntax.syntaxError("the rows being compared have different numbers of columns");
        }
        Function function = FUNCTIONS.get(kind);
        List<Expression> pairs = new ArrayList<>();
        for (int index = 0; index < left.size(); index++) {
            pairs.add(Conditions.compare(function, left.get(index), right.get(index)));
        }
        return switch (function) {
            case EQUAL, NOT_DISTINCT -> Conditions.notIf(kind == SqlKind.IS_DISTINCT_FROM, Expressions.and(pairs));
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
