package dev.tideline.operators.expression;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.function.TextFunctions;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The common parts of to_char's patterns for times. */
final class TimePattern {
    private static final int MOST_CHARACTERS = 20_000;

    /** To PostgreSQL, these are other fields if their case is mixed. */
    private static final String NUMBERS = "YYYY|IYYY|YY|MM|DDD|DD|HH24|HH12|HH|MI|SS(?!SS)|MS|US|IW|Q";

    private static final Pattern PART = Pattern.compile(NUMBERS + "|" + NUMBERS.toLowerCase(Locale.ROOT)
            + "|Month|Mon|Day|Dy|AM|PM|\"[^\"\\\\]*\"|[^A-Za-z\"\\\\]+");

    private final List<Function<LocalDateTime, String>> parts = new ArrayList<>();

    TimePattern(String pattern) {
        checkLength(pattern);
        Matcher part = PART.matcher(pattern);
        for (int at = 0; at < pattern.length(); at = part.end()) {
            if (!part.region(at, pattern.length()).lookingAt()) {
                throw SqlException.notSupported("The to_char pattern \"" + pattern.substring(at) + "\"");
            }
            parts.add(writer(part.group()));
        }
    }

    /** Patterns are compiled on every worker, where nothing is charged for it. */
    static void checkLength(String pattern) {
        Cancellation.check();
        if (pattern.length() > MOST_CHARACTERS) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "A pattern for times may have at most %,d characters.".formatted(MOST_CHARACTERS));
        }
    }

    private static Function<LocalDateTime, String> writer(String part) {
        return switch (part.toUpperCase(Locale.ROOT)) {
            case "YYYY" -> time -> digits(ofEra(time.getYear()), 4);
            case "IYYY" -> time -> digits(ofEra(time.get(IsoFields.WEEK_BASED_YEAR)), 4);
            case "YY" -> time -> digits(ofEra(time.getYear()) % 100, 2);
            case "Q" -> time -> digits(time.get(IsoFields.QUARTER_OF_YEAR), 1);
            case "MM" -> time -> digits(time.getMonthValue(), 2);
            case "MON" -> time -> name(time.getMonth(), 3);
            case "MONTH" -> time -> name(time.getMonth(), 9);
            case "IW" -> time -> digits(time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2);
            case "DDD" -> time -> digits(time.getDayOfYear(), 3);
            case "DD" -> time -> digits(time.getDayOfMonth(), 2);
            case "DY" -> time -> name(time.getDayOfWeek(), 3);
            case "DAY" -> time -> name(time.getDayOfWeek(), 9);
            case "HH24" -> time -> digits(time.getHour(), 2);
            case "HH12", "HH" -> time -> digits((time.getHour() + 11) % 12 + 1, 2);
            case "AM", "PM" -> time -> time.getHour() < 12 ? "AM" : "PM";
            case "MI" -> time -> digits(time.getMinute(), 2);
            case "SS" -> time -> digits(time.getSecond(), 2);
            case "MS" -> time -> digits(time.getNano() / 1_000_000, 3);
            case "US" -> time -> digits(time.getNano() / 1000, 6);
            default -> {
                String text = part.replace("\"", "");
                yield _ -> text;
            }
        };
    }

    /** The year before 1 is 1 BC. */
    private static int ofEra(int year) {
        return year > 0 ? year : 1 - year;
    }

    private static String digits(int value, int least) {
        String text = Integer.toString(value);
        return text.length() < least ? "0".repeat(least - text.length()) + text : text;
    }

    private static String name(Enum<?> constant, int width) {
        return (TextFunctions.capitalize(constant.name()) + " ".repeat(width)).substring(0, width);
    }

    /** As in PostgreSQL, an empty pattern gives NULL. */
    String format(long micros) {
        LocalDateTime time = LocalDateTime.ofEpochSecond(0, 0, ZoneOffset.UTC).plus(micros, ChronoUnit.MICROS);
        StringBuilder text = new StringBuilder();
        parts.forEach(part -> text.append(part.apply(time)));
        return parts.isEmpty() ? null : text.toString();
    }
}
