package dev.tideline.sql.typing;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.IntervalText;
import dev.tideline.columns.text.Units;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The functions of dates, timestamps and intervals. */
final class Times {
    private static final Set<String> CLOCKS = Set.of(
            "now",
            "current_timestamp",
            "localtimestamp",
            "statement_timestamp",
            "transaction_timestamp",
            "clock_timestamp");
    private static final Set<String> NAMES = Set.of("""
            current_date date_trunc extract date_part to_char to_date to_timestamp age date_bin make_interval \
            make_timestamp justify_hours justify_interval""".split(" "));
    private static final Set<String> TRUNCATION_UNITS =
            Set.of("microsecond millisecond second minute hour day week month quarter year decade century".split(" "));
    private static final Set<String> OTHER_FIELDS = Set.of("dow", "isodow", "doy", "isoyear", "epoch");

    /** The units of make_interval's arguments. */
    private static final List<Interval> UNITS = Stream.of("year", "month", "week", "day", "hour", "minute", "second")
            .map(unit -> IntervalText.parse("1 " + unit))
            .toList();

    private final Literal now;
    private final Literal statementStart;
    private final SessionZone zone;
    private final ZonedTimes zonedTimes;
    private final ClockChanges clockChanges;
    private final UnaryOperator<Expression> folder;
    private boolean hasZonedDate;
    private boolean hasEpochOfColumn;

    /** Every clock stands still at a moment, which travels in the plan as a literal. */
    Times(
            Instant now,
            Instant statementStart,
            SessionZone zone,
            ZonedTimes zonedTimes,
            ClockChanges clockChanges,
            UnaryOperator<Expression> folder) {
        this.clockChanges = clockChanges;
        this.zonedTimes = zonedTimes;
        this.zone = zone;
        this.now = timestamp(now);
        this.statementStart = timestamp(statementStart);
        this.folder = folder;
    }

    private static Literal timestamp(Instant moment) {
        return new Literal(ChronoUnit.MICROS.between(Instant.EPOCH, moment), Type.TIMESTAMP);
    }

    static boolean has(String name) {
        return NAMES.contains(name) || CLOCKS.contains(name);
    }

    TypedExpression call(String name, List<TypedExpression> arguments) {
        TypedExpression first = arguments.isEmpty() ? null : arguments.getFirst();
        TypedExpression last = arguments.isEmpty() ? null : arguments.getLast();
        if (givesZone(name, arguments)) {
            zonedTimes.addZone();
        }
        if (CLOCKS.contains(name) && first == null) {
            zone.requireUtc(name);
            boolean ofStatement = name.equals("statement_timestamp") || name.equals("clock_timestamp");
            return TypedExpression.of(ofStatement ? statementStart : now);
        }
        if (name.equals("make_interval") && arguments.size() <= UNITS.size()) {
            return plusUnits(TypedExpression.of(new Literal(BigInteger.ZERO, Type.INTERVAL)), arguments, UNITS);
        }
        return switch (name + "/" + arguments.size()) {
            case "current_date/0" -> today();
            case "age/1" -> Signatures.call(name, today(), first);
            case "age/2" -> Signatures.call(name, arguments);
            case "date_trunc/2" -> truncate(first, last);
            case "extract/2" -> extract(first, last);
            case "date_part/2" -> extract(first, last).map(field -> Coercions.cast(field, Type.DOUBLE));
            case "to_char/2" -> {
                if (!Arithmetic.isTime(first)) {
                    throw SqlException.notSupported("to_char of anything but a date or a timestamp");
                }
                yield TypedExpression.of(
                        new Call(Function.TO_CHAR, List.of(time(name, first), literal(last, name)), Type.TEXT));
            }
            case "to_date/2" -> read(name, first, last).map(time -> Coercions.cast(time, Type.DATE));
            case "to_timestamp/2" -> {
                zone.requireUtc(name);
                yield read(name, first, last);
            }
            case "to_timestamp/1" -> {
                zone.requireUtc(name);
                yield plusUnits(
                        TypedExpression.of(new Literal(0L, Type.TIMESTAMP)), arguments, List.of(UNITS.getLast()));
            }
            case "make_timestamp/6" -> makeTimestamp(arguments);
            case "date_bin/3" -> {
                List<TypedExpression> times = arguments.subList(1, 3);
                if (areZoned(times) && !clockChanges.areKnown()) {
                    zone.requireUtc("date_bin of a date");
                }
                boolean isZoned = clockChanges.zoned().giveZone(times);
                TypedExpression bin = bin(first, time(name, times.getFirst()), time(name, last), isZoned);
                if (isZoned) {
                    addZonedDate();
                }
                yield isZoned && areZoned(times) ? bin.map(clockChanges::unambiguous) : bin;
            }
            case "justify_hours/1" -> TypedExpression.of(Intervals.justifyHours(Intervals.of(first)));
            case "justify_interval/1" -> TypedExpression.of(Intervals.justify(Intervals.of(first)));
            default ->
                throw SqlException.notSupported("The function %s of %d arguments".formatted(name, arguments.size()));
        };
    }

