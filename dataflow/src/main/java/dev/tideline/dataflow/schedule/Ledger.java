package dev.tideline.dataflow.schedule;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Which units have been counted. This class alone makes retries and hedges safe, and alone says
 * when an answer is final: scheduling may do any unit any number of times, on any replica.
 */
public final class Ledger {
    private final BitSet counted = new BitSet();
    private final boolean idempotent;
    private int missing;

    public Ledger(int units, boolean idempotent) {
        this.missing = units;
        this.idempotent = idempotent;
    }

    /**
     * Offers a piece, and returns the units that it newly counts. If there are none, it must be dropped.
     *
     * <p>Totals over {A,B} and {B,C} cannot be combined, so a piece that repeats any unit is refused
     * whole, and C is asked for again. Only an idempotent merge can take it.
     */
    public int[] offer(int[] units) {
        int[] fresh = new int[units.length];
        int count = 0;
        for (int unit : units) {
            if (!counted.get(unit)) {
                fresh[count++] = unit;
            }
        }
        if (count < units.length && !idempotent) {
            return new int[0];
        }
        for (int i = 0; i < count; i++) {
            counted.set(fresh[i]);
        }
        missing -= count;
        return Arrays.copyOf(fresh, count);
    }

    public boolean isCounted(int unit) {
        return counted.get(unit);
    }

    public int missing() {
        return missing;
    }

    public boolean isComplete() {
        return missing == 0;
    }
}
