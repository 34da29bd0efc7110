package dev.tideline.columns;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Decides who gets a node's memory for queries. While there is room, whoever asks gets it, and the cache shrinks
 * to what is left. Past the high-water mark,
 * each holder of revocable memory is due an equal share: those above it are asked to spill, the largest first, and
 * those below it may grow meanwhile into the room above the mark. Nobody blocks, and no clock is read.
 */
final class MemoryPool {
    private static final long MOST_WORKING_BYTES = 8 << 20;
    private static final int WORKING_SHARES = 128;
    private static final int CACHE_STEPS = 128;

    private final long limitBytes;
    private final long highWaterBytes;
    private final LongConsumer cache;

    // Guarded by this. The collections keep their order, so that a simulation replays exactly.
    private final Set<RevocableMemory> holders = new LinkedHashSet<>();
    private final Map<MemoryBudget, Consumer<MemoryBudget>> waiting = new LinkedHashMap<>();
    private long revocableBytes;
    private long grantedBytes;
    private long usedWhenCacheWasTold;
    private volatile long usedBytes;
    private volatile boolean anyWaiting;

    MemoryPool(long limitBytes, LongConsumer cache) {
        this.cache = cache;
        this.limitBytes = limitBytes;
        this.highWaterBytes = limitBytes - limitBytes / 8;
    }

    long limitBytes() {
        return limitBytes;
    }

    long workingBytes() {
        return Math.min(limitBytes / WORKING_SHARES, MOST_WORKING_BYTES);
    }

    boolean isTight() {
        return usedBytes > limitBytes / 2;
    }

    /** Grants together take at most half of the pool, which leaves the rest to work that needs none. */
    long grantable(long bytes) {
        return Math.clamp(bytes, 1, Math.max(1, limitBytes / 2));
    }

    void reserve(MemoryBudget budget, long bytes) {
        synchronized (this) {
            if (bytes > 0 && usedBytes - revocableBytes > limitBytes - bytes && !budget.isClosed()) {
                throw new SqlException(
                        SqlState.RESOURCE_LIMIT,
                        "The query needs more than the %d MB that a node has for queries. Filter earlier, or give the nodes more memory."
                                .formatted(limitBytes >> 20));
            }
            budget.charge(bytes);
        }
        settle();
    }

    boolean resize(RevocableMemory holder, long bytes, boolean regardless) {
        synchronized (this) {
            if (holder.budget.isClosed()) {
                return true;
            }
            if (!regardless && !allows(holder, bytes)) {
                return false;
            }
            if (bytes > 0 && holders.add(holder)) {
                holder.budget.remember(holder, () -> release(holder));
            }
            holder.budget.charge(bytes - holder.bytes);
            revocableBytes += bytes - holder.bytes;
            holder.revoked = false;
            holder.bytes = bytes;
            if (bytes == 0) {
                release(holder);
            }
        }
        settle();
        return true;
    }

    void request(MemoryBudget grant, Consumer<MemoryBudget> whenGranted) {
        synchronized (this) {
            if (grant.parent().remember(grant, grant::close)) {
                waiting.put(grant, whenGranted);
                anyWaiting = true;
            }
        }
        settle();
    }

    /** Ends a grant, or the wait for one. Call with this locked. */
    void withdraw(MemoryBudget grant) {
        grant.parent().forget(grant);
        if (waiting.remove(grant) == null) {
            grantedBytes -= grant.grantedBytes();
            grant.parent().charge(-grant.grantedBytes());
        }
    }

    /** Call with this locked. */
    void count(long bytes) {
        usedBytes += bytes;
        if (Math.abs(usedBytes - usedWhenCacheWasTold) > limitBytes / CACHE_STEPS) {
            usedWhenCacheWasTold = usedBytes;
            cache.accept(limitBytes - usedBytes);
        }
    }

    /** After any change, gives the grants and makes the demands that are due. Their callbacks run with no lock held. */
    void settle() {
        if (anyWaiting || usedBytes > highWaterBytes) {
            List<Runnable> callbacks = new ArrayList<>();
            synchronized (this) {
                admit(callbacks);
                revoke(callbacks);
            }
            callbacks.forEach(Runnable::run);
        }
    }

    private boolean allows(RevocableMemory holder, long bytes) {
        long growth = bytes - holder.bytes;
        if (bytes <= holder.budget.workingBytes()) {
            return true;
        }
        if (holder.revoked || bytes > holder.budget.mostStateBytes()) {
            return false;
        }
        return growth <= 0
                || holder.budget.isCovered(growth)
                || usedBytes <= highWaterBytes - growth
                || bytes <= fairShare() && usedBytes <= limitBytes - growth;
    }

    private long fairShare() {
        long large = holders.stream().filter(this::isWorthAsking).count();
        return (highWaterBytes - (usedBytes - revocableBytes)) / (large + 1);
    }

    private boolean isWorthAsking(RevocableMemory holder) {
        return holder.bytes > holder.budget.workingBytes() && !holder.budget.isCovered(0);
    }

    private void admit(List<Runnable> callbacks) {
        while (!waiting.isEmpty()) {
            MemoryBudget next = waiting.keySet().iterator().next();
            long bytes = next.grantedBytes();
            if (grantedBytes > 0
                    && (grantedBytes + bytes > limitBytes / 2 || usedBytes - revocableBytes + bytes > highWaterBytes)) {
                break;
            }
            Consumer<MemoryBudget> whenGranted = waiting.remove(next);
            grantedBytes += bytes;
            next.parent().charge(bytes);
            if (!next.isClosed()) {
                callbacks.add(() -> whenGranted.accept(next));
            }
        }
        anyWaiting = !waiting.isEmpty();
    }

    private void revoke(List<Runnable> callbacks) {
        long excess = usedBytes - highWaterBytes;
        if (excess <= 0) {
            return;
        }
        List<RevocableMemory> largestFirst = holders.stream()
                .filter(this::isWorthAsking)
                .sorted(Comparator.comparingLong(holder -> -holder.bytes))
                .toList();
        for (RevocableMemory holder : largestFirst) {
            if (excess > 0 && !holder.revoked) {
                holder.revoked = true;
                callbacks.add(holder.whenRevoked);
            }
            excess -= holder.bytes;
        }
    }

    private synchronized void release(RevocableMemory holder) {
        if (holders.remove(holder)) {
            revocableBytes -= holder.bytes;
            holder.budget.forget(holder);
        }
    }
}
