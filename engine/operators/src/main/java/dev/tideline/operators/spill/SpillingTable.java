package dev.tideline.operators.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.operators.state.Reservation;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A table of any size. Whenever the part in memory is refused room it is written to {@link HashPartitions}, and an
 * empty one takes its place. A frequent key thus costs one row for each spill, however many rows it has. The records
 * of a key meet again when their partition is {@linkplain #visit visited}.
 */
public final class SpillingTable<T extends SpillableTable> implements AutoCloseable {
    private final List<Integer> keys;
    private final Supplier<T> empty;
    private final MemoryBudget budget;
    private final RevocableMemory memory;

    /** For a table that spilling cannot shrink, such as one of a single key. */
    private final Reservation indivisible;

    private T current;
    private HashPartitions spilled;

    /** @param empty makes the tables that follow the first */
    public SpillingTable(int keyColumns, T first, Supplier<T> empty, MemoryBudget budget) {
        this.keys = IntStream.range(0, keyColumns).boxed().toList();
        this.current = first;
        this.empty = empty;
        this.budget = budget;
        this.memory = budget.revocable();
        this.indivisible = new Reservation(budget);
    }

    /** Where to add. Once there has been a spill, it has only part of each key's state. */
    public T current() {
        return current;
    }

    public boolean hasSpilled() {
        return spilled != null;
    }

    /** Call after each addition. */
    public void spillIfFull() {
        if (!fits(current, true)) {
            spilled = spilled == null ? new HashPartitions(keys, budget) : spilled;
            current = spill(current, spilled);
        }
    }

    /** Shows every key once, with its whole state, a table at a time. What the visitor changes is kept. */
    public void visit(Consumer<T> visitor) {
        if (spilled == null) {
            visitor.accept(current);
            return;
        }
        HashPartitions kept = new HashPartitions(keys, budget);
        visitSpilled(visitor.andThen(table -> table.export(kept::add)));
        spilled = kept;
    }

    /** A last visit, after which this is closed. */
    public void drain(Consumer<T> visitor) {
        if (spilled == null) {
            visitor.accept(current);
        } else {
            visitSpilled(visitor);
        }
        close();
    }

    @Override
    public void close() {
        current = null;
        release();
        if (spilled != null) {
            spilled.close();
        }
    }

    private void visitSpilled(Consumer<T> visitor) {
        current = spill(current, spilled);
        visitAndClose(spilled, visitor);
    }

    private void visitAndClose(HashPartitions partitions, Consumer<T> visitor) {
        for (int index = 0; index < HashPartitions.COUNT; index++) {
            SpilledPartition partition = partitions.get(index);
            HashPartitions finer = null;
            T table = empty.get();
            for (Batch rows : partition) {
                table.merge(rows);
                if (!fits(table, partitions.isWorthDividing(partition))) {
                    finer = finer == null ? partitions.finer() : finer;
                    table = spill(table, finer);
                }
            }
            if (finer != null) {
                table = spill(table, finer);
                visitAndClose(finer, visitor);
            } else if (table.size() > 0) {
                visitor.accept(table);
            }
            release();
        }
        partitions.close();
    }

    private boolean fits(T table, boolean divisible) {
        long bytes = Reservation.withRoomToDouble(table.retainedBytes());
        indivisible.resize(0);
        if (memory.tryResize(bytes)) {
            return true;
        }
        if (divisible && table.size() > 1) {
            return false;
        }
        memory.resize(0);
        indivisible.resize(table.retainedBytes());
        return true;
    }

    private T spill(T table, HashPartitions target) {
        table.export(target::add);
        release();
        return empty.get();
    }

    private void release() {
        memory.resize(0);
        indivisible.resize(0);
    }
}
