package dev.tideline.sql.typing;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Interval;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Arithmetic on {@link ZonedValues}, which in PostgreSQL counts the hours that passed rather than those on the clock. Each
 * value stays the clock's reading, so comparisons, groups and joins need nothing. Where a reading cannot stand for its
 * moment, in the hour that was skipped or repeated, that row is refused.
 */
public final class ClockChanges {
    private static final Set<Function> CHOICES =
            Set.of(Function.CASE, Function.GREATEST, Function.LEAST, Function.COALESCE);
    private static final Set<Function> COMPARISONS = Set.of(
            Function.EQUAL,
            Function.NOT_EQUAL,
            Function.LESS,
            Function.LESS_OR_EQUAL,
            Function.GREATER,
            Function.GREATER_OR_EQUAL,
            Function.NOT_DISTINCT);
    private static final Literal QUIET_SINCE =
            new Literal(QuietHours.SINCE.toEpochDay() * Interval.DAY, Type.TIMESTAMP);

    private final Optional<Literal> region;
    private final ZonedValues zoned;
    private final UnaryOperator<Expression> folder;

    ClockChanges(SessionZone zone, UnaryOperator<Expression> folder) {
        Optional<String> name = zone.changingRegion();
        this.region = name.map(Literals::text);
        this.zoned = new ZonedValues(name);
        this.folder = folder;
    }

    /** Works out the constant parts of an expression. */
    Expression fold(Expression expression) {
        return folder.apply(composed(expression));
    }

    boolean areKnown() {
        return region.isPresent();
    }

    public ZonedValues zoned() {
        return zoned;
    }

    /** Corrects a sum or a difference, as {@link Arithmetic} has just made it. */
    public Expression count(Expression result) {
        if (!(result instanceof Call(Function function, List<Expression> operands, Type _))) {
            return result;
        }
        if (function == Function.SHIFT && zoned.isZoned(operands.getFirst())) {
            return shift(operands.getFirst(), operands.getLast());
        }
        if (function == Function.ELAPSED
                && operands.getFirst() instanceof Call difference
                && difference.arguments().stream().anyMatch(zoned::isZoned)) {
            return Intervals.elapsed(microsBetween(
                    difference.arguments().getLast(), difference.arguments().getFirst()));
        }
        return result;
    }

    /**
     * Months and days pass on the clock, and the rest in fact. Hours that vary from row to row could give one reading for
     * two moments, which a group or a join would then confuse, so those are added strictly.
     */
    public Expression shift(Expression time, Expression interval) {
        if (!mayHaveHours(interval)) {
            return onClock(time, interval);
        }
        if (fold(interval) instanceof Literal(BigInteger packed, Type _)) {
            Interval by = Interval.unpack(packed);
            Interval days = new Interval(by.months(), by.days(), 0);
            return after(
                    hasOnlyHours(interval) ? time : onClock(time, new Literal(days.pack(), Type.INTERVAL)),
                    Literals.bigint(by.micros()));
        }
        if (hasOnlyHours(interval)) {
            return after(time, Intervals.span(interval), true);
        }
        List<Expression> parts = Intervals.parts(interval);
        Expression afterDays =
                onClock(time, Intervals.fromParts(List.of(parts.get(0), parts.get(1), Literals.bigint(0))));
        return after(afterDays, parts.getLast(), true);
    }

    private boolean mayHaveHours(Expression interval) {
        Expression unit = unit(fold(interval), false);
        return !(unit instanceof Literal literal)
                || literal.value() != null && Interval.unpack(literal.value()).micros() != 0;
    }

    private boolean hasOnlyHours(Expression interval) {
        return unit(fold(interval), true) instanceof Literal(BigInteger packed, Type _)
                && Interval.unpack(packed).months() == 0
                && Interval.unpack(packed).days() == 0;
    }

    /** What the interval is a multiple of. A fraction of a day has hours. */
    private static Expression unit(Expression interval, boolean allowsFractions) {
        boolean isMultiple = interval instanceof Call call
                && (call.function() == Function.INTERVAL_NEGATE
                        || call.function() == Function.INTERVAL_MULTIPLY
                                && (allowsFractions
                                        || FixedLengths.integer(call.arguments().getLast())
                                                .isPresent()));
        return isMultiple ? unit(((Call) interval).arguments().getFirst(), allowsFractions) : interval;
    }

    private static Expression onClock(Expression time, Expression interval) {
        return new Call(Function.SHIFT, List.of(time, interval), Type.TIMESTAMP);
    }

    /** One of some values that share a type. If any other has the zone, it gets it too. */
    public Expression unified(Expression value, List<Expression> all) {
        return !zoned.isZoned(value) && all.stream().anyMatch(zoned::isZoned)
                ? after(value, Literals.bigint(0))
                : value;
    }

    Expression after(Expression time, Expression micros) {
        return after(time, micros, false);
    }

