package dev.tideline.operators.state;

import dev.tideline.columns.MemoryBudget;

/** One operator's part of a memory budget. */
public final class Reservation {
    private final MemoryBudget budget;
    private long reservedBytes;

    public Reservation(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Holds exactly this much from now on. State grows in steps, so most calls take no lock. */
    public void resize(long bytes) {
        if (bytes != reservedBytes) {
            budget.reserve(bytes - reservedBytes);
            reservedBytes = bytes;
        }
    }
}
