package dev.tideline.algebra.state;

import dev.tideline.algebra.fold.Extreme;
import dev.tideline.algebra.fold.Key;
import dev.tideline.algebra.term.Fold;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.util.List;

/** MIN, MAX, ARG_MIN or ARG_MAX of anything but text. The result is the last key, turned back into a value. */
public final class WordExtreme extends FoldAccumulator {
    private final Extreme extreme;

    public WordExtreme(Extreme extreme, Fold fold) {
        super(fold);
        this.extreme = extreme;
    }

    @Override
    List<Vector> inputs(List<Vector> arguments) {
        return arguments.reversed(); // SQL puts what to compare last.
    }

    @Override
    public Vector finish(int[] groups, int count) {
        return value(groups, count, extreme.keys().size() - 1, words.width() - 1);
    }

    @Override
    public Vector compared(int[] groups, int count) {
        int laterWords = extreme.keys().stream().skip(1).mapToInt(Key::words).sum();
        return value(groups, count, 0, words.width() - 1 - laterWords);
    }

    private Vector value(int[] groups, int count, int key, int lastWord) {
        boolean[] nulls = words.where(groups, count, 0, Extreme.EMPTY);
        long[] last = key(groups, count, lastWord);
        return switch (extreme.keys().get(key)) {
            case NARROW, LONG -> new LongVector(last, nulls, count);
            case DOUBLE -> {
                double[] values = new double[count];
                for (int i = 0; i < count; i++) {
                    values[i] = Double.longBitsToDouble(last[i] ^ (last[i] >> 63 >>> 1));
                }
                yield new DoubleVector(values, nulls, count);
            }
            case WIDE -> {
                for (int i = 0; i < count; i++) {
                    last[i] ^= Long.MIN_VALUE;
                }
                yield new WideVector(key(groups, count, lastWord - 1), last, nulls, count);
            }
        };
    }

    private long[] key(int[] groups, int count, int word) {
        long[] keys = words.column(groups, count, word);
        for (int i = 0; !extreme.greatest() && i < count; i++) {
            keys[i] = ~keys[i];
        }
        return keys;
    }
}
