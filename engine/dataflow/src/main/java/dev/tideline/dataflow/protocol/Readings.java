package dev.tideline.dataflow.protocol;

/** What a piece says for EXPLAIN ANALYZE. An ordinary query's pieces say nothing, in one byte. */
public sealed interface Readings {
    Readings NONE = new None();

    record None() implements Readings {}

    /** The rows that each of a job's operators gave for the piece's splits, and the time that it took. */
    record Taken(long[] rows, long[] nanos) implements Readings {}

    default Readings plus(Readings other) {
        if (this instanceof Taken these && other instanceof Taken those) {
            return new Taken(sum(these.rows(), those.rows()), sum(these.nanos(), those.nanos()));
        }
        return this instanceof Taken ? this : other;
    }

    private static long[] sum(long[] left, long[] right) {
        long[] sum = left.clone();
        for (int i = 0; i < right.length; i++) {
            sum[i] += right[i];
        }
        return sum;
    }
}
