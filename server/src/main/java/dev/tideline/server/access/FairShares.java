package dev.tideline.server.access;

import java.util.HashMap;
import java.util.Map;

/**
 * Something scarce that users take and give back. Each may hold only a part of what the others leave, so a greedy one
 * always leaves room for the next. Thread-safe.
 */
public final class FairShares {
    private final long capacity;
    private final double part;
    private final Map<Long, Long> heldByUser = new HashMap<>();
    private long heldByAll;

    public FairShares(long capacity, double part) {
        this.capacity = capacity;
        this.part = part;
    }

    public synchronized boolean tryTake(long user, long amount) {
        long held = heldByUser.getOrDefault(user, 0L);
        if (held + amount > Math.ceil(part * (capacity - (heldByAll - held)))) {
            return false;
        }
        change(user, amount);
        return true;
    }

    public synchronized void giveBack(long user, long amount) {
        change(user, -amount);
    }

    private void change(long user, long amount) {
        heldByAll += amount;
        heldByUser.merge(user, amount, Long::sum);
        heldByUser.remove(user, 0L);
    }
}
