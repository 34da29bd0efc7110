package dev.tideline.columns.text;

import static dev.tideline.columns.Interval.DAY;
import static dev.tideline.columns.Interval.HOUR;
import static dev.tideline.columns.Interval.MINUTE;
import static dev.tideline.columns.Interval.SECOND;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Intervals in PostgreSQL's own style, such as {@code 1 year 2 mons -3 days +04:05:06}. */
public final class IntervalText {
    private static final Pattern PART = Pattern.compile(
            "\\s*([+-]?)(?:(\\d{1,10}):([0-5]?\\d)(?::([0-5]?\\d(?:\\.\\d{1,6})?))?|(\\d{1,19}(?:\\.\\d{1,9})?)\\s*([a-z]+|$))\\s*");

    private BigDecimal months = BigDecimal.ZERO;
    private BigDecimal days = BigDecimal.ZERO;
    private BigDecimal micros = BigDecimal.ZERO;

    private IntervalText() {}

    public static Interval parse(String text) {
        String lower = text.toLowerCase(Locale.ROOT);
        boolean ago = lower.endsWith(" ago");
        IntervalText sum = new IntervalText();
        Matcher part = PART.matcher(ago ? lower.substring(0, lower.length() - " ago".length()) : lower);
        do {
            if (!part.lookingAt()) {
                throw text.chars().anyMatch(Character::isDigit)
                        ? SqlException.notSupported("The interval form '" + text + "'")
                        : Utf8.invalid(SqlState.INVALID_DATETIME, "interval", text);
            }
            sum.add(part, BigDecimal.valueOf(part.group(1).equals("-") != ago ? -1 : 1));
        } while (part.region(part.end(), part.regionEnd()).regionStart() < part.regionEnd());
        try {
            return new Interval(sum.months.intValueExact(), sum.days.intValueExact(), sum.micros.longValueExact());
        } catch (ArithmeticException _) {
            throw new SqlException(SqlState.INTERVAL_OVERFLOW, "interval field value out of range: \"" + text + "\"");
        }
    }

    private void add(Matcher part, BigDecimal sign) {
        if (part.group(2) != null) {
            long minutes = Long.parseLong(part.group(2)) * 60 + Long.parseLong(part.group(3));
            BigDecimal seconds = new BigDecimal(Objects.requireNonNullElse(part.group(4), "0"));
            addMicros(seconds.add(BigDecimal.valueOf(minutes * 60)).multiply(sign), SECOND);
            return;
        }
        BigDecimal amount = new BigDecimal(part.group(5)).multiply(sign);
        switch (part.group(6).isEmpty() ? "second" : Units.canonical(part.group(6))) {
            case "microsecond" -> addMicros(amount, 1);
            case "millisecond" -> addMicros(amount, 1000);
            case "second" -> addMicros(amount, SECOND);
            case "minute" -> addMicros(amount, MINUTE);
            case "hour" -> addMicros(amount, HOUR);
            case "day" -> addDays(amount, 1);
            case "week" -> addDays(amount, 7);
            case "month" -> {
                months = months.add(amount.setScale(0, RoundingMode.DOWN));
                addDays(amount.remainder(BigDecimal.ONE), 30);
            }
            case "year" -> months = months.add(rounded(amount, 12));
            case "decade" -> months = months.add(rounded(amount, 120));
            case "century" -> months = months.add(rounded(amount, 1200));
            default -> throw Utf8.invalid(SqlState.INVALID_DATETIME, "interval", part.group());
        }
    }

    private void addDays(BigDecimal amount, long unit) {
        BigDecimal exact = amount.multiply(BigDecimal.valueOf(unit));
        days = days.add(exact.setScale(0, RoundingMode.DOWN));
        addMicros(exact.remainder(BigDecimal.ONE), DAY);
    }

    private void addMicros(BigDecimal amount, long unit) {
        micros = micros.add(rounded(amount, unit));
    }

    private static BigDecimal rounded(BigDecimal amount, long unit) {
        return amount.multiply(BigDecimal.valueOf(unit)).setScale(0, RoundingMode.HALF_EVEN);
    }

    /** A positive part shows its sign if it follows a negative one. */
    public static String format(Interval interval) {
        int[] counts = {interval.months() / 12, interval.months() % 12, interval.days()};
        String[] units = {" year", " mon", " day"};
        List<String> parts = new ArrayList<>();
        String plus = "";
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] != 0) {
                parts.add((counts[index] > 0 ? plus : "")
                        + counts[index]
                        + units[index]
                        + (counts[index] == 1 ? "" : "s"));
                plus = counts[index] < 0 ? "+" : "";
            }
        }
        if (interval.micros() != 0 || parts.isEmpty()) {
            parts.add((interval.micros() < 0 ? "-" : plus) + clock(interval.micros()));
        }
        return String.join(" ", parts);
    }

    private static String clock(long micros) {
        long withinHour = Math.abs(micros % HOUR);
        String seconds =
                BigDecimal.valueOf(withinHour % MINUTE, 6).stripTrailingZeros().toPlainString();
        return String.format(
                Locale.ROOT,
                "%02d:%02d:%s%s",
                Math.abs(micros / HOUR),
                withinHour / MINUTE,
                withinHour % MINUTE < 10 * SECOND ? "0" : "",
                seconds);
    }
}
