package dev.tideline.operators.sort;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;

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
            case DoubleVector doubles ->
                Values.compare(doubles.values()[leftRow], ((DoubleVector) right).values()[rightRow]);
            case WideVector _ -> Values.compare(left.get(leftRow), right.get(rightRow));
        };
    }

    static boolean isNegativeZero(DoubleVector doubles, int row) {
        return Double.doubleToRawLongBits(doubles.values()[row]) == Long.MIN_VALUE && !doubles.isNull(row);
    }
}
