package dev.tideline.plan;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;

/** Functions of one value that never turn a greater value into a lesser one. They may round, or fail. */
public final class Rising {
    private Rising() {}

    /** What is left when all such functions are stripped away. */
    public static Expression subject(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        // NaN is the greatest double, and arithmetic with a finite constant leaves it so.
        boolean byConstant = call.type().isNumber()
                && last instanceof Literal(Number constant, Type _)
                && Double.isFinite(constant.doubleValue());
        return switch (call.function()) {
            case CAST, SATURATING_CAST -> Casts.keepsOrder(call) ? subject(first) : call;
            case DATE_TRUNC -> first instanceof Literal(String _, Type _) ? subject(last) : call;
            case ADD, SUBTRACT -> byConstant ? subject(first) : call;
            case MULTIPLY, DIVIDE ->
                byConstant && ((Number) ((Literal) last).value()).doubleValue() > 0 ? subject(first) : call;
            default -> call;
        };
    }
}
