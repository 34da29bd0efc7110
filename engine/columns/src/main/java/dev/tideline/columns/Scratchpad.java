package dev.tideline.columns;

import java.util.ArrayList;
import java.util.List;

/**
 * Arrays for values that are needed only while one batch is worked on. A new array is cold memory, and filling it costs
 * more than most arithmetic does. These come from a short stack that each thread keeps, so they stay in the processor's cache.
 *
 * <p>Closing a scratchpad takes its arrays back. One that was opened later must be closed first.
 */
public final class Scratchpad implements AutoCloseable {
    /** Gives new arrays, which may be kept. */
    public static final Scratchpad NONE = new Scratchpad(null);

    private static final int LENGTH = Batch.USUAL_ROWS;
    /** A thread that only folds constants never needs a stack of arrays. */
    private static final int LEAST_LENGTH = 4;

    /** More than this would not stay in the cache. */
    private static final int MOST_ARRAYS = 24;

    private static final ThreadLocal<Stack> STACKS = ThreadLocal.withInitial(Stack::new);

    private static final class Stack {
        final long[][] arrays = new long[MOST_ARRAYS][];
        final int[][] intArrays = new int[MOST_ARRAYS][];
        int lent;
        int intsLent;
    }

    private final Stack stack;
    private final int first;
    private final int firstInts;

    private Scratchpad(Stack stack) {
        this.stack = stack;
        this.first = stack == null ? 0 : stack.lent;
        this.firstInts = stack == null ? 0 : stack.intsLent;
    }

    public static Scratchpad open() {
        return new Scratchpad(STACKS.get());
    }

    /** For a batch that will be given to this sink. */
    public static Scratchpad openFor(Sink sink) {
        return sink.keepsBatches() ? NONE : open();
    }

    /** At least this long, with any content. */
    public long[] longs(int length) {
        if (stack == null || stack.lent == MOST_ARRAYS || length > LENGTH || length < LEAST_LENGTH) {
            return new long[length];
        }
        if (stack.arrays[stack.lent] == null) {
            stack.arrays[stack.lent] = new long[LENGTH];
        }
        return stack.arrays[stack.lent++];
    }

    /** As {@link #longs}, but {@link #lasting} does not know of these. */
    public int[] ints(int length) {
        if (stack == null || stack.intsLent == MOST_ARRAYS || length > LENGTH || length < LEAST_LENGTH) {
            return new int[length];
        }
        if (stack.intArrays[stack.intsLent] == null) {
            stack.intArrays[stack.intsLent] = new int[LENGTH];
        }
        return stack.intArrays[stack.intsLent++];
    }

    /** As {@link Vector#gather}. */
    public Vector gather(Vector vector, int[] rows, int count) {
        return vector instanceof LongVector longs
                ? longs.gather(rows, count, longs(count))
                : vector.gather(rows, count);
    }

    /** As {@link Batch#gather}. */
    public Batch gather(Batch batch, int[] rows, int count) {
        List<Vector> gathered = new ArrayList<>(batch.columns().size());
        for (Vector column : batch.columns()) {
            gathered.add(gather(column, rows, count));
        }
        return new Batch(count, gathered);
    }

    /** The same values, copied if they would not outlast this scratchpad. */
    public Vector lasting(Vector vector) {
        boolean isLent = vector instanceof LongVector longs && hasLent(longs.values())
                || vector instanceof WideVector wide && (hasLent(wide.low()) || hasLent(wide.high()));
        return isLent ? Batches.slice(vector, 0, vector.size()) : vector;
    }

    @Override
    public void close() {
        if (stack != null) {
            stack.lent = first;
            stack.intsLent = firstInts;
        }
    }

    private boolean hasLent(long[] array) {
        for (int at = first; stack != null && at < stack.lent; at++) {
            if (stack.arrays[at] == array) {
                return true;
            }
        }
        return false;
    }
}
