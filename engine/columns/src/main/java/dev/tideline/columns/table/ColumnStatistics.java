package dev.tideline.columns.table;

import dev.tideline.columns.Since;
import dev.tideline.columns.Values;

/**
 * What is known of a column without reading it. Bounds and NULL counts are proof; the rest is a hint.
 *
 * @param minimum no value is below it in {@link Values#compare} order; null if unknown or all are NULL
 * @param maximum likewise above, so it is NaN if any value is
 * @param distinctHint roughly the most distinct values in any one segment
 * @param textBytes what its compressed strings take once they have been read
 * @param features what all the files have for it, as bits, such as {@link #IN_BLOCKS}. Revisions 9 to 12 also set the bit 4, so it cannot be given a meaning.
 */
public record ColumnStatistics(
        Object minimum,
        Object maximum,
        long rows,
        long nulls,
        long distinctHint,
        @Since(6) long textBytes,
        @Since(6) int features) {
    /** Segment format 2. */
    public static final int IN_BLOCKS = 1;

    /** It has an index, or too few rows to need one. */
    public static final int INDEXED = 2;

    /** The file has no column of numbers. This one is proof. Segments from before revision 13 never have it. */
    public static final int IN_ARRIVAL_ORDER = 8;

    /** Upkeep has sorted the file, and this was the key's first column. The next three bits are for its others. */
    static final int SORTED = 16;

    public static final ColumnStatistics EMPTY = new ColumnStatistics(null, null, 0, 0, 0);

    public ColumnStatistics(Object minimum, Object maximum, long rows, long nulls, long distinctHint) {
        this(minimum, maximum, rows, nulls, distinctHint, 0, 0);
    }

    public ColumnStatistics storedAs(long newTextBytes, int newFeatures) {
        return new ColumnStatistics(minimum, maximum, rows, nulls, distinctHint, newTextBytes, newFeatures);
    }

    public boolean has(int feature) {
        return (features & feature) != 0;
    }

    public boolean hasValues() {
        return nulls < rows;
    }

    public boolean hasBounds() {
        return minimum != null && maximum != null;
    }

    public ColumnStatistics merge(ColumnStatistics other) {
        Object least = null;
        Object greatest = null;
        if (!hasValues() || !other.hasValues()) {
            least = hasValues() ? minimum : other.minimum;
            greatest = hasValues() ? maximum : other.maximum;
        } else if (hasBounds() && other.hasBounds()) {
            least = Values.compare(minimum, other.minimum) <= 0 ? minimum : other.minimum;
            greatest = Values.compare(maximum, other.maximum) >= 0 ? maximum : other.maximum;
        }
        return new ColumnStatistics(
                least,
                greatest,
                rows + other.rows,
                nulls + other.nulls,
                Math.max(distinctHint, other.distinctHint),
                textBytes + other.textBytes,
                rows == 0 ? other.features : other.rows == 0 ? features : features & other.features);
    }
}
