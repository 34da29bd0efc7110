package dev.tideline.sql.typing;

import dev.tideline.columns.Interval;
import dev.tideline.columns.IntervalText;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Units;
import dev.tideline.columns.Zone;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The functions of dates, timestamps and intervals. */
public final class Times {
    private static final Set<String> CLOCKS = Set.of(
            "now",
            "current_timestamp",
            "localtimestamp",
            "localtime",
            "statement_timestamp",
            "transaction_timestamp",
            "clock_timestamp");
    private static final Set<String> NAMES = Set.of("""
            current_date date_trunc extract date_part to_char to_date to_number to_timestamp age date_bin time_bucket make_interval \
            make_timestamp make_timestamptz timezone justify_days justify_hours justify_interval""".split(" "));
    private static final Set<String> TRUNCATION_UNITS =
            Set.of("microsecond millisecond second minute hour day week month quarter year decade century".split(" "));
    private static final Set<String> OTHER_FIELDS =
            Set.of("dow", "isodow", "doy", "isoyear", "epoch", "timezone", "timezone_hour", "timezone_minute");

    private static final Pattern CLOCK_FIELDS = Pattern.compile("(?i)HH|MI|SSSS");
    private static final Pattern ZONE_FIELDS = Pattern.compile("TZ|tz|OF|of");
    /** The units of make_interval's arguments. */
    private static final List<Interval> UNITS = Stream.of("year", "month", "week", "day", "hour", "minute", "second")
            .map(unit -> IntervalText.parse("1 " + unit))
            .toList();

    private final Literal now;
    private final Literal statementStart;

    private final UnaryOperator<Expression> folder;

    /** Every clock stands still at a moment, which travels in the plan as a literal. */
    Times(Instant now, Instant statementStart, UnaryOperator<Expression> folder) {

        this.now = timestamp(now);
        this.statementStart = timestamp(statementStart);
        this.folder = folder;
    }

    private static Literal timestamp(Instant moment) {
        return new Literal(ChronoUnit.MICROS.between(Instant.EPOCH, moment), Type.TIMESTAMPTZ);
    }

    static boolean has(String name) {
        return NAMES.contains(name) || CLOCKS.contains(name);
    }

    TypedExpression call(String name, List<TypedExpression> arguments) {
        TypedExpression first = arguments.isEmpty() ? null : arguments.getFirst();
        TypedExpression last = arguments.isEmpty() ? null : arguments.getLast();

        if (CLOCKS.contains(name) && first == null) {
            if (name.startsWith("local")) {
                return TypedExpression.of(Coercions.cast(now, name.equals("localtime") ? Type.TIME : Type.TIMESTAMP));
            }
            boolean ofStatement = name.equals("statement_timestamp") || name.equals("clock_timestamp");
            return TypedExpression.of(ofStatement ? statementStart : now);
        }
        if (name.equals("make_interval") && arguments.size() <= UNITS.size()) {
            List<TypedExpression> counts = IntStream.range(0, arguments.size())
                    .mapToObj(index ->
                            arguments.get(index).parameterAs(index < UNITS.size() - 1 ? Type.INTEGER : Type.DOUBLE))
                    .toList();
            return plusUnits(TypedExpression.of(new Literal(BigInteger.ZERO, Type.INTERVAL)), counts, UNITS);
        }
        return switch (name + "/" + arguments.size()) {
            case "current_date/0" -> today();
            case "age/1" -> age(today(), first);
            case "age/2" -> age(first, last);
            case "timezone/2" -> TypedExpression.of(atTimeZone(last, zone(first)));
            case "date_trunc/2" -> truncate(first, Intervals.insteadOfTime(last), Moments.inSession());
            case "date_trunc/3" ->
                truncate(first, TypedExpression.of(as(Type.TIMESTAMPTZ, name, arguments.get(1))), zone(last));
            case "extract/2" -> extract(first, last);
            case "date_part/2" -> extract(first, last).map(field -> Coercions.cast(field, Type.DOUBLE));
            case "to_char/2" -> TypedExpression.of(format(Intervals.insteadOfTime(first), literal(last, name)));
            case "to_number/2" -> {
                Literal pattern = literal(last, name);
                Expression text = as(Type.TEXT, name, first);
                yield TypedExpression.of(
                        "".equals(pattern.value())
                                ? new Literal(null, Type.numeric(0))
                                : new Call(Function.TO_NUMBER, List.of(text, pattern), Type.numeric(0)));
            }
            case "to_date/2" -> read(name, first, last, Type.DATE, Moments.IN_UTC);
            case "to_timestamp/2" -> read(name, first, last, Type.TIMESTAMPTZ, Moments.inSession());
            case "to_timestamp/3" -> read(name, first, arguments.get(1), Type.TIMESTAMPTZ, zone(last));
            case "to_timestamp/1" ->
                plusUnits(TypedExpression.of(new Literal(0L, Type.TIMESTAMP)), arguments, List.of(UNITS.getLast()))
                        .map(Moments.IN_UTC::toMoment);
            case "make_timestamp/6" -> makeTimestamp(arguments);
            case "make_timestamptz/6" -> makeTimestamp(arguments).map(Moments.inSession()::toMoment);
            case "make_timestamptz/7" -> makeTimestamp(arguments.subList(0, 6)).map(zoneOrIsoOffset(last)::toMoment);
            case "date_bin/3" -> {
                Type type = timestampType(arguments.subList(1, 3));
                yield bin(first, as(type, name, arguments.get(1)), as(type, name, last));
            }
            case "time_bucket/2" -> bucket(first, last);
            case "justify_days/1" -> TypedExpression.of(Intervals.justifyDays(Intervals.of(first)));
            case "justify_hours/1" -> TypedExpression.of(Intervals.justifyHours(Intervals.of(first)));
            case "justify_interval/1" -> TypedExpression.of(Intervals.justify(Intervals.of(first)));
            default ->
                throw SqlException.notSupported("The function %s of %d arguments".formatted(name, arguments.size()));
        };
    }

