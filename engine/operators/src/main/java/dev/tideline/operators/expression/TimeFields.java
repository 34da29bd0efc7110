package dev.tideline.operators.expression;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.EnumMap;
import java.util.Map;

/** What a {@link TimeReader} found, and the time that it adds up to. As in PostgreSQL, a field of zero counts as missing. */
final class TimeFields {
    enum Field {
        BEFORE_CHRIST,
        CENTURY,
        YEAR,
        MONTH,
        WEEK,
        WEEK_OF_MONTH,
        JULIAN_DAY,
        DAY_OF_YEAR,
        DAY,
        /** From Monday as 1. */
        WEEKDAY,
        AFTERNOON,
        HOUR,
        MINUTE,
        SECOND,
        SECOND_OF_DAY,
        MILLIS,
        MICROS,
        ZONE_HOURS,
        ZONE_MINUTES
    }

    private static final int MOST_ZONE_HOURS = 15;

    private final Map<Field, Long> values = new EnumMap<>(Field.class);
    private boolean isIso;
    private boolean isGregorian;
    private boolean hasTwelveHours;
    private int yearDigits;
    private int fractionDigits = 6;
    private int zoneSign;

    void set(Field field, long value) {
        if (get(field) != 0 && get(field) != value) {
            throw new SqlException(
                    SqlState.INVALID_DATETIME, "conflicting values for a field in the formatting string");
        }
        values.put(field, value);
    }

    void useCalendar(boolean iso, boolean gregorian) {
        isIso |= iso;
        isGregorian |= gregorian;
        if (isIso && isGregorian) {
            throw new SqlException(
                    SqlState.INVALID_DATETIME,
                    "invalid combination of date conventions: do not mix Gregorian and ISO week fields");
        }
    }

    void setAfternoon(int afternoon) {
        hasTwelveHours = true;
        set(Field.AFTERNOON, afternoon);
    }

    void setHourOfTwelve(long hour) {
        hasTwelveHours = true;
        set(Field.HOUR, hour);
    }

    void setYear(long written, long meant, int digits) {
        yearDigits = digits;
        set(Field.YEAR, written);
        values.put(Field.YEAR, meant);
    }

    void setMicros(long micros, int digitsKept) {
        if (get(Field.MICROS) != 0) {
            throw new SqlException(SqlState.INVALID_DATETIME, "the formatting string has two fractions of a second");
        }
        fractionDigits = digitsKept;
        set(Field.MICROS, micros);
    }

    /** @param sign zero to keep the one so far */
    void setZone(int sign, Field part, long value) {
        zoneSign = sign != 0 ? sign : zoneSign != 0 ? zoneSign : 1;
        set(part, value);
    }

    /** In days since 1970. It fails if the time of day is wrong, too. */
    long date() {
        timeOfDay();
        offset();
        return day();
    }

    /** @param zone that of a text which has no offset */
    long moment(Zone zone) {
        long time = timeOfDay();
        long offset = offset();
        long day = day();
        if (day >= Long.MAX_VALUE / Interval.DAY - 1) {
            throw Exact.outOfRange(Type.TIMESTAMP);
        }
        long moment = zoneSign == 0 ? zone.toMoment(day * Interval.DAY + time) : day * Interval.DAY + time - offset;
        // PostgreSQL rounds halves away from the start of 2000.
        long unit = Exact.powerOfTen(6 - fractionDigits);
        boolean isEarly = moment < LocalDate.of(2000, 1, 1).toEpochDay() * Interval.DAY;
        return Exact.checked(
                Math.floorDiv(moment + (isEarly ? (unit - 1) / 2 : unit / 2), unit) * unit, Type.TIMESTAMPTZ);
    }

    private long day() {
        try {
            return Exact.checked(calendarDay().toEpochDay(), Type.DATE);
        } catch (DateTimeException | ArithmeticException _) {
            throw Exact.outOfRange(Type.DATE);
        }
    }

