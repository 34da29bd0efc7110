package dev.tideline.operators.expression;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import java.util.List;

/** Functions of numbers. */
final class NumberFunctions {
    private NumberFunctions() {}

    static Evaluator of(Call call, List<Evaluator> arguments) {
        Type type = call.type();
        return new RowByRow(
                type,
                arguments,
                values -> values[0] instanceof Double number
                        ? (Object) (-number)
                        : Exact.box(Exact.number(values[0], type).negate(), type));
    }
}
