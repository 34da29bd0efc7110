package dev.tideline.server.spill;

import java.util.function.LongSupplier;

/**
 * How much more a node's queries may spill. The disk also holds saved data and the catalog's log, which matter more than
 * any query. So spills leave a gigabyte, and a fifth of the rest of the room that the disk would have without them.
 * Thread-safe.
 */
final class SpillRoom {
    static final long LEAST_FREE_BYTES = 1L << 30;

    private static final int PART_LEFT_FREE = 5;
    private static final long BYTES_BETWEEN_LOOKS = 32 << 20;

    private final long maxBytes;
    private long spilledBytes;

    /** As of the last look at the disk. */
    private long freeWithoutSpills;

    private long bytesSinceLook = BYTES_BETWEEN_LOOKS;

    SpillRoom(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Counts bytes that are about to be written, unless no room is left. The disk may hang, and is asked under no lock. */
    boolean tryTake(long bytes, LongSupplier freeBytes) {
        if (isLookDue()) {
            noteFree(freeBytes.getAsLong());
        }
        synchronized (this) {
            if (bytes() == 0) {
                return false;
            }
            spilledBytes += bytes;
            bytesSinceLook += bytes;
            return true;
        }
    }

    synchronized void giveBack(long bytes) {
        spilledBytes -= bytes;
    }

    synchronized long bytes() {
        long spare = freeWithoutSpills - LEAST_FREE_BYTES;
        return Math.max(0, Math.min(maxBytes, spare - spare / PART_LEFT_FREE) - spilledBytes);
    }

    private synchronized boolean isLookDue() {
        return bytesSinceLook >= BYTES_BETWEEN_LOOKS || bytes() == 0;
    }

    private synchronized void noteFree(long freeBytes) {
        freeWithoutSpills = freeBytes + spilledBytes;
        bytesSinceLook = 0;
    }
}
