package dev.tideline.dataflow.schedule;

import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The splits that a job has made so far, by their place on its agenda. A long scan forgets each block of them once it is
 * counted, so that it holds only those that are under way. A place is never used again, since news of it may be late.
 */
final class DrawnSplits extends AbstractList<Split> implements RandomAccess {
    /** With no replicas, it can be given to nobody. */
    private static final Split FORGOTTEN = new Split(new SplitData.Scan(0, List.of()), List.of());

    private static final class Block {
        final Split[] splits;
        final long[] weights;
        final int[] numbers;
        int uncounted;

        Block(int size) {
            this.splits = new Split[size];
            this.weights = new long[size];
            this.numbers = new int[size];
            this.uncounted = size;
        }
    }

    private final List<@Nullable Block> blocks = new ArrayList<>();
    private final int blockSize;
    private final boolean forgets;
    private int size;

    DrawnSplits(int blockSize, boolean forgets) {
        this.blockSize = Math.max(1, blockSize);
        this.forgets = forgets;
    }

    /** Returns the place that it gives to the split with this number in the job. */
    int append(Split split, int number) {
        int at = size % blockSize;
        Block block = at == 0 ? null : blocks.getLast();
        if (block == null) {
            block = new Block(blockSize);
            blocks.add(block);
        }
        block.splits[at] = split;
        block.weights[at] = Math.max(1, split.work().weight());
        block.numbers[at] = number;
        return size++;
    }

    @Override
    public Split get(int place) {
        Block block = blocks.get(place / blockSize);
        return block == null ? FORGOTTEN : block.splits[place % blockSize];
    }

    @Override
    public int size() {
        return size;
    }

    long weight(int place) {
        Block block = blocks.get(place / blockSize);
        return block == null ? 1 : block.weights[place % blockSize];
    }

    void replace(int place, Split split) {
        Block block = blocks.get(place / blockSize);
        if (block != null) {
            block.splits[place % blockSize] = split;
        }
    }

    boolean forgets() {
        return forgets;
    }

    boolean hasForgottenAny(int[] places) {
        for (int index = 0; forgets && index < places.length; index++) {
            if (blocks.get(places[index] / blockSize) == null) {
                return true;
            }
        }
        return false;
    }

    /** Their numbers in the job. None may have been forgotten. */
    int[] numbers(int[] places) {
        int[] numbers = new int[places.length];
        for (int index = 0; index < places.length; index++) {
            Block block = blocks.get(places[index] / blockSize);
            if (block == null) {
                throw new IllegalStateException("A split was counted twice");
            }
            numbers[index] = block.numbers[places[index] % blockSize];
        }
        return numbers;
    }

    /** Call once for each split, when it has been counted. */
    void counted(int[] places) {
        for (int index = 0; forgets && index < places.length; index++) {
            Block block = blocks.get(places[index] / blockSize);
            if (block != null && --block.uncounted == 0) {
                blocks.set(places[index] / blockSize, null);
            }
        }
    }
}
