package dev.tideline.operators.expression;

import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Zone;
import dev.tideline.plan.function.TextCall;
import java.nio.charset.StandardCharsets;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.temporal.IsoFields;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** to_char of a time or of an interval. */
final class TimePattern {
    static final List<String> ROMAN_MONTHS = List.of("I II III IV V VI VII VIII IX X XI XII".split(" "));

    /** The Julian day of 1970-01-01. */
    static final int JULIAN_EPOCH = 2_440_588;

    private static final String[] TWO_DIGITS = IntStream.range(100, 200)
            .mapToObj(n -> Integer.toString(n).substring(1))
            .toArray(String[]::new);
    private static final int LONGEST_NAME = 9;
    private static final int MOST_REMEMBERED_PARTS = 64;
    private static final List<String> HANDS = List.of("HH24", "MI", "SS");

    /**
     * What is shown. The year counts from 1 BC as zero.
     *
     * @param day null for an interval, whose hours may be any number
     * @param zone null unless it is a moment
     */
    private record Reading(
            long year,
            long month,
            long dayOfMonth,
            long micros,
            @Nullable LocalDate day,
            @Nullable Zone zone,
            long moment) {
        LocalDate date() {
            if (day == null) {
                throw new SqlException(SqlState.INVALID_DATETIME, "invalid format specification for an interval value");
            }
            return day;
        }

        long ofEra(long counted) {
            return day == null || counted > 0 ? counted : 1 - counted;
        }

        long dayOfYear() {
            return day == null ? (year * 12 + month) * 30 + dayOfMonth : day.getDayOfYear();
        }

        long hour() {
            return micros / Interval.HOUR;
        }

        long offsetMinutes() {
            date();
            return zone == null ? 0 : zone.localTimes().amountAt(moment) / Interval.MINUTE;
        }
    }

    /** A field of the clock that always has two digits. */
    private record Dial(int part, int hand) {}

    /** The text of some time within a step, and where each dial is in it. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Remembered(long step, byte[] text, int[] places) {}

    private final List<Function<Reading, String>> parts;

    private final boolean isEmpty;

    private final Dial[] dials;

    /** All local times within one such step have the same text, but for the dials. */
    private final long stepMicros;

    private final @Nullable Remembered[] remembered = new Remembered[4096];

    TimePattern(String pattern) {
        isEmpty = pattern.isEmpty();
        List<TimePatternPart> written = TimePatternPart.split(pattern);
        parts = written.stream().map(TimePattern::writer).toList();
        dials = IntStream.range(0, written.size())
                .filter(part -> isDial(written.get(part)))
                .mapToObj(part -> new Dial(part, HANDS.indexOf(written.get(part).name())))
                .toArray(Dial[]::new);
        stepMicros = written.stream()
                .filter(part -> part.kind() == TimePatternPart.Kind.FIELD && !isDial(part))
                .mapToLong(TimePattern::stepMicros)
                .min()
                .orElse(Interval.DAY);
    }

    private static long stepMicros(TimePatternPart field) {
        return switch (field.name()) {
            case "YYYY", "YY", "IYYY", "Q", "MM", "MON", "MONTH", "WW", "IW", "DDD", "DD", "D", "ID", "DAY", "DY" ->
                Interval.DAY;
            case "HH24", "HH12", "HH", "AM", "PM" -> Interval.HOUR;
            case "MI" -> Interval.MINUTE;
            default -> 1;
        };
    }

    private static boolean isDial(TimePatternPart part) {
        return HANDS.contains(part.name()) && part.fills() && part.ordinal().isEmpty();
    }

    /** Formats a timestamp. As in PostgreSQL, an empty pattern gives NULL. */
    void format(TextCall call) {
        if (isEmpty) {
            call.giveNull();
            return;
        }
        long time = call.integer(0);
        if (stepMicros == 1 || parts.size() > MOST_REMEMBERED_PARTS) {
            byte[] text = format(reading(time, null)).getBytes(StandardCharsets.UTF_8);
            call.out().append(text, 0, text.length);
            return;
        }
        long step = Math.floorDiv(time, stepMicros);
        int slot = (int) step & (remembered.length - 1);
        Remembered known = remembered[slot];
        if (known == null || known.step() != step) {
            known = written(step, reading(time, null));
            remembered[slot] = known;
        }
        int seconds = (int) (Math.floorMod(time, Interval.DAY) / Interval.SECOND);
        for (int index = 0; index < dials.length; index++) {
            int hand = dials[index].hand();
            int shown = hand == 0 ? seconds / 3600 : hand == 1 ? seconds / 60 % 60 : seconds % 60;
            known.text()[known.places()[index]] = (byte) ('0' + shown / 10);
            known.text()[known.places()[index] + 1] = (byte) ('0' + shown % 10);
        }
        call.out().append(known.text(), 0, known.text().length);
    }

