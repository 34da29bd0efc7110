package dev.tideline.columns;

import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The texts of dates and timestamps, in a zone's {@link DateStyle}. As in PostgreSQL, only a TIMESTAMPTZ heeds a zone in its text. */
public final class TimeText {
    /** PostgreSQL's binary forms count from 2000. */
    static final int BINARY_EPOCH_DAY = 10_957;

    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
    private static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
    private static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();
    private static final Pattern SUFFIX = Pattern.compile(
            "(?i)\\s*+(?<zone>[+-]\\d{1,2}(?::?\\d\\d){0,2}|(?:utc|gmt)[+-][\\d:]++|[a-z]++/[\\w/+-]++|(?!(?:ad|bc)\\b)[a-z]++)?\\s*+(?:ad|(?<bc>bc))?\\s*+(?<late>[+-]\\d\\d(?::\\d\\d){0,2})?");
    private static final Pattern OTHER_CLOCK =
            Pattern.compile("(?i)allballs|t?\\d{4}(\\d\\d(\\.\\d+)?)?( .*|[-+][\\d:]+)?|t\\d\\d?:.*");

    private static final int NO_OFFSET = Integer.MIN_VALUE;
    private static final Pattern WORD = Pattern.compile("(?i)now|today|tomorrow|yesterday");

    /** Dates that PostgreSQL reads, some by the order in DateStyle: 04.03.2026, 2026/03/04, 20260304, 4 Mar 2026. */
    private static final Pattern OTHER_STYLE =
            Pattern.compile("(?i)\\d\\d?[-./]\\d\\d?[-./]\\d\\d|\\d{4}[./]\\d\\d?[./]\\d|\\d{8}(?!\\d)"
                    + "|(\\d{1,4}[- ])?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}[- ]\\d");

    private final String type;
    private final Zone session;

    /** What an error quotes, if the bytes have been respelled. */
    private @Nullable String written;

    private byte[] bytes;
    private int from;
    private int to;
    private int at;
    private long day;
    private long microsOfDay;

    /** The sign of an infinity, or zero. */
    private int infinite;

    private int offsetSeconds = NO_OFFSET;
    private @Nullable Zone zone;

    /** An abbreviation that the session's own zone may have shown. */
    private String sessionLetters = "";

    private TimeText(String type, byte[] bytes, int from, int to, Zone session) {
        this.type = type;
        this.session = session;
        this.bytes = bytes;
        this.from = from;
        this.to = to;
        this.at = from;
    }

    /** Whether this day since 1970 is one that a DATE may be. No TIMESTAMP is earlier. */
    public static boolean isInRange(long day) {
        return day >= FIRST_DAY && day <= LAST_DAY;
    }

    /** A finite binary date or timestamp. */
    static long since1970(long value, long unitsPerDay) {
        long epoch = BINARY_EPOCH_DAY * unitsPerDay;
        if (value >= Long.MAX_VALUE - epoch || !isInRange(Math.floorDiv(value + epoch, unitsPerDay))) {
            throw new SqlException(SqlState.DATETIME_OVERFLOW, "a binary date or timestamp is out of range");
        }
        return value + epoch;
    }

    public static long parseDate(byte[] bytes, int from, int to) {
        return parseDate(bytes, from, to, Zone.UTC);
    }

    static long parseDate(byte[] bytes, int from, int to, Zone zone) {
        return new TimeText("date", bytes, from, to, zone).read().day;
    }

    static long parseTimestamp(byte[] bytes, int from, int to, Zone zone) {
        return new TimeText("timestamp", bytes, from, to, zone).read().localTime();
    }

    /** A time of day. As in PostgreSQL, a date before it and a zone after it are read and dropped. */
    static long parseTime(byte[] bytes, int from, int to) {
        TimeText text = new TimeText("time", bytes, from, to, Zone.UTC);
        int digits = 0;
        while (from + digits < to && Utf8.isDigit(bytes[from + digits])) {
            digits++;
        }
        if (from + digits < to
                && bytes[from + digits] == '-'
                && digits > 2
                && Utf8.string(bytes, from, to).contains(":")) {
            return text.read().microsOfDay;
        }
        if (OTHER_CLOCK
                .matcher(digits == 1 || digits == 2 ? "" : Utf8.string(bytes, from, to))
                .matches()) {
            throw SqlException.notSupported(
                    "A time in another form than HH:MI:SS, as '" + Utf8.string(bytes, from, to) + "' is,");
        }
        text.readTime();
        if (text.at < to) {
            text.readSuffix();
        }
        return text.microsOfDay;
    }

    /** @param zone that of a text which names none */
    public static long parseMoment(byte[] bytes, int from, int to, Zone zone) {
        return new TimeText("timestamp with time zone", bytes, from, to, zone)
                .read()
                .moment(zone);
    }

