package dev.tideline.cli.files;

import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.text.TimeText;
import dev.tideline.columns.text.Utf8;
import dev.tideline.columns.text.ValueText;
import dev.tideline.columns.text.Zone;

/** Saves a time with an offset as its time in UTC, as Parquet has it. SQL would drop the offset. */
final class TimeValues {
    private TimeValues() {}

    static boolean isTime(Type type) {
        return type.equals(Type.DATE) || type.equals(Type.TIMESTAMP);
    }

    static void add(Column column, byte[] bytes, int from, int to, VectorBuilder out) {
        if (!TimeText.namesZone(bytes, from, to)) {
            ValueText.parse(column, bytes, from, to - from, out);
            return;
        }
        long utc = TimeText.parseMoment(bytes, from, to, Zone.UTC);
        if (column.type().equals(Type.DATE)
                && Math.floorDiv(utc, Interval.DAY) != TimeText.parseDate(bytes, from, to)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "the day of \"%s\" depends on the time zone".formatted(Utf8.string(bytes, from, to)));
        }
        out.add(ValueText.parse(column, TimeText.formatTimestamp(utc)));
    }
}
