package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import java.util.List;

/** Whether an expression can be NULL. It errs towards yes. */
final class Nullability {
    private Nullability() {}

    static boolean of(Expression expression, List<Column> columns) {
        return switch (expression) {
            case Reference reference -> columns.get(reference.column()).nullable();
            case Literal literal -> literal.value() == null;
            case Call call ->
                switch (call.function()) {
                    case IS_NULL, IS_NOT_NULL, IS_TRUE, NOT_DISTINCT, RANDOM, SORT_KEY -> false;
                    case REGEXP_EXTRACT -> true;
                    case COALESCE -> call.arguments().stream().allMatch(argument -> of(argument, columns));
                    default -> call.arguments().stream().anyMatch(argument -> of(argument, columns));
                };
        };
    }
}
