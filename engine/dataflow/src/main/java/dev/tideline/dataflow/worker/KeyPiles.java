package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.spill.BlockStore;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.columns.spill.StoredBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rows of one partition, dealt into piles by where their keys fall in a key range. They are in memory while there is
 * room, and on this node's disk beyond. Thread-safe.
 */
final class KeyPiles {
    /** Rows that were dealt together, pile after pile. */
    private record Deal(Batch rows, int[] starts) {
        Stream<StoredBlock> blocks(int fromPile, int toPile) {
            int end = starts[toPile];
            return IntStream.iterate(starts[fromPile], row -> row < end, row -> row + Batch.USUAL_ROWS)
                    .mapToObj(row -> () -> Batches.slice(rows, row, Math.min(Batch.USUAL_ROWS, end - row)));
        }
    }

    private static final int MOST_BLOCKS_COPIED = 32;

    private final KeyRange range;
    private final int shift;
    private final List<Integer> key;
    private final RevocableMemory memory;
    private final BlockStore store;
    private final List<Deal> held = new ArrayList<>();
    private final List<List<StoredBlock>> spilledByPile;
    private final long[] rowsByPile;

    /**
     * @param pileWidth a power of two that divides the range
     * @param key the columns that hold the partition key
     * @param background runs the spilling, if the pool wants its memory back
     */
    KeyPiles(KeyRange range, long pileWidth, List<Integer> key, MemoryBudget budget, Executor background) {
        this.range = range;
        this.shift = Long.numberOfTrailingZeros(pileWidth);
        this.key = key;
        this.memory = budget.revocable(() -> background.execute(this::spill));
        this.store = new BlockStore(budget);
        this.rowsByPile = new long[(int) (range.width() >> shift)];
        this.spilledByPile = Stream.<List<StoredBlock>>generate(ArrayList::new)
                .limit(rowsByPile.length)
                .toList();
    }

    /** Keeps none of the batches' arrays. */
    void add(List<Batch> batches) {
        char[] piles = new char[batches.stream().mapToInt(Batch::size).sum()];
        int[] starts = new int[rowsByPile.length + 1];
        int row = 0;
        for (Batch rows : batches) {
            row = assign(KeyRange.positions(rows.columns(key), rows.size()), piles, row, starts);
        }
        for (int pile = 0; pile < rowsByPile.length; pile++) {
            starts[pile + 1] += starts[pile];
        }
        keep(new Deal(new RadixPartitioner(piles, starts).deal(batches), starts));
    }

    synchronized long rowsIn(KeyRange some) {
        return Arrays.stream(rowsByPile, pileAt(some.from()), pileAt(some.to())).sum();
    }

    /** The rows of whole piles, once all have been added. Reading them may throw {@link SpillLostException}. */
    Iterable<Batch> rows(KeyRange some) {
        return () -> {
            // Each block is let go as it is read, since its rows may have been spilled meanwhile to make room.
            Queue<StoredBlock> unread = blocks(pileAt(some.from()), pileAt(some.to()));
            return Stream.generate(unread::remove)
                    .limit(unread.size())
                    .map(StoredBlock::read)
                    .iterator();
        };
    }

    private synchronized Queue<StoredBlock> blocks(int fromPile, int toPile) {
        Queue<StoredBlock> blocks = new ArrayDeque<>();
        held.forEach(deal -> deal.blocks(fromPile, toPile).forEach(blocks::add));
        spilledByPile.subList(fromPile, toPile).forEach(blocks::addAll);
        return blocks;
    }

    /** Notes each row's pile from this row on, and counts it just after that pile. Returns the next row. */
    private int assign(long[] positions, char[] piles, int firstRow, int[] counts) {
        for (int index = 0; index < positions.length; index++) {
            int pile = pileAt(positions[index]);
            piles[firstRow + index] = (char) pile;
            counts[pile + 1]++;
        }
        return firstRow + positions.length;
    }

    private int pileAt(long position) {
        return (int) (position - range.from() >> shift);
    }

    private synchronized void keep(Deal deal) {
        for (int pile = 0; pile < rowsByPile.length; pile++) {
            rowsByPile[pile] += deal.starts[pile + 1] - deal.starts[pile];
        }
        held.add(deal);
        if (!memory.tryResize(memory.bytes() + Batches.bytes(deal.rows))) {
            spill();
        }
    }

    /** A pile's rows from all the deals are written together, so that its blocks are large. */
    private synchronized void spill() {
        for (int pile = 0; pile < rowsByPile.length; pile++) {
            int next = pile + 1;
            List<StoredBlock> blocks =
                    held.stream().flatMap(deal -> deal.blocks(next - 1, next)).toList();
            // The pile of a hot key may hold most of the rows, and is not copied all at once.
            for (int from = 0; from < blocks.size(); from += MOST_BLOCKS_COPIED) {
                List<StoredBlock> some = blocks.subList(from, Math.min(from + MOST_BLOCKS_COPIED, blocks.size()));
                store.writeAll(some.stream().map(StoredBlock::read).toList(), spilledByPile.get(pile)::add);
            }
        }
        held.clear();
        memory.resize(0);
    }
}
