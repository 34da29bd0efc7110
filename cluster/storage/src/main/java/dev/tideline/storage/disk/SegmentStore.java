package dev.tideline.storage.disk;

import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.kept.KeptStates;
import dev.tideline.columns.segment.ByteSink;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.NotReadException;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.segment.SegmentUnavailableException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files on this node's disk. Files are named by id and checksum, and all that is read is
 * verified, so an old or damaged disk can lack a segment but never pass off a wrong one.
 */
public final class SegmentStore implements SegmentSource {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentStore.class);
    private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})\\.segment");

    private final Path directory;
    private final ChunkCache cache;
    private final KeptStates states;
    private final DiskWatch disk = new DiskWatch(Duration.ofSeconds(10));
    private final Map<Long, ReplicaFile> copies = new ConcurrentHashMap<>();
    private final AtomicLong changes = new AtomicLong();
    private final AtomicLong healthChanges = new AtomicLong();
    private long quietUntilNanos = System.nanoTime();

    public SegmentStore(Path directory, ChunkCache cache) {
        this(directory, cache, KeptStates.NONE);
    }

    public SegmentStore(Path directory, ChunkCache cache, KeptStates states) {
        this.states = states;
        this.directory = directory;
        this.cache = cache;
        if (!Files.exists(directory)) {
            return;
        }
        try (Stream<Path> files = Files.list(directory)) {
            files.forEach(this::discover);
        } catch (AccessDeniedException failure) {
            throw new UncheckedIOException("This user may not read " + directory, failure);
        } catch (IOException | UncheckedIOException failure) {
            LOG.warn("Cannot list {}; its segments count as lost", directory, failure);
        }
    }

    /** A damaged copy may still be read: if it is the last one, its sound columns are better than none. */
    @Override
    public SegmentReader open(long id, long checksum) {
        ReplicaFile copy = copies.get(id);
        if (copy == null || copy.checksum() != checksum) {
            throw new SegmentUnavailableException("This node has no copy of segment " + id);
        }
        return SegmentReader.open(copy.cacheKey, cache, () -> markDamaged(copy));
    }

    @Override
    public KeptStates states() {
        return states;
    }

    /** The copy of a segment, unless there is none or it is known to be damaged. */
    public Optional<ReplicaFile> goodCopy(long id, long checksum) {
        return Optional.ofNullable(copies.get(id)).filter(copy -> copy.checksum() == checksum && !copy.damaged);
    }

    /** Damaged or not. */
    public boolean hasFile(long id, long checksum) {
        return copies.get(id) instanceof ReplicaFile copy && copy.checksum() == checksum;
    }

    /** The whole verified file, read past the cache; empty if this node has no good copy after all, or cannot read it now. */
    public Optional<byte[]> read(long id, long checksum) {
        return goodCopy(id, checksum).flatMap(copy -> {
            try {
                byte[] bytes = SegmentReader.bytesOf(copy.path());
                if (SegmentReader.verify(bytes, checksum)) {
                    return Optional.of(bytes);
                }
                markDamaged(copy);
            } catch (NotReadException failure) {
                warn(copy, failure);
            } catch (IOException _) {
                markDamaged(copy);
            }
            return Optional.empty();
        });
    }

    /** As {@link #read}, for a file of any size. It is verified now, and whoever receives the parts must verify it again. */
    public Optional<FileBytes> readInParts(long id, long checksum, LongConsumer afterRead) {
        return goodCopy(id, checksum).filter(copy -> verify(copy, afterRead)).map(copy -> (offset, length) -> {
            byte[] part = FileBytes.of(copy.path()).read(offset, length);
            afterRead.accept(length);
            return part;
        });
    }

    /** Gives a copy that a read failed on a second chance, since some faults of a disk pass. */
    public boolean holds(long id, long checksum) {
        ReplicaFile copy = copies.get(id);
        return copy != null && copy.checksum() == checksum && (!copy.damaged || verify(copy));
    }

    /** Reads the whole file and records the verdict. False, with nothing recorded, if it cannot be read now, or hangs. */
    public boolean verify(ReplicaFile copy) {
        try {
            return disk.call(copy.path(), () -> verify(copy, _ -> {}));
        } catch (IOException hung) {
            warn(copy, hung);
            return false;
        }
    }

    /** @param afterRead hears the size of each read, and may rest */
    public boolean verify(ReplicaFile copy, LongConsumer afterRead) {
        return verifyInto(copy, (_, _, length) -> afterRead.accept(length));
    }

    /** Reads a file once, to verify and to copy it. Unless this is true, what the sink got must be discarded. */
    public boolean verifyInto(ReplicaFile copy, ByteSink sink) {
        boolean sound;
        try {
            sound = SegmentReader.verify(copy.path(), copy.checksum(), sink);
        } catch (NotReadException failure) {
            warn(copy, failure);
            return false;
        }
        if (!sound) {
            markDamaged(copy);
        } else if (copy.damaged) {
            copy.damaged = false;
            healthChanges.incrementAndGet();
        }
        return sound;
    }

    public void findMissingFiles() {
        copies().stream().filter(copy -> Files.notExists(copy.path())).forEach(this::markDamaged);
    }

    /** Gives the file a second name, in a folder from which nothing is ever deleted. */
    public synchronized void setAside(ReplicaFile copy) throws IOException {
        Path kept = setAsideFolder().resolve(copy.path().getFileName());
        if (Files.exists(copy.path()) && !Files.exists(kept)) {
            Intake.createDurably(setAsideFolder());
            try {
                Files.createLink(kept, copy.path());
            } catch (UnsupportedOperationException | FileSystemException noLinks) {
                Files.copy(copy.path(), kept);
                Intake.sync(kept);
            }
        }
    }

    public List<ReplicaFile> setAsideFiles() {
        File[] files = setAsideFolder().toFile().listFiles();
        return files == null
                ? List.of()
                : Stream.of(files)
                        .flatMap(file -> named(file.toPath()).stream())
                        .toList();
    }

    public SegmentReader openSetAside(ReplicaFile file) {
        return SegmentReader.open(file.path(), file.checksum(), new ChunkCache(0), () -> {});
    }

    /** A good copy, or else one that was set aside. */
    public Optional<SegmentReader> openAnyCopy(long id, long checksum) {
        return goodCopy(id, checksum)
                .filter(copy -> Files.exists(copy.path()))
                .or(() -> named(setAsideFolder().resolve(fileName(id, checksum)))
                        .filter(file -> Files.exists(file.path())))
                .flatMap(file -> {
                    try {
                        return Optional.of(openSetAside(file));
                    } catch (SegmentUnavailableException damaged) {
                        return Optional.empty();
                    }
                });
    }

    public static String fileName(long id, long checksum) {
        return "%016x-%016x.segment".formatted(id, checksum);
    }

    public Path setAsideFolder() {
        return directory.resolveSibling("set-aside");
    }

    public long bytes(ReplicaFile copy) {
        return copy.path().toFile().length();
    }

    public long freeBytes() {
        return directory.toFile().getUsableSpace();
    }

    public Collection<ReplicaFile> copies() {
        return Collections.unmodifiableCollection(copies.values());
    }

    /** False once the file has been deleted, written again or claimed. */
    public boolean isCurrent(ReplicaFile copy) {
        return copies.get(copy.segment()) == copy;
    }

    /** Treats an existing file as if the upload had just written it. */
    public synchronized Optional<ReplicaFile> claim(long id, long upload) {
        return Optional.ofNullable(copies.get(id)).map(copy -> record(id, copy.checksum(), upload, copy.path()));
    }

    /** Rises whenever a copy is found to be damaged, or sound after all. */
    public long healthChanges() {
        return healthChanges.get();
    }

    /** Rises whenever a copy is added, so that idle checks can be skipped. */
    public long changes() {
        return changes.get();
    }

    /** Does nothing if the file has been written again since: the reasons to delete it no longer hold. */
    public synchronized void delete(ReplicaFile copy) throws IOException {
        if (isCurrent(copy)) {
            Files.deleteIfExists(copy.path());
            copies.remove(copy.segment());
            cache.forget(copy.path(), copy.checksum());
            states.forget(copy.segment());
        }
    }

    Path directory() {
        return directory;
    }

    /** Renames a verified, synced file into place. The caller syncs the directory. */
    synchronized void install(Path finished, long id, long checksum, long upload) throws IOException {
        Path path = directory.resolve(fileName(id, checksum));
        ReplicaFile previous = copies.get(id);
        // Ids repeat only after an operator has forced the catalog back to an older state.
        boolean displaces = previous != null && !previous.path().equals(path);
        if (displaces) {
            setAside(previous);
        }
        Files.move(finished, path, StandardCopyOption.ATOMIC_MOVE);
        // A file that was made again has the same rows, but perhaps not in the same places.
        cache.forget(path, checksum);
        record(id, checksum, upload, path);
        if (displaces) {
            Files.deleteIfExists(previous.path());
        }
    }

    private ReplicaFile record(long id, long checksum, long upload, Path path) {
        ReplicaFile previous = copies.get(id);
        long newestUpload = previous == null ? upload : Math.max(upload, previous.newestUpload());
        ReplicaFile copy = new ReplicaFile(id, checksum, newestUpload, path);
        copies.put(id, copy);
        changes.incrementAndGet();
        return copy;
    }

    private synchronized void markDamaged(ReplicaFile copy) {
        if (!copy.damaged && isCurrent(copy)) {
            LOG.warn("{} is damaged or missing", copy.path());
            copy.damaged = true;
            healthChanges.incrementAndGet();
        }
    }

    /** Every file may meet this at once, so it must not fill the log. */
    private synchronized void warn(ReplicaFile copy, IOException failure) {
        if (System.nanoTime() - quietUntilNanos >= 0) {
            quietUntilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(10);
            LOG.warn("{} cannot be read now, and is kept: {}", copy.path(), failure.getMessage());
        }
    }

    private void discover(Path file) {
        named(file).ifPresent(copy -> copies.put(copy.segment(), copy));
    }

    /** Empty unless the name is a segment's. */
    public static Optional<ReplicaFile> named(Path file) {
        Matcher name = FILE_NAME.matcher(file.getFileName().toString());
        return name.matches()
                ? Optional.of(new ReplicaFile(
                        Long.parseUnsignedLong(name.group(1), 16), Long.parseUnsignedLong(name.group(2), 16), 0, file))
                : Optional.empty();
    }
}
