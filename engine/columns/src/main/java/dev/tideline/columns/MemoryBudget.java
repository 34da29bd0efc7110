package dev.tideline.columns;

/** The bytes that operators may keep. A query's budget draws on its node's. Thread-safe. */
public final class MemoryBudget implements AutoCloseable {
    private final MemoryBudget parent;
    private final long limitBytes;
    private long usedBytes;
    private boolean closed;

    public MemoryBudget(long limitBytes) {
        this(null, limitBytes);
    }

    private MemoryBudget(MemoryBudget parent, long limitBytes) {
        this.parent = parent;
        this.limitBytes = limitBytes;
    }

    /** A share whose reservations count here too, until it is closed. */
    public MemoryBudget child() {
        return new MemoryBudget(this, limitBytes);
    }

    /** Reserves more bytes, or gives some back if the number is negative. */
    public synchronized void reserve(long bytes) {
        if (closed) {
            return;
        }
        if (parent != null) {
            parent.reserve(bytes);
        } else if (bytes > 0 && usedBytes + bytes > limitBytes) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "The query needs more than the %d MB that a node has for queries. Filter earlier, or give the nodes more memory."
                            .formatted(limitBytes >> 20));
        } else if (bytes > 0) {
            Heap.check();
        }
        usedBytes += bytes;
    }

    public long limitBytes() {
        return limitBytes;
    }

    public synchronized long usedBytes() {
        return usedBytes;
    }

    /** Whether the node's queries together hold half of all that they may, so that what can go to disk should. */
    public synchronized boolean isTight() {
        return parent == null ? usedBytes > limitBytes / 2 : parent.isTight();
    }

    /** Whether the work that this budget was for has ended, so that whatever still runs may give up. */
    public synchronized boolean isClosed() {
        return closed || parent != null && parent.isClosed();
    }

    /** Gives everything back. Work that is still winding down reserves nothing more. */
    @Override
    public synchronized void close() {
        reserve(-usedBytes);
        closed = true;
    }
}
