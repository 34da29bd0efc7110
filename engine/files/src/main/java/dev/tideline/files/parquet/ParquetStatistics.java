package dev.tideline.files.parquet;

import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.files.parquet.ParquetFile.Field;
import dev.tideline.plan.source.FileSplit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.Optional;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** What a footer proves about one column of a row group. */
public final class ParquetStatistics {
    private static final int LONGEST_BOUND = 128;

    /** A guess at what an entry of a compressed dictionary takes. */
    private static final int ENTRY_BYTES = 6;

    private ParquetStatistics() {}

    public static ColumnStatistics of(ParquetFile file, RowGroup group, Field field, Type type) throws IOException {
        long rows = group.getNum_rows();
        if (field.isNested()) {
            return FileSplit.unknown(rows);
        }
        ColumnMetaData chunk = ParquetFile.chunk(group, field);
        Statistics known = Objects.requireNonNullElseGet(chunk.getStatistics(), Statistics::new);
        long dictionaryBytes = chunk.getData_page_offset() - ParquetFile.start(chunk);
        // The older min and max are left alone, since writers disagreed on their order.
        boolean isComparable = ParquetTypes.isStoredAsHeld(file, field, type);
        return FileSplit.known(
                isComparable ? bound(known.getMin_value(), type) : null,
                // Writers leave NaN out, which for us is the greatest.
                type.equals(Type.DOUBLE)
                        ? (Object) Double.NaN
                        : isComparable ? bound(known.getMax_value(), type) : null,
                rows,
                known.isSetNull_count() ? known.getNull_count() : field.definition() == 0 ? 0 : FileSplit.NOT_COUNTED,
                Math.clamp(
                        known.getDistinct_count() > 0
                                ? known.getDistinct_count()
                                : dictionaryBytes > 0 ? dictionaryBytes / ENTRY_BYTES : rows,
                        1,
                        rows));
    }

    /** Writers give such a column any type. */
    public static boolean hasOnlyNulls(ParquetFile file, Field field) throws IOException {
        if (field.isNested()) {
            return false;
        }
        if (Meaning.of(field.schema()).equals(new Meaning.Unsupported("UNKNOWN"))) {
            return true;
        }
        for (RowGroup group : file.rowGroups()) {
            if (group.getNum_rows() > 0 && of(file, group, field, Type.TEXT).hasValues()) {
                return false;
            }
        }
        return true;
    }

    /** Iceberg writes its bounds in the same way. Null if it is no value of the type, as when a text was cut inside a character. */
    public static @Nullable Object bound(byte @Nullable [] bytes, Type type) {
        if (bytes == null || bytes.length > LONGEST_BOUND) {
            return null;
        }
        ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        return Tentative.<Optional<Object>>value(() -> {
                    if (type.equals(Type.TEXT)) {
                        Utf8.check(bytes, 0, bytes.length);
                        return Optional.of(Utf8.string(bytes, 0, bytes.length));
                    }
                    if (type.equals(Type.DOUBLE) && bytes.length == Double.BYTES && !Double.isNaN(in.getDouble(0))) {
                        return Optional.of(in.getDouble(0));
                    }
                    if (type.layout() == Type.Layout.LONG
                            && (bytes.length == Integer.BYTES || bytes.length == Long.BYTES)) {
                        return Optional.of(ParquetTypes.requireInRange(
                                type, bytes.length == Long.BYTES ? in.getLong(0) : in.getInt(0)));
                    }
                    return Optional.empty();
                })
                .flatMap(found -> found)
                .orElse(null);
    }
}
