package dev.tideline.columns;

import static dev.tideline.columns.Interval.DAY;
import static dev.tideline.columns.Interval.HOUR;
import static dev.tideline.columns.Interval.MINUTE;
import static dev.tideline.columns.Interval.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads one interval: amounts with units, and perhaps a clock. A part takes all the digits that it meets, and no unit may
 * be given twice, so nothing that is left over can pass for another part. Fractions are doubles, as in PostgreSQL, since
 * that decides which way half a microsecond goes.
 */
final class IntervalParser {
    private static final String CLOCK =
            "(?<first>\\d++):(?<second>\\d++)(?::(?<third>\\d++))?(?<tail>\\.\\d++)?(?![:.+-])";

    /** Only the shortest units may touch the next part, as in 1h30m. */
    private static final String AMOUNT =
            "(?<whole>\\d++)(?<fraction>\\.\\d++)?\\s*+(?<unit>(?:[ydhms]|mon)(?=[\\d+])|[a-z]++(?!\\S)|$)";

    private static final Pattern PART = Pattern.compile("\\s*+(?<sign>[+-]?)(?:" + CLOCK + "|" + AMOUNT + ")\\s*+");
    /** ISO 8601, as in P1DT2H. Each group's name is its unit. */
    private static final Pattern ISO = Pattern.compile(
            "P(?=.)(?:(?<year>#)Y)?(?:(?<month>#)M)?(?:(?<week>#)W)?(?:(?<day>#)D)?(?:T(?=.)(?:(?<hour>#)H)?(?:(?<minute>#)M)?(?:(?<second>#)S)?)?"
                    .replace("#", "-?\\d{1,9}+(?:\\.\\d{1,6}+)?"));

    private static final List<String> CLOCK_UNITS = List.of("hour", "minute", "second", "millisecond", "microsecond");

    private final String text;
    private final Set<String> given = new HashSet<>();
    private boolean afterClock;
    private long months;
    private long days;
    private long micros;

    IntervalParser(String text) {
        this.text = text;
    }

    Interval parse() {
        Matcher iso = ISO.matcher(text);
        if (iso.matches()) {
            return new IntervalParser(Stream.of("year", "month", "week", "day", "hour", "minute", "second")
                            .filter(unit -> iso.group(unit) != null)
                            .map(unit -> iso.group(unit) + " " + unit)
                            .collect(Collectors.joining(" ")))
                    .parse();
        }
        String lower = text.toLowerCase(Locale.ROOT);
        boolean ago = lower.endsWith(" ago");
        Matcher part = PART.matcher(ago ? lower.substring(0, lower.length() - " ago".length()) : lower);
        try {
            do {
                if (!part.lookingAt()) {
                    throw text.chars().anyMatch(Character::isDigit) ? unsupported() : invalid();
                }
                if (ago && "".equals(part.group("unit"))) {
                    throw invalid();
                }
                int sign = part.group("sign").equals("-") != ago ? -1 : 1;
                if (part.group("first") != null) {
                    addClock(part, sign);
                } else {
                    addAmount(part, sign);
                }
            } while (part.region(part.end(), part.regionEnd()).regionStart() < part.regionEnd());
            return new Interval(Math.toIntExact(months), Math.toIntExact(days), micros);
        } catch (ArithmeticException | NumberFormatException _) {
            throw outOfRange();
        }
    }

    private void addClock(Matcher part, int sign) {
        CLOCK_UNITS.forEach(this::claim);
        afterClock = true;
        long first = Long.parseLong(part.group("first"));
        long second = Long.parseLong(part.group("second"));
        long third = part.group("third") == null ? 0 : Long.parseLong(part.group("third"));
        // Two numbers are hours and minutes, but with a fraction they are minutes and seconds.
        boolean lacksHours = part.group("third") == null && part.group("tail") != null;
        long minutes = lacksHours ? first : second;
        long seconds = lacksHours ? second : third;
        if (minutes > 59 || seconds > 60) {
            throw outOfRange();
        }
        long withinHour = minutes * MINUTE + seconds * SECOND + (long) Math.rint(fraction(part, "tail") * SECOND);
        micros = plus(plus(micros, sign * withinHour, 1), lacksHours ? 0 : sign * first, HOUR);
    }

    private void addAmount(Matcher part, int sign) {
        long whole = sign * Long.parseLong(part.group("whole"));
        double fraction = sign * fraction(part, "fraction");
        String unit = part.group("unit").isEmpty() ? "second" : Units.canonical(part.group("unit"));
        claim(unit);
        if (unit.equals("second") && fraction != 0) {
            claim("millisecond");
            claim("microsecond");
        }
        switch (unit) {
            case "microsecond" -> addMicros(whole, fraction, 1);
            case "millisecond" -> addMicros(whole, fraction, 1000);
            case "second" -> addMicros(whole, fraction, SECOND);
            case "minute" -> addMicros(whole, fraction, MINUTE);
            case "hour" -> addMicros(whole, fraction, HOUR);
            case "day" -> addDays(whole, fraction, 1);
            case "week" -> addDays(whole, fraction, 7);
            case "month" -> {
                addMonths(whole, 0, 1);
                addDays(0, fraction, 30);
            }
            case "year" -> addMonths(whole, fraction, 12);
            case "decade" -> addMonths(whole, fraction, 120);
            case "century" -> addMonths(whole, fraction, 1200);
            default -> throw invalid();
        }
    }

    private void addMonths(long whole, double fraction, long unit) {
        months = plus(months + (long) Math.rint(fraction * unit), whole, unit);
    }

    private void addDays(long whole, double fraction, long unit) {
        double rest = fraction * unit;
        if (afterClock && rest % 1 != 0) {
            // PostgreSQL lets the clock replace this fraction, which nobody can have meant.
            throw unsupported();
        }
        days = plus(days + (long) rest, whole, unit);
        addMicros(0, rest % 1, DAY);
    }

    private void addMicros(long whole, double fraction, long unit) {
        double rest = fraction * unit;
        long rounded = (long) rest + (Math.abs(rest % 1) > 0.5 ? (long) Math.signum(rest) : 0);
        micros = plus(plus(micros, rounded, 1), whole, unit);
    }

    private static long plus(long total, long count, long unit) {
        return Math.addExact(total, Math.multiplyExact(count, unit));
    }

    private static double fraction(Matcher part, String group) {
        return part.group(group) == null ? 0 : Double.parseDouble(part.group(group));
    }

    private void claim(String unit) {
        if (!given.add(unit)) {
            throw invalid();
        }
    }

    private SqlException invalid() {
        return Utf8.invalid(SqlState.INVALID_DATETIME, "interval", text);
    }

    private SqlException unsupported() {
        return SqlException.notSupported("The interval form '" + text + "'");
    }

    private SqlException outOfRange() {
        return new SqlException(SqlState.INTERVAL_OVERFLOW, "interval field value out of range: \"" + text + "\"");
    }
}
