package dev.tideline.plan;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Whether a call keeps order, or reverses it, in one argument while the others are constants, by the rule that its
 * function declares. Thresholds, range seals and witnesses all read it. Such a call may round, or fail, and gives NULL for
 * NULL and for nothing else. Orders.v proves the arithmetic, and MonotonicTest tries each rule on the real evaluator.
 */
public final class Monotonic {
    /** The other fields wrap round. */
    private static final Set<String> RISING_FIELDS = Set.of("epoch", "year", "isoyear", "decade", "century");

    /** Fields of a fixed width, from the year down with none left out. In a mixture of cases, they are other fields. */
    private static final Pattern SORTABLE =
            Pattern.compile("(YYYY|yyyy)(~[Qq]|~(MM|mm)(~(DD|dd)(~(HH|hh)24(~(MI|mi)(~(SS|ss))?)?)?)?)?"
                    .replace("~", "(?:[-/:. _]|\"[A-Za-z]\")*"));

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
        return switch (call.function().declaration().orderRule()) {
            case CONVERSION ->
                keepsIf(
                        Casts.keepsOrder(call)
                                || first.type().layout() == Type.Layout.DOUBLE && Casts.isExact(call.type()),
                        first);
            case NEGATION -> Optional.of(new Slope(first, true));
            case SUM ->
                keepsIf(isFinite(last), first)
                        .or(() -> keepsIf(isFinite(first) && call.type().isNumber(), last));
            case DIFFERENCE ->
                isFinite(first) && call.type().isNumber()
                        ? Optional.of(new Slope(last, true))
                        : keepsIf(isFinite(last), first);
            case PRODUCT -> first instanceof Literal ? scaled(call, last, first) : scaled(call, first, last);
            case QUOTIENT_UNLESS_NUMERIC -> first.type().isNumeric() ? Optional.empty() : scaled(call, first, last);
            case QUOTIENT -> scaled(call, first, last);
            case ROUNDED_NUMBER ->
                // Rounding to the left of the point could make a finite double infinite.
                keepsIf(
                        arguments.size() == 1
                                || last instanceof Literal(Long digits, Type _)
                                        && (digits >= 0 || Casts.isExact(first.type())),
                        first);
            case ROUNDED_TIME -> keepsIf(first instanceof Literal(String _, Type _), last);
            case TIME_FIELD ->
                keepsIf(first instanceof Literal(String field, Type _) && RISING_FIELDS.contains(field), last);
            case NONE -> Optional.empty();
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
