package dev.tideline.plan;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;

/** What is known of conversions. */
public final class Casts {
    private Casts() {}

    public static boolean isExact(Type type) {
        return type.isInteger() || type.isDecimal();
    }

    /** Whether this is a cast that never turns a greater value into a lesser one. It may round, or fail. */
    public static boolean keepsOrder(Call call) {
        if (call.function() != Function.CAST && call.function() != Function.SATURATING_CAST) {
            return false;
        }
        Type from = call.arguments().getFirst().type();
        Type to = call.type();
        return (isExact(from) && (isExact(to) || to.kind() == Type.Kind.DOUBLE))
                || (from.equals(Type.REAL) && to.equals(Type.DOUBLE))
                || (from.isTime() && to.isTime());
    }
}
