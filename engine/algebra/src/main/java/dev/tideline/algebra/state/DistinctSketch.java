package dev.tideline.algebra.state;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code approx_count_distinct}, by HyperLogLog. Its standard error is 1.6%. */
public final class DistinctSketch extends Sketch {
    private static final int BITS = 12;
    static final int REGISTERS = 1 << BITS;
    static final int GREATEST_RANK = Long.SIZE - BITS + 1;

    /** What an aggregate takes and gives. */
    public enum Use {
        VALUES_TO_COUNT,
        VALUES_TO_SKETCH,
        SKETCHES_TO_SKETCH
    }

    private final Use use;

    public DistinctSketch(Use use) {
        super(REGISTERS, false);
        this.use = use;
    }

    /** Fails for bytes that are no sketch. */
    public static long estimate(Utf8Span stored) {
        int[] withRank = new int[GREATEST_RANK + 1];
        StoredSketches.read(StoredSketches.checked(stored), (_, rank) -> withRank[(int) rank]++);
        return estimate(withRank);
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        if (use == Use.SKETCHES_TO_SKETCH) {
            for (int row = 0; row < count; row++) {
                int group = groups[row];
                Cancellation.check();
                if (!arguments.getFirst().isNull(row)) {
                    StoredSketches.read(
                            Utf8Span.of(arguments.getFirst(), row), (register, rank) -> put(group, register, rank));
                }
            }
            return;
        }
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
        if (use != Use.VALUES_TO_COUNT) {
            VectorBuilder sketches = new VectorBuilder(Type.BYTEA);
            for (int i = 0; i < count; i++) {
                SketchCells some = cellsOf(groups[i]);
                sketches.add(some == null ? null : StoredSketches.of(some));
            }
            return sketches.build();
        }
        long[] estimates = new long[count];
        Arrays.setAll(estimates, i -> {
            SketchCells some = cellsOf(groups[i]);
            return some == null ? 0 : estimate(some);
        });
        return new LongVector(estimates, null, count);
    }

    private static long estimate(SketchCells registers) {
        int[] withRank = new int[GREATEST_RANK + 1];
        registers.forEach((_, rank) -> withRank[(int) rank]++);
        return estimate(withRank);
    }

    /** Ertl's estimator, which needs no table of corrections for small counts. */
    private static long estimate(int[] withRank) {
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
