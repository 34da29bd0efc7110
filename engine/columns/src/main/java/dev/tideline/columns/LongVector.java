package dev.tideline.columns;

import java.util.Arrays;

public record LongVector(long[] values, boolean[] nulls, int size) implements Vector {
    private static final long[] ZEROS = new long[Batch.USUAL_ROWS];
    private static final long[] ONES = filled(1, Batch.USUAL_ROWS);

    /** One value in every row. Zeros and ones, which most words of single rows' states are, take no memory. */
    public static LongVector repeated(long value, int count) {
        return new LongVector(isShared(value, count) ? value == 0 ? ZEROS : ONES : filled(value, count), null, count);
    }

    /** Whether {@link #repeated} allocates no array. */
    public static boolean isShared(long value, int count) {
        return value >>> 1 == 0 && count <= Batch.USUAL_ROWS;
    }

    private static long[] filled(long value, int count) {
        long[] values = new long[count];
        Arrays.fill(values, value);
        return values;
    }

    @Override
    public LongVector gather(int[] rows, int count) {
        return gather(rows, count, new long[count]);
    }

    LongVector gather(int[] rows, int count, long[] gathered) {
        long[] values = this.values;
        for (int i = 0; i < count; i++) {
            gathered[i] = values[rows[i]];
        }
        return new LongVector(gathered, Nulls.gather(nulls, rows, count), count);
    }

    @Override
    public Long get(int row) {
        return isNull(row) ? null : values[row];
    }

    /** Whether an int could hold each of its values. */
    public boolean fitsInts() {
        long lost = 0;
        for (int row = 0; row < size; row++) {
            lost |= values[row] ^ (int) values[row];
        }
        return lost == 0;
    }

    public boolean isAllZero() {
        long bits = 0;
        for (int row = 0; row < size; row++) {
            bits |= values[row];
        }
        return bits == 0;
    }
}
