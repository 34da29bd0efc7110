package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;

/**
 * A sum of BIGINTs was once a BIGINT, so a view from then may give one to what takes only integers, as in
 * {@code sum(n) & 7}. No view that is made today can: its text would be refused.
 */
final class OldViews {
    private OldViews() {}

    /** Calls a function or an operator. In a view, one that takes no decimals gets whole ones as BIGINTs. */
    static TypedExpression call(Binding binding, String name, List<TypedExpression> arguments) {
        try {
            return binding.library().call(name, arguments);
        } catch (SqlException error) {
            if (error.state() != SqlState.UNDEFINED_FUNCTION
                    || !binding.lookups().isInView()) {
                throw error;
            }
            return binding.library()
                    .call(name, arguments.stream().map(OldViews::asItWas).toList());
        }
    }

    private static TypedExpression asItWas(TypedExpression argument) {
        return argument instanceof TypedExpression.Typed(Expression value)
                        && value.type().isDecimal()
                        && value.type().scale() == 0
                ? TypedExpression.of(Coercions.cast(value, Type.BIGINT))
                : argument;
    }
}