    /** Which form PostgreSQL chooses of a function that takes either kind of timestamp. Dates and quoted times become moments. */
    public static Type timestampType(List<TypedExpression> times) {
        return times.stream().anyMatch(time -> time.is(Type.Kind.TIMESTAMP))
                        && times.stream().noneMatch(time -> time.is(Type.Kind.TIMESTAMPTZ))
                ? Type.TIMESTAMP
                : Type.TIMESTAMPTZ;
    }

    private static Expression atTimeZone(TypedExpression time, Moments zone) {
        return time.is(Type.Kind.TIMESTAMP)
                ? zone.toMoment(time.value())
                : zone.toLocal(as(Type.TIMESTAMPTZ, "timezone", time));
    }

    /** A zone's name, or an interval east of UTC. */
    private Moments zone(TypedExpression term) {
        if (!Intervals.is(term)) {
            return new Moments(as(Type.TEXT, "timezone", term));
        }
        Literal offset = literal(term, "an interval that stands for a time zone");
        return offset.value() instanceof String text ? eastOfUtc(text) : new Moments(offset);
    }

    /** To make_timestamptz alone, a bare offset counts eastwards. */
    private Moments zoneOrIsoOffset(TypedExpression term) {
        Literal name = literal(term, "the zone of make_timestamptz");
        return name.value() instanceof String text && text.matches("[+-]\\d\\d?(:\\d\\d)*")
                ? eastOfUtc(text.contains(":") ? text : text + ":00")
                : new Moments(name);
    }

    private static Moments eastOfUtc(String interval) {
        return new Moments(Literals.text(Zone.ofSetting("INTERVAL " + interval).id()));
    }

    private static TypedExpression age(TypedExpression later, TypedExpression earlier) {
        Type type = timestampType(List.of(later, earlier));
        List<Expression> times =
                Stream.of(later, earlier).map(time -> as(type, "age", time)).toList();
        List<Expression> arguments = new ArrayList<>(times);
        arguments.replaceAll(time -> Coercions.cast(time, Type.TIMESTAMP));
        arguments.add(new Call(Function.LESS, times, Type.BOOLEAN));
        return TypedExpression.of(new Call(Function.AGE, arguments, Type.INTERVAL));
    }

    /** A date stands for its first moment, which is not always midnight. That shows only in the hours and minutes. */
    private static Expression format(TypedExpression time, Literal pattern) {
        boolean showsZone = pattern.value() instanceof String text
                && ZONE_FIELDS.matcher(text).find();
        if (!Arithmetic.isTime(time) || showsZone && !time.is(Type.Kind.TIMESTAMP)) {
            Expression value = Arithmetic.isTime(time) ? time("to_char", time) : Coercions.typed(time, Type.numeric(0));
            if (!Types.isNumber(value.type()) && !value.type().isTime() && !Intervals.is(time)) {
                throw Coercions.undefined("to_char", List.of(time, TypedExpression.of(pattern)));
            }
            return new Call(
                    Function.OTHER_TO_CHAR, List.of(value, pattern, Moments.zoneFor(List.of(value))), Type.TEXT);
        }
        boolean showsClock = pattern.value() instanceof String text
                && CLOCK_FIELDS.matcher(text).find();
        Expression shown = showsClock ? time("to_char", time) : time.value();
        return new Call(Function.TO_CHAR, List.of(Coercions.cast(shown, Type.TIMESTAMP), pattern), Type.TEXT);
    }

    private TypedExpression read(
            String function, TypedExpression text, TypedExpression pattern, Type type, Moments clocks) {
        return TypedExpression.of(new Call(
                Function.TO_TIMESTAMP,
                List.of(as(Type.TEXT, function, text), literal(pattern, function), clocks.zone()),
                type));
    }

