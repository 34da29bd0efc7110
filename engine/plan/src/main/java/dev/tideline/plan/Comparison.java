package dev.tideline.plan;

import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import java.util.Optional;

/** Something compared with a constant that is not NULL, turned so that the constant is on the right. */
public record Comparison(Expression subject, Function function, Object constant) {
    public static Optional<Comparison> of(Expression condition) {
        if (!(condition instanceof Call call) || mirror(call.function()) == null) {
            return Optional.empty();
        }
        Expression left = call.arguments().get(0);
        Expression right = call.arguments().get(1);
        if (right instanceof Literal literal && literal.value() != null) {
            return Optional.of(new Comparison(left, call.function(), literal.value()));
        }
        if (left instanceof Literal literal && literal.value() != null) {
            return Optional.of(new Comparison(right, mirror(call.function()), literal.value()));
        }
        return Optional.empty();
    }

    /** Whether only values at or above the constant pass. */
    public boolean boundsBelow() {
        return function == Function.GREATER || function == Function.GREATER_OR_EQUAL || function == Function.EQUAL;
    }

    /** Whether only values at or below the constant pass. */
    public boolean boundsAbove() {
        return function == Function.LESS || function == Function.LESS_OR_EQUAL || function == Function.EQUAL;
    }

    private static Function mirror(Function function) {
        return switch (function) {
            case EQUAL, NOT_EQUAL -> function;
            case LESS -> Function.GREATER;
            case LESS_OR_EQUAL -> Function.GREATER_OR_EQUAL;
            case GREATER -> Function.LESS;
            case GREATER_OR_EQUAL -> Function.LESS_OR_EQUAL;
            default -> null;
        };
    }
}
