package dev.tideline.columns;

import java.util.Locale;

/** The many spellings of units of time. */
public final class Units {
    private Units() {}

    public static String canonical(String written) {
        String unit = written.toLowerCase(Locale.ROOT);
        return switch (unit) {
            case "us", "usec", "usecs" -> "microsecond";
            case "ms", "msec", "msecs" -> "millisecond";
            case "s", "sec", "secs" -> "second";
            case "m", "min", "mins" -> "minute";
            case "h", "hr", "hrs" -> "hour";
            case "d" -> "day";
            case "w" -> "week";
            case "mon", "mons" -> "month";
            case "y", "yr", "yrs" -> "year";
            case "centuries" -> "century";
            default ->
                unit.length() > "mss".length() && unit.endsWith("s") ? unit.substring(0, unit.length() - 1) : unit;
        };
    }
}
