package dev.tideline.storage.disk;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * What each open upload has put on this disk. Nobody can tell whether a write will end, as one of a huge product does not,
 * so each leaves the last tenth of the room to other writes and to repairs. Thread-safe.
 */
final class UploadShares {
    private static final int MOST_TIMES_ROOM_LEFT = 9;

    /** A smaller write may have the very last of the room. */
    private static final long FREE_OF_CHARGE = 64 << 20;

    private final Map<Long, Long> taken = new HashMap<>();

    synchronized boolean tryTake(long upload, long bytes, long roomBytes) {
        long total = taken.getOrDefault(upload, 0L) + bytes;
        if (roomBytes - bytes < (total <= FREE_OF_CHARGE ? 0 : total / MOST_TIMES_ROOM_LEFT)) {
            return false;
        }
        taken.put(upload, total);
        return true;
    }

    synchronized void forget(LongPredicate isClosed) {
        taken.keySet().removeIf(isClosed::test);
    }
}
