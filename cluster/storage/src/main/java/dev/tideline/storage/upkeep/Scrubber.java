package dev.tideline.storage.upkeep;

import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.storage.disk.ReplicaFile;
import dev.tideline.storage.disk.SegmentStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/** Reads every file over and over, slowly, to find damage in data that no query touches. */
public final class Scrubber {
    /** 8 MB/s at the usual beat, which covers a terabyte in a day and a half. */
    private static final long BYTES_PER_BEAT = 4 << 20;

    /** While queries read from the disk, they get nearly all of it. */
    private static final long BYTES_PER_BUSY_BEAT = BYTES_PER_BEAT / 16;

    /** Opening a file costs about as much as reading this much of it. */
    private static final long BYTES_PER_FILE = 32 << 10;

    /** Damage is likeliest after a crash, so a starting node checks this much before it serves. */
    private static final long BYTES_AT_START = 256 << 20;

    /** After a pass it rests for a few times as long as the pass took, within these bounds. */
    private static final int REST_FACTOR = 4;

    private static final int LEAST_REST_BEATS = 20;
    private static final int MOST_REST_BEATS = 1200;

    private final SegmentStore store;
    private final Deque<ReplicaFile> unchecked = new ArrayDeque<>();
    private final ChunkCache cache;
    private long missesSeen;
    private int restBeats;
    private long allowanceBytes = BYTES_AT_START;

    public Scrubber(SegmentStore store, ChunkCache cache) {
        this.store = store;
        this.cache = cache;
    }

    public synchronized void scrub() {
        if (!unchecked.isEmpty()) {
            restBeats = Math.min(restBeats + REST_FACTOR, MOST_REST_BEATS);
        } else if (restBeats-- <= 0) {
            restBeats = LEAST_REST_BEATS;
            // Shuffled, so that a node which restarts often does not check only the same files.
            List<ReplicaFile> copies = new ArrayList<>(store.copies());
            Collections.shuffle(copies);
            unchecked.addAll(copies);
        }
        while (allowanceBytes > 0 && !unchecked.isEmpty()) {
            ReplicaFile copy = unchecked.remove();
            if (store.isCurrent(copy)) {
                allowanceBytes -= BYTES_PER_FILE + store.bytes(copy);
                store.verify(copy);
            }
        }
        boolean busy = cache.misses() != missesSeen && !cache.hasRoomToSpare();
        missesSeen = cache.misses();
        allowanceBytes = Math.min(allowanceBytes, 0) + (busy ? BYTES_PER_BUSY_BEAT : BYTES_PER_BEAT);
    }
}
