package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import java.util.Arrays;
import java.util.List;

/**
 * For UNION over one column of whole numbers. Once many have been found and they lie close together,
 * a bit for each number in their range takes over from the table, which keeps only the others.
 */
final class NewNumbers implements Worklist {
    private static final int FEWEST_FOR_BITS = 1 << 17;

    /** At this density the bits cost what the table already does. */
    private static final long MOST_BITS_PER_NUMBER = 128;

    private final NewRows table;
    private final AllRows queue = new AllRows();
    private long nextLookAt = FEWEST_FOR_BITS;
    private long[] bits;
    private long least;
    private long greatest;

    NewNumbers(Type type) {
        table = new NewRows(List.of(type));
    }

    @Override
    public void add(Batch batch) {
        if (bits != null) {
            addToBits(batch);
            return;
        }
        table.add(batch);
        if (table.size() >= nextLookAt) {
            nextLookAt = 2L * table.size();
            useBitsIfDense((LongVector) table.column(0));
        }
    }

    @Override
    public Batch poll() {
        Batch batch = table.poll();
        return batch != null ? batch : queue.poll();
    }

    @Override
    public long retainedBytes() {
        return table.retainedBytes() + queue.retainedBytes() + (bits == null ? 0 : 8L * bits.length);
    }

    private void useBitsIfDense(LongVector found) {
        least = Long.MAX_VALUE;
        greatest = Long.MIN_VALUE;
        for (int row = 0; row < found.size(); row++) {
            if (!found.isNull(row)) {
                least = Math.min(least, found.values()[row]);
                greatest = Math.max(greatest, found.values()[row]);
            }
        }
        if (Long.compareUnsigned(greatest - least, MOST_BITS_PER_NUMBER * found.size()) > 0) {
            return;
        }
        bits = new long[Math.toIntExact((greatest - least) / Long.SIZE + 1)];
        for (int row = 0; row < found.size(); row++) {
            if (!found.isNull(row)) {
                mark(found.values()[row]);
            }
        }
    }

    private void addToBits(Batch batch) {
        LongVector numbers = (LongVector) batch.column(0);
        long[] fresh = new long[batch.size()];
        int[] outside = null;
        int freshCount = 0;
        int outsideCount = 0;
        for (int row = 0; row < batch.size(); row++) {
            long number = numbers.values()[row];
            if (number < least || number > greatest || numbers.isNull(row)) {
                outside = outside == null ? new int[batch.size()] : outside;
                outside[outsideCount++] = row;
            } else {
                fresh[freshCount] = number;
                freshCount += mark(number);
            }
        }
        if (freshCount > 0) {
            queue.add(
                    new Batch(freshCount, List.of(new LongVector(Arrays.copyOf(fresh, freshCount), null, freshCount))));
        }
        if (outsideCount > 0) {
            table.add(batch.gather(outside, outsideCount));
        }
    }

    /** Returns 1 if the number is new, and else 0. */
    private int mark(long number) {
        long offset = number - least;
        long word = bits[(int) (offset >>> 6)];
        bits[(int) (offset >>> 6)] = word | 1L << offset;
        return (int) (~word >>> offset & 1);
    }
}
