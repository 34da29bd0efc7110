package dev.tideline.columns.kept;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What earlier queries computed from this node's segments. The longest unused states go from memory to a file for their
 * segment, and the longest unused files are deleted. Losing any costs only time. Thread-safe: its lock guards all its
 * fields, and is never held while the disk is used.
 */
public final class KeptStates {
    public static final KeptStates NONE = new KeptStates(new Limits(0, 0), null);

    /**
     * Fewer rows are as quickly read again. The query fuzzer lowers this, so that its small tables' results are reused
     * (journal/decisions/testing/fuzzing-queries.md). Leave the property unset elsewhere: it gains no speed.
     */
    public static final int LEAST_ROWS = Integer.getInteger("tideline.fewestRowsKept", 4096);

    public record Limits(long memoryBytes, long diskBytes) {
        public static Limits forHeap(long heapBytes) {
            return new Limits(heapBytes / 32, 2 * heapBytes);
        }
    }

    /** What has come of one computation so far, whatever rows it was applied to. */
    public static final class History {
        public final AtomicInteger jobs = new AtomicInteger();
        public final AtomicInteger tooLargeInARow = new AtomicInteger();
        public volatile boolean hasKeptAny;
    }

    /** Where a state may go when it leaves memory. */
    public enum Tier {
        /** Nowhere, since it is as quickly computed again. So it stays only while it is in use. */
        BRIEF,
        /** Nowhere. It has values from other segments, whose erasure would not reach its file. */
        MEMORY,
        /** Nobody has yet wanted it twice. */
        DISK_ONCE_USED,
        DISK
    }

    /** For an entry and its places in the maps. */
    private static final int ENTRY_BYTES = 256;

    /** Histories take at most this fraction of the memory, beside the states. */
    private static final int HISTORIES_SHARE = 16;

    private static final class Entry implements FingerprintTable.Keyed {
        // The key's halves, which spare the collector an object.
        final long high;
        final long low;
        final Shelf shelf;
        Tier tier;

        /** Then it goes to the back of the line once it has reached the front. Moving it at each use would burden the collector. */
        boolean wasUsed;

        /** Whether it was neither made nor used since the last {@link #forgetIdle}. */
        boolean isIdle;

        boolean isRemoved;

        byte @Nullable [] state;
        StateFiles.@Nullable Place place;

        Entry(Fingerprint key, Shelf shelf, Tier tier) {
            this.high = key.high();
            this.low = key.low();
            this.shelf = shelf;
            this.tier = tier;
        }

        @Override
        public boolean hasKey(long high, long low) {
            return this.high == high && this.low == low;
        }

        @Override
        public Fingerprint key() {
            return new Fingerprint(high, low);
        }
    }

    /** One segment's states. */
    private static final class Shelf {
        final long segment;
        final FingerprintTable<Entry> entries = new FingerprintTable<>();
        long file;
        long fileBytes;

        Shelf(long segment) {
            this.segment = segment;
        }
    }

    private final Limits limits;
    private final @Nullable StateFiles files;
    private final Map<Long, Shelf> shelves = new HashMap<>();

    /** The longest unused first, here and in the next two. Removed entries stay until they are half of it, or reach the front. */
    private final Deque<Entry> inMemory = new ArrayDeque<>();

    private final SequencedSet<Shelf> onDisk = new LinkedHashSet<>();
    private final SequencedMap<Fingerprint, History> histories = new LinkedHashMap<>(16, 0.75f, true);

    private int statesInMemory;
    private long stateBytes;
    private long entryBytes;
    private long diskBytes;
    private long unwrittenBytes;
    private long lastFile;

    /** Without files, states stay in memory. */
    public KeptStates(Limits limits, @Nullable StateFiles files) {
        this.limits = limits;
        this.files = files;
    }

    public Limits limits() {
        return limits;
    }

    public synchronized History history(Fingerprint computation) {
        History history = histories.computeIfAbsent(computation, _ -> new History());
        if ((long) histories.size() * ENTRY_BYTES > Math.max(limits.memoryBytes() / HISTORIES_SHARE, 1 << 20)) {
            histories.pollFirstEntry();
        }
        return history;
    }

    /** Whether {@link #find} will probably succeed. It does not use the disk. */
    public synchronized boolean has(long segment, Fingerprint key) {
        return entry(segment, key) != null;
    }

    /** The array must not be changed. */
    public Optional<byte[]> find(long segment, Fingerprint key) {
        Entry entry;
        StateFiles.Place place;
        synchronized (this) {
            entry = entry(segment, key);
            if (entry == null) {
                return Optional.empty();
            }
            if (entry.tier == Tier.DISK_ONCE_USED) {
                entry.tier = Tier.DISK;
            }
            if (entry.shelf.fileBytes > 0) {
                onDisk.addLast(entry.shelf);
            }
            if (entry.state != null) {
                entry.wasUsed = true;
                entry.isIdle = false;
                return Optional.of(entry.state);
            }
            place = entry.place;
        }
        Optional<byte[]> state = place == null || files == null ? Optional.empty() : files.read(place, key);
        synchronized (this) {
            if (place != null && !entry.isRemoved && entry.state == null) {
                state.ifPresentOrElse(bytes -> hold(entry, bytes), () -> remove(entry));
            }
        }
        return state;
    }

