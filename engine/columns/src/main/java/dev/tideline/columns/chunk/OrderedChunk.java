package dev.tideline.columns.chunk;

import java.util.Arrays;

/**
 * A chunk that stores each value as a number, in the values' own order. So a comparison with a constant
 * becomes a comparison of packed numbers, whatever the type.
 */
public abstract sealed class OrderedChunk implements Chunk permits LongChunk, DoubleChunk, DictionaryChunk {
    final NullMask nulls;
    final PackedLongs numbers;

    OrderedChunk(NullMask nulls, PackedLongs numbers) {
        this.nulls = nulls;
        this.numbers = numbers;
    }

    /** Compares the value that a number stands for with a boxed one. */
    abstract int compare(long number, Object value);

    /** Begins to bring it into the processor's cache. The result means nothing, but must be used, or the reads are left out. */
    public int touch() {
        return numbers.touch() + nulls.bit(0);
    }

    /**
     * Drops the rows whose values are not in the set.
     *
     * @return what that cost for each row, in tests of a byte. Blocks that their bounds decide are free.
     */
    public double keep(RowMask selection, ValueSet set) {
        boolean lowestPasses = set.holdsLowest();
        long[] limits = new long[set.cuts().size()];
        int count = 0;
        for (ValueSet.Cut cut : set.cuts()) {
            if (!isBelow(numbers.minimum(), cut)) {
                lowestPasses = !lowestPasses;
            } else if (!isBelow(numbers.maximum(), cut)) {
                long limit = lastBelow(cut);
                if (count > 0 && limits[count - 1] == limit) {
                    count--; // No number lies between the two cuts.
                } else {
                    limits[count++] = limit;
                }
            }
        }
        return numbers.keep(selection, lowestPasses, Arrays.copyOf(limits, count), nulls, set.holdsNull());
    }

    @Override
    public long bytes() {
        return 64 + nulls.bytes() + numbers.bytes();
    }

    private boolean isBelow(long number, ValueSet.Cut cut) {
        return compare(number, cut.value()) < (cut.above() ? 1 : 0);
    }

    private long lastBelow(ValueSet.Cut cut) {
        long below = numbers.minimum();
        long beyond = numbers.maximum();
        while (below + 1 < beyond) {
            long middle = below + (beyond - below >>> 1);
            if (isBelow(middle, cut)) {
                below = middle;
            } else {
                beyond = middle;
            }
        }
        return below;
    }
}
