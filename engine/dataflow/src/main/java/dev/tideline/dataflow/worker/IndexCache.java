package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.ShuffleInputs.Indexed;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.plan.physical.Operation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The {@link ShardIndex}es that this node keeps of one input of one query. Any of them may be dropped at any time. A
 * shard that has once lacked room is not indexed here again, so that no table is built round after round in vain.
 * Thread-safe.
 */
final class IndexCache {
    /** A task's plan to use an index. It has fetched only the lots from the first on. */
    record Claim(IndexCache cache, Indexed wanted, Buckets shard, int firstLot) {
        /** Whether the task has left some of its rows to the index. */
        boolean isWarm() {
            return firstLot > 0;
        }
    }

    private record Range(int from, int to) {}

    private static final class Slot {
        /** Null if there is none. Only the task that is using it may look inside. */
        ShardIndex index;

        long bytes;
        boolean inUse;
        boolean lackedRoom;
    }

    private final Host host;
    private final Map<Range, Slot> slots = new LinkedHashMap<>();
    private final RevocableMemory memory;

    IndexCache(Host host, MemoryBudget budget) {
        this.host = host;
        this.memory = budget.revocable(() -> host.control(this::shrink));
    }

    /** Call before fetching. The index is not held meanwhile, since a task that is withdrawn never runs. */
    synchronized Claim claim(Indexed wanted, Buckets shard) {
        Slot slot = slotOf(shard);
        return new Claim(this, wanted, shard, slot.inUse ? 0 : firstMissingLot(slot, wanted));
    }

    /**
     * Brings the claimed index up to date, and lends it to the task.
     *
     * @param reader the operation whose input is indexed
     * @param fetched the rows of that input
     * @return false if there is to be no index, in which case the task has all the rows and has not been run
     * @throws ShardIndex.LostException if the task cannot do without the index, and must be tried again
     */
    boolean lend(Claim claim, Operation reader, Iterable<Batch> fetched, Consumer<ShardIndex> task) {
        Slot slot = take(claim, reader);
        if (slot != null) {
            try {
                if (caughtUp(slot.index, claim, fetched)) {
                    task.accept(slot.index);
                    return true;
                }
            } finally {
                putBack(slot, claim);
            }
        }
        if (claim.isWarm()) {
            throw new ShardIndex.LostException();
        }
        return false;
    }

    /** The recursion is over. */
    synchronized void clear() {
        slots.values().stream().filter(slot -> !slot.inUse).forEach(this::drop);
    }

    private static boolean caughtUp(ShardIndex index, Claim claim, Iterable<Batch> fetched) {
        try {
            index.catchUp(claim.wanted(), fetched);
            return true;
        } catch (ShardIndex.LostException _) {
            return false;
        }
    }

    private synchronized Slot take(Claim claim, Operation reader) {
        Slot slot = slotOf(claim.shard());
        if (slot.inUse || slot.lackedRoom || firstMissingLot(slot, claim.wanted()) < claim.firstLot()) {
            return null;
        }
        if (slot.index == null || !slot.index.canServe(claim.wanted())) {
            drop(slot);
            dropOverlapping(claim.shard());
            slot.index = ShardIndex.of(reader, host.random(), bytes -> grow(slot, bytes));
        }
        slot.inUse = true;
        return slot;
    }

    private synchronized void putBack(Slot slot, Claim claim) {
        slot.inUse = false;
        if (!slot.index.canServe(claim.wanted())) {
            drop(slot);
        }
    }

    private synchronized boolean grow(Slot slot, long bytes) {
        slot.lackedRoom = bytes != slot.bytes && !memory.tryResize(memory.bytes() - slot.bytes + bytes);
        slot.bytes = slot.lackedRoom ? slot.bytes : bytes;
        return !slot.lackedRoom;
    }

    /** Gives back a quarter of the memory. The pool asks again if that is not enough. */
    private synchronized void shrink() {
        long mostBytes = memory.bytes() / 4 * 3;
        for (Slot slot : slots.values()) {
            if (memory.bytes() > mostBytes && slot.index != null && !slot.inUse) {
                slot.lackedRoom = true;
                drop(slot);
            }
        }
    }

    /** Shards are cut finer as the recursion grows, and the coarser ones are not asked for again. */
    private void dropOverlapping(Buckets shard) {
        slots.forEach((range, slot) -> {
            if (!slot.inUse && range.from() < shard.to() && shard.from() < range.to()) {
                drop(slot);
            }
        });
    }

    private void drop(Slot slot) {
        if (slot.index != null) {
            long bytes = slot.bytes;
            slot.index = null;
            slot.bytes = 0;
            memory.resize(memory.bytes() - bytes);
        }
    }

    private Slot slotOf(Buckets shard) {
        return slots.computeIfAbsent(new Range(shard.from(), shard.to()), _ -> new Slot());
    }

    private static int firstMissingLot(Slot slot, Indexed wanted) {
        return slot.index != null && slot.index.canServe(wanted) ? slot.index.firstMissingLot(wanted) : 0;
    }
}
