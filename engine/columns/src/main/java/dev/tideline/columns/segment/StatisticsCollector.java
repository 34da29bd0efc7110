package dev.tideline.columns.segment;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import java.util.List;

/** Gathers the statistics of one column of a segment. */
final class StatisticsCollector {
    /** Longer bounds are left unknown, since every node keeps every segment's in memory. */
    private static final int MAX_BOUND_CHARACTERS = 64;

    /** A bit for each hash seen. The share left clear tells how many values were distinct. */
    private final long[] seen;

    private ColumnStatistics total = ColumnStatistics.EMPTY;

    StatisticsCollector(int rows) {
        // The estimate stays good with several values for each bit, which keeps a large segment's bitmaps small.
        int bits = Math.max(Math.min(rows, Segment.MOST_UNTILED_ROWS), rows / 8);
        seen = new long[Integer.highestOneBit(bits / Long.SIZE + 4) * 2];
    }

    void add(Vector vector) {
        int[] rows = new int[vector.size()];
        boolean[] nulls = vector.nulls();
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += nulls != null && nulls[row] ? 0 : 1;
        }
        Vector values = count == rows.length ? vector : vector.gather(rows, count);
        for (long hash : RowHash.of(List.of(values), count)) {
            seen[(int) (hash >>> 32) & seen.length - 1] |= 1L << hash;
        }
        Object least = count == 0 ? null : bound(values, -1);
        Object greatest = count == 0 ? null : bound(values, 1);
        total = total.merge(new ColumnStatistics(least, greatest, rows.length, rows.length - count, 0));
    }

    ColumnStatistics finish() {
        double bits = (double) seen.length * Long.SIZE;
        long clear = 0;
        for (long word : seen) {
            clear += Long.bitCount(~word);
        }
        long distinct = Math.min(Math.round(bits * Math.log(bits / clear)), total.rows() - total.nulls());
        boolean bounded = total.hasBounds();
        return new ColumnStatistics(
                bounded ? total.minimum() : null,
                bounded ? total.maximum() : null,
                total.rows(),
                total.nulls(),
                distinct);
    }

    /** The least value if the direction is negative, or else the greatest. */
    private static Object bound(Vector values, int direction) {
        int row = switch (values) {
            case LongVector longs -> extremeRow(longs, direction);
            case DoubleVector doubles -> extremeRow(doubles, direction);
            case WideVector wide -> extremeRow(wide, direction);
            case TextVector text -> extremeRow(text, direction);
        };
        Object bound = values.get(row);
        return bound instanceof String text && text.length() > MAX_BOUND_CHARACTERS ? null : bound;
    }

    private static int extremeRow(LongVector vector, int direction) {
        int best = 0;
        for (int row = 1; row < vector.size(); row++) {
            best = Long.compare(vector.values()[row], vector.values()[best]) * direction > 0 ? row : best;
        }
        return best;
    }

    private static int extremeRow(DoubleVector vector, int direction) {
        int best = 0;
        for (int row = 1; row < vector.size(); row++) {
            best = Values.compare(vector.values()[row], vector.values()[best]) * direction > 0 ? row : best;
        }
        return best;
    }

    private static int extremeRow(WideVector vector, int direction) {
        int best = 0;
        for (int row = 1; row < vector.size(); row++) {
            int order = Long.compare(vector.high()[row], vector.high()[best]);
            order = order != 0 ? order : Long.compareUnsigned(vector.low()[row], vector.low()[best]);
            best = order * direction > 0 ? row : best;
        }
        return best;
    }

    private static int extremeRow(TextVector vector, int direction) {
        int[] codes = vector.codes();
        boolean[] compared = new boolean[vector.dictionary().size()];
        int best = 0;
        for (int row = 1; row < vector.size(); row++) {
            if (!compared[codes[row]]) {
                compared[codes[row]] = true;
                best = vector.dictionary().compare(codes[row], vector.dictionary(), codes[best]) * direction > 0
                        ? row
                        : best;
            }
        }
        return best;
    }
}
