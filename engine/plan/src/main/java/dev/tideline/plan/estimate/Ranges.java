package dev.tideline.plan.estimate;

import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.Type;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.Monotonic;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Evaluates an expression over ranges instead of values. Of a function not listed here, only its declaration is known. */
public final class Ranges {
    static final long MICROSECONDS_PER_DAY = 86_400_000_000L;
    /** Dates within this many days of 1970 are all valid timestamps. */
    static final long SAFE_DAYS = 700_000;

    /** The texts of dates sort as the dates do while their years have four digits. */
    public static final Range FOUR_DIGIT_DAYS = new Range(
            LocalDate.of(1000, 1, 1).toEpochDay(), LocalDate.of(9999, 12, 31).toEpochDay(), true, true, false);

    public static final Range FOUR_DIGIT_TIMES = map(FOUR_DIGIT_DAYS, day -> (Long) day * MICROSECONDS_PER_DAY);

    private Ranges() {}

    public static Range of(Expression expression, IntFunction<Range> columns) {
        return switch (expression) {
            case Reference reference -> columns.apply(reference.column());
            case Literal literal -> Range.exactly(literal.value());
            case Call call
            when call.function() == Function.RANDOM -> new Range(0.0, Math.nextDown(1.0), true, false, false);
            case Call call -> of(call, columns);
        };
    }

    /**
     * Whether such rows may be left out without trying the condition. {@code 6 / k IS NULL} is never true, but only if
     * the division succeeds, so it rules nothing out. Another conjunct may, and so may a NULL that makes the quotient moot.
     */
    public static boolean rulesOut(Expression condition, IntFunction<Range> columns) {
        if (condition instanceof Call call && (call.function() == Function.AND || call.function() == Function.OR)) {
            boolean oneIsEnough = call.function() == Function.AND;
            for (Expression part : call.arguments()) {
                if (rulesOut(part, columns) == oneIsEnough) {
                    return oneIsEnough;
                }
            }
            return !oneIsEnough;
        }
        Range truth = of(condition, columns);
        return !truth.mayBeTrue() && !(truth.mayFail() && truth.hasValues());
    }

