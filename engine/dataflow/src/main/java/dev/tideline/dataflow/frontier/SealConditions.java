package dev.tideline.dataflow.frontier;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import java.util.List;

/** Builds the conditions by which rows are settled. Only TRUE settles a row, so they need not tell NULL from FALSE. */
final class SealConditions {
    private SealConditions() {}

    static Expression all(List<Expression> parts) {
        return connect(Function.AND, parts, Expression.TRUE, Expression.FALSE);
    }

    static Expression any(List<Expression> parts) {
        return connect(Function.OR, parts, Expression.FALSE, Expression.TRUE);
    }

    /** @param bound null if it is unknown, and then nothing is known to be beyond it */
    static Expression compare(Function function, Expression value, Object bound) {
        return bound == null ? Expression.FALSE : Expressions.test(function, value, new Literal(bound, value.type()));
    }

    static Expression isNull(Expression value) {
        return Expressions.test(Function.IS_NULL, value);
    }

    static Expression isValue(Expression value) {
        return Expressions.test(Function.IS_NOT_NULL, value);
    }

    private static Expression connect(
            Function function, List<Expression> parts, Expression neutral, Expression decisive) {
        List<Expression> telling =
                parts.stream().filter(part -> !part.equals(neutral)).toList();
        if (telling.contains(decisive)) {
            return decisive;
        }
        return switch (telling.size()) {
            case 0 -> neutral;
            case 1 -> telling.getFirst();
            default -> new Call(function, telling, Type.BOOLEAN);
        };
    }
}
