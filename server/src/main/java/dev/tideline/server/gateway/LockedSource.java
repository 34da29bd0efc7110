package dev.tideline.server.gateway;

/** Ends the binding of a write that reads a locked table. {@link Writes} waits for the lock, and begins again with a new snapshot. */
final class LockedSource extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long table;

    LockedSource(long table) {
        super(null, null, false, false);
        this.table = table;
    }
}
