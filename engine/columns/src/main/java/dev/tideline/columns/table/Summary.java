package dev.tideline.columns.table;

import dev.tideline.columns.Values;

/**
 * One column's statistics over several segments.
 *
 * @param overlap the bounds that lie within every segment's, or {@link ColumnStatistics#EMPTY}
 */
record Summary(ColumnStatistics merged, ColumnStatistics overlap) {
    static final Summary NONE = new Summary(ColumnStatistics.EMPTY, ColumnStatistics.EMPTY);

    /** Takes at least one. */
    static Summary of(ColumnStatistics[] segments) {
        ColumnStatistics merged = segments[0];
        ColumnStatistics overlap = shared(merged, merged);
        for (int index = 1; index < segments.length; index++) {
            merged = merged.merge(segments[index]);
            overlap = shared(overlap, segments[index]);
        }
        return new Summary(merged, overlap);
    }

    Summary plus(Summary other) {
        return this == NONE ? other : new Summary(merged.merge(other.merged), shared(overlap, other.overlap));
    }

    private static ColumnStatistics shared(ColumnStatistics one, ColumnStatistics other) {
        if (!one.hasBounds() || !other.hasBounds()) {
            return ColumnStatistics.EMPTY;
        }
        Object least = Values.compare(one.minimum(), other.minimum()) >= 0 ? one.minimum() : other.minimum();
        Object greatest = Values.compare(one.maximum(), other.maximum()) <= 0 ? one.maximum() : other.maximum();
        return Values.compare(least, greatest) > 0
                ? ColumnStatistics.EMPTY
                : new ColumnStatistics(least, greatest, 1, 0, 1);
    }
}