    private LocalDate calendarDay() {
        LocalDate start = get(Field.JULIAN_DAY) != 0
                ? LocalDate.ofEpochDay(get(Field.JULIAN_DAY) - TimePattern.JULIAN_EPOCH)
                : LocalDate.of(Math.toIntExact(year()), 1, 1);
        long dayOfYear = get(Field.DAY_OF_YEAR);
        if (get(Field.WEEK) != 0 && isIso) {
            start = firstIsoDay(start.getYear()).plusWeeks(get(Field.WEEK) - 1).plusDays(or(Field.WEEKDAY, 1) - 1);
        } else if (get(Field.WEEK) != 0) {
            dayOfYear = (get(Field.WEEK) - 1) * 7 + 1;
        }
        long month = or(Field.MONTH, start.getMonthValue());
        long day = get(Field.WEEK_OF_MONTH) != 0
                ? (get(Field.WEEK_OF_MONTH) - 1) * 7 + 1
                : or(Field.DAY, start.getDayOfMonth());
        if (dayOfYear != 0 && (month <= 1 || day <= 1)) {
            if (start.getYear() == 0 && get(Field.BEFORE_CHRIST) == 0) {
                throw new SqlException(
                        SqlState.INVALID_DATETIME, "cannot calculate day of year without year information");
            }
            if (isIso) {
                return firstIsoDay(start.getYear()).plusDays(dayOfYear - 1);
            }
            LocalDate counted = start.withDayOfYear(Math.toIntExact(dayOfYear));
            month = month <= 1 ? counted.getMonthValue() : month;
            day = day <= 1 ? counted.getDayOfMonth() : day;
        }
        return LocalDate.of(start.getYear(), Math.toIntExact(month), Math.toIntExact(day));
    }

    /** Counted from 1 BC as zero, which is also the year of a text that has none. */
    private long year() {
        long sign = get(Field.BEFORE_CHRIST) != 0 ? -1 : 1;
        long century = sign * get(Field.CENTURY);
        long year = get(Field.YEAR);
        if (century == 0 || (year != 0 && yearDigits > 2)) {
            return sign * year < 0 ? sign * year + 1 : sign * year;
        }
        long within = year == 0 ? (century > 0 ? 1 : 100) : year % 100 == 0 ? 100 : year % 100;
        return century > 0 ? (century - 1) * 100 + within : (century + 1) * 100 - within + 1;
    }

    private static LocalDate firstIsoDay(int year) {
        return LocalDate.of(year, 1, 4).with(DayOfWeek.MONDAY);
    }

    private long timeOfDay() {
        long ofDay = get(Field.SECOND_OF_DAY);
        long hour = or(Field.HOUR, ofDay / 3600);
        long minute = or(Field.MINUTE, ofDay / 60 % 60);
        long second = or(Field.SECOND, ofDay % 60);
        long micros = get(Field.MILLIS) * 1000 + get(Field.MICROS);
        if (hasTwelveHours) {
            if (hour < 1 || hour > 12) {
                throw new SqlException(
                        SqlState.INVALID_DATETIME, "hour \"" + hour + "\" is invalid for the 12-hour clock");
            }
            hour = hour % 12 + 12 * get(Field.AFTERNOON);
        }
        if (!isBelow(hour, 24) || !isBelow(minute, 60) || !isBelow(second, 60) || !isBelow(micros, Interval.SECOND)) {
            throw Exact.outOfRange(Type.TIMESTAMP);
        }
        return hour * Interval.HOUR + minute * Interval.MINUTE + second * Interval.SECOND + micros;
    }

    private long offset() {
        if (!isBelow(get(Field.ZONE_HOURS), MOST_ZONE_HOURS + 1) || !isBelow(get(Field.ZONE_MINUTES), 60)) {
            throw new SqlException(SqlState.INVALID_ZONE_OFFSET, "time zone displacement out of range");
        }
        return zoneSign * (get(Field.ZONE_HOURS) * Interval.HOUR + get(Field.ZONE_MINUTES) * Interval.MINUTE);
    }

    private static boolean isBelow(long value, long limit) {
        return value >= 0 && value < limit;
    }

    private long get(Field field) {
        return values.getOrDefault(field, 0L);
    }

    private long or(Field field, long otherwise) {
        return get(field) != 0 ? get(field) : otherwise;
    }
}
