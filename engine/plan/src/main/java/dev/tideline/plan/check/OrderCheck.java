package dev.tideline.plan.check;

import dev.tideline.algebra.Motion;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The checker's own knowledge of which functions keep order, for thresholds and seals alike. Follows Orders.v. */
final class OrderCheck {
    private static final double MICROSECONDS_PER_DAY = 86_400e6;
    private static final double DAYS_PER_CENTURY = 36_525;
    private static final List<String> FIELDS = List.of("YYYY", "MM", "DD", "HH24", "MI", "SS");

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
            case DIVIDE -> onLeft ? bySign : Motion.UNKNOWN;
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

    /** Whether a function of reference 0 never decreases over the values of a column, which may be unknown (null). */
    static boolean neverDecreases(Expression mapping, ColumnStatistics column) {
        if (!(mapping instanceof Call call)) {
            return mapping instanceof Reference reference && reference.column() == 0;
        }
        if (call.function() != Function.TO_CHAR) {
            return slope(call) == Motion.RISING
                    && neverDecreases(call.arguments().get(variable(call)), column);
        }
        Expression time = call.arguments().getFirst();
        return call.arguments().getLast() instanceof Literal(String pattern, Type _)
                && hasFieldsInOrder(pattern)
                && neverDecreases(time, column)
                && column != null
                && day(time, column.minimum(), -1) >= LocalDate.of(1, 1, 1).toEpochDay()
                && day(time, column.maximum(), 1) < LocalDate.of(9999, 12, 31).toEpochDay();
    }

    private static boolean hasFieldsInOrder(String pattern) {
        String rest = pattern.toUpperCase(Locale.ROOT);
        for (String field : FIELDS) {
            if (!rest.startsWith(field)) {
                return rest.isEmpty() || field.equals("MM") && rest.equals("Q");
            }
            rest = rest.substring(field.length()).replaceFirst("^(\"[A-Z]\"|[-/:. _])+", "");
        }
        return rest.isEmpty();
    }

    /** The earliest (side -1) or latest (side 1) day that a time can be when its column has this value. NaN if unknown. */
    private static double day(Expression time, Object value, int side) {
        double unitsPerDay = time.type().equals(Type.DATE) ? 1 : MICROSECONDS_PER_DAY;
        if (!time.type().equals(Type.DATE) && !time.type().equals(Type.TIMESTAMP)) {
            return Double.NaN;
        }
        if (!(time instanceof Call call)) {
            return time instanceof Reference && value instanceof Long units ? units / unitsPerDay : Double.NaN;
        }
        double before = day(call.arguments().get(variable(call)), value, side);
        double shift =
                call.arguments().getLast() instanceof Literal(Long units, Type _) ? units / unitsPerDay : Double.NaN;
        return switch (call.function()) {
            case CAST -> before + side;
            case DATE_TRUNC -> before + side * DAYS_PER_CENTURY;
            case ADD -> before + shift;
            case SUBTRACT -> before - shift;
            default -> Double.NaN;
        };
    }

    private static Motion risesIf(boolean condition) {
        return condition ? Motion.RISING : Motion.UNKNOWN;
    }
}
