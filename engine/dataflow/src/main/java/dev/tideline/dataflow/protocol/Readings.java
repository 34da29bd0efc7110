package dev.tideline.dataflow.protocol;

/** What a piece says for EXPLAIN ANALYZE. An ordinary query's pieces say nothing, in one byte. */
public sealed interface Readings {
    Readings NONE = new None();

    Readings plus(Readings other);

    record None() implements Readings {
        @Override
        public Readings plus(Readings other) {
            return other;
        }
    }

    /** The rows that each of a job's operators gave for the piece's splits, and the time that it took. */
    record Taken(long[] rows, long[] nanos) implements Readings {
        @Override
        public Readings plus(Readings other) {
            return other instanceof Taken those ? new Taken(sum(rows, those.rows), sum(nanos, those.nanos)) : this;
        }
    }

    private static long[] sum(long[] left, long[] right) {
        long[] sum = left.clone();
        for (int i = 0; i < right.length; i++) {
            sum[i] += right[i];
        }
        return sum;
    }
}
