package dev.tideline.operators.state;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;

/** One operator's part of a memory budget. */
public final class Reservation {
    private final MemoryBudget budget;
    private long reservedBytes;

    public Reservation(MemoryBudget budget) {
        this.budget = budget;
    }

    /** For loops whose length the size of a batch does not bound. */
    public void throwIfAbandoned() {
        if (budget.isClosed()) {
            throw new SqlException(SqlState.CANCELLED, "The query has ended.");
        }
    }

    /** Holds exactly this much from now on. State grows in steps, so most calls take no lock. */
    public void resize(long bytes) {
        if (bytes != reservedBytes) {
            budget.reserve(bytes - reservedBytes);
            reservedBytes = bytes;
        }
    }
}
