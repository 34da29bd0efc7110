package dev.tideline.columns;

public record DoubleVector(double[] values, boolean[] nulls, int size) implements Vector {
    @Override
    public DoubleVector gather(int[] rows, int count) {
        double[] gathered = new double[count];
        for (int i = 0; i < count; i++) {
            gathered[i] = values[rows[i]];
        }
        return new DoubleVector(gathered, Nulls.gather(nulls, rows, count), count);
    }

    @Override
    public Double get(int row) {
        return isNull(row) ? null : values[row];
    }
}
