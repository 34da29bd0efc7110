package dev.tideline.server.keys;

import dev.tideline.storage.keys.RowAllowance;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One transaction's claim on the room that all of a gateway's key resolutions share. Nobody waits for that room, since its holders
 * may be idle, or wait for keys. Whoever gets little writes in small parts, and then holds nothing. For one thread.
 */
final class ResolutionMemory {
    /** Room for the rows that wait, those that they replace, what those become, and what is returned. */
    private static final long MAX_BYTES = 6 * WaitingInserts.MOST_BYTES;

    /** So much is never refused, and so small statements do not notice a crowd. */
    private static final long MIN_BYTES = MAX_BYTES / 32;

    private static final AtomicLong UNCLAIMED_BYTES = new AtomicLong(6 * MAX_BYTES);

    private long claimedBytes;

    /** Claims room before work whose size is unknown. One row cannot be cut, and is left to the limits on each value. */
    void limit(RowAllowance allowance, long proposedRows) {
        if (proposedRows > 1) {
            claimedBytes += growth(UNCLAIMED_BYTES.getAndUpdate(before -> before - growth(before)));
            allowance.limitTo(claimedBytes);
        }
    }

    /** After the work, when it is known what stays in memory. */
    void resize(long bytes) {
        if (bytes != claimedBytes) {
            UNCLAIMED_BYTES.addAndGet(claimedBytes - bytes);
            claimedBytes = bytes;
        }
    }

    /** It leaves half of the rest to others. */
    private long growth(long unclaimedBytes) {
        return Math.max(0, Math.clamp(claimedBytes + unclaimedBytes / 2, MIN_BYTES, MAX_BYTES) - claimedBytes);
    }
}
