package dev.tideline.columns;

public record LongVector(long[] values, boolean[] nulls, int size) implements Vector {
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
}