    /** @param bounds the start and the stop of a series of times, as they were written */
    boolean checkSeries(List<TypedExpression> bounds, Expression start, Expression stop, Interval step) {
        boolean mayMeetAChange = step.micros() != 0 && mayChangeBetween(start, stop);
        if (areZoned(bounds) || hasZonedDate && Stream.of(start, stop).anyMatch(Times::carriesColumn)) {
            addZonedDate();
            zonedTimes.addZonedColumn();
            if (mayMeetAChange && !clockChanges.areKnown()) {
                zone.requireUtc("A series of dates in steps of hours or less");
            }
        }
        for (TypedExpression bound : bounds) {
            if (bound instanceof TypedExpression.Untyped quoted && quoted.text() != null) {
                zonedTimes.checkOffset(quoted.text());
            }
        }
        return mayMeetAChange && clockChanges.zoned().giveZone(bounds);
    }

    private static boolean areZoned(List<TypedExpression> times) {
        List<TypedExpression> timestamps =
                times.stream().filter(time -> time.is(Type.Kind.TIMESTAMP)).toList();
        return timestamps.isEmpty() || timestamps.stream().anyMatch(time -> truncatesDate(time.value()));
    }

    /** Whether a time is made from a timestamp column, and would keep its zone if a subquery had made that of a date. */
    private static boolean carriesColumn(Expression time) {
        return time.type().equals(Type.TIMESTAMP)
                && (time instanceof Reference
                        || time instanceof Call call
                                && call.arguments().stream().anyMatch(Times::carriesColumn));
    }

    private void addZonedDate() {
        hasZonedDate = true;
        checkEpochsOfColumns();
    }

    private boolean mayChangeBetween(Expression one, Expression other) {
        boolean lacksAnEnd = Stream.of(one, other)
                .anyMatch(time -> folder.apply(time) instanceof Literal literal && literal.value() == null);
        if (zone.hasOneOffset() || lacksAnEnd) {
            return false;
        }
        boolean isKnownToKeepIt = folder.apply(one) instanceof Literal(Long from, Type _)
                && folder.apply(other) instanceof Literal(Long to, Type _)
                && zone.keepsItsOffset(from, to);
        return !isKnownToKeepIt;
    }

    /** PostgreSQL gives a date a zone wherever a function takes either kind of timestamp. */
    private static boolean givesZone(String name, List<TypedExpression> arguments) {
        return switch (name) {
            case "localtimestamp" -> false;
            case "to_timestamp" -> true;
            case "date_trunc", "date_bin", "age" -> arguments.stream().noneMatch(term -> term.is(Type.Kind.TIMESTAMP));
            default -> CLOCKS.contains(name);
        };
    }

    private TypedExpression read(String function, TypedExpression text, TypedExpression pattern) {
        return TypedExpression.of(new Call(
                Function.TO_TIMESTAMP,
                List.of(as(Type.TEXT, function, text), literal(pattern, function)),
                Type.TIMESTAMP));
    }

    private TypedExpression today() {
        zone.requireUtc("Today's date");
        return TypedExpression.of(new Literal(Math.floorDiv((long) now.value(), Interval.DAY), Type.DATE));
    }

    private static TypedExpression plusUnits(
            TypedExpression start, List<TypedExpression> counts, List<Interval> units) {
        for (int index = 0; index < counts.size(); index++) {
            TypedExpression unit =
                    TypedExpression.of(new Literal(units.get(index).pack(), Type.INTERVAL));
            start = Intervals.apply(Function.ADD, start, Intervals.apply(Function.MULTIPLY, unit, counts.get(index)));
        }
        return start;
    }

    /** An hour, a minute or a second that no clock shows is sent to make_date as the year zero, which fails as it should. */
    private static TypedExpression makeTimestamp(List<TypedExpression> arguments) {
        List<Expression> wrong = new ArrayList<>();
        for (int index = 3; index < arguments.size(); index++) {
            wrong.add(Conditions.compare(Function.LESS, arguments.get(index), TypedExpression.of(Literals.bigint(0))));
            wrong.add(Conditions.compare(
                    Function.GREATER_OR_EQUAL,
                    arguments.get(index),
                    TypedExpression.of(Literals.bigint(index == 3 ? 24 : 60))));
        }
        Expression year = Conditions.choose(
                Conditions.or(wrong), Literals.bigint(0), as(Type.BIGINT, "make_timestamp", arguments.getFirst()));
        TypedExpression date =
                Signatures.call("make_date", TypedExpression.of(year), arguments.get(1), arguments.get(2));
        return plusUnits(date, arguments.subList(3, 6), UNITS.subList(4, 7));
    }

