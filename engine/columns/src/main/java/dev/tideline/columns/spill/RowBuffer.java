package dev.tideline.columns.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Any number of rows, in the order of their coming: in memory while there is room, and on disk beyond. One thread at a time. */
public final class RowBuffer implements AutoCloseable {
    private final MemoryBudget budget;
    private final RevocableMemory memory;
    private final BlockStore store;
    private final List<StoredBlock> spilled = new ArrayList<>();
    private final List<Batch> held = new ArrayList<>();
    private long heldBytes;
    private long rows;
    private long bytes;

    public RowBuffer(MemoryBudget budget) {
        this.budget = budget;
        this.memory = budget.revocable();
        this.store = new BlockStore(budget);
    }

    /** Keeps the batch itself, so its arrays must not be reused. */
    public void add(Batch batch) {
        if (batch.size() == 0) {
            return;
        }
        held.add(batch);
        heldBytes += Batches.heldBytes(batch);
        bytes += Batches.bytes(batch);
        rows += batch.size();
        // Once some rows are on disk, keeping the latest in memory would save little.
        if (!spilled.isEmpty() && heldBytes > budget.workingBytes() / 4 || !memory.tryResize(heldBytes)) {
            spill();
        }
    }

    public boolean hasSpilled() {
        return !spilled.isEmpty();
    }

    public long rows() {
        return rows;
    }

    /** What all the rows would take in memory. */
    public long bytes() {
        return bytes;
    }

    /**
     * Gives all the rows, as often as it is called. It spills those in memory midway if the pool wants the room.
     *
     * @throws SpillLostException if the disk does not give back what it took
     */
    public void forEach(Consumer<Batch> out) {
        for (int next = 0; next < spilled.size() + held.size(); next++) {
            if (memory.isRevoked()) {
                held.forEach(batch -> spilled.add(store.write(batch)));
                forgetHeld();
            }
            out.accept(batch(next));
        }
    }

    /** The rows so far, each batch read only when it is asked for. None may be added or spilled meanwhile. */
    public Iterator<Batch> batches() {
        return IntStream.range(0, spilled.size() + held.size())
                .mapToObj(this::batch)
                .iterator();
    }

    /** Gives all the rows for the last time, and closes. Each batch's memory is free for whoever keeps it next. */
    public void drain(Consumer<Batch> out) {
        spilled.forEach(block -> out.accept(block.read()));
        for (int next = 0; next < held.size(); next++) {
            Batch batch = held.set(next, null);
            memory.resize(heldBytes -= Batches.heldBytes(batch));
            out.accept(batch);
        }
        close();
    }

    /** Moves what is in memory to disk. */
    public void spill() {
        store.writeAll(held, spilled::add);
        forgetHeld();
    }

    @Override
    public void close() {
        forgetHeld();
        spilled.clear();
        store.close();
    }

    private Batch batch(int index) {
        return index < spilled.size() ? spilled.get(index).read() : held.get(index - spilled.size());
    }

    private void forgetHeld() {
        held.clear();
        heldBytes = 0;
        memory.resize(0);
    }
}
