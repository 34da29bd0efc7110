package dev.tideline.storage.upkeep;

import dev.tideline.storage.disk.Copy;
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

    /** Opening a file costs about as much as reading this much of it. */
    private static final long BYTES_PER_FILE = 32 << 10;

    /** Damage is likeliest after a crash, so a starting node checks this much before it serves. */
    private static final long BYTES_AT_START = 256 << 20;

    private static final int LEAST_BEATS_PER_PASS = 30;

    private final SegmentStore store;
    private final Deque<Copy> unchecked = new ArrayDeque<>();
    private int beatsInPass = LEAST_BEATS_PER_PASS;
    private long allowanceBytes = BYTES_AT_START;

    public Scrubber(SegmentStore store) {
        this.store = store;
    }

    public synchronized void scrub() {
        if (++beatsInPass >= LEAST_BEATS_PER_PASS && unchecked.isEmpty()) {
            beatsInPass = 0;
            // Shuffled, so that a node which restarts often does not check only the same files.
            List<Copy> copies = new ArrayList<>(store.copies());
            Collections.shuffle(copies);
            unchecked.addAll(copies);
        }
        while (allowanceBytes > 0 && !unchecked.isEmpty()) {
            Copy copy = unchecked.remove();
            if (store.isCurrent(copy)) {
                allowanceBytes -= BYTES_PER_FILE + store.bytes(copy);
                store.verify(copy);
            }
        }
        allowanceBytes = Math.min(allowanceBytes, 0) + BYTES_PER_BEAT;
    }
}