    public synchronized void keep(long segment, Fingerprint key, byte[] state, Tier tier) {
        if (!has(segment, key)) {
            Shelf shelf = shelves.computeIfAbsent(segment, Shelf::new);
            Entry entry = new Entry(key, shelf, tier);
            shelf.entries.add(entry);
            entryBytes += ENTRY_BYTES;
            hold(entry, state);
        }
    }

    /** For a segment whose file has been deleted. Its rows must not live on in states. */
    public synchronized void forget(long segment) {
        Shelf shelf = shelves.get(segment);
        if (shelf != null) {
            deleteFile(shelf);
            shelf.entries.toList().forEach(this::remove);
        }
    }

    /** These may have values of other segments than their own, which {@link #forget} does not reach. */
    public synchronized void forgetMemoryTier() {
        inMemory.stream()
                .filter(entry -> entry.tier == Tier.MEMORY || entry.tier == Tier.BRIEF)
                .toList()
                .forEach(this::remove);
    }

    /** Drops the brief states that were neither made nor used since the last call. */
    public synchronized void forgetIdle() {
        for (Entry entry : List.copyOf(inMemory)) {
            if (entry.isIdle && entry.tier == Tier.BRIEF) {
                remove(entry);
            }
            entry.isIdle = true;
        }
    }

    /** For a heap that is crowded. */
    public synchronized void releaseMemory() {
        while (statesInMemory > 0) {
            Entry entry = takeFirstInMemory();
            letGo(entry);
            if (entry.place == null) {
                remove(entry);
            }
        }
    }

    public synchronized long memoryBytes() {
        return stateBytes + entryBytes;
    }

    public synchronized long diskBytes() {
        return diskBytes;
    }

    private @Nullable Entry entry(long segment, Fingerprint key) {
        Shelf shelf = shelves.get(segment);
        return shelf == null ? null : shelf.entries.get(key);
    }

    private Entry takeFirstInMemory() {
        Entry first = inMemory.removeFirst();
        while (first.isRemoved) {
            first = inMemory.removeFirst();
        }
        return first;
    }

    private void hold(Entry entry, byte[] state) {
        entry.state = state;
        stateBytes += state.length;
        statesInMemory++;
        inMemory.addLast(entry);
        while (memoryBytes() > limits.memoryBytes() && statesInMemory > 0) {
            Entry first = takeFirstInMemory();
            if (first.wasUsed) {
                first.wasUsed = false;
                inMemory.addLast(first);
                continue;
            }
            evict(first);
            while (!onDisk.isEmpty() && (diskBytes > limits.diskBytes() || entryBytes > limits.memoryBytes() / 2)) {
                deleteFile(onDisk.getFirst());
            }
        }
    }

    private void evict(Entry entry) {
        byte[] state = letGo(entry);
        if (entry.place != null) {
            return;
        }
        if (files == null || entry.tier != Tier.DISK || unwrittenBytes > limits.memoryBytes() / 4) {
            remove(entry);
            return;
        }
        Shelf shelf = entry.shelf;
        shelf.file = shelf.fileBytes == 0 ? ++lastFile : shelf.file;
        long offset = shelf.fileBytes;
        shelf.fileBytes += state.length;
        diskBytes += state.length;
        unwrittenBytes += state.length;
        onDisk.add(shelf);
        files.write(shelf.file, offset, entry.key(), state, place -> written(entry, state.length, place));
    }

    private synchronized void written(Entry entry, int length, Optional<StateFiles.Place> place) {
        unwrittenBytes -= length;
        if (!entry.isRemoved) {
            place.ifPresentOrElse(found -> entry.place = found, () -> remove(entry));
        }
    }

    private byte[] letGo(Entry entry) {
        byte[] state = entry.state;
        if (state == null) {
            return new byte[0];
        }
        entry.state = null;
        stateBytes -= state.length;
        statesInMemory--;
        return state;
    }

    private void remove(Entry entry) {
        if (entry.isRemoved) {
            return;
        }
        entry.isRemoved = true;
        letGo(entry);
        if (inMemory.size() > 2 * statesInMemory) {
            inMemory.removeIf(each -> each.isRemoved);
        }
        entry.shelf.entries.remove(entry.key());
        entryBytes -= ENTRY_BYTES;
        if (entry.shelf.entries.isEmpty()) {
            deleteFile(entry.shelf);
            shelves.remove(entry.shelf.segment);
        }
    }

    private void deleteFile(Shelf shelf) {
        if (files != null && onDisk.remove(shelf)) {
            files.delete(shelf.file);
            diskBytes -= shelf.fileBytes;
            shelf.fileBytes = 0;
            for (Entry entry : shelf.entries.toList()) {
                entry.place = null;
                if (entry.state == null) {
                    remove(entry);
                }
            }
        }
    }
}