    private Expression after(Expression time, Expression micros, boolean strictly) {
        return new Call(
                Function.SHIFT_IN_ZONE,
                List.of(time, micros, strictly ? Expression.TRUE : Literals.FALSE, region.orElseThrow()),
                Type.TIMESTAMP);
    }

    Expression microsBetween(Expression from, Expression to) {
        return Intervals.whole(Function.SUBTRACT, inUtc(to), inUtc(from));
    }

    public Expression inUtc(Expression time) {
        return new Call(Function.TO_UTC, List.of(time, region.orElseThrow()), Type.TIMESTAMP);
    }

    /** For a step with hours, and a time that is a plan's column rather than a variable. */
    public Expression inUtcAfter(Expression time, Literal step) {
        List<Expression> operands = ((Call) FixedLengths.lower(shift(time, step))).arguments();
        return new Call(Function.ADD, List.of(inUtc(operands.get(0)), operands.get(1)), Type.TIMESTAMP);
    }

    public Expression unambiguous(Expression time) {
        return new Call(Function.UNAMBIGUOUS, List.of(time, region.orElseThrow()), Type.TIMESTAMP);
    }

    /**
     * Carries a moment from one operator to the next, so that {@code day + INTERVAL '1 hour' - day} does not go through a
     * reading that means two. This comes last, since GROUP BY must find its keys in an expression as they were written.
     */
    public Expression composed(Expression expression) {
        if (!areKnown() || !(expression instanceof Call(Function function, List<Expression> operands, Type type))) {
            return expression;
        }
        Cancellation.check();
        if (function == Function.TO_UTC && !operands.contains(Expression.TRUE)) {
            return moment(operands.getFirst());
        }
        if (COMPARISONS.contains(function) && needMoments(operands)) {
            return new Call(
                    function, operands.stream().map(this::comparedMoment).toList(), type);
        }
        if (function != Function.SHIFT_IN_ZONE) {
            return new Call(function, operands.stream().map(this::composed).toList(), type);
        }
        if (ZonedValues.addsNothing((Call) expression)) {
            return composed(operands.getFirst());
        }
        if (operands.getFirst() instanceof Call earlier && earlier.function() == Function.SHIFT_IN_ZONE) {
            Expression both = Intervals.whole(Function.ADD, earlier.arguments().get(1), operands.get(1));
            return composed(
                    after(earlier.arguments().getFirst(), both, isStrict(operands) || isStrict(earlier.arguments())));
        }
        return after(operand(operands.getFirst()), composed(operands.get(1)), isStrict(operands));
    }

    /** Comparing moments spares a sum the check of its reading. That must not bring one on the other side. */
    private boolean needMoments(List<Expression> compared) {
        return compared.stream().anyMatch(this::mayBeRefused)
                && compared.stream().allMatch(time -> isSum(time) || !hasHoursAdded(time));
    }

    /** The side that is not a sum must not become able to fail, or an outer join on an equality would try all pairs. */
    private Expression comparedMoment(Expression time) {
        return isSum(time)
                ? moment(time)
                : new Call(
                        Function.TO_UTC,
                        List.of(composed(time), Expression.TRUE, region.orElseThrow()),
                        Type.TIMESTAMP);
    }

    private boolean mayBeRefused(Expression time) {
        if (!isSum(time)) {
            return false;
        }
        List<Expression> operands = ((Call) time).arguments();
        Expression start = operands.getFirst();
        return isStrict(operands) || (isSum(start) ? mayBeRefused(start) : hasHoursAdded(start));
    }

    private static boolean isSum(Expression time) {
        return time instanceof Call call && call.function() == Function.SHIFT_IN_ZONE && !ZonedValues.addsNothing(call);
    }

    private static boolean isStrict(List<Expression> operandsOfShift) {
        return operandsOfShift.get(2).equals(Expression.TRUE);
    }

    private Expression moment(Expression time) {
        if (time instanceof Call(Function function, List<Expression> operands, Type type)) {
            if (function == Function.SHIFT_IN_ZONE) {
                return new Call(Function.ADD, List.of(moment(operands.getFirst()), composed(operands.get(1))), type);
            }
            if (CHOICES.contains(function) && hasHoursAdded(time)) {
                // The conditions of a CASE are its only operands of another type.
                return new Call(
                        function,
                        operands.stream()
                                .map(each -> each.type().equals(type) ? moment(each) : composed(each))
                                .toList(),
                        type);
            }
        }
        return inUtc(operand(time));
    }

    private boolean hasHoursAdded(Expression time) {
        return zoned.kind(time).compareTo(ZonedValues.Kind.ZONED) > 0;
    }

    private Expression operand(Expression time) {
        return switch (zoned.kind(time)) {
            case PLAIN, ZONED -> composed(time);
            case QUIET ->
                new Call(
                        Function.UNAMBIGUOUS,
                        List.of(composed(time), QUIET_SINCE, region.orElseThrow()),
                        Type.TIMESTAMP);
            case SHIFTED -> unambiguous(composed(time));
        };
    }
}
