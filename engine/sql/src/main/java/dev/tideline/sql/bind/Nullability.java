package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Monotonic;
import java.util.List;

/** Whether an expression can be NULL. It errs towards yes. */
final class Nullability {
    private Nullability() {}

    static boolean of(Expression expression, List<Column> columns) {
        return switch (expression) {
            case Reference reference -> columns.get(reference.column()).nullable();
            case Literal literal -> literal.value() == null;
            case Call call ->
                switch (call.function().declaration().nullRule()) {
                    case NEVER -> false;
                    case ANY_TIME -> true;
                    case STRICT_OR_INFINITE ->
                        Monotonic.of(call).isEmpty() || of(call.arguments().getLast(), columns);
                    case ONLY_IF_ALL_ARE -> call.arguments().stream().allMatch(argument -> of(argument, columns));
                    case STRICT, ONLY_IF_ANY_IS ->
                        call.arguments().stream().anyMatch(argument -> of(argument, columns));
                };
        };
    }
}
