package dev.tideline.plan.check;

import dev.tideline.algebra.Motion;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import java.util.List;
import java.util.Set;

/** The checker's own knowledge of which functions keep order, for thresholds. Follows Orders.v. */
final class OrderCheck {

    private OrderCheck() {}

    /** The position of the first argument that is not a constant. */
    static int variable(Call call) {
        return call.arguments().size() > 1 && call.arguments().getFirst() instanceof Literal ? 1 : 0;
    }

    /** How the call moves as its {@link #variable} rises through ordinary numbers. NaN gives NaN, or an error. */
    static Motion slope(Call call) {
        List<Expression> arguments = call.arguments();
        if (arguments.isEmpty() || arguments.size() > 2) {
            return Motion.UNKNOWN;
        }
        boolean onLeft = variable(call) == 0;
        Expression other = onLeft ? arguments.getLast() : arguments.getFirst();
        double sign = Checker.signOf(other);
        boolean constant = !Double.isNaN(sign);
        Motion bySign = sign > 0 ? Motion.RISING : sign < 0 ? Motion.FALLING : Motion.UNKNOWN;
        return switch (call.function()) {
            case CAST, SATURATING_CAST ->
                risesIf(Checker.orderedCast(call)
                        || Checker.exact(call) && other.type().layout() == Type.Layout.DOUBLE);
            case NEGATE -> Motion.FALLING;
            case ADD -> risesIf(constant);
            case SUBTRACT -> constant && !onLeft ? Motion.FALLING : risesIf(constant);
            case MULTIPLY -> sign == 0 ? risesIf(Checker.exact(call)) : bySign;
            case DIVIDE -> onLeft && !arguments.getFirst().type().isNumeric() ? bySign : Motion.UNKNOWN;
            case ORDERLY_DIVIDE -> onLeft ? bySign : Motion.UNKNOWN;
            case FLOOR, CEIL, ROUND, TRUNC ->
                risesIf(arguments.size() == 1
                        || onLeft && (sign >= 0 || constant && Checker.exact(arguments.getFirst())));
            case DATE_TRUNC -> risesIf(!onLeft && ((Literal) other).value() != null);
            case EXTRACT ->
                risesIf(other instanceof Literal(String field, Type _)
                        && Set.of("century", "decade", "isoyear", "year", "epoch")
                                .contains(field));
            default -> Motion.UNKNOWN;
        };
    }

    private static Motion risesIf(boolean condition) {
        return condition ? Motion.RISING : Motion.UNKNOWN;
    }
}