    private Remembered written(long step, Reading time) {
        ByteBuilder text = new ByteBuilder();
        int[] places = new int[dials.length];
        for (int part = 0, dial = 0; part < parts.size(); part++) {
            if (dial < dials.length && dials[dial].part() == part) {
                places[dial++] = text.size();
            }
            text.add(parts.get(part).apply(time));
        }
        return new Remembered(step, Arrays.copyOf(text.span().bytes(), text.size()), places);
    }

    @Nullable
    String format(long moment, Zone zone) {
        return format(reading(moment, zone));
    }

    /** The zone is null unless the time is a moment. */
    private static Reading reading(long time, @Nullable Zone zone) {
        long local = zone == null ? time : zone.toLocal(time);
        LocalDate day = LocalDate.ofEpochDay(Math.floorDiv(local, Interval.DAY));
        return new Reading(
                day.getYear(),
                day.getMonthValue(),
                day.getDayOfMonth(),
                Math.floorMod(local, Interval.DAY),
                day,
                zone,
                time);
    }

    String format(Interval interval) {
        return format(new Reading(
                interval.months() / 12, interval.months() % 12, interval.days(), interval.micros(), null, null, 0));
    }

    private String format(Reading time) {
        StringBuilder text = new StringBuilder(4 * parts.size());
        for (Function<Reading, String> part : parts) {
            text.append(part.apply(time));
        }
        return isEmpty ? null : text.toString();
    }

    private static Function<Reading, String> writer(TimePatternPart part) {
        if (part.kind() != TimePatternPart.Kind.FIELD) {
            return _ -> part.written();
        }
        String name = part.name();
        String dot = name.contains(".") ? "." : "";
        return switch (name) {
            case "FX" -> _ -> "";
            case "AM", "PM", "A.M.", "P.M." ->
                time -> part.inItsCase((time.hour() % 24 >= 12 ? "P" : "A") + dot + "M" + dot);
            case "AD", "BC", "A.D.", "B.C." ->
                time -> part.inItsCase(time.date().getYear() > 0 ? "A" + dot + "D" + dot : "B" + dot + "C" + dot);
            case "MONTH", "MON" ->
                names(part, Month.values(), day -> day.getMonth().ordinal());
            case "DAY", "DY" ->
                names(part, DayOfWeek.values(), day -> day.getDayOfWeek().ordinal());
            case "RM" -> time -> padded(part, ROMAN_MONTHS.get(calendar(time).getMonthValue() - 1), 4);
            case "TZ" -> time -> time.offsetMinutes() == 0 && time.zone() == null ? "" : abbreviation(part, time);
            case "TZH" ->
                time -> (time.offsetMinutes() < 0 ? "-" : "+") + digits(Math.abs(time.offsetMinutes()) / 60, 2);
            case "TZM" -> time -> digits(Math.abs(time.offsetMinutes()) % 60, 2);
            case "OF" -> time -> offset(time.offsetMinutes(), part.fills());
            case "Q" -> time -> time.month() == 0 ? "" : withSuffix(part, digits((time.month() - 1) / 3 + 1, 1));
            case "Y,YYY" ->
                time -> withSuffix(
                        part, time.ofEra(time.year()) / 1000 + "," + digits(time.ofEra(time.year()) % 1000, 3));
            case "MS" -> fraction(part, 3);
            case "US" -> fraction(part, 6);
            case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> fraction(part, name.charAt(2) - '0');
            default -> number(part);
        };
    }

    private static Function<Reading, String> names(
            TimePatternPart part, Enum<?>[] all, ToIntFunction<LocalDate> place) {
        boolean isShort = part.name().equals("MON") || part.name().equals("DY");
        String[] names = Stream.of(all)
                .map(each ->
                        isShort ? part.inItsCase(each.name().substring(0, 3)) : padded(part, each.name(), LONGEST_NAME))
                .toArray(String[]::new);
        return time -> names[place.applyAsInt(time.date())];
    }

