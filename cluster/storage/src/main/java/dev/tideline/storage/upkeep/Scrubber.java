package dev.tideline.storage.upkeep;

import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.disk.ReplicaFile;
import dev.tideline.storage.disk.SegmentStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads every file over and over, in time that queries leave spare, to find damage in data that none of them touches. */
public final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** Opening a file costs about as much as reading this much of it. */
    private static final long BYTES_PER_FILE = 32 << 10;

    /** Damage is likeliest after a crash, so a starting node checks this much before it serves. */
    private static final long BYTES_AT_START = 256 << 20;

    /** After a pass it pauses for a few times as long as the pass took, within these bounds. */
    private static final int PAUSE_FACTOR = 4;

    private static final int LEAST_PAUSE_BEATS = 20;
    private static final int MOST_PAUSE_BEATS = 1200;

    /** A small node's passes are too frequent to log. */
    private static final long LEAST_LOGGED_BYTES = 1L << 30;

    private final SegmentStore store;
    private final SpareCapacity spare;
    private final PeerHealth peers;
    private final Deque<ReplicaFile> unchecked = new ArrayDeque<>();
    private boolean started;
    private long nextPassAtBeat;

    public Scrubber(SegmentStore store, SpareCapacity spare, PeerHealth peers) {
        this.store = store;
        this.spare = spare;
        this.peers = peers;
    }

    /** Begins the first pass at full speed. A second caller only waits for the first. */
    public synchronized void checkAtStart() {
        if (started) {
            return;
        }
        started = true;
        unchecked.addAll(allFiles());
        nextPassAtBeat = peers.beats() + LEAST_PAUSE_BEATS;
        for (long bytes = 0; bytes < BYTES_AT_START && !unchecked.isEmpty(); ) {
            bytes += cost(unchecked.peek());
            store.verify(unchecked.remove());
        }
    }

    /** Makes a pass if one is due, which may take days. Call on every beat, from one thread. */
    public void scrub() {
        checkAtStart();
        long firstBeat = peers.beats();
        if (unchecked.isEmpty()) {
            if (firstBeat < nextPassAtBeat) {
                return;
            }
            unchecked.addAll(allFiles());
        }
        finishPass();
        long now = peers.beats();
        nextPassAtBeat = now + Math.min(LEAST_PAUSE_BEATS + PAUSE_FACTOR * (now - firstBeat), MOST_PAUSE_BEATS);
    }

    private void finishPass() {
        long startedAt = System.nanoTime();
        long bytes = unchecked.stream().mapToLong(this::cost).sum();
        Pacer pacer = new Pacer(Throttle.scrubbing(bytes), spare);
        while (!unchecked.isEmpty() && !Thread.currentThread().isInterrupted()) {
            ReplicaFile copy = unchecked.remove();
            if (store.isCurrent(copy)) {
                store.verify(copy, pacer::handled);
                pacer.handled(BYTES_PER_FILE);
            }
        }
        if (unchecked.isEmpty() && bytes >= LEAST_LOGGED_BYTES) {
            LOG.info(
                    "Scrubbed {} MB in {} s",
                    bytes >> 20,
                    TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startedAt));
        }
    }

    /** Shuffled, so that a node which restarts often does not check only the same files. */
    private List<ReplicaFile> allFiles() {
        List<ReplicaFile> copies = new ArrayList<>(store.copies());
        Collections.shuffle(copies);
        return copies;
    }

    private long cost(ReplicaFile copy) {
        return BYTES_PER_FILE + store.bytes(copy);
    }
}
