package dev.tideline.plan;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The planner's one table of the functions that keep order, or reverse it, in one argument while the others are
 * constants. Thresholds, range seals and witnesses all read it. Each function may round, or fail, and gives NULL for
 * NULL and for nothing else. Orders.v proves the arithmetic, and MonotonicTest tries each row on the real evaluator.
 */
public final class Monotonic {
    /** The other fields wrap round. */
    private static final Set<String> RISING_FIELDS = Set.of("epoch", "year", "isoyear", "decade", "century");

    /** Fields of a fixed width, from the year down with none left out. */
    private static final Pattern SORTABLE = Pattern.compile(
            "YYYY(~Q|~MM(~DD(~HH24(~MI(~SS)?)?)?)?)?".replace("~", "(?:[-/:. _]|\"[A-Z]\")*"),
            Pattern.CASE_INSENSITIVE);

    /**
     * How a call follows its one argument that is not a constant.
     *
     * @param reverses whether the result falls as the argument rises. That is not so of NaN, which stays the greatest.
     */
    public record Slope(Expression argument, boolean reverses) {}

    private Monotonic() {}

    public static Optional<Slope> of(Call call) {
        List<Expression> arguments = call.arguments();
        if (arguments.isEmpty()) {
            return Optional.empty();
        }
        Expression first = arguments.getFirst();
        Expression last = arguments.getLast();
        return switch (call.function()) {
            case CAST, SATURATING_CAST ->
                keepsIf(
                        Casts.keepsOrder(call)
                                || first.type().layout() == Type.Layout.DOUBLE && Casts.isExact(call.type()),
                        first);
            case NEGATE -> Optional.of(new Slope(first, true));
            case ADD ->
                keepsIf(isFinite(last), first)
                        .or(() -> keepsIf(isFinite(first) && call.type().isNumber(), last));
            case SUBTRACT ->
                isFinite(first) && call.type().isNumber()
                        ? Optional.of(new Slope(last, true))
                        : keepsIf(isFinite(last), first);
            case MULTIPLY -> first instanceof Literal ? scaled(call, last, first) : scaled(call, first, last);
            // A NUMERIC's own digits decide where its quotient is rounded.
            case DIVIDE -> first.type().isNumeric() ? Optional.empty() : scaled(call, first, last);
            case ORDERLY_DIVIDE -> scaled(call, first, last);
            case FLOOR, CEIL, ROUND, TRUNC ->
                // Rounding to the left of the point could make a finite double infinite.
                keepsIf(
                        arguments.size() == 1
                                || last instanceof Literal(Long digits, Type _)
                                        && (digits >= 0 || Casts.isExact(first.type())),
                        first);
            case DATE_TRUNC -> keepsIf(first instanceof Literal(String _, Type _), last);
            case EXTRACT ->
                keepsIf(first instanceof Literal(String field, Type _) && RISING_FIELDS.contains(field), last);
            // Adding months is not here: 30 January at noon, and the 31st at dawn, both become 28 February.
            default -> Optional.empty();
        };
    }

    /** What is left when all the functions that keep order are stripped away. */
    public static Expression subject(Expression expression) {
        return expression instanceof Call call && of(call).orElse(null) instanceof Slope slope && !slope.reverses()
                ? subject(slope.argument())
                : expression;
    }

    /** The time that this formats, if the texts sort as the times do for as long as the years have four digits. */
    public static Optional<Expression> formattedTime(Expression expression) {
        return expression instanceof Call call
                        && call.function() == Function.TO_CHAR
                        && call.arguments().getLast() instanceof Literal(String pattern, Type _)
                        && SORTABLE.matcher(pattern).matches()
                ? Optional.of(call.arguments().getFirst())
                : Optional.empty();
    }

    /** An infinity times zero is NaN. */
    private static Optional<Slope> scaled(Call call, Expression argument, Expression factor) {
        if (!isFinite(factor)) {
            return Optional.empty();
        }
        double value = ((Literal) factor).sign();
        return value != 0 || call.function() == Function.MULTIPLY && Casts.isExact(call.type())
                ? Optional.of(new Slope(argument, value < 0))
                : Optional.empty();
    }

    private static boolean isFinite(Expression constant) {
        return constant instanceof Literal literal && !Double.isNaN(literal.sign());
    }

    private static Optional<Slope> keepsIf(boolean condition, Expression argument) {
        return condition ? Optional.of(new Slope(argument, false)) : Optional.empty();
    }
}
