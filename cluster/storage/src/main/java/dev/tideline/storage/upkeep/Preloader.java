package dev.tideline.storage.upkeep;

import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.storage.disk.ReplicaFile;
import dev.tideline.storage.disk.SegmentStore;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Fills the cache while it has room to spare. Queries warm only the copies that they usually read, and a
 * hedge goes to one of the others, at the moment when a slow read costs most. It leaves the disk alone while queries are reading it.
 */
public final class Preloader {
    private static final long BYTES_PER_BEAT = 48 << 20;

    /** Files that are still arriving may soon be compacted, and a load needs the processor more. */
    private static final int QUIET_BEATS = 2;

    private final SegmentStore store;
    private final ChunkCache cache;
    private final Deque<ReplicaFile> unread = new ArrayDeque<>();
    private long changesSeen = -1;
    private int quietBeats;
    private int nextStripe;
    private long diskNanosSeen;

    public Preloader(SegmentStore store, ChunkCache cache) {
        this.store = store;
        this.cache = cache;
    }

    public void preload() {
        if (store.changes() != changesSeen) {
            changesSeen = store.changes();
            quietBeats = 0;
            unread.clear();
            nextStripe = 0;
        } else if (++quietBeats == QUIET_BEATS && cache.hasRoomToSpare()) {
            unread.addAll(store.copies());
        }
        if (DiskWatch.busyNanos() == diskNanosSeen) {
            preloadSome();
        }
        diskNanosSeen = DiskWatch.busyNanos();
    }

    private void preloadSome() {
        long enough = cache.usedBytes() + BYTES_PER_BEAT;
        while (!unread.isEmpty() && cache.hasRoomToSpare() && cache.usedBytes() < enough) {
            if (!preloadStripe(unread.peek())) {
                unread.remove();
                nextStripe = 0;
            }
        }
    }

    /** A stripe at a time, since one segment may be as large as the cache. False if it has no more. */
    private boolean preloadStripe(ReplicaFile copy) {
        try {
            SegmentReader segment = store.open(copy.segment(), copy.checksum());
            if (nextStripe >= segment.stripes()) {
                return false;
            }
            segment.preload(nextStripe++);
            return true;
        } catch (SegmentUnavailableException _) {
            // It was deleted, or the store now knows that it is damaged.
            return false;
        }
    }
}