    private static Function<Reading, String> number(TimePatternPart part) {
        String name = part.name();
        return switch (name) {
            case "HH24" -> signed(part, 2, Reading::hour, Reading::hour);
            case "HH12", "HH" -> signed(part, 2, time -> time.hour() % 12 == 0 ? 12 : time.hour() % 12, Reading::hour);
            case "MI" -> signed(part, 2, time -> time.micros() / Interval.MINUTE % 60);
            case "SS" -> signed(part, 2, time -> time.micros() / Interval.SECOND % 60);
            case "SSSS", "SSSSS" -> plain(part, 1, time -> time.micros() / Interval.SECOND);
            case "MM" -> signed(part, 2, Reading::month);
            case "DD" -> plain(part, 2, Reading::dayOfMonth);
            case "DDD" -> plain(part, 3, Reading::dayOfYear);
            case "WW" -> plain(part, 2, time -> (time.dayOfYear() - 1) / 7 + 1);
            case "W" -> plain(part, 1, time -> (time.dayOfMonth() - 1) / 7 + 1);
            case "D" -> plain(part, 1, time -> time.date().getDayOfWeek().getValue() % 7 + 1);
            case "ID" -> plain(part, 1, time -> time.date().getDayOfWeek().getValue());
            case "IW" -> plain(part, 2, time -> calendar(time).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
            case "IDDD" ->
                plain(
                        part,
                        3,
                        time -> (calendar(time).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR) - 1) * 7L
                                + time.date().getDayOfWeek().getValue());
            case "J" -> plain(part, 1, time -> calendar(time).toEpochDay() + JULIAN_EPOCH);
            case "CC" ->
                signed(
                        part,
                        2,
                        time -> time.day() == null
                                ? time.year() / 100
                                : time.year() > 0 ? (time.year() - 1) / 100 + 1 : time.year() / 100 - 1);
            default -> {
                ToLongFunction<Reading> year = name.startsWith("I")
                        ? time -> time.ofEra(calendar(time).get(IsoFields.WEEK_BASED_YEAR))
                        : time -> time.ofEra(time.year());
                long modulus = name.length() == 4 ? Long.MAX_VALUE : Exact.powerOfTen(name.length());
                yield signed(
                        part,
                        name.length(),
                        time -> year.applyAsLong(time) % modulus,
                        name.length() == 1 ? _ -> 0 : year);
            }
        };
    }

    /** PostgreSQL takes an interval for a date here, which means nothing. */
    private static LocalDate calendar(Reading time) {
        if (time.day() == null) {
            throw SqlException.notSupported("An ISO week or year, a Julian day or a Roman month of an interval");
        }
        return time.date();
    }

    private static Function<Reading, String> plain(TimePatternPart part, int width, ToLongFunction<Reading> value) {
        return signed(part, width, value, _ -> 0);
    }

    private static Function<Reading, String> signed(TimePatternPart part, int width, ToLongFunction<Reading> value) {
        return signed(part, width, value, value);
    }

    /** @param sign if this is negative, there is room for a minus as well as the width */
    private static Function<Reading, String> signed(
            TimePatternPart part, int width, ToLongFunction<Reading> value, ToLongFunction<Reading> sign) {
        return time -> withSuffix(
                part,
                digits(value.applyAsLong(time), !part.fills() ? 0 : sign.applyAsLong(time) < 0 ? width + 1 : width));
    }

    private static Function<Reading, String> fraction(TimePatternPart part, int width) {
        return time -> withSuffix(part, digits(time.micros() % Interval.SECOND / Exact.powerOfTen(6 - width), width));
    }

    private static String abbreviation(TimePatternPart part, Reading time) {
        String written = Objects.requireNonNull(time.zone()).abbreviationAt(time.moment());
        return part.written().equals("tz") ? written.toLowerCase(Locale.ROOT) : written;
    }

    private static String offset(long minutes, boolean fills) {
        return (minutes < 0 ? "-" : "+")
                + digits(Math.abs(minutes) / 60, fills ? 2 : 0)
                + (minutes % 60 == 0 ? "" : ":" + digits(Math.abs(minutes) % 60, 2));
    }

    private static String withSuffix(TimePatternPart part, String digits) {
        if (part.ordinal().isEmpty()) {
            return digits;
        }
        String suffix = TimePatternPart.ordinalSuffix(digits);
        return digits + (part.ordinal().equals("th") ? suffix.toLowerCase(Locale.ROOT) : suffix);
    }

    /** A minus counts towards the width. */
    private static String digits(long value, int width) {
        if (width == 2 && value >= 0 && value < TWO_DIGITS.length) {
            return TWO_DIGITS[(int) value];
        }
        String text = Long.toString(Math.abs(value));
        if (value >= 0 && text.length() >= width) {
            return text;
        }
        return (value < 0 ? "-" : "") + "0".repeat(Math.max(0, width - text.length() - (value < 0 ? 1 : 0))) + text;
    }

    private static String padded(TimePatternPart part, String capitals, int width) {
        return part.inItsCase(capitals) + (part.fills() ? " ".repeat(width - capitals.length()) : "");
    }
}