    private static Range of(Call call, IntFunction<Range> columns) {
        Range[] arguments = new Range[call.arguments().size()];
        boolean nullable = false;
        boolean mayFail = false;
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = of(call.arguments().get(i), columns);
            nullable |= arguments[i].nullable();
            mayFail |= arguments[i].mayFail();
        }
        Range first = arguments.length == 0 ? Range.ANY : arguments[0];
        return switch (call.function()) {
            case AND ->
                Range.ofTruth(all(arguments, Range::mayBeTrue), any(arguments, Range::mayBeFalse), nullable, mayFail);
            case OR ->
                Range.ofTruth(any(arguments, Range::mayBeTrue), all(arguments, Range::mayBeFalse), nullable, mayFail);
            case NOT -> Range.ofTruth(first.mayBeFalse(), first.mayBeTrue(), nullable, mayFail);
            case IS_NULL -> Range.ofTruth(nullable, first.hasValues(), false, mayFail);
            case IS_NOT_NULL -> Range.ofTruth(first.hasValues(), nullable, false, mayFail);
            case IS_TRUE -> Range.ofTruth(first.mayBeTrue(), nullable || first.mayBeFalse(), false, mayFail);
            case EQUAL ->
                Range.ofTruth(first.mayEqual(arguments[1]), mayDiffer(first, arguments[1]), nullable, mayFail);
            case NOT_EQUAL ->
                Range.ofTruth(mayDiffer(first, arguments[1]), first.mayEqual(arguments[1]), nullable, mayFail);
            case LESS -> below(first, arguments[1], false, nullable, mayFail);
            case LESS_OR_EQUAL -> below(first, arguments[1], true, nullable, mayFail);
            case GREATER -> below(arguments[1], first, false, nullable, mayFail);
            case GREATER_OR_EQUAL -> below(arguments[1], first, true, nullable, mayFail);
            case NOT_DISTINCT -> Range.ofTruth(true, true, false, mayFail);
            case IN ->
                Range.ofTruth(
                        any(Arrays.copyOfRange(arguments, 1, arguments.length), first::mayEqual),
                        true,
                        nullable,
                        mayFail);
            case CASE -> branches(arguments).withMayFail(mayFail);
            case COALESCE ->
                Arrays.stream(arguments).reduce(first, Range::union).withNullable(all(arguments, Range::nullable));
            case CAST -> cast(call, first);
            case SATURATING_CAST -> {
                Range plain = cast(new Call(Function.CAST, call.arguments(), call.type()), first);
                yield plain.withMayFail(mayFail);
            }
            case TRY, ERROR_OF -> Range.ANY;
            case GREATEST, LEAST -> furthest(call, arguments).withMayFail(mayFail);
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, NEGATE, ABS ->
                call.type().equals(Type.DOUBLE)
                        ? DoubleRanges.of(call.function(), first, arguments[arguments.length - 1], nullable, mayFail)
                        : ExactRanges.of(call, arguments, nullable, mayFail);
            case DATE_TRUNC -> truncated(first.low(), arguments[1]);
            case EXTRACT -> {
                Range field = extracted(first.low(), arguments[1], mayFail);
                // A field that rises with the time would be an infinite number, which is an error.
                yield mayBeInfinite(arguments[1], Type.TIMESTAMP)
                                && Monotonic.of(call).isPresent()
                        ? field.withMayFail(true)
                        : field;
            }
            case TO_LOCAL, TO_MOMENT, SATURATING_TO_MOMENT, TRUNCATE_IN_ZONE -> ZoneRanges.of(call, first);
            default -> unbounded(call, arguments, nullable, mayFail);
        };
    }

    private static Range unbounded(Call call, Range[] arguments, boolean nullable, boolean mayFail) {
        boolean safe = neverFails(call, arguments);
        return switch (call.function().declaration().nullRule()) {
            case STRICT ->
                safe
                        ? new Range(null, null, all(arguments, Range::hasValues), nullable, mayFail)
                        : Range.ANY.withMayFail(true);
            case STRICT_OR_INFINITE ->
                safe
                        ? new Range(
                                null,
                                null,
                                all(arguments, Range::hasValues),
                                nullable
                                        || mayBeInfinite(
                                                arguments[0],
                                                call.arguments().getFirst().type()),
                                mayFail)
                        : Range.ANY.withMayFail(true);
            case NEVER, ANY_TIME -> Range.ANY.withMayFail(mayFail || !safe);
            case ONLY_IF_ANY_IS, ONLY_IF_ALL_ARE -> Range.ANY.withMayFail(true);
        };
    }

    private static boolean neverFails(Call call, Range[] arguments) {
        return switch (call.function().declaration().failureRule()) {
            case NEVER -> true;
            case POSSIBLY -> false;
            case IF_LAST_IS_NEGATIVE -> arguments[arguments.length - 1].low() instanceof Long least && least >= 0;
            case IF_LAST_IS_ZERO -> !arguments[arguments.length - 1].mayEqual(Range.exactly(0L));
            case UNLESS_SORTABLE_PATTERN -> Monotonic.formattedTime(call).isPresent();
            case UNLESS_ONE_DOUBLE ->
                arguments.length == 1 && call.arguments().getFirst().type().equals(Type.DOUBLE);
            case IF_FIRST_IS_JSON ->
                !call.arguments().getFirst().type().element().equals(Type.JSON);
            case IF_BADLY_ESCAPED ->
                call.arguments().get(1) instanceof Literal(String pattern, Type _)
                        && call.arguments().get(2) instanceof Literal(String escape, Type _)
                        && (escape.isEmpty() || (escape.length() == 1 && !pattern.endsWith(escape)));
        };
    }

    private static Range extracted(Object field, Range time, boolean mayFail) {
        if ("epoch".equals(field)) {
            return Range.ANY.withMayFail(true);
        }
        return "year".equals(field)
                ? map(time, Ranges::year)
                : new Range(
                        null,
                        null,
                        field != null && time.hasValues(),
                        field == null || time.nullable() || mayBeInfinite(time, Type.TIMESTAMP),
                        mayFail);
    }

    static boolean mayBeInfinite(Range range, Type type) {
        return type.isTime()
                && range.hasValues()
                && !(range.low() instanceof Long low
                        && range.high() instanceof Long high
                        && -InfiniteTimes.of(type) < low
                        && high < InfiniteTimes.of(type));
    }

    /** The year before 1 is -1. */
    private static Object year(Object time) {
        long year = LocalDate.ofEpochDay(Math.floorDiv((Long) time, MICROSECONDS_PER_DAY))
                .getYear();
        return year > 0 ? year : year - 1;
    }

    private static Range truncated(Object unit, Range time) {
        long step = switch (String.valueOf(unit)) {
            case "minute" -> MICROSECONDS_PER_DAY / 24 / 60;
            case "hour" -> MICROSECONDS_PER_DAY / 24;
            case "day" -> MICROSECONDS_PER_DAY;
            default -> 0;
        };
        return step == 0
                ? new Range(null, time.high(), true, true, time.mayFail())
                : map(
                        time,
                        moment -> InfiniteTimes.isInfinite((Long) moment, Type.TIMESTAMP)
                                ? moment
                                : Math.floorDiv((Long) moment, step) * step);
    }

    private static boolean mayDiffer(Range left, Range right) {
        return left.mayBeBelow(right, false) || right.mayBeBelow(left, false);
    }

    private static Range below(Range left, Range right, boolean orEqual, boolean nullable, boolean mayFail) {
        return Range.ofTruth(left.mayBeBelow(right, orEqual), right.mayBeBelow(left, !orEqual), nullable, mayFail);
    }

    /** It is one of the arguments, and no nearer than any that is sure to be there. */
    private static Range furthest(Call call, Range[] arguments) {
        if (!call.type().isItsOwnKey()) {
            return Range.ANY;
        }
        boolean greatest = call.function() == Function.GREATEST;
        Range result = Arrays.stream(arguments).reduce(Range.NULL, Range::union);
        for (Range sure : arguments) {
            if (sure.hasValues() && !sure.nullable()) {
                result = result.intersection(
                        new Range(greatest ? sure.low() : null, greatest ? null : sure.high(), true, false, false));
            }
        }
        return result;
    }

    private static Range branches(Range[] arguments) {
        Range result = arguments[arguments.length - 1];
        for (int i = 1; i < arguments.length; i += 2) {
            result = result.union(arguments[i]);
        }
        return result;
    }

    private static Range cast(Call call, Range value) {
        Type from = call.arguments().getFirst().type();
        Type to = call.type();
        if (from.equals(to) || from.isNumeric() && to.isNumeric() || !value.hasValues()) {
            return value;
        }
        if (from.isTime() && from.kind() != Type.Kind.DATE && to.isTime()) {
            return to.kind() == Type.Kind.DATE ? map(value, time -> InfiniteTimes.dayOf((Long) time)) : value;
        }
        if (from.kind() == Type.Kind.DATE && to.isTime() && isSafeDay(value.low()) && isSafeDay(value.high())) {
            return map(value, day -> (Long) day * MICROSECONDS_PER_DAY);
        }
        if (from.isInteger() && to.kind() == Type.Kind.DOUBLE) {
            return map(value, number -> ((Long) number).doubleValue());
        }
        if (from.equals(Type.REAL) && to.equals(Type.DOUBLE)) {
            return value;
        }
        if (to.kind() == Type.Kind.TEXT
                || to.kind() == Type.Kind.BPCHAR
                || (Casts.isExact(from) && to.kind() == Type.Kind.DOUBLE)) {
            boolean mayNotFit = from.isNumeric() && to.kind() == Type.Kind.DOUBLE;
            return new Range(null, null, true, value.nullable(), value.mayFail() || mayNotFit);
        }
        return ExactRanges.of(call, new Range[] {value}, value.nullable(), value.mayFail());
    }

    private static boolean isSafeDay(Object day) {
        return day instanceof Long number && -SAFE_DAYS < number && number < SAFE_DAYS;
    }

    private static Range map(Range range, UnaryOperator<Object> rising) {
        Object low = range.low() == null ? null : rising.apply(range.low());
        Object high = range.high() == null ? null : rising.apply(range.high());
        return new Range(low, high, range.hasValues(), range.nullable(), range.mayFail());
    }

    private static boolean any(Range[] ranges, Predicate<Range> test) {
        for (Range range : ranges) {
            if (test.test(range)) {
                return true;
            }
        }
        return false;
    }

    private static boolean all(Range[] ranges, Predicate<Range> test) {
        for (Range range : ranges) {
            if (!test.test(range)) {
                return false;
            }
        }
        return true;
    }
}
