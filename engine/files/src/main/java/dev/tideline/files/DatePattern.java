package dev.tideline.files;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.format.TextStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value of {@code --date-format}, in the words of SQL's {@code to_date}. Unlike there, a text must match it exactly. */
public final class DatePattern {
    private static final Pattern PART = Pattern.compile("YYYY|YY|MONTH|MON|MM|DD|[^A-Z]+|[A-Z]+");
    private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
    private static final Pattern TWELVE_HOURS = Pattern.compile("(?i) +(0?[1-9]|1[0-2])(:[\\d:.]+)\\h*([AP])M(.*)");
    private static final int FIRST_TWO_DIGIT_YEAR = 1970;

    private final String pattern;
    private final DateTimeFormatter formatter;

    public DatePattern(String written) {
        pattern = written.toUpperCase(Locale.ROOT);
        // Without separators, only the count of digits tells where a field ends.
        int leastDigits = pattern.matches(".*(YM|MD|DM|MY|DY|YD).*") ? 2 : 1;
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
        for (Matcher part = PART.matcher(pattern); part.find(); ) {
            switch (part.group()) {
                case "YYYY" -> builder.appendValue(ChronoField.YEAR, 4);
                case "YY" -> builder.appendValueReduced(ChronoField.YEAR, 2, 2, FIRST_TWO_DIGIT_YEAR);
                case "MONTH" -> builder.appendText(ChronoField.MONTH_OF_YEAR, TextStyle.FULL);
                case "MON" -> builder.appendText(ChronoField.MONTH_OF_YEAR, TextStyle.SHORT);
                case "MM" -> builder.appendValue(ChronoField.MONTH_OF_YEAR, leastDigits, 2, SignStyle.NOT_NEGATIVE);
                case "DD" -> builder.appendValue(ChronoField.DAY_OF_MONTH, leastDigits, 2, SignStyle.NOT_NEGATIVE);
                case String other when other.matches("[A-Z]+") -> throw badPattern();
                case String separator -> builder.appendLiteral(separator);
            }
        }
        if (!pattern.contains("YY") || !pattern.contains("M") || !pattern.contains("DD")) {
            throw badPattern();
        }
        formatter = builder.toFormatter(Locale.ENGLISH).withResolverStyle(ResolverStyle.STRICT);
    }

    /** Rewrites a date, and any time of day after it, in the ISO form. */
    public String toIso(String text) {
        if (!pattern.startsWith("YYYY-") && ISO_DATE.matcher(text).lookingAt()) {
            return text;
        }
        try {
            ParsePosition end = new ParsePosition(0);
            LocalDate date = LocalDate.from(formatter.parse(text, end));
            String time = text.substring(end.getIndex());
            if (!time.isEmpty() && time.charAt(0) != ' ' && time.charAt(0) != 'T') {
                throw new DateTimeException("no time of day follows the date");
            }
            return date + in24Hours(time);
        } catch (DateTimeException e) {
            throw new SqlException(
                    SqlState.INVALID_DATETIME, "\"%s\" does not fit --date-format %s".formatted(text, pattern), e);
        }
    }

    private static String in24Hours(String time) {
        Matcher parts = TWELVE_HOURS.matcher(time);
        if (!parts.matches()) {
            return time;
        }
        int hour = Integer.parseInt(parts.group(1)) % 12 + (parts.group(3).equalsIgnoreCase("P") ? 12 : 0);
        return " " + hour + parts.group(2) + parts.group(4);
    }

    private static IllegalArgumentException badPattern() {
        return new IllegalArgumentException(
                "--date-format takes a year (YYYY or YY), a month (MM, MON or MONTH) and a day"
                        + " (DD), such as DD.MM.YYYY. Leave out the time of day, which is read without a pattern.");
    }
}
