package dev.tideline.dataflow.schedule;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Which splits have been counted. This class alone makes retries and hedges safe, and alone says
 * when an answer is final: scheduling may do any split any number of times, on any replica.
 */
public final class Ledger {
    private final BitSet counted = new BitSet();
    private final boolean idempotent;
    private int missing;

    public Ledger(int splits, boolean idempotent) {
        this.missing = splits;
        this.idempotent = idempotent;
    }

    /**
     * Offers a piece, and returns the splits that it newly counts. If there are none, it must be dropped.
     *
     * <p>Totals over {A,B} and {B,C} cannot be combined, so a piece that repeats any split is refused
     * whole, and C is asked for again. Only an idempotent merge can take it.
     */
    public int[] offer(int[] splits) {
        int[] fresh = new int[splits.length];
        int count = 0;
        for (int split : splits) {
            if (!counted.get(split)) {
                fresh[count++] = split;
            }
        }
        if (count < splits.length && !idempotent) {
            return new int[0];
        }
        for (int i = 0; i < count; i++) {
            counted.set(fresh[i]);
        }
        missing -= count;
        return Arrays.copyOf(fresh, count);
    }

    public boolean isCounted(int split) {
        return counted.get(split);
    }

    /** A copy. */
    public BitSet counted() {
        return (BitSet) counted.clone();
    }

    public int missing() {
        return missing;
    }

    public boolean isComplete() {
        return missing == 0;
    }
}