    /** The time as it is written, or, if the text names a zone, what clocks in this zone showed at that moment. */
    public static long parseTimeIn(byte[] bytes, int from, int to, Zone zone) {
        TimeText text = new TimeText("timestamp", bytes, from, to, zone).read();
        return text.hasZone() ? zone.toLocal(text.moment(zone)) : text.localTime();
    }

    private long moment(Zone usual) {
        long local = localTime();
        if (infinite != 0) {
            return local;
        }
        if (!sessionLetters.isEmpty()) {
            return usual.toMoment(local, sessionLetters)
                    .orElseGet(() ->
                            Zone.find(sessionLetters).orElseThrow(this::invalid).toMoment(local));
        }
        if (offsetSeconds == NO_OFFSET) {
            return (zone == null ? usual : zone).toMoment(local);
        }
        long moment = local - offsetSeconds * MICROS_PER_SECOND;
        // One that overflowed has wrapped round to before the first day.
        if (moment < Zone.EARLIEST || moment == InfiniteTimes.MICROS) {
            throw outOfRange();
        }
        return moment;
    }

    /** Whether a timestamp's text has an offset or the name of a zone. */
    public static boolean namesZone(byte[] bytes, int from, int to) {
        return new TimeText("timestamp", bytes, from, to, Zone.UTC).read().hasZone();
    }

    private boolean hasZone() {
        return offsetSeconds != NO_OFFSET || zone != null;
    }

    private long localTime() {
        if (infinite != 0) {
            return infinite * InfiniteTimes.MICROS;
        }
        if (day > (InfiniteTimes.MICROS - 1 - microsOfDay) / MICROS_PER_DAY) {
            throw outOfRange();
        }
        return day * MICROS_PER_DAY + microsOfDay;
    }

    static String formatDate(long day, DateStyle style) {
        if (Math.abs(day) == InfiniteTimes.DAYS) {
            return InfiniteTimes.text(day);
        }
        LocalDate date = LocalDate.ofEpochDay(day);
        return withEra(date, style.text(date));
    }

    static String formatTimestamp(long micros, DateStyle style) {
        return Math.abs(micros) == InfiniteTimes.MICROS ? InfiniteTimes.text(micros) : format(micros, 0, "", style);
    }

    public static String formatMoment(long moment, Zone zone) {
        if (Math.abs(moment) == InfiniteTimes.MICROS) {
            return InfiniteTimes.text(moment);
        }
        long offset = zone.localTimes().amountAt(moment) / MICROS_PER_SECOND;
        DateStyle style = zone.style();
        return format(moment, offset, style.showsIso() ? formatOffset(offset) : " " + zone.labelAt(moment), style);
    }

    /** Such as +02, -03:30 or +00:53:28. */
    public static String formatOffset(long secondsEast) {
        int size = (int) Math.abs(secondsEast);
        StringBuilder text = new StringBuilder(secondsEast < 0 ? "-" : "+");
        pad(text, size / 3600, 10);
        if (size % 3600 != 0) {
            pad(text.append(':'), size / 60 % 60, 10);
        }
        if (size % 60 != 0) {
            pad(text.append(':'), size % 60, 10);
        }
        return text.toString();
    }

