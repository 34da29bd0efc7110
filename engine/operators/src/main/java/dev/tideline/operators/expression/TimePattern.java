package dev.tideline.operators.expression;

import dev.tideline.columns.SqlException;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The common parts of to_char's patterns for times. */
final class TimePattern {
    private static final Pattern PART = Pattern.compile(
            "(?i:YYYY|IYYY|YY|MM|DDD|DD|HH24|HH12|HH|MI|SS(?!SS)|MS|US|IW|Q)|Month|Mon|Day|Dy|AM|PM|\"[^\"\\\\]*\"|[^A-Za-z\"\\\\]");

    private final DateTimeFormatter formatter;

    TimePattern(String pattern) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder();
        Matcher part = PART.matcher(pattern);
        for (int at = 0; at < pattern.length(); at = part.end()) {
            if (!part.region(at, pattern.length()).lookingAt()) {
                throw SqlException.notSupported("The to_char pattern \"" + pattern.substring(at) + "\"");
            }
            append(builder, part.group());
        }
        formatter = builder.toFormatter(Locale.ENGLISH);
    }

    private static void append(DateTimeFormatterBuilder builder, String part) {
        switch (part.toUpperCase(Locale.ROOT)) {
            case "YYYY" -> builder.appendValue(ChronoField.YEAR_OF_ERA, 4, 9, SignStyle.NEVER);
            case "IYYY" -> builder.appendValue(IsoFields.WEEK_BASED_YEAR, 4, 9, SignStyle.NEVER);
            case "YY" -> builder.appendPattern("yy");
            case "Q" -> builder.appendPattern("Q");
            case "MM" -> builder.appendPattern("MM");
            case "MON" -> builder.appendPattern("MMM");
            case "MONTH" -> builder.appendText(ChronoField.MONTH_OF_YEAR, padded(Month.values()));
            case "IW" -> builder.appendValue(IsoFields.WEEK_OF_WEEK_BASED_YEAR, 2);
            case "DDD" -> builder.appendPattern("DDD");
            case "DD" -> builder.appendPattern("dd");
            case "DY" -> builder.appendPattern("EEE");
            case "DAY" -> builder.appendText(ChronoField.DAY_OF_WEEK, padded(DayOfWeek.values()));
            case "HH24" -> builder.appendPattern("HH");
            case "HH12", "HH" -> builder.appendPattern("hh");
            case "AM", "PM" -> builder.appendPattern("a");
            case "MI" -> builder.appendPattern("mm");
            case "SS" -> builder.appendPattern("ss");
            case "MS" -> builder.appendPattern("SSS");
            case "US" -> builder.appendPattern("SSSSSS");
            default -> builder.appendLiteral(part.replace("\"", ""));
        }
    }

    /** Full names take nine characters. */
    private static Map<Long, String> padded(Enum<?>[] names) {
        return Arrays.stream(names)
                .collect(Collectors.toMap(
                        name -> name.ordinal() + 1L, name -> "%-9s".formatted(TextFunctions.capitalize(name.name()))));
    }

    String format(long micros) {
        return formatter.format(
                LocalDateTime.ofEpochSecond(0, 0, ZoneOffset.UTC).plus(micros, ChronoUnit.MICROS));
    }
}
