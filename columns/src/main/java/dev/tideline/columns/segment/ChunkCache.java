package dev.tideline.columns.segment;

import dev.tideline.columns.chunk.Chunk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A node's verified chunks and directories, up to a number of bytes of heap. Thread-safe.
 *
 * <p>A hit takes no lock and writes no reference. Victims are drawn at random and spared once if used since
 * they were last drawn. Evicting the oldest would miss every time on repeated scans just larger than the cache.
 */
public final class ChunkCache {
    private final long limitBytes;
    private final Map<Key, Shelf> shelves = new ConcurrentHashMap<>();
    private final List<Entry> entries = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(0);
    private long usedBytes;

    record Key(Path file, long checksum) {}

    private abstract static class Entry {
        long bytes;

        /** Racy: a lost update costs at most a miss. */
        boolean used;

        /** How many cached entries can be found only through this one. It stays until they have gone. */
        int dependents;

        abstract void evict();
    }

    /** The place for one chunk. */
    static final class Slot extends Entry {
        private final Shelf shelf;
        private volatile Chunk chunk;

        private Slot(Shelf shelf) {
            this.shelf = shelf;
        }

        /** Null if it is not cached. */
        Chunk get() {
            used = true;
            return chunk;
        }

        @Override
        void evict() {
            chunk = null;
            shelf.dependents--;
        }
    }

    /** One segment's directory, with a slot for each chunk. It goes on working for its readers if evicted. */
    final class Shelf extends Entry {
        final Directory directory;
        final Slot[] slots;
        private final Key key;

        Shelf(Key key, Directory directory) {
            this.key = key;
            this.directory = directory;
            slots = new Slot[directory.chunks()];
            Arrays.setAll(slots, _ -> new Slot(this));
        }

        @Override
        void evict() {
            shelves.remove(key);
        }
    }

    public ChunkCache(long bytes) {
        limitBytes = bytes;
    }

    public synchronized long usedBytes() {
        return usedBytes;
    }

    /** Null if it is not cached. */
    Shelf shelf(Key key) {
        Shelf shelf = shelves.get(key);
        if (shelf != null) {
            shelf.used = true;
        }
        return shelf;
    }

    synchronized Shelf add(Key key, Directory directory) {
        Shelf shelf = new Shelf(key, directory);
        Shelf earlier = shelves.putIfAbsent(key, shelf);
        if (earlier != null) {
            return earlier;
        }
        admit(shelf, 512 + 56L * directory.chunks());
        return shelf;
    }

    synchronized void fill(Slot slot, Chunk chunk) {
        if (slot.chunk == null) {
            slot.chunk = chunk;
            slot.shelf.dependents++;
            admit(slot, chunk.bytes());
        }
    }

    private void admit(Entry entry, long bytes) {
        if (bytes > limitBytes) {
            entry.evict();
            return;
        }
        entry.bytes = bytes;
        entry.used = true;
        entries.add(entry);
        usedBytes += bytes;
        while (usedBytes > limitBytes) {
            int drawn = random.nextInt(entries.size());
            Entry victim = entries.get(drawn);
            if (victim.used || victim.dependents > 0) {
                victim.used = false;
            } else {
                entries.set(drawn, entries.getLast());
                entries.removeLast();
                usedBytes -= victim.bytes;
                victim.evict();
            }
        }
    }
}
