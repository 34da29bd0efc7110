package dev.tideline.operators.expression;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** Functions of timestamps, in the proleptic Gregorian calendar and without time zones. */
final class TimeFunctions {
    private static final long SECOND = 1_000_000;
    private static final long MINUTE = 60 * SECOND;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = Exact.MICROS_PER_DAY;

    private TimeFunctions() {}

    static Evaluator of(Call call, List<Evaluator> arguments) {
        String unit = (String) ((Literal) call.arguments().getFirst()).value();
        return truncate(unit.toLowerCase(Locale.ROOT), arguments.get(1));
    }

    private static Evaluator truncate(String unit, Evaluator time) {
        return switch (unit) {
            case "microsecond" -> time;
            case "millisecond" -> roundDown(time, 1000);
            case "second" -> roundDown(time, SECOND);
            case "minute" -> roundDown(time, MINUTE);
            case "hour" -> roundDown(time, HOUR);
            case "day" -> roundDown(time, DAY);
            default -> byDate(time, date -> startOf(unit, date).toEpochDay() * DAY);
        };
    }

    private static LocalDate startOf(String unit, LocalDate date) {
        int year = date.getYear();
        return switch (unit) {
            case "week" -> date.minusDays(date.getDayOfWeek().getValue() - 1);
            case "month" -> date.withDayOfMonth(1);
            case "quarter" -> LocalDate.of(year, date.getMonth().firstMonthOfQuarter(), 1);
            case "year" -> LocalDate.of(year, 1, 1);
            case "decade" -> LocalDate.of(year - year % 10, 1, 1);
            case "century" -> LocalDate.of(year - (year - 1) % 100, 1, 1);
            case "millennium" -> LocalDate.of(year - (year - 1) % 1000, 1, 1);
            default -> throw SqlException.notSupported("The unit \"" + unit + "\"");
        };
    }

    private static Evaluator roundDown(Evaluator time, long step) {
        return new LongMapping(time, micros -> micros - Math.floorMod(micros, step));
    }

    private static Evaluator byDate(Evaluator time, ToLongFunction<LocalDate> function) {
        Evaluator days = Casts.of(Type.TIMESTAMP, Type.DATE, time);
        return new LongMapping(days, day -> function.applyAsLong(LocalDate.ofEpochDay(day)));
    }
}
