package dev.tideline.operators.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Slices;
import dev.tideline.columns.spill.BlockStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Rows on disk, divided by the hash of their keys. Each level has a hash of its own, so a partition can be divided again. */
public final class HashPartitions implements AutoCloseable {
    private static final int BITS = 5;
    public static final int COUNT = 1 << BITS;

    /** By now only keys whose whole hashes are equal can still be together. */
    private static final int DEEPEST_LEVEL = 12;

    private static final long LEAST_SLICE_BYTES = 256 << 10;

    private final List<Integer> keys;
    private final int level;
    private final MemoryBudget budget;
    private final RevocableMemory memory;
    private final BlockStore store;
    private final List<SpilledPartition> partitions;
    private final List<Batch> buffered = new ArrayList<>();
    private long bufferedBytes;

    public HashPartitions(List<Integer> keys, MemoryBudget budget) {
        this(keys, 0, budget);
    }

    private HashPartitions(List<Integer> keys, int level, MemoryBudget budget) {
        this.keys = keys;
        this.level = level;
        this.budget = budget;
        this.memory = budget.revocable();
        this.store = new BlockStore(budget);
        this.partitions = Stream.generate(() -> new SpilledPartition(budget.workingBytes() / 16))
                .limit(COUNT)
                .toList();
    }

    /** Keeps none of the batch's arrays. */
    public void add(Batch rows) {
        if (rows.size() == 0) {
            return;
        }
        // One batch of long texts may be all that a join has kept, and there is no room to deal that out at once.
        Slices.even(rows, Math.max(budget.workingBytes() / 4, LEAST_SLICE_BYTES))
                .forEach(this::buffer);
    }

    /** One partition, with all the rows that have been added. */
    public SpilledPartition get(int partition) {
        flush();
        return partitions.get(partition);
    }

    /** Whether dividing this partition again could help: it is not small already, and there are hashes left to try. */
    public boolean isWorthDividing(SpilledPartition partition) {
        return !keys.isEmpty() && level < DEEPEST_LEVEL && partition.bytes() > budget.workingBytes() / 4;
    }

    /** Empty partitions that would spread the keys of any one of these. */
    public HashPartitions finer() {
        return new HashPartitions(keys, level + 1, budget);
    }

    @Override
    public void close() {
        buffered.clear();
        memory.resize(0);
        store.close();
    }

    private void buffer(Batch rows) {
        buffered.add(Batches.copy(rows));
        bufferedBytes += Batches.bytes(rows);
        // Dealing them out takes as much again.
        memory.resize(2 * bufferedBytes);
        if (2 * bufferedBytes >= budget.workingBytes()) {
            flush();
        }
    }

    private void flush() {
        if (buffered.isEmpty()) {
            return;
        }
        char[] piles = new char[buffered.stream().mapToInt(Batch::size).sum()];
        int[] starts = new int[COUNT + 1];
        // The rows of one task already agree in some bits of their hashes, which placed them in a bucket or partition.
        long salt = RowHash.mix(level + 1);
        int at = 0;
        for (Batch rows : buffered) {
            for (long hash : RowHash.of(rows.columns(keys), rows.size())) {
                int pile = (int) (RowHash.mix(hash ^ salt) >>> Long.SIZE - BITS);
                piles[at++] = (char) pile;
                starts[pile + 1]++;
            }
        }
        for (int pile = 0; pile < COUNT; pile++) {
            starts[pile + 1] += starts[pile];
        }
        Batch dealt = new RadixPartitioner(piles, starts).deal(buffered);
        buffered.clear();
        bufferedBytes = 0;
        for (int pile = 0; pile < COUNT; pile++) {
            if (starts[pile + 1] > starts[pile]) {
                partitions.get(pile).add(Batches.slice(dealt, starts[pile], starts[pile + 1] - starts[pile]), store);
            }
        }
        memory.resize(0);
    }
}
