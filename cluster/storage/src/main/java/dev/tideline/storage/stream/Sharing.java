package dev.tideline.storage.stream;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.table.Cells;

/**
 * How much of its writers' time a stream spends to make fewer files and entries. Every node applies an entry, and every cell borrows
 * its file, so that goes by the cluster's size. See journal/decisions/writes/who-waits-for-company.md.
 */
enum Sharing {
    /** One entry's file is written while the one before is in the log. Only those who come meanwhile share the next. */
    WHEN_BUSY(2, 0),

    /** Writers that have overlapped also wait for each other, as long as their {@link WriterPace} allows. */
    BY_WAITING(1, Long.MAX_VALUE);

    private final int entriesAtOnce;
    private final long maxHoldNanos;

    Sharing(int entriesAtOnce, long maxHoldNanos) {
        this.entriesAtOnce = entriesAtOnce;
        this.maxHoldNanos = maxHoldNanos;
    }

    static Sharing in(CatalogState state) {
        return Cells.count(state.members().size()) == 1 ? WHEN_BUSY : BY_WAITING;
    }

    int entriesAtOnce() {
        return entriesAtOnce;
    }

    /** For a writer that could bear to wait so long. */
    long holdNanos(long bearableNanos) {
        return Math.min(bearableNanos, maxHoldNanos);
    }
}
