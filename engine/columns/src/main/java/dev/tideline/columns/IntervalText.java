package dev.tideline.columns;

import static dev.tideline.columns.Interval.HOUR;
import static dev.tideline.columns.Interval.MINUTE;
import static dev.tideline.columns.Interval.SECOND;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Intervals in PostgreSQL's own style, such as {@code 1 year 2 mons -3 days +04:05:06}. */
public final class IntervalText {
    private IntervalText() {}

    public static Interval parse(String text) {
        return new IntervalParser(text).parse();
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
