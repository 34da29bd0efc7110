package dev.tideline.columns;

import java.io.IOException;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;

/**
 * What one query has spilled on a node. Nobody can tell whether a recursion will end, so while one runs, its query
 * leaves the last part of the disk to others. Thread-safe.
 */
public final class DiskShare {
    private static final int MOST_TIMES_ROOM = 3;

    private final Map<SpillFile, Long> sizes = new IdentityHashMap<>();
    private final Set<Object> recursions = new HashSet<>();
    private final long freeOfCharge;
    private long bytes;
    private long roomBytes;

    /** @param freeOfCharge so many bytes fill no disk, however little room it has */
    DiskShare(long freeOfCharge) {
        this.freeOfCharge = freeOfCharge;
    }

    public synchronized void recursionRuns(Object name) {
        recursions.add(name);
    }

    public synchronized void recursionEnded(Object name) {
        recursions.remove(name);
    }

    public synchronized void checkRoom() throws IOException {
        if (!recursions.isEmpty() && roomBytes > 0 && bytes > freeOfCharge && bytes / MOST_TIMES_ROOM > roomBytes) {
            throw new IOException("a recursion may take only three quarters of the disk's room");
        }
    }

    public synchronized void wrote(SpillFile file, long more) {
        sizes.merge(file, more, Long::sum);
        bytes += more;
        roomBytes = file.roomBytes();
    }

    synchronized void deleted(SpillFile file) {
        if (sizes.remove(file) instanceof Long size) {
            bytes -= size;
            roomBytes += roomBytes == 0 ? 0 : size;
        }
    }
}
