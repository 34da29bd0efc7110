package dev.tideline.dataflow.protocol;

/** For EXPLAIN ANALYZE: the rows that each of a job's operators gave for some units, and the time that it took. */
public record Readings(long[] rows, long[] nanos) {
    public static final Readings NONE = new Readings(new long[0], new long[0]);

    public Readings plus(Readings other) {
        return rows.length == 0 ? other : new Readings(sum(rows, other.rows), sum(nanos, other.nanos));
    }

    private static long[] sum(long[] left, long[] right) {
        long[] sum = left.clone();
        for (int i = 0; i < right.length; i++) {
            sum[i] += right[i];
        }
        return sum;
    }
}