    private TypedExpression bin(TypedExpression stride, Expression time, Expression origin, boolean isZoned) {
        if (!(folder.apply(Intervals.of(stride)) instanceof Literal literal)) {
            throw SqlException.notSupported("Anything but a constant for the stride of date_bin");
        }
        if (literal.value() == null) {
            return TypedExpression.of(new Literal(null, Type.TIMESTAMP));
        }
        Interval step = Interval.unpack(literal.value());
        if (step.months() != 0 || step.span() <= 0) {
            throw SqlException.notSupported("A stride that has months, or is not positive,");
        }
        Expression sinceOrigin =
                isZoned ? clockChanges.microsBetween(origin, time) : Intervals.whole(Function.SUBTRACT, time, origin);
        Expression remainder = Intervals.whole(Function.MODULO, sinceOrigin, step.span());
        Expression excess =
                Intervals.whole(Function.MODULO, Intervals.whole(Function.ADD, remainder, step.span()), step.span());
        return TypedExpression.of(
                isZoned
                        ? clockChanges.after(time, new Call(Function.NEGATE, List.of(excess), Type.BIGINT))
                        : new Call(Function.SUBTRACT, List.of(time, excess), Type.TIMESTAMP));
    }

    private TypedExpression truncate(TypedExpression written, TypedExpression time) {
        String unit = unit(written, Set.of());
        if (Intervals.is(time)) {
            return TypedExpression.of(
                    unit == null ? new Literal(null, Type.INTERVAL) : Intervals.truncate(unit, time.value()));
        }
        Expression truncated = byUnit(Function.DATE_TRUNC, unit, time("date_trunc", time), Type.TIMESTAMP);
        if (truncatesDate(truncated)) {
            addZonedDate();
        }
        return TypedExpression.of(truncated);
    }

    private TypedExpression extract(TypedExpression field, TypedExpression source) {
        String unit = unit(field, OTHER_FIELDS);
        Type type = switch (String.valueOf(unit)) {
            case "epoch" -> Type.decimal(Type.MAX_LONG_PRECISION, 6);
            case "second" -> Type.decimal(8, 6);
            case "millisecond" -> Type.decimal(8, 3);
            default -> Type.decimal(8, 0);
        };
        if (Intervals.is(source)) {
            return unit == null ? TypedExpression.of(new Literal(null, type)) : Intervals.extract(unit, source.value());
        }
        if ("epoch".equals(unit)
                && (truncatesDate(source.value()) || clockChanges.zoned().isZoned(source.value()))) {
            zone.requireUtc("The epoch of a truncated date");
        }
        Expression time = time("extract", source);
        hasEpochOfColumn |= "epoch".equals(unit)
                && source.value().type().equals(Type.TIMESTAMP)
                && !(folder.apply(time) instanceof Literal);
        checkEpochsOfColumns();
        return TypedExpression.of(byUnit(Function.EXTRACT, unit, time, type));
    }

    /** A column's type does not say whether a subquery or a view made it of a date, so any of them may be one. */
    private void checkEpochsOfColumns() {
        if (hasZonedDate && hasEpochOfColumn) {
            zone.requireUtc(
                    "The epoch of a timestamp, in a query that also truncates a date or has a series of dates,");
        }
    }

    /** PostgreSQL takes such a date as midnight in the session's zone. The clock reads the same in any, but not the epoch. */
    private static boolean truncatesDate(Expression expression) {
        if (!(expression instanceof Call call)) {
            return false;
        }
        boolean truncates = call.function() == Function.DATE_TRUNC
                && call.arguments().getLast() instanceof Call cast
                && cast.function() == Function.CAST
                && cast.arguments().getFirst().type().equals(Type.DATE);
        return truncates || call.arguments().stream().anyMatch(Times::truncatesDate);
    }

    private static Expression byUnit(Function function, String unit, Expression time, Type type) {
        return unit == null ? new Literal(null, type) : new Call(function, List.of(Literals.text(unit), time), type);
    }

    private String unit(TypedExpression term, Set<String> alsoAllowed) {
        if (!(literal(term, "a unit of time").value() instanceof String written)) {
            return null;
        }
        String unit = Units.canonical(written);
        if (!TRUNCATION_UNITS.contains(unit) && !alsoAllowed.contains(unit)) {
            throw SqlException.notSupported("The unit \"" + written + "\"");
        }
        return unit;
    }

    private Literal literal(TypedExpression term, String purpose) {
        if (folder.apply(Coercions.cast(term.value(), Type.TEXT)) instanceof Literal literal) {
            return literal;
        }
        throw SqlException.notSupported("Anything but a constant for " + purpose);
    }

    private static Expression time(String function, TypedExpression term) {
        return as(Type.TIMESTAMP, function, term);
    }

    private static Expression as(Type type, String function, TypedExpression term) {
        return Coercions.implicit(term, type).orElseThrow(() -> Coercions.undefined(function, List.of(term)));
    }
}
