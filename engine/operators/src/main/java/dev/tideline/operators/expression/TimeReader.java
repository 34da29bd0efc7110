package dev.tideline.operators.expression;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.operators.expression.TimeFields.Field;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads a text by a pattern of to_date or to_timestamp. As in PostgreSQL, unless the pattern has FX, spaces are skipped
 * and any separator stands for any other. The text may end before the pattern, or go on after it.
 */
final class TimeReader {
    private static final Pattern NOT_DIGITS = Pattern.compile("[ABP].*|DAY|DY|MON.*|RM|FX|OF|TZ|TZH");
    private static final Pattern ISO = Pattern.compile("I.*");
    private static final Pattern GREGORIAN = Pattern.compile("D|DD|DDD|MM|MON|MONTH|RM|W|WW|Y.*");
    private static final List<String> MONTHS =
            Stream.of(Month.values()).map(Month::name).toList();
    private static final List<String> DAYS =
            Stream.of(DayOfWeek.values()).map(DayOfWeek::name).toList();

    /** @param isOpen whether its digits go on as far as they do, since no others follow at once */
    private record Step(TimePatternPart part, String name, boolean isOpen, boolean isIso, boolean isGregorian) {}

    private final String written;
    private final List<Step> steps = new ArrayList<>();

    TimeReader(String pattern) {
        written = pattern;
        List<TimePatternPart> parts = TimePatternPart.split(pattern);
        if (parts.stream()
                        .filter(part -> part.kind() == TimePatternPart.Kind.FIELD
                                && part.name().matches("D|ID|DY|DAY"))
                        .count()
                > 1) {
            throw SqlException.notSupported("Reading the day of the week twice");
        }
        for (int index = 0; index < parts.size(); index++) {
            TimePatternPart part = parts.get(index);
            boolean digitsFollow = index + 1 < parts.size() && startsWithDigit(parts.get(index + 1));
            String name = part.name();
            steps.add(new Step(
                    part,
                    name,
                    !part.fills() || !part.ordinal().isEmpty() || !digitsFollow,
                    ISO.matcher(name).matches(),
                    GREGORIAN.matcher(name).matches()));
        }
    }

    private static boolean startsWithDigit(TimePatternPart part) {
        return part.kind() == TimePatternPart.Kind.FIELD
                ? !NOT_DIGITS.matcher(part.name()).matches()
                : part.written().matches("[0-9]");
    }

    TimeFields read(String text) {
        return new Reading(text).read();
    }

    private final class Reading {
        private final String text;
        private final TimeFields fields = new TimeFields();
        private int at;
        private boolean isExact;
        /** Spaces that the pattern did not ask for. Each may stand for a character of its text. */
        private int spare;

        Reading(String text) {
            this.text = text;
        }

        TimeFields read() {
            for (int index = 0; index < steps.size() && at < text.length(); index++) {
                Step step = steps.get(index);
                boolean isField = step.part().kind() == TimePatternPart.Kind.FIELD;
                isExact |= isField && step.name().equals("FX");
                spare += !isExact && (isField || index == 0) ? skipSpaces() : 0;
                if (isField) {
                    fields.useCalendar(step.isIso(), step.isGregorian());
                    readField(step);
                    spare = isExact ? 0 : skipSpaces();
                } else if (isExact
                        || (step.part().kind() == TimePatternPart.Kind.TEXT
                                ? spare <= 0
                                : at < text.length() && TimePatternPart.isSeparator(text.charAt(at)))) {
                    skipCharacter();
                } else {
                    spare--;
                }
            }
            return fields;
        }

        private void readField(Step step) {
            String name = step.name();
            switch (name) {
                case "FX" -> {}
                case "AM", "PM" -> fields.setAfternoon(word(List.of("AM", "PM"), 2));
                case "A.M.", "P.M." -> fields.setAfternoon(word(List.of("A.M.", "P.M."), 4));
                case "AD", "BC" -> fields.set(Field.BEFORE_CHRIST, word(List.of("AD", "BC"), 2));
                case "A.D.", "B.C." -> fields.set(Field.BEFORE_CHRIST, word(List.of("A.D.", "B.C."), 4));
                case "MONTH", "MON" ->
                    fields.set(Field.MONTH, word(MONTHS, name.equals("MON") ? 3 : Integer.MAX_VALUE) + 1);
                case "DAY", "DY" ->
                    fields.set(Field.WEEKDAY, word(DAYS, name.equals("DY") ? 3 : Integer.MAX_VALUE) + 1);
                case "RM" -> fields.set(Field.MONTH, word(TimePattern.ROMAN_MONTHS, Integer.MAX_VALUE) + 1);
                case "TZ", "OF" -> throw SqlException.notSupported("Reading the field " + name + " (use TZH and TZM)");
                case "TZH" -> readZoneHours(step);
                default -> {
                    readNumber(step);
                    for (int letter = 0; letter < step.part().ordinal().length(); letter++) {
                        skipCharacter();
                    }
                }
            }
        }

