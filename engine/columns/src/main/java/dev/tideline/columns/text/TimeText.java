package dev.tideline.columns.text;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Dates and timestamps in ISO 8601 order. As in PostgreSQL, a time zone is accepted and ignored. */
public final class TimeText {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
    private static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
    private static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();
    private static final Pattern SUFFIX = Pattern.compile(
            "(?i)\\s*+(?<zone>z|utc|gmt|[+-]\\d{1,2}(?::?\\d\\d){0,2})?\\s*+(?:ad|(?<bc>bc))?\\s*+(?<late>[+-]\\d\\d(?::\\d\\d){0,2})?");
    private static final Pattern OFFSET = Pattern.compile("[+-](0?\\d|1[0-5])([0-5]\\d|(:[0-5]\\d){0,2})");
    private static final Pattern WORD = Pattern.compile("(?i)[+-]?infinity|epoch|now|today|tomorrow|yesterday");

    private final String type;
    private final byte[] bytes;
    private final int from;
    private final int to;
    private int at;
    private long day;
    private long microsOfDay;
    private String zone;

    private TimeText(String type, byte[] bytes, int from, int to) {
        this.type = type;
        this.bytes = bytes;
        this.from = from;
        this.to = to;
        this.at = from;
    }

    /** Whether this day since 1970 is one that a DATE may be. No TIMESTAMP is earlier. */
    public static boolean isInRange(long day) {
        return day >= FIRST_DAY && day <= LAST_DAY;
    }

    public static long parseDate(byte[] bytes, int from, int to) {
        return new TimeText("date", bytes, from, to).read().day;
    }

    public static long parseTimestamp(byte[] bytes, int from, int to) {
        TimeText text = new TimeText("timestamp", bytes, from, to).read();
        if (text.day > (Long.MAX_VALUE - text.microsOfDay) / MICROS_PER_DAY) {
            throw text.outOfRange();
        }
        return text.day * MICROS_PER_DAY + text.microsOfDay;
    }

    /** The moment that a timestamp's text stands for, if it names a zone. */
    public static Optional<OffsetDateTime> withOffset(String timestamp) {
        byte[] bytes = timestamp.strip().getBytes(StandardCharsets.UTF_8);
        TimeText text = new TimeText("timestamp", bytes, 0, bytes.length).read();
        return Optional.ofNullable(text.zone)
                .map(zone -> LocalDate.ofEpochDay(text.day)
                        .atStartOfDay()
                        .plusNanos(text.microsOfDay * 1000)
                        .atOffset(offset(zone)));
    }

    private static ZoneOffset offset(String zone) {
        // Java wants two digits for the hour.
        return isUtc(zone) ? ZoneOffset.UTC : ZoneOffset.of(zone.replaceFirst("^([+-])(\\d(\\d\\d|(:.*)?))$", "$10$2"));
    }

    private static boolean isUtc(String zone) {
        return zone.chars().noneMatch(digit -> digit > '0' && digit <= '9');
    }

    public static String formatDate(long day) {
        LocalDate date = LocalDate.ofEpochDay(day);
        return withEra(date, dateText(date));
    }

    public static String formatTimestamp(long micros) {
        LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY));
        int second = (int) (Math.floorMod(micros, MICROS_PER_DAY) / MICROS_PER_SECOND);
        int fraction = Math.floorMod(micros, (int) MICROS_PER_SECOND);
        StringBuilder text = dateText(date);
        pad(text.append(' '), second / 3600, 10);
        pad(text.append(':'), second / 60 % 60, 10);
        pad(text.append(':'), second % 60, 10);
        if (fraction != 0) {
            pad(text.append('.'), fraction, 100_000);
            while (text.charAt(text.length() - 1) == '0') {
                text.setLength(text.length() - 1);
            }
        }
        return withEra(date, text);
    }

    private static StringBuilder dateText(LocalDate date) {
        StringBuilder text = new StringBuilder(32);
        pad(text, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 1000);
        pad(text.append('-'), date.getMonthValue(), 10);
        pad(text.append('-'), date.getDayOfMonth(), 10);
        return text;
    }

    private static String withEra(LocalDate date, StringBuilder text) {
        return (date.getYear() > 0 ? text : text.append(" BC")).toString();
    }

    private static void pad(StringBuilder text, int value, int leadingPlace) {
        for (int place = leadingPlace; place > 1 && place > value; place /= 10) {
            text.append('0');
        }
        text.append(value);
    }

    private TimeText read() {
        int year = number(3, 7);
        expect('-');
        int month = number(1, 2);
        expect('-');
        int dayOfMonth = number(1, 2);
        if (skip('-')) {
            // More likely an hour than a zone.
            throw invalid();
        }
        boolean separated = skip('T') || skip('t');
        while (skip(' ')) {
            separated = true;
        }
        if (separated && at < to && Utf8.isDigit(bytes[at])) {
            readTime();
        }
        boolean beforeChrist = at < to && readSuffix();
        try {
            day = LocalDate.of(beforeChrist ? 1 - year : year, month, dayOfMonth)
                    .toEpochDay();
        } catch (DateTimeException noSuchDay) {
            throw outOfRange();
        }
        if (year == 0 || day < FIRST_DAY || day > LAST_DAY) {
            throw outOfRange();
        }
        return this;
    }

    private void readTime() {
        int hour = number(1, 2);
        expect(':');
        int minute = number(1, 2);
        int second = 0;
        long micros = 0;
        if (skip(':')) {
            second = number(1, 2);
            micros = skip('.') ? readFraction() : 0;
        }
        microsOfDay = (hour * 3600L + minute * 60 + second) * MICROS_PER_SECOND + micros;
        if (minute > 59 || second > 60 || microsOfDay > MICROS_PER_DAY) {
            throw outOfRange();
        }
    }

    private long readFraction() {
        int point = at - 1;
        while (at < to && Utf8.isDigit(bytes[at])) {
            at++;
        }
        return at == point + 1 ? 0 : (long) Math.rint(DoubleText.parse(bytes, point, at) * MICROS_PER_SECOND);
    }

    /** Reads the zone and the era, and tells whether the era is BC. */
    private boolean readSuffix() {
        Matcher suffix = SUFFIX.matcher(Utf8.string(bytes, at, to));
        if (!suffix.matches() || suffix.group("zone") != null && suffix.group("late") != null) {
            throw invalid();
        }
        zone = suffix.group(suffix.group("zone") != null ? "zone" : "late");
        if (zone != null && !isUtc(zone) && !OFFSET.matcher(zone).matches()) {
            throw outOfRange();
        }
        return suffix.group("bc") != null;
    }

    private int number(int leastDigits, int mostDigits) {
        int first = at;
        int value = 0;
        while (at < to && Utf8.isDigit(bytes[at])) {
            value = value * 10 + bytes[at++] - '0';
        }
        if (at - first < leastDigits || at - first > mostDigits) {
            throw invalid();
        }
        return value;
    }

    private void expect(char character) {
        if (!skip(character)) {
            throw invalid();
        }
    }

    private boolean skip(char character) {
        boolean found = at < to && bytes[at] == character;
        at += found ? 1 : 0;
        return found;
    }

    private SqlException invalid() {
        String text = Utf8.string(bytes, from, to);
        return WORD.matcher(text).matches()
                ? SqlException.notSupported("The " + type + " '" + text + "'")
                : Utf8.invalid(SqlState.INVALID_DATETIME, type, text);
    }

    private SqlException outOfRange() {
        return new SqlException(
                SqlState.DATETIME_OVERFLOW,
                "date/time field value out of range: \"" + Utf8.string(bytes, from, to) + "\"");
    }
}