    private TypedExpression today() {
        return TypedExpression.of(folder.apply(Coercions.cast(now, Type.DATE)));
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
    private static TypedExpression makeTimestamp(List<TypedExpression> written) {
        List<TypedExpression> arguments = new ArrayList<>(written);
        arguments.add(TypedExpression.of(Coercions.typed(arguments.removeLast(), Type.DOUBLE)));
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

    /** As in TimescaleDB: from Monday, 3 January 2000, and in UTC. It has the type of the time. */
    private TypedExpression bucket(TypedExpression stride, TypedExpression time) {
        Type type = time.is(Type.Kind.DATE) ? Type.TIMESTAMP : timestampType(List.of(time));
        Literal origin = new Literal(LocalDate.of(2000, 1, 3).toEpochDay() * Interval.DAY, type);
        TypedExpression start = bin(stride, as(type, "time_bucket", time), origin);
        return time.is(Type.Kind.DATE) ? start.map(value -> Coercions.cast(value, Type.DATE)) : start;
    }

    private TypedExpression bin(TypedExpression stride, Expression time, Expression origin) {
        if (!(folder.apply(Intervals.of(stride)) instanceof Literal literal)) {
            throw SqlException.notSupported("Anything but a constant for the stride of date_bin");
        }
        if (literal.value() == null) {
            return TypedExpression.of(new Literal(null, time.type()));
        }
        Interval step = Interval.unpack(literal.value());
        if (step.months() != 0 || step.span() <= 0) {
            throw SqlException.notSupported("A stride that has months, or is not positive,");
        }
        Expression sinceOrigin = Intervals.whole(Function.SUBTRACT, time, origin);
        Expression remainder = Intervals.whole(Function.MODULO, sinceOrigin, step.span());
        Expression excess =
                Intervals.whole(Function.MODULO, Intervals.whole(Function.ADD, remainder, step.span()), step.span());
        return TypedExpression.of(new Call(Function.SUBTRACT, List.of(time, excess), time.type()));
    }

    private TypedExpression truncate(TypedExpression written, TypedExpression time, Moments zone) {
        String unit = unit(written, Set.of());
        if (Intervals.is(time)) {
            return TypedExpression.of(
                    unit == null ? new Literal(null, Type.INTERVAL) : Intervals.truncate(unit, time.value()));
        }
        Expression value = time("date_trunc", time);
        return TypedExpression.of(
                unit != null && value.type().equals(Type.TIMESTAMPTZ)
                        ? zone.truncate(unit, value)
                        : byUnit(Function.DATE_TRUNC, unit, value, value.type()));
    }

    private TypedExpression extract(TypedExpression field, TypedExpression source) {
        String unit = unit(field, OTHER_FIELDS);
        Type type = switch (String.valueOf(unit)) {
            case "epoch" -> Type.decimal(Type.MAX_LONG_PRECISION, 6);
            case "second" -> Type.decimal(8, 6);
            case "millisecond" -> Type.decimal(8, 3);
            default -> Type.decimal(8, 0);
        };
        if (source.is(Type.Kind.TIME) && unit != null && !unit.matches(".*second|minute|hour|epoch")) {
            throw SqlException.notSupported("The unit \"" + unit + "\" of a TIME");
        }
        if (Intervals.is(source) || source.is(Type.Kind.TIME)) {
            return unit == null
                    ? TypedExpression.of(new Literal(null, type))
                    : Intervals.extract(unit, Intervals.of(source));
        }
        Expression time = source.is(Type.Kind.DATE) ? source.value() : time("extract", source);
        boolean isMoment = time.type().equals(Type.TIMESTAMPTZ);
        if (unit != null && unit.startsWith("timezone")) {
            if (!isMoment) {
                throw SqlException.notSupported("The unit \"" + unit + "\" of a " + time.type());
            }
            return TypedExpression.of(
                    Coercions.cast(offsetField(unit, Moments.inSession().offset(time)), type));
        }
        Expression read =
                isMoment && "epoch".equals(unit) ? Moments.IN_UTC.toLocal(time) : Coercions.cast(time, Type.TIMESTAMP);
        return TypedExpression.of(byUnit(Function.EXTRACT, unit, read, type));
    }

    private static Expression offsetField(String unit, Expression seconds) {
        return switch (unit) {
            case "timezone_hour" -> Intervals.whole(Function.DIVIDE, seconds, 3600);
            case "timezone_minute" ->
                Intervals.whole(Function.MODULO, Intervals.whole(Function.DIVIDE, seconds, 60), 60);
            default -> seconds;
        };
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
        return as(timestampType(List.of(term)), function, term);
    }

    private static Expression as(Type type, String function, TypedExpression term) {
        return Coercions.implicit(term, type).orElseThrow(() -> Coercions.undefined(function, List.of(term)));
    }
}
