package dev.tideline.operators.sort;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.plan.SortKey;

/** Compares two values where they lie. It agrees with {@link RowOrder}, which is quicker for many. */
public final class ValueOrder {
    private ValueOrder() {}

    /** Neither may be NULL. */
    public static int compare(Vector left, int leftRow, Vector right, int rightRow) {
        return switch (left) {
            case LongVector longs -> Long.compare(longs.values()[leftRow], ((LongVector) right).values()[rightRow]);
            case TextVector text -> {
                TextVector other = (TextVector) right;
                yield text.dictionary().compare(text.codes()[leftRow], other.dictionary(), other.codes()[rightRow]);
            }
            case DoubleVector _, WideVector _ -> Values.compare(left.get(leftRow), right.get(rightRow));
        };
    }

    static int compare(SortKey key, Vector left, int leftRow, Vector right, int rightRow) {
        boolean leftIsNull = left.isNull(leftRow);
        if (leftIsNull || right.isNull(rightRow)) {
            return leftIsNull == right.isNull(rightRow) ? 0 : leftIsNull == key.nullsFirst() ? -1 : 1;
        }
        return key.descending() ? compare(right, rightRow, left, leftRow) : compare(left, leftRow, right, rightRow);
    }

    static boolean isNegativeZero(DoubleVector doubles, int row) {
        return Double.doubleToRawLongBits(doubles.values()[row]) == Long.MIN_VALUE && !doubles.isNull(row);
    }
}
