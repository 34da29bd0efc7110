package dev.tideline.operators.expression;

import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.function.Implementation;
import dev.tideline.plan.function.Implementation.TimeKernel;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** Functions of timestamps, in the proleptic Gregorian calendar and without time zones. */
final class TimeFunctions {
    private static final long SECOND = 1_000_000;
    private static final long MINUTE = 60 * SECOND;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = Exact.MICROS_PER_DAY;

    private TimeFunctions() {}

    static Evaluator of(TimeKernel kernel, Call call, List<Evaluator> arguments) {
        return switch (kernel) {
            case DATE_TRUNC -> truncate(literal(call, 0), arguments.get(1));
            case EXTRACT -> extract(literal(call, 0), arguments.get(1), call.type());
            case TO_CHAR -> {
                TimePattern pattern = new TimePattern(Objects.requireNonNullElse(literal(call, 1), ""));
                yield new TextRows(Type.TEXT, arguments, pattern::format);
            }
            case OTHER_TO_CHAR -> RowByRow.of(call, arguments, formatter(call), false);
            case TO_TIMESTAMP -> {
                TimeReader reader = new TimeReader(Objects.requireNonNullElse(literal(call, 1), ""));
                yield RowByRow.of(
                        call,
                        arguments,
                        in -> call.type().equals(Type.DATE)
                                ? reader.read(in.text(0)).date()
                                : reader.read(in.text(0)).moment(in.zone()),
                        false);
            }
            case TO_NUMBER ->
                new NumberPattern(Objects.requireNonNullElse(literal(call, 1), ""))
                        .reader()
                        .evaluator(call.type(), arguments);
            case ADD_MONTHS ->
                new RowByRow(Type.TIMESTAMP, arguments, values -> addMonths((long) values[0], (long) values[1]));
            case MAKE_DATE ->
                new RowByRow(
                        Type.DATE, arguments, values -> makeDate((long) values[0], (long) values[1], (long) values[2]));
        };
    }

    private static Implementation.OfValues formatter(Call call) {
        String written = Objects.requireNonNullElse(literal(call, 1), "");
        Type type = call.arguments().getFirst().type();
        if (!type.equals(Type.INTERVAL) && !type.equals(Type.TIMESTAMPTZ)) {
            NumberPattern pattern = new NumberPattern(written);
            return in -> pattern.format(in.value(0), type);
        }
        TimePattern pattern = new TimePattern(written);
        return in -> type.equals(Type.INTERVAL)
                ? pattern.format(Interval.unpack(in.value(0)))
                : pattern.format(in.integer(0), in.zone());
    }

    private static String literal(Call call, int index) {
        return (String) ((Literal) call.arguments().get(index)).value();
    }

    private static Evaluator truncate(String unit, Evaluator time) {
        return switch (unit) {
            case "microsecond" -> time;
            case "millisecond" -> ClockSteps.roundingDown(time, 1000);
            case "second" -> ClockSteps.roundingDown(time, SECOND);
            case "minute" -> ClockSteps.roundingDown(time, MINUTE);
            case "hour" -> ClockSteps.roundingDown(time, HOUR);
            case "day" -> ClockSteps.roundingDown(time, DAY);
            default ->
                new DayMapping(
                        CastEvaluators.of(Type.TIMESTAMP, Type.DATE, time),
                        day -> Math.abs(day) == InfiniteTimes.DAYS
                                ? Long.signum(day) * InfiniteTimes.MICROS
                                : startOf(unit, LocalDate.ofEpochDay(day)).toEpochDay() * DAY);
        };
    }

    private static LocalDate startOf(String unit, LocalDate date) {
        int year = date.getYear();
        return switch (unit) {
            case "week" -> date.minusDays(date.getDayOfWeek().getValue() - 1);
            case "month" -> date.withDayOfMonth(1);
            case "quarter" -> LocalDate.of(year, date.getMonth().firstMonthOfQuarter(), 1);
            case "year" -> LocalDate.of(year, 1, 1);
            case "decade" -> LocalDate.of(year - Math.floorMod(year, 10), 1, 1);
            case "century" -> LocalDate.of(year - Math.floorMod(year - 1, 100), 1, 1);
            default -> throw SqlException.notSupported("The unit \"" + unit + "\"");
        };
    }

    private static Evaluator extract(String field, Evaluator time, Type type) {
        return switch (field) {
            case "epoch" -> new LongMapping(time, micros -> Exact.checked(micros, type));
            case "microsecond", "millisecond", "second" -> ClockSteps.within(time, 1, MINUTE);
            case "minute" -> ClockSteps.within(time, MINUTE, HOUR);
            case "hour" -> ClockSteps.within(time, HOUR, DAY);
            default -> byDate(time, date -> field(field, date));
        };
    }

    private static long field(String field, LocalDate date) {
        return switch (field) {
            case "day" -> date.getDayOfMonth();
            case "dow" -> date.getDayOfWeek().getValue() % 7;
            case "isodow" -> date.getDayOfWeek().getValue();
            case "doy" -> date.getDayOfYear();
            case "week" -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case "month" -> date.getMonthValue();
            case "quarter" -> date.get(IsoFields.QUARTER_OF_YEAR);
            case "year" -> withoutZero(date.getYear());
            case "isoyear" -> withoutZero(date.get(IsoFields.WEEK_BASED_YEAR));
            case "decade" -> Math.floorDiv(date.getYear(), 10);
            case "century" -> withoutZero(Math.ceilDiv(date.getYear(), 100));
            default -> throw SqlException.notSupported("The field \"" + field + "\"");
        };
    }

    /** The year before 1 is -1, and so is the century. */
    private static long withoutZero(int count) {
        return count > 0 ? count : count - 1;
    }

    static long addMonths(long micros, long months) {
        try {
            long day = LocalDate.ofEpochDay(Math.floorDiv(micros, DAY))
                    .plusMonths(months)
                    .toEpochDay();
            return Exact.checked(
                    Math.addExact(Math.multiplyExact(day, DAY), Math.floorMod(micros, DAY)), Type.TIMESTAMP);
        } catch (ArithmeticException | DateTimeException _) {
            throw Exact.outOfRange(Type.TIMESTAMP);
        }
    }

    static long makeDate(long year, long month, long day) {
        if (year == 0) {
            throw Exact.outOfRange(Type.DATE);
        }
        try {
            int countedFromZero = Math.toIntExact(year < 0 ? year + 1 : year);
            return Exact.checked(
                    LocalDate.of(countedFromZero, Math.toIntExact(month), Math.toIntExact(day))
                            .toEpochDay(),
                    Type.DATE);
        } catch (ArithmeticException | DateTimeException _) {
            throw Exact.outOfRange(Type.DATE);
        }
    }

    private static Evaluator byDate(Evaluator time, ToLongFunction<LocalDate> function) {
        Evaluator days = CastEvaluators.of(Type.TIMESTAMP, Type.DATE, time);
        return new DayMapping(days, day -> function.applyAsLong(LocalDate.ofEpochDay(day)));
    }
}
