package dev.tideline.storage.disk;

import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.segment.DiskQueue;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One of a node's disks: where its files are, and whether it works. Every access goes through a watch of its own, so a
 * disk that hangs holds up no thread that another needs. {@link DiskChecker} judges it. Thread-safe.
 */
public final class Disk {
    /** Says why a folder must not be used now, by throwing. It may block. */
    public interface Guard {
        void check() throws IOException;
    }

    /**
     * A folder for segments, and what must hold before anything in it is listed or written.
     *
     * @param volume gives what to ask for the free space
     */
    public record Folder(Path path, Guard guard, Supplier<File> volume) {
        public Folder(Path path, Guard guard) {
            this(path, guard, () -> Mount.nearestExisting(path).toFile());
        }

        public static Folder of(Path path) {
            return new Folder(path, () -> {});
        }
    }

    /** Segments stop short of filling the disk, which leaves the catalog's log room to go on. */
    private static final long MOST_RESERVED_BYTES = 256L << 20;

    private static final int RESERVED_PART = 20;
    private static final long USUAL_CHANGE_NANOS = 1_000_000_000;

    /** By segment. The disk's lock is held to change a file's name, and never needed to read. */
    final Map<Long, ReplicaFile> files = new ConcurrentHashMap<>();

    /** Those that could not be read, though nothing showed damage. */
    final Set<ReplicaFile> suspects = ConcurrentHashMap.newKeySet();

    final DiskQueue queue = new DiskQueue();
    final DiskWatch queryReads = new DiskWatch(Duration.ofSeconds(1));
    final DiskWatch upkeepReads = DiskWatch.forUpkeep(Duration.ofSeconds(10));
    final DiskWatch writes = DiskWatch.forUpkeep(Duration.ofSeconds(15));

    /** Why its last check did not pass. */
    volatile @Nullable String problem;

    /** Set by {@link SegmentStore} alone, which tells whoever follows its health. */
    volatile boolean failed;

    /** How often its folder has been listed. */
    volatile int listings;

    private final Map<Thread, Long> changeBeganNanos = new ConcurrentHashMap<>();
    private final int number;
    private final Folder folder;
    private final Mount mount;
    private volatile long freeBytes;
    private volatile long totalBytes;

    Disk(int number, Folder folder) {
        this.number = number;
        this.folder = folder;
        this.mount = new Mount(folder.path());
    }

    /** 0 for the disk of the node's own folder, and then in the order in which they were given. */
    public int number() {
        return number;
    }

    public Path folder() {
        return folder.path();
    }

    public Path setAsideFolder() {
        return folder().resolve("set-aside");
    }

    /** For partial files, which a start deletes. */
    public Path scratchFolder() {
        return folder().resolve("scratch");
    }

    static Path segmentsIn(Path folder) {
        return folder.resolve("segments");
    }

    Path segmentsFolder() {
        return segmentsIn(folder());
    }

    /** Its copies no longer count, and it is given no new ones. Nothing on it is deleted meanwhile. */
    public boolean hasFailed() {
        return failed;
    }

    /** Whether new work should go elsewhere if it can. This is so long before a disk is said to have failed. */
    public boolean isDoubted() {
        return failed || problem != null || !writes.overdue().isEmpty();
    }

    /** Rises whenever the folder may have come to hold files that this process has not seen. */
    public int listings() {
        return listings;
    }

    /** Damaged ones too. */
    public Collection<ReplicaFile> copies() {
        return files.values();
    }

    /** Waits for a listing that is under way, and so belongs in a watched call. */
    public synchronized Collection<ReplicaFile> copiesOnceListed() {
        return copies();
    }

    /** Changes something on the disk, or throws if that takes too long. The change may then still be made later. */
    public <T> T change(DiskWatch.Call<T> change) throws IOException {
        return writes.call(change, () -> {
            changeBeganNanos.put(Thread.currentThread(), System.nanoTime());
            try {
                requireInPlace();
                return change.run();
            } finally {
                changeBeganNanos.remove(Thread.currentThread());
            }
        });
    }

    /** Whether a change has been under way for so long that the next had better go to another disk. */
    boolean isBehind() {
        long now = System.nanoTime();
        return changeBeganNanos.values().stream().anyMatch(began -> now - began > USUAL_CHANGE_NANOS);
    }

    /** The size of its sound segments, as far as they have been measured. */
    public long usedBytes() {
        return files.values().stream()
                .filter(copy -> !copy.damaged)
                .mapToLong(copy -> copy.bytes)
                .sum();
    }

    /** As last measured, some seconds ago at most. */
    public long freeBytes() {
        return freeBytes;
    }

    public long totalBytes() {
        return totalBytes;
    }

    /** What segments may still take of {@link #freeBytes}. */
    public long roomBytes() {
        return freeBytes - reservedBytes();
    }

    /** A write is refused whole, so the very last of the room is never used. */
    boolean isFull() {
        return roomBytes() <= reservedBytes() / 8;
    }

    /** A purge may also take half of what is reserved, or no delete could ever make room on a full disk. */
    public long roomForPurgesBytes() {
        return freeBytes - reservedBytes() / 2;
    }

    private long reservedBytes() {
        return Math.min(MOST_RESERVED_BYTES, totalBytes / RESERVED_PART);
    }

    /** Blocks, and so belongs in a watched call. */
    void measure() {
        File existing = folder.volume().get();
        totalBytes = existing.getTotalSpace();
        freeBytes = existing.getUsableSpace();
    }

    /** Likewise. Without this, a disk that has been unmounted would be refilled on the one beneath. */
    void requireInPlace() throws IOException {
        mount.requireInPlace();
        folder.guard().check();
    }

    @Override
    public String toString() {
        return "Disk " + number + " (" + folder() + ")";
    }
}
