package dev.tideline.cli.files;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.TimeText;
import dev.tideline.columns.text.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * Reads a date or a time, so that one instant is one value however it is written. In a column without a zone, an
 * instant becomes what clocks showed in the load's zone. SQL would drop its offset instead.
 */
final class TimeValues {
    private static final Pattern FRACTION = Pattern.compile("\\.\\d+");

    private TimeValues() {}

    static boolean isTime(Type type) {
        return type.equals(Type.DATE) || type.equals(Type.TIMESTAMP) || type.equals(Type.TIMESTAMPTZ);
    }

    static long parse(Type type, byte[] bytes, int from, int to, ReadOptions options) {
        while (from < to && Character.isWhitespace(bytes[from])) {
            from++;
        }
        while (from < to && Character.isWhitespace(bytes[to - 1])) {
            to--;
        }
        if (type.kind() == Type.Kind.TIMESTAMPTZ) {
            return TimeText.parseMoment(bytes, from, to, options.zone());
        }
        if (type.kind() == Type.Kind.TIMESTAMP) {
            return TimeText.parseTimeIn(bytes, from, to, options.zone());
        }
        long written = TimeText.parseDate(bytes, from, to);
        if (to - from <= "YYYY-MM-DD".length() || !TimeText.namesZone(bytes, from, to)) {
            return written;
        }
        // A fraction of a second could be rounded up into the next day.
        byte[] whole =
                FRACTION.matcher(Utf8.string(bytes, from, to)).replaceFirst("").getBytes(StandardCharsets.UTF_8);
        long day = Math.floorDiv(TimeText.parseTimeIn(whole, 0, whole.length, options.zone()), Interval.DAY);
        if (day != written && !options.hasZone()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "\"%s\" is on another day in UTC. Give --time-zone to say whose day counts."
                            .formatted(Utf8.string(bytes, from, to)));
        }
        return day;
    }
}
