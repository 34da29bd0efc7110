package dev.tideline.algebra.state;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code approx_count_distinct}, by HyperLogLog. Its standard error is 1.6%. */
public final class DistinctSketch extends Sketch {
    private static final int BITS = 12;
    private static final int REGISTERS = 1 << BITS;
    private static final int GREATEST_RANK = Long.SIZE - BITS + 1;

    public DistinctSketch() {
        super(REGISTERS, false);
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        try (Scratchpad scratchpad = Scratchpad.open()) {
            add(
                    groups,
                    count,
                    RowHash.of(arguments, count, scratchpad.longs(count)),
                    arguments.getFirst().nulls());
        }
    }

    private void add(int[] groups, int count, long[] hashes, boolean @Nullable [] nulls) {
        for (int row = 0; row < count; row++) {
            int register = (int) hashes[row] & (REGISTERS - 1);
            int rank = Long.numberOfLeadingZeros(hashes[row] | (REGISTERS - 1)) + 1;
            SketchCells known = cellsOf(groups[row]);
            if ((known == null || !known.plainlyHas(register, rank)) && (nulls == null || !nulls[row])) {
                put(groups[row], register, rank);
            }
        }
    }

    @Override
    public Vector finish(int[] groups, int count) {
        long[] estimates = new long[count];
        Arrays.setAll(estimates, i -> {
            SketchCells some = cellsOf(groups[i]);
            return some == null ? 0 : estimate(some);
        });
        return new LongVector(estimates, null, count);
    }

    /** Ertl's estimator, which needs no table of corrections for small counts. */
    private static long estimate(SketchCells registers) {
        int[] withRank = new int[GREATEST_RANK + 1];
        registers.values().forEach(rank -> withRank[(int) rank]++);
        double sum = 0;
        for (int rank = GREATEST_RANK; rank > 0; rank--) {
            sum = (sum + withRank[rank]) / 2;
        }
        double unused = 1 - (double) IntStream.of(withRank).sum() / REGISTERS;
        sum += REGISTERS * unused;
        for (double weight = REGISTERS; unused > 0; weight *= 2) {
            unused *= unused;
            sum += weight * unused;
        }
        return Math.round((double) REGISTERS * REGISTERS / (2 * StrictMath.log(2) * sum));
    }
}
