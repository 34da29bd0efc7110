package dev.tideline.columns.piles;

import dev.tideline.columns.Batch;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.MemoryBudget;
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
import java.util.stream.Stream;

/**
 * Rows of one partition, in piles by where their keys fall in a key range. They are in memory while there is room, and
 * on this node's disk beyond. {@link PileDealer}s add them. Thread-safe.
 */
public final class KeyPiles {
    private final KeyRange range;
    private final int shift;
    private final RevocableMemory memory;
    private final BlockStore store;
    private final List<DealtRows> held = new ArrayList<>();
    private final List<List<StoredBlock>> spilledByPile;
    private final long[] rowsByPile;

    /**
     * @param pileWidth a power of two that divides the range
     * @param background runs the spilling, if the pool wants its memory back
     */
    public KeyPiles(KeyRange range, long pileWidth, MemoryBudget budget, Executor background) {
        this.range = range;
        this.shift = Long.numberOfTrailingZeros(pileWidth);
        this.memory = budget.revocable(() -> background.execute(this::spill));
        this.store = new BlockStore(budget);
        this.rowsByPile = new long[pileAt(range.to())];
        this.spilledByPile = emptyPiles();
    }

    public synchronized long rowsIn(KeyRange some) {
        return Arrays.stream(rowsByPile, pileAt(some.from()), pileAt(some.to())).sum();
    }

    /** The rows of whole piles, once all have been added. Reading them may throw {@link SpillLostException}. */
    public Iterable<Batch> rows(KeyRange some) {
        return () -> {
            // Each block is let go as it is read, since its rows may have been spilled meanwhile to make room.
            Queue<StoredBlock> unread = blocks(pileAt(some.from()), pileAt(some.to()));
            return Stream.generate(unread::remove)
                    .limit(unread.size())
                    .map(StoredBlock::read)
                    .iterator();
        };
    }

    int count() {
        return rowsByPile.length;
    }

    int pileAt(long position) {
        return (int) (position - range.from() >> shift);
    }

    synchronized void add(DealtRows deal) {
        for (int pile = 0; pile < count(); pile++) {
            rowsByPile[pile] += deal.starts()[pile + 1] - deal.starts()[pile];
        }
        held.add(deal);
        if (!memory.tryResize(memory.bytes() + deal.bytes())) {
            spill();
        }
    }

    private synchronized Queue<StoredBlock> blocks(int fromPile, int toPile) {
        Queue<StoredBlock> blocks = new ArrayDeque<>(PiledBatch.of(held, fromPile, toPile));
        spilledByPile.subList(fromPile, toPile).forEach(blocks::addAll);
        return blocks;
    }

    /**
     * A pile's rows from all the deals are written together, so that its blocks are large. No block counts until all
     * are written: after a failure, other threads would find its rows both here and on disk.
     */
    private synchronized void spill() {
        List<List<StoredBlock>> written = emptyPiles();
        for (int pile = 0; pile < count(); pile++) {
            for (PiledBatch rows : PiledBatch.of(held, pile, pile + 1)) {
                store.writeAll(List.of(rows.read()), written.get(pile)::add);
            }
        }
        for (int pile = 0; pile < count(); pile++) {
            spilledByPile.get(pile).addAll(written.get(pile));
        }
        held.clear();
        memory.resize(0);
    }

    private List<List<StoredBlock>> emptyPiles() {
        return Stream.<List<StoredBlock>>generate(ArrayList::new).limit(count()).toList();
    }
}
