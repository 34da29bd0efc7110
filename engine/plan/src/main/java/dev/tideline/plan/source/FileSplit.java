package dev.tideline.plan.source;

import dev.tideline.columns.RowHash;
import dev.tideline.columns.Values;
import dev.tideline.columns.table.ColumnStatistics;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The row groups of a Parquet file that begin in a range of its bytes.
 *
 * @param rows those of a file's splits add up to at least what it has
 * @param columns what is known of each. A count of NULLs tells only whether none, some or all may be.
 */
public record FileSplit(File file, long fromByte, long toByte, long rows, List<ColumnStatistics> columns)
        implements SourceSplit {
    public static final long NOT_COUNTED = -1;

    /**
     * What all splits of one file share.
     *
     * @param version empty if its name is never used for other bytes
     * @param constants by ordinal, the values of columns that the file may lack. Any other that it lacks is NULL.
     */
    public record File(
            String key, long size, String version, long rows, Map<Integer, Object> constants, List<Deletes> deletes) {}

    /**
     * Positions of deleted rows: a bitmap at some bytes of a file or, if the length is zero, a whole Parquet file.
     *
     * @param target the name by which it knows the data file
     */
    public record Deletes(String key, long size, long offset, int length, long count, String target) {}

    /** The NULLs may be {@link #NOT_COUNTED}. */
    public static ColumnStatistics known(
            @Nullable Object least, @Nullable Object greatest, long rows, long nulls, long distinctHint) {
        boolean isBounded = least != null && greatest != null && nulls != rows && Values.compare(least, greatest) <= 0;
        return new ColumnStatistics(
                isBounded ? least : null,
                isBounded ? greatest : null,
                nulls == NOT_COUNTED ? rows + 1 : rows,
                nulls == NOT_COUNTED ? 1 : nulls,
                distinctHint);
    }

    public static ColumnStatistics unknown(long rows) {
        return known(null, null, rows, NOT_COUNTED, rows);
    }

    public static ColumnStatistics constant(@Nullable Object value, long rows) {
        return known(value, value, rows, value == null ? rows : 0, 1);
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return column < columns.size() ? columns.get(column) : unknown(rows);
    }

    /** A worker finds the statistics in the file. */
    public FileSplit withoutStatistics() {
        return new FileSplit(file, fromByte, toByte, rows, List.of());
    }

    /** The same on every node, whatever is deleted from it. */
    public long placeHash() {
        return RowHash.mix(RowHash.mix(file.key().hashCode()) + fromByte);
    }
}
