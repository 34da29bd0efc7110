package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.util.List;

/** Finds where sorted rows differ from those before them. NULL equals NULL, NaN equals NaN, and the two zeros are one. */
public final class Changes {
    private Changes() {}

    /** One where a run of rows begins that are equal in these columns, and else zero. A last entry is one, as if another began there. */
    public static byte[] in(Batch rows, List<Integer> columns) {
        byte[] starts = new byte[rows.size() + 1];
        starts[0] = 1;
        starts[rows.size()] = 1;
        columns.forEach(column -> mark(rows.column(column), starts));
        return starts;
    }

    /** Also marks the rows at which this column changes. */
    public static void mark(Vector column, byte[] starts) {
        boolean[] nulls = column.nulls();
        byte[] changes = nulls == null ? starts : new byte[starts.length];
        switch (column) {
            case LongVector longs -> mark(longs.values(), longs.size(), changes);
            case DoubleVector doubles -> markDoubles(doubles.values(), doubles.size(), changes);
            case TextVector text -> markTexts(text, changes);
            case WideVector wide -> {
                mark(wide.high(), wide.size(), changes);
                mark(wide.low(), wide.size(), changes);
            }
        }
        for (int row = 1; nulls != null && row < column.size(); row++) {
            starts[row] |= nulls[row] != nulls[row - 1] ? 1 : nulls[row] ? 0 : changes[row];
        }
    }

    /** Whether two rows are told apart by any of these columns. */
    public static boolean differ(List<Integer> columns, Batch left, int leftRow, Batch right, int rightRow) {
        for (int column : columns) {
            Vector one = left.column(column);
            Vector other = right.column(column);
            boolean isNull = one.isNull(leftRow);
            if (isNull != other.isNull(rightRow) || !isNull && ValueOrder.compare(one, leftRow, other, rightRow) != 0) {
                return true;
            }
        }
        return false;
    }

    private static void mark(long[] values, int size, byte[] changes) {
        for (int row = 1; row < size; row++) {
            changes[row] |= values[row] != values[row - 1] ? 1 : 0;
        }
    }

    private static void markDoubles(double[] values, int size, byte[] changes) {
        for (int row = 1; row < size; row++) {
            changes[row] |= Values.canonicalBits(values[row]) != Values.canonicalBits(values[row - 1]) ? 1 : 0;
        }
    }

    private static void markTexts(TextVector text, byte[] changes) {
        int[] codes = text.codes();
        for (int row = 1; row < text.size(); row++) {
            if (changes[row] == 0
                    && codes[row] != codes[row - 1]
                    && text.dictionary().compare(codes[row], text.dictionary(), codes[row - 1]) != 0) {
                changes[row] = 1;
            }
        }
    }
}
