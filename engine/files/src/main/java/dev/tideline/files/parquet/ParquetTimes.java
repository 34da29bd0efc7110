package dev.tideline.files.parquet;

import dev.tideline.columns.Column;
import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.text.ValueText;
import dev.tideline.files.ValueOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.function.IntConsumer;

/** Converts Parquet's dates and timestamps, with what each writer means by them. */
final class ParquetTimes {
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final int JULIAN_DAY_OF_1970 = 2_440_588;

    /** Days from 1970 that are surely valid, as dates and as timestamps. */
    private static final long SAFE_DAYS = 2_000_000;

    /** Spark's legacy calendar agrees with ours on dates from this day, and in every zone on times from the next. */
    private static final LocalDate FIRST_AGREED_DATE = LocalDate.of(1582, 10, 15);

    private static final LocalDate FIRST_AGREED_TIME = LocalDate.of(1900, 1, 1);

    private final ParquetFile file;
    private final ColumnValues values;
    private final Column column;
    private final ValueOptions options;
    private final VectorBuilder out;

    ParquetTimes(ParquetFile file, ColumnValues values, Column column, ValueOptions options, VectorBuilder out) {
        this.options = options;
        this.file = file;
        this.values = values;
        this.column = column;
        this.out = out;
    }

    IntConsumer dates() {
        boolean legacy = hasLegacyCalendar(file, "legacyDateTime", "3.0");
        boolean fits = column.type().equals(Type.DATE);
        return row -> {
            long day = values.integer(row);
            if (legacy) {
                requireFrom(FIRST_AGREED_DATE, day);
            }
            if (fits && Math.abs(day) <= SAFE_DAYS) {
                out.addLong(day);
            } else {
                out.add(ValueText.parse(column, ValueText.format(Type.DATE, day), options.zone()));
            }
        };
    }

    IntConsumer timestamps(Meaning.Timestamp type) {
        boolean legacy = type.isInstant() && hasLegacyCalendar(file, "legacyDateTime", "3.0");
        if (type.unitsPerSecond() != NANOS_PER_SECOND) {
            long factor = Interval.SECOND / type.unitsPerSecond();
            return row -> {
                long units = values.integer(row);
                if (Math.abs(units) == InfiniteTimes.MICROS) {
                    out.add(ValueText.parse(column, ValueText.format(Type.TIMESTAMP, units)));
                } else {
                    add(scaled(units, factor), type.isInstant(), legacy);
                }
            };
        }
        // DuckDB writes infinity as the extremes of nanoseconds. To pandas they are times, which often stand for an
        // open end.
        boolean extremesAreInfinite = file.writer().startsWith("DuckDB");
        return row -> {
            long nanos = values.integer(row);
            add(
                    micros(extremesAreInfinite || nanos == Long.MIN_VALUE ? scaled(nanos, 1) : nanos),
                    type.isInstant(),
                    legacy);
        };
    }

    /** Spark's and Impala's form: nanoseconds of the day, then the Julian day. */
    IntConsumer int96() {
        boolean legacy = hasLegacyCalendar(file, "legacyINT96", "3.1");
        return row -> {
            ByteBuffer value = ByteBuffer.wrap(values.binary(row).getBytes()).order(ByteOrder.LITTLE_ENDIAN);
            add(
                    micros(value.getLong()) + scaled((long) value.getInt() - JULIAN_DAY_OF_1970, Interval.DAY),
                    true,
                    legacy);
        };
    }

    private void add(long micros, boolean isInstant, boolean legacy) {
        if (legacy) {
            requireFrom(FIRST_AGREED_TIME, Math.floorDiv(micros, Interval.DAY));
        }
        if (Math.abs(micros) > SAFE_DAYS * Interval.DAY) {
            // Refuses what is out of range.
            ValueText.parse(Type.TIMESTAMP, ValueText.format(Type.TIMESTAMP, micros));
        }
        Type.Kind target = column.type().kind();
        if (target == Type.Kind.TIMESTAMPTZ) {
            out.addLong(isInstant ? micros : options.zone().toMoment(micros));
            return;
        }
        long local = isInstant ? options.zone().toLocal(micros) : micros;
        if (target == Type.Kind.TIMESTAMP) {
            out.addLong(local);
        } else if (isInstant && target != Type.Kind.DATE && target != Type.Kind.TIME) {
            out.add(ValueText.parse(column, ValueText.format(Type.TIMESTAMPTZ, micros, options.zone())));
        } else {
            out.add(ValueText.parse(column, ValueText.format(Type.TIMESTAMP, local)));
        }
    }

    /** Whether Spark wrote the file with Julian dates: because it was told to, or before the version that stopped. */
    static boolean hasLegacyCalendar(ParquetFile file, String mark, String firstVersionWithout) {
        return file.property("org.apache.spark." + mark).isPresent()
                || file.property("org.apache.spark.version")
                        .filter(version -> version.compareTo(firstVersionWithout) < 0)
                        .isPresent();
    }

    private static void requireFrom(LocalDate first, long day) {
        if (day < first.toEpochDay()) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    ("Spark wrote this value from before %s in its legacy Julian calendar. Write the file again with"
                                    + " datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED.")
                            .formatted(first));
        }
    }

    /** A half goes where it does in PostgreSQL, which reads the fraction as a double. For a date, nothing is rounded up. */
    private long micros(long nanos) {
        if (column.type().kind() == Type.Kind.DATE) {
            return Math.floorDiv(nanos, 1000);
        }
        double fraction = Math.floorMod(nanos, NANOS_PER_SECOND) / 1e9;
        return Math.floorDiv(nanos, NANOS_PER_SECOND) * Interval.SECOND + (long) Math.rint(fraction * 1e6);
    }

    /** In nanoseconds the extremes mean different things to different writers. pandas uses the least for a missing time. */
    private static long scaled(long value, long factor) {
        if (value >= Long.MAX_VALUE / factor || value <= -Long.MAX_VALUE / factor) {
            throw new SqlException(SqlState.DATETIME_OVERFLOW, "timestamp out of range");
        }
        return value * factor;
    }
}
