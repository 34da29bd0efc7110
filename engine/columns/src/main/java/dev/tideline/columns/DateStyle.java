package dev.tideline.columns;

import java.time.LocalDate;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's DateStyle: how dates are shown, and in which order a date such as 03/04/2026 is read. */
public record DateStyle(Output output, Order order) {
    /** A new session's. */
    public static final DateStyle USUAL = new DateStyle(Output.ISO, Order.MDY);

    /** For files, messages and TRY_CAST, where nobody has said which number is the day. */
    public static final DateStyle ONLY_ISO = new DateStyle(Output.ISO, Order.UNSAID);

    /** 1997-12-17, 12/17/1997, 12-17-1997 and 17.12.1997. */
    public enum Output {
        ISO,
        SQL,
        POSTGRES,
        GERMAN
    }

    /** Of the month, the day and the year. */
    public enum Order {
        MDY,
        DMY,
        YMD,
        UNSAID
    }

    /** The inverse of {@link #toString}. */
    static DateStyle of(String text) {
        return text.equals(ONLY_ISO.toString()) ? ONLY_ISO : USUAL.changedBy(text);
    }

    /** As SET changes it: a half that is not named stays. Throws IllegalArgumentException for a word that is none, or a conflict. */
    public DateStyle changedBy(String setting) {
        Output newOutput = null;
        Order newOrder = null;
        for (String word : setting.toUpperCase(Locale.ROOT).split("[,\\s]+", -1)) {
            switch (word) {
                case "ISO", "SQL", "POSTGRES", "GERMAN" -> newOutput = only(newOutput, Output.valueOf(word));
                case "POSTGRESQL" -> newOutput = only(newOutput, Output.POSTGRES);
                case "MDY", "US", "NONEURO", "NONEUROPEAN" -> newOrder = only(newOrder, Order.MDY);
                case "DMY", "EURO", "EUROPEAN" -> newOrder = only(newOrder, Order.DMY);
                case "YMD" -> newOrder = only(newOrder, Order.YMD);
                case "" -> {}
                default ->
                    throw new IllegalArgumentException("expected ISO, SQL, Postgres or German, and MDY, DMY or YMD");
            }
        }
        Order otherwise = newOutput == Output.GERMAN ? Order.DMY : order;
        return new DateStyle(newOutput == null ? output : newOutput, newOrder == null ? otherwise : newOrder);
    }

    public boolean showsIso() {
        return output == Output.ISO;
    }

    /** The style that reads back what this one shows. */
    public DateStyle asShown() {
        return new DateStyle(output, showsDayFirst() ? Order.DMY : Order.MDY);
    }

    /** As SHOW gives it. */
    @Override
    public String toString() {
        String name = switch (output) {
            case ISO, SQL -> output.name();
            case POSTGRES -> "Postgres";
            case GERMAN -> "German";
        };
        return name + ", " + order;
    }

    /** Without the era. */
    StringBuilder text(LocalDate date) {
        StringBuilder text = new StringBuilder(32);
        if (showsIso()) {
            addYear(text, date);
            TimeText.pad(text.append('-'), date.getMonthValue(), 10);
            TimeText.pad(text.append('-'), date.getDayOfMonth(), 10);
            return text;
        }
        char mark = output == Output.GERMAN ? '.' : output == Output.SQL ? '/' : '-';
        TimeText.pad(text, showsDayFirst() ? date.getDayOfMonth() : date.getMonthValue(), 10);
        TimeText.pad(text.append(mark), showsDayFirst() ? date.getMonthValue() : date.getDayOfMonth(), 10);
        addYear(text.append(mark), date);
        return text;
    }

    /** Without the zone and the era. */
    StringBuilder text(LocalDate date, int second, int micros) {
        if (output != Output.POSTGRES) {
            StringBuilder text = text(date);
            TimeText.addClock(text.append(' '), second, micros);
            return text;
        }
        StringBuilder text = new StringBuilder(shortName(date.getDayOfWeek())).append(' ');
        String month = shortName(date.getMonth());
        if (showsDayFirst()) {
            TimeText.pad(text, date.getDayOfMonth(), 10);
            text.append(' ').append(month);
        } else {
            TimeText.pad(text.append(month).append(' '), date.getDayOfMonth(), 10);
        }
        TimeText.addClock(text.append(' '), second, micros);
        addYear(text.append(' '), date);
        return text;
    }

    private boolean showsDayFirst() {
        return output == Output.GERMAN || order == Order.DMY;
    }

    private static void addYear(StringBuilder text, LocalDate date) {
        TimeText.pad(text, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 1000);
    }

    private static String shortName(Enum<?> dayOrMonth) {
        return dayOrMonth.name().charAt(0) + dayOrMonth.name().substring(1, 3).toLowerCase(Locale.ROOT);
    }

    private static <T> T only(@Nullable T earlier, T named) {
        if (earlier != null && !earlier.equals(named)) {
            throw new IllegalArgumentException("its words conflict");
        }
        return named;
    }
}
