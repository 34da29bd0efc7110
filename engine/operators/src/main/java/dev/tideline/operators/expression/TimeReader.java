package dev.tideline.operators.expression;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The common patterns of to_date and to_timestamp. PostgreSQL guesses at text that does not fit its pattern; this refuses it. */
final class TimeReader {
    private static final List<String> FIELDS = List.of("YYYY", "MM", "DD", "HH24", "MI", "SS", "MON");
    private static final List<String> MONTHS = List.of("JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC".split(" "));
    private static final Pattern PART = Pattern.compile(
            "YYYY|yyyy|MM|mm|DD(?!D)|dd(?!d)|HH24|hh24|MI|mi|SS(?!SS)|ss(?!ss)|(MON|[Mm]on)(?!TH|th)|[-/.,: ]|\"T\"");

    private final String written;
    private final List<String> fields = new ArrayList<>();
    private final Pattern shape;

    TimeReader(String pattern) {
        TimePattern.checkLength(pattern);
        written = pattern;
        // Without the anchor, Java prepares a search for the leading marks, in time that is the square of their number.
        StringBuilder regex = new StringBuilder("^");
        Matcher part = PART.matcher(pattern);
        for (int at = 0; at < pattern.length(); at = part.end()) {
            String field =
                    part.region(at, pattern.length()).lookingAt() ? part.group().toUpperCase(Locale.ROOT) : null;
            boolean secondMonth =
                    "MM".equals(field) && fields.contains("MON") || "MON".equals(field) && fields.contains("MM");
            if (field == null || fields.contains(field) || secondMonth) {
                throw SqlException.notSupported("The pattern \"" + pattern.substring(at) + "\" for reading a time");
            }
            if (FIELDS.contains(field)) {
                fields.add(field);
            }
            regex.append(
                    switch (field) {
                        case "YYYY" -> "(\\d{4})";
                        case "MON" -> "(?i:(" + String.join("|", MONTHS) + "))";
                        default -> FIELDS.contains(field) ? "(\\d{1,2}+)" : Pattern.quote(field.replace("\"", ""));
                    });
        }
        shape = Pattern.compile(regex.toString());
    }

    long read(String text) {
        Matcher match = shape.matcher(text);
        if (!match.matches()) {
            throw new SqlException(
                    SqlState.INVALID_DATETIME, "\"%s\" does not fit the pattern \"%s\"".formatted(text, written));
        }
        long month = fields.contains("MON")
                ? MONTHS.indexOf(match.group(fields.indexOf("MON") + 1).toUpperCase(Locale.ROOT)) + 1
                : field(match, "MM", 1, 12);
        return TimeFunctions.makeDate(field(match, "YYYY", -1, 9999), month, field(match, "DD", 1, 31)) * Interval.DAY
                + field(match, "HH24", 0, 23) * Interval.HOUR
                + field(match, "MI", 0, 59) * Interval.MINUTE
                + field(match, "SS", 0, 59) * Interval.SECOND;
    }

    private long field(Matcher match, String name, long ifAbsent, long greatest) {
        long value = fields.contains(name) ? Long.parseLong(match.group(fields.indexOf(name) + 1)) : ifAbsent;
        if (value > greatest) {
            throw Exact.outOfRange(Type.TIMESTAMP);
        }
        return value;
    }
}
