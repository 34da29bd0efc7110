package dev.tideline.columns.table;

import dev.tideline.columns.Values;

/**
 * What is known of a column without reading it. Bounds and NULL counts are proof; the rest is a hint.
 *
 * @param minimum no value is below it in {@link Values#compare} order; null if unknown or all are NULL
 * @param maximum likewise above, so it is NaN if any value is
 * @param distinctHint roughly the most distinct values in any one segment
 */
public record ColumnStatistics(Object minimum, Object maximum, long rows, long nulls, long distinctHint) {
    public static final ColumnStatistics EMPTY = new ColumnStatistics(null, null, 0, 0, 0);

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
                least, greatest, rows + other.rows, nulls + other.nulls, Math.max(distinctHint, other.distinctHint));
    }
}
