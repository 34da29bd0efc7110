package dev.tideline.algebra.state;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts doubles by their sign, exponent and first eight bits. Its result is its state, from which any percentile can be read. */
public final class Histogram extends Sketch {
    private static final int KEY_BITS = 20;
    private static final int DROPPED_BITS = Long.SIZE - KEY_BITS;
    private static final int ZERO = 1 << (KEY_BITS - 1);

    public Histogram() {
        super(1 << KEY_BITS, true);
    }

    /** What percentile_disc gives, cut to nine bits, and so nearer to zero by less than 0.4%. Null if there were no values. */
    public static @Nullable Double percentile(Utf8Span histogram, double fraction) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new SqlException(SqlState.OVERFLOW, "percentile value " + fraction + " is not between 0 and 1");
        }
        long[] total = {0};
        SketchCells.read(histogram, (_, count) -> total[0] += count);
        long[] toPass = {Math.max(1, (long) Math.ceil(fraction * total[0]))};
        int[] found = {0};
        SketchCells.read(histogram, (key, count) -> {
            found[0] = toPass[0] > 0 ? key : found[0];
            toPass[0] -= count;
        });
        return total[0] == 0
                ? null
                : Math.copySign(
                        Double.longBitsToDouble((long) Math.abs(found[0] - ZERO) << DROPPED_BITS),
                        (double) found[0] - ZERO);
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        DoubleVector values = (DoubleVector) arguments.getFirst();
        for (int row = 0; row < count; row++) {
            if (!values.isNull(row)) {
                long bits = Double.doubleToLongBits(values.values()[row]);
                int size = (int) (bits >>> DROPPED_BITS) & (ZERO - 1);
                put(groups[row], bits < 0 ? ZERO - size : ZERO + size, 1);
            }
        }
    }

    @Override
    public Vector finish(int[] groups, int count) {
        return export(groups, count).getFirst();
    }
}