    private static String format(long micros, long offsetSeconds, String offset, DateStyle style) {
        long seconds = Math.floorDiv(micros, MICROS_PER_SECOND) + offsetSeconds;
        LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(seconds, 86_400));
        int second = Math.floorMod(seconds, 86_400);
        int fraction = Math.floorMod(micros, (int) MICROS_PER_SECOND);
        return withEra(date, style.text(date, second, fraction).append(offset));
    }

    static String formatTime(long micros) {
        StringBuilder text = new StringBuilder(16);
        addClock(text, (int) (micros / MICROS_PER_SECOND), (int) (micros % MICROS_PER_SECOND));
        return text.toString();
    }

    static void addClock(StringBuilder text, int second, int fraction) {
        pad(text, second / 3600, 10);
        pad(text.append(':'), second / 60 % 60, 10);
        pad(text.append(':'), second % 60, 10);
        if (fraction != 0) {
            pad(text.append('.'), fraction, 100_000);
            while (text.charAt(text.length() - 1) == '0') {
                text.setLength(text.length() - 1);
            }
        }
    }

    private static String withEra(LocalDate date, StringBuilder text) {
        return (date.getYear() > 0 ? text : text.append(" BC")).toString();
    }

    static void pad(StringBuilder text, int value, int leadingPlace) {
        for (int place = leadingPlace; place > 1 && place > value; place /= 10) {
            text.append('0');
        }
        text.append(value);
    }

    private TimeText read() {
        infinite = InfiniteTimes.signOf(bytes, from, to);
        if (infinite != 0) {
            day = infinite * InfiniteTimes.DAYS;
            return this;
        }
        if (to - from == "epoch".length() && Utf8.string(bytes, from, to).equalsIgnoreCase("epoch")) {
            offsetSeconds = 0;
            return this;
        }
        if (session.style().order() != DateStyle.Order.UNSAID && !startsAsIso()) {
            respell();
        }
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

    private boolean startsAsIso() {
        int end = from;
        while (end < to && Utf8.isDigit(bytes[end])) {
            end++;
        }
        return end - from > 2 && end + 1 < to && bytes[end] == '-' && Utf8.isDigit(bytes[end + 1]);
    }

    private void respell() {
        written = Utf8.string(bytes, from, to);
        bytes = WrittenDate.inIsoOrder(written, session.style().order())
                .orElseThrow(this::invalid)
                .getBytes(StandardCharsets.UTF_8);
        from = 0;
        at = 0;
        to = bytes.length;
    }

    private String asWritten() {
        return written == null ? Utf8.string(bytes, from, to) : written;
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
        int meridiem = Utf8.start(bytes, at, to);
        if (meridiem + 1 < to
                && (bytes[meridiem + 1] | 0x20) == 'm'
                && ((bytes[meridiem] | 0x20) == 'a' || (bytes[meridiem] | 0x20) == 'p')
                && (meridiem + 2 == to || !Character.isLetter(bytes[meridiem + 2]))) {
            if (hour > 12) {
                throw outOfRange();
            }
            hour = hour % 12 + ((bytes[meridiem] | 0x20) == 'p' ? 12 : 0);
            at = meridiem + 2;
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
        if (at + 1 == to && bytes[at] == 'Z') {
            offsetSeconds = 0;
            return false;
        }
        if (readOffset()) {
            return false;
        }

        Matcher suffix = SUFFIX.matcher(Utf8.string(bytes, at, to));
        if (!suffix.matches() || suffix.group("zone") != null && suffix.group("late") != null) {
            throw invalid();
        }
        String named = suffix.group(suffix.group("zone") != null ? "zone" : "late");
        if (named != null && !session.style().showsIso() && session.mayShow(named)) {
            sessionLetters = named;
        } else if (named != null && Character.isLetter(named.charAt(0))) {
            zone = named.contains("/") ? Zone.named(named) : Zone.find(named).orElseThrow(this::invalid);
        } else if (named != null) {
            TimeText offset = new TimeText(type, named.getBytes(StandardCharsets.UTF_8), 0, named.length(), session);
            if (!offset.readOffset()) {
                throw new SqlException(
                        SqlState.INVALID_ZONE_OFFSET, "time zone displacement out of range: \"" + asWritten() + "\"");
            }
            offsetSeconds = offset.offsetSeconds;
        }
        return suffix.group("bc") != null;
    }

    /** Takes the rest for an offset if it is a valid one: H, HMM, H:MM or H:MM:SS after a sign. Does not move on. */
    private boolean readOffset() {
        int packed = 0;
        int digits = 0;
        int colons = 0;
        for (int next = at + 1; next < to; next++) {
            if (Utf8.isDigit(bytes[next]) && digits < 4) {
                packed = packed * 10 + bytes[next] - '0';
                digits++;
            } else if (bytes[next] == ':' && colons < 2 && (digits == 2 || (digits == 1 && colons == 0))) {
                colons++;
                digits = 0;
            } else {
                return false;
            }
        }
        if ((bytes[at] != '+' && bytes[at] != '-') || digits == 0 || (colons > 0 && digits != 2)) {
            return false;
        }
        // As HHMMSS.
        packed *= colons == 2 ? 1 : colons == 1 || digits > 2 ? 100 : 10_000;
        if (packed / 10_000 > 15 || packed / 100 % 100 > 59 || packed % 100 > 59) {
            return false;
        }
        offsetSeconds = (bytes[at] == '-' ? -1 : 1) * (packed / 10_000 * 3600 + packed / 100 % 100 * 60 + packed % 100);
        return true;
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
        String text = asWritten();
        if (session.style().order() == DateStyle.Order.UNSAID
                && OTHER_STYLE.matcher(text).lookingAt()) {
            return new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "The %s \"%s\" is not supported: dates in files, messages and definitions of earlier releases are read as YYYY-MM-DD"
                            .formatted(type, text));
        }
        return WORD.matcher(text).matches()
                ? SqlException.notSupported("The " + type + " '" + text + "'")
                : Utf8.invalid(SqlState.INVALID_DATETIME, type, text);
    }

    private SqlException outOfRange() {
        return new SqlException(
                SqlState.DATETIME_OVERFLOW, "date/time field value out of range: \"" + asWritten() + "\"");
    }
}
