package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.KeptPast;
import dev.tideline.columns.DurableFiles;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.disk.Disk;
import dev.tideline.storage.disk.SegmentStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Remembers when this node last lost files. Only its holders know of a retired file, so a node that has lost one cannot say
 * which. Each disk has a note, and one that has none may be new in place of another. Thread-safe.
 */
public final class LastLoss {
    /** The loss has not been made up for yet, or nothing is known. */
    static final long OPEN = Long.MAX_VALUE;

    private static final int BEATS_BETWEEN_SEARCHES = 20;

    /** @param mayBeOnDisk false if the disk surely has no note */
    private record Noted(int listings, long version, boolean mayBeOnDisk) {
        static final Noted UNREAD = new Noted(-1, OPEN, true);
    }

    private final Catalog catalog;
    private final PeerHealth peers;
    private final SegmentStore store;
    private final Map<Disk, Noted> notes = new ConcurrentHashMap<>();
    private final AtomicLong unnotedLosses = new AtomicLong();

    private volatile long startedAt;

    /** Guarded by this. */
    private long searchAtBeat;

    public LastLoss(Catalog catalog, PeerHealth peers, SegmentStore store) {
        this.catalog = catalog;
        this.peers = peers;
        this.store = store;
        this.startedAt = catalog.local().version();
    }

    /** Call once the node has caught up, and before others see it as up. */
    void noteStart() {
        startedAt = catalog.local().version();
    }

    /** If the node started on an old disk, it may lack files that were retired by this version, and never notice. */
    long startedAt() {
        return startedAt;
    }

    /** No file that was retired after this version has lost a copy here without getting another. It never waits. */
    long madeUpForAt() {
        return unnotedLosses.get() > 0
                ? OPEN
                : store.disks().stream()
                        .mapToLong(disk -> disk.hasFailed() || !isRead(disk) ? OPEN : versionOf(disk))
                        .reduce(0, Math::max);
    }

    /** Call before the catalog is told of a lost copy. An old disk has an old note, and shows itself only so. */
    void begin() {
        unnotedLosses.incrementAndGet();
        noteLosses();
    }

    /** Call only when the catalog has been told of all that this node is known to lack. */
    synchronized void tend() {
        noteLosses();
        for (Disk disk : store.disks()) {
            if (!disk.isDoubted() && !mayHaveNote(disk) && !isOpen(disk)) {
                write(disk, versionOf(disk));
            }
        }
        if (store.disks().stream().noneMatch(this::isOpen) || peers.beats() < searchAtBeat) {
            return;
        }
        searchAtBeat = peers.beats() + BEATS_BETWEEN_SEARCHES;
        CatalogState state = catalog.local();
        // A segment that is retired while it is short of copies would count on this node still.
        if (KeptPast.window(state).isZero()
                || state.snapshot().tables().values().stream()
                        .flatMap(TableSnapshot::pages)
                        .noneMatch(this::isShort)) {
            store.disks().stream().filter(this::isOpen).forEach(disk -> write(disk, state.version()));
        }
    }

    private synchronized void noteLosses() {
        store.disks().stream()
                .filter(disk -> !disk.isDoubted() && !isRead(disk))
                .forEach(this::read);
        long losses = unnotedLosses.get();
        if (losses > 0
                && store.disks().stream()
                        .filter(disk -> !disk.isDoubted())
                        .anyMatch(disk -> isOpen(disk) || write(disk, OPEN))) {
            unnotedLosses.addAndGet(-losses);
        }
    }

    private boolean isShort(SegmentPage page) {
        return page.isTogether()
                ? page.holders().size() < catalog.copies()
                : page.segments().stream()
                        .anyMatch(segment -> segment.replicas().size() < catalog.copies());
    }

    private boolean isRead(Disk disk) {
        return notes.getOrDefault(disk, Noted.UNREAD).listings() == disk.listings();
    }

    private boolean isOpen(Disk disk) {
        return !disk.isDoubted() && isRead(disk) && versionOf(disk) == OPEN;
    }

    private long versionOf(Disk disk) {
        return notes.getOrDefault(disk, Noted.UNREAD).version();
    }

    private boolean mayHaveNote(Disk disk) {
        return !isRead(disk) || notes.getOrDefault(disk, Noted.UNREAD).mayBeOnDisk();
    }

    private void read(Disk disk) {
        int listings = disk.listings();
        try {
            notes.put(
                    disk,
                    disk.change(() -> Files.notExists(fileOf(disk))
                            ? new Noted(listings, OPEN, false)
                            : new Noted(listings, versionIn(Files.readAllBytes(fileOf(disk))), true)));
        } catch (IOException _) {
            notes.put(disk, new Noted(listings, OPEN, true));
        }
    }

    private long versionIn(byte[] note) {
        var fields = ByteBuffer.wrap(Arrays.copyOf(note, 2 * Long.BYTES));
        long version = fields.getLong();
        // A later one is from a history that has been given up.
        return fields.getLong() == ~version && version <= catalog.local().version() ? version : OPEN;
    }

    private boolean write(Disk disk, long version) {
        int listings = disk.listings();
        // An empty folder may be where the real disk has yet to be mounted, so the first note waits for the first file.
        if (!mayHaveNote(disk) && disk.copies().isEmpty()) {
            notes.put(disk, new Noted(listings, version, false));
            return true;
        }
        byte[] note = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(version)
                .putLong(~version)
                .array();
        try {
            disk.change(() -> {
                DurableFiles.replace(fileOf(disk), note);
                return version;
            });
            notes.put(disk, new Noted(listings, version, true));
            return true;
        } catch (IOException _) {
            // The disk may be full. The loss stays open, and this is tried again.
            return false;
        }
    }

    private static Path fileOf(Disk disk) {
        return disk.folder().resolve("last-loss");
    }
}
