package dev.tideline.plan.estimate;

import dev.tideline.columns.Values;
import dev.tideline.columns.table.ColumnStatistics;

/**
 * Everything that a column or an expression could be. This is proof, not a guess: it may be too
 * wide, never too narrow.
 *
 * @param low no value is below it; null if unknown
 * @param high no value is above it; null if unknown
 * @param hasValues whether it can be anything but NULL
 * @param mayFail whether computing it can raise an error
 */
public record Range(Object low, Object high, boolean hasValues, boolean nullable, boolean mayFail) {
    public static final Range ANY = new Range(null, null, true, true, false);
    public static final Range NULL = new Range(null, null, false, true, false);

    public static Range exactly(Object value) {
        return value == null ? NULL : new Range(value, value, true, false, false);
    }

    public static Range of(ColumnStatistics statistics) {
        return new Range(
                statistics.minimum(), statistics.maximum(), statistics.hasValues(), statistics.nulls() > 0, false);
    }

    static Range ofTruth(boolean mayBeTrue, boolean mayBeFalse, boolean nullable, boolean mayFail) {
        return new Range(mayBeFalse ? 0L : 1L, mayBeTrue ? 1L : 0L, mayBeTrue || mayBeFalse, nullable, mayFail);
    }

    /** Whether it has only one value, which may be NULL. */
    public boolean isExact() {
        return !hasValues || !nullable && low != null && high != null && Values.compare(low, high) == 0;
    }

    public boolean mayBeTrue() {
        return hasValues && (high == null || (Long) high == 1);
    }

    public boolean mayBeFalse() {
        return hasValues && (low == null || (Long) low == 0);
    }

    /** Whether one of these values can be below one of the other's, or equal to it if that counts. */
    public boolean mayBeBelow(Range other, boolean orEqual) {
        if (!hasValues || !other.hasValues) {
            return false;
        }
        return low == null || other.high == null || Values.compare(low, other.high) < (orEqual ? 1 : 0);
    }

    public boolean mayEqual(Range other) {
        return mayBeBelow(other, true) && other.mayBeBelow(this, true);
    }

    public Range union(Range other) {
        Object least = hasValues ? low : other.low;
        Object greatest = hasValues ? high : other.high;
        if (hasValues && other.hasValues) {
            least = low == null || other.low == null ? null : Values.compare(low, other.low) <= 0 ? low : other.low;
            greatest = high == null || other.high == null
                    ? null
                    : Values.compare(high, other.high) >= 0 ? high : other.high;
        }
        return new Range(
                least, greatest, hasValues || other.hasValues, nullable || other.nullable, mayFail || other.mayFail);
    }

    /** What is in both. Nothing fails in a row that exists, so this forgets that computing it may. */
    public Range intersection(Range other) {
        Object least = low == null || other.low != null && Values.compare(other.low, low) > 0 ? other.low : low;
        Object greatest =
                high == null || other.high != null && Values.compare(other.high, high) < 0 ? other.high : high;
        return mayEqual(other)
                ? new Range(least, greatest, true, nullable && other.nullable, false)
                : NULL.withNullable(nullable && other.nullable);
    }

    /** Whether it can be neither a value nor NULL, so that there is no such row. */
    public boolean isEmpty() {
        return !hasValues && !nullable;
    }

    /** Whether it can be all that the other can. */
    public boolean covers(Range other) {
        boolean hasItsValues = hasValues
                && (low == null || other.low != null && Values.compare(low, other.low) <= 0)
                && (high == null || other.high != null && Values.compare(high, other.high) >= 0);
        return (nullable || !other.nullable) && (hasItsValues || !other.hasValues);
    }

    public Range withNullable(boolean canBeNull) {
        return new Range(low, high, hasValues, canBeNull, mayFail);
    }

    public Range withMayFail(boolean canFail) {
        return new Range(low, high, hasValues, nullable, canFail);
    }
}