        private void readNumber(Step step) {
            String name = step.name();
            int start = at;
            switch (name) {
                case "HH", "HH12" -> fields.setHourOfTwelve(number(step, 2));
                case "HH24" -> fields.set(Field.HOUR, number(step, 2));
                case "MI" -> fields.set(Field.MINUTE, number(step, 2));
                case "SS" -> fields.set(Field.SECOND, number(step, 2));
                case "SSSS", "SSSSS" -> fields.set(Field.SECOND_OF_DAY, number(step, name.length()));
                case "MS" ->
                    fields.set(Field.MILLIS, number(step, 3) * Exact.powerOfTen(Math.max(0, 3 - (at - start))));
                case "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
                    int digits = name.equals("US") ? 6 : name.charAt(2) - '0';
                    fields.setMicros(number(step, digits) * Exact.powerOfTen(Math.max(0, 6 - (at - start))), digits);
                }
                case "TZM" -> fields.setZone(0, Field.ZONE_MINUTES, number(step, 2));
                case "MM" -> fields.set(Field.MONTH, number(step, 2));
                case "DD" -> fields.set(Field.DAY, number(step, 2));
                case "DDD", "IDDD" -> fields.set(Field.DAY_OF_YEAR, number(step, 3));
                case "ID" -> fields.set(Field.WEEKDAY, Math.min(number(step, 1), 7));
                case "D", "Q" -> number(step, 1);
                case "WW", "IW" -> fields.set(Field.WEEK, number(step, 2));
                case "W" -> fields.set(Field.WEEK_OF_MONTH, number(step, 1));
                case "J" -> fields.set(Field.JULIAN_DAY, number(step, 1));
                case "CC" -> fields.set(Field.CENTURY, number(step, 2));
                case "Y,YYY" -> throw SqlException.notSupported("Reading the field Y,YYY");
                default -> {
                    long year = number(step, name.length());
                    fields.setYear(year, name.length() < 4 && at - start < 4 ? nearest2020(year) : year, name.length());
                }
            }
        }

        /** A minus may have been taken for a separator. */
        private void readZoneHours(Step step) {
            boolean hasSign = at < text.length() && "+- ".indexOf(text.charAt(at)) >= 0;
            boolean isWest = hasSign ? text.charAt(at++) == '-' : spare > 0 && text.charAt(at - 1) == '-';
            fields.setZone(isWest ? -1 : 1, Field.ZONE_HOURS, number(step, 2));
        }

        private long number(Step step, int width) {
            skipSpaces();
            int start = at;
            int limit = step.isOpen() ? text.length() : start + width;
            if (limit > text.length()) {
                throw misfit();
            }
            int first = at < limit && (text.charAt(at) == '-' || text.charAt(at) == '+') ? at + 1 : at;
            for (at = first; at < limit && text.charAt(at) >= '0' && text.charAt(at) <= '9'; ) {
                at++;
            }
            if (at == first || (!step.isOpen() && at < limit)) {
                throw misfit();
            }
            try {
                return Integer.parseInt(text, start, at, 10);
            } catch (NumberFormatException _) {
                throw Exact.outOfRange(Type.TIMESTAMP);
            }
        }

        /** Which of the words comes next, in any case. The longest counts. Only so many letters of each do. */
        private int word(List<String> words, int letters) {
            int found = -1;
            int longest = 0;
            for (int index = 0; index < words.size(); index++) {
                int length = Math.min(letters, words.get(index).length());
                if (length > longest && text.regionMatches(true, at, words.get(index), 0, length)) {
                    found = index;
                    longest = length;
                }
            }
            if (found < 0) {
                throw misfit();
            }
            at += longest;
            return found;
        }

        private void skipCharacter() {
            at = at < text.length() ? text.offsetByCodePoints(at, 1) : at;
        }

        private int skipSpaces() {
            int start = at;
            while (at < text.length() && TimePatternPart.isSpace(text.charAt(at))) {
                at++;
            }
            return at - start;
        }

        private SqlException misfit() {
            return new SqlException(
                    SqlState.INVALID_DATETIME, "\"%s\" does not fit the pattern \"%s\"".formatted(text, written));
        }
    }

    private static long nearest2020(long year) {
        return year + (year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : year < 1000 ? 1000 : 0);
    }
}
