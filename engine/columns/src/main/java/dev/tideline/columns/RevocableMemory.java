package dev.tideline.columns;

/** Memory whose owner can give it back by spilling. With no disk to spill to, it is simply reserved. For one thread at a time. */
public final class RevocableMemory {
    private final MemoryPool pool;
    final MemoryBudget budget;
    final Runnable whenRevoked;
    final boolean isEvictable;

    // Written with the pool locked.
    volatile long bytes;
    volatile boolean revoked;

    RevocableMemory(MemoryPool pool, MemoryBudget budget, Runnable whenRevoked, boolean isEvictable) {
        this.isEvictable = isEvictable;
        this.pool = pool;
        this.budget = budget;
        this.whenRevoked = whenRevoked;
    }

    /**
     * Holds exactly this much from now on, or returns false and holds what it did. Then the owner must spill, and
     * resize to what is left. Up to the budget's {@linkplain MemoryBudget#workingBytes working bytes} is never refused.
     * State grows in steps, so most calls take no lock.
     */
    public boolean tryResize(long newBytes) {
        return newBytes == bytes && !revoked || change(newBytes, false);
    }

    /** Holds exactly this much, room or not: to shrink, or for the few batches without which nothing could go on. */
    public void resize(long newBytes) {
        if (newBytes != bytes || revoked) {
            change(newBytes, true);
        }
    }

    /** Whether the pool wants this memory back. */
    public boolean isRevoked() {
        return revoked;
    }

    public long bytes() {
        return bytes;
    }

    private boolean change(long newBytes, boolean regardless) {
        if (budget.hasDisk()) {
            return pool.resize(this, newBytes, regardless);
        }
        budget.reserve(newBytes - bytes);
        bytes = newBytes;
        return true;
    }
}
