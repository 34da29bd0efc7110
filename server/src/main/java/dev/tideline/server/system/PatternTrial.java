package dev.tideline.server.system;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.util.List;

/**
 * A function reads its pattern, format or flags only when it runs, so binding an old view does not show whether they are still
 * accepted. This runs each call that has a constant text, with stand-ins for what comes from the rows.
 */
final class PatternTrial {
    private PatternTrial() {}

    /** Folds constants, and fails if a call would be refused whatever its row. */
    static Expression fold(Expression expression) {
        Expression folded = Evaluator.fold(expression);
        tryCalls(folded);
        return folded;
    }

    private static void tryCalls(Expression expression) {
        if (!(expression instanceof Call call)) {
            return;
        }
        List<Expression> arguments = call.arguments();
        arguments.forEach(PatternTrial::tryCalls);
        if (call.function() == Function.RAISE
                || arguments.stream().noneMatch(argument -> argument instanceof Literal(String _, Type _))) {
            return;
        }
        try {
            Evaluator.of(new Call(
                            call.function(),
                            arguments.stream().map(PatternTrial::constant).toList(),
                            call.type()))
                    .evaluate(new Batch(1, List.of()));
        } catch (SqlException error) {
            boolean isOfValue =
                    error.state().code().startsWith("22") && error.state() != SqlState.INVALID_REGULAR_EXPRESSION;
            if (!isOfValue) {
                throw error;
            }
        }
    }

    private static Expression constant(Expression argument) {
        return argument instanceof Literal
                ? argument
                : new Literal(argument.type().equals(Type.TEXT) ? "" : null, argument.type());
    }
}
