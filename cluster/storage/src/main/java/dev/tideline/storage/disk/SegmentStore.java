package dev.tideline.storage.disk;

import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.DurableFiles;
import dev.tideline.columns.kept.KeptStates;
import dev.tideline.columns.segment.ByteSink;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.DiskLoad;
import dev.tideline.columns.segment.DiskQueue;
import dev.tideline.columns.segment.NotReadException;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.segment.SegmentUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files on this node's disks. Files are named by id and checksum, and all that is read is
 * verified, so an old or damaged disk can lack a segment but never pass off a wrong one. A segment is on two disks for a while
 * after it has been moved, or made again for a disk that failed. The newest sound file on a working disk is then its copy.
 */
public final class SegmentStore implements SegmentSource {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentStore.class);
    private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})\\.segment");
    private static final Comparator<ReplicaFile> BETTER = Comparator.comparing(ReplicaFile::counts)
            .thenComparing(copy -> !copy.damaged)
            .thenComparingLong(copy -> copy.order);

    private final List<Disk> disks;
    private final ChunkCache cache;
    private final KeptStates states;
    private final AtomicLong changes = new AtomicLong();
    private final AtomicLong healthChanges = new AtomicLong();
    private long quietUntilNanos = System.nanoTime();

    /** @param folders the first is in the node's own */
    public SegmentStore(List<Disk.Folder> folders, ChunkCache cache, KeptStates states) {
        this.states = states;
        this.cache = cache;
        this.disks = IntStream.range(0, folders.size())
                .mapToObj(number -> new Disk(number, folders.get(number)))
                .toList();
        disks.forEach(this::listAtStart);
        healthChanges.set(0);
    }

    /** Whether there are segment files in a disk's folder. */
    public static boolean holdsSegments(Path folder) {
        String[] names = Disk.segmentsIn(folder).toFile().list();
        return names != null && names.length > 0;
    }

    public List<Disk> disks() {
        return disks;
    }

    /** A damaged copy may still be read: if it is the last one, its sound columns are better than none. */
    @Override
    public SegmentReader open(long id, long checksum) {
        ReplicaFile copy = find(id, checksum)
                .orElseThrow(() -> new SegmentUnavailableException("This node has no copy of segment " + id));
        return SegmentReader.open(copy.cacheKey, copy, copy.disk().queue, cache, () -> markDamaged(copy));
    }

    @Override
    public KeptStates states() {
        return states;
    }

    @Override
    public int diskCount() {
        return disks.size();
    }

    @Override
    public int diskOf(long id, long checksum) {
        return find(id, checksum).map(copy -> copy.disk().number()).orElse(0);
    }

    @Override
    public DiskLoad diskLoad() {
        return DiskLoad.ofAll(disks.stream().map(disk -> disk.queue.load()).toList());
    }

    @Override
    public void compareDisksWith(long usualBytesPerSecond) {
        disks.stream()
                .map(disk -> disk.queue)
                .filter(queue -> queue.load().isSlowBeside(usualBytesPerSecond))
                .forEach(DiskQueue::shun);
    }

    /** The best of a segment's files, damaged or not. */
    public Optional<ReplicaFile> find(long id, long checksum) {
        ReplicaFile best = null;
        for (Disk disk : disks) {
            if (disk.files.get(id) instanceof ReplicaFile copy
                    && copy.checksum() == checksum
                    && (best == null || BETTER.compare(copy, best) > 0)) {
                best = copy;
            }
        }
        return Optional.ofNullable(best);
    }

    /** The copy of a segment, if it {@linkplain ReplicaFile#counts counts}. */
    public Optional<ReplicaFile> goodCopy(long id, long checksum) {
        return find(id, checksum).filter(ReplicaFile::counts);
    }

    /** One that is worth trying to read, even if its disk has failed. */
    public Optional<ReplicaFile> undamagedCopy(long id, long checksum) {
        return find(id, checksum).filter(copy -> !copy.damaged);
    }

    /** Damaged or not. */
    public boolean hasFile(long id, long checksum) {
        return find(id, checksum).isPresent();
    }

    /** The whole verified file, read past the cache; empty if this node has no good copy after all, or cannot read it now. */
    public Optional<byte[]> read(long id, long checksum) {
        return undamagedCopy(id, checksum).flatMap(copy -> {
            try {
                byte[] bytes = SegmentReader.bytesOf(copy.path(), copy.upkeepGuard(), copy.disk().queue);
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
        return undamagedCopy(id, checksum)
                .filter(copy -> verify(copy, afterRead))
                .map(copy -> (offset, length) -> {
                    byte[] part = readPart(copy, offset, length);
                    afterRead.accept(length);
                    return part;
                });
    }

    /** Whether it has a copy that counts. One that a read failed on gets a second chance, since some faults of a disk pass. */
    public boolean holds(long id, long checksum) {
        return find(id, checksum)
                .filter(copy -> !copy.disk().hasFailed() && (!copy.damaged || verify(copy)))
                .isPresent();
    }

    /** Whether its only copy is on a disk that has failed. */
    public boolean isStranded(long id, long checksum) {
        return find(id, checksum).filter(copy -> copy.disk().hasFailed()).isPresent();
    }

    /** Whether a stranded copy can be read all the same, as on a disk that has turned read-only. */
    public boolean canRescue(long id, long checksum) {
        return find(id, checksum)
                .filter(copy -> (copy.outlivesItsDisk && !copy.damaged) || verify(copy))
                .isPresent();
    }

    /** Reads the whole file and records the verdict. False, with no verdict, if it cannot be read now, or hangs. */
    public boolean verify(ReplicaFile copy) {
        return verify(copy, _ -> {});
    }

    /** @param afterRead hears the size of each read, and may rest */
    public boolean verify(ReplicaFile copy, LongConsumer afterRead) {
        return verifyInto(copy, (_, _, length) -> afterRead.accept(length));
    }

    /** Reads a file once, to verify and to copy it. Unless this is true, what the sink got must be discarded. */
    public boolean verifyInto(ReplicaFile copy, ByteSink sink) {
        if (isLostToQueries(copy)) {
            return false;
        }
        boolean sound;
        try {
            sound = SegmentReader.verify(copy.path(), copy.checksum(), sink, copy.upkeepGuard(), copy.disk().queue);
        } catch (NotReadException failure) {
            warn(copy, failure);
            return false;
        }
        copy.outlivesItsDisk = sound && copy.disk().hasFailed();
        if (!sound) {
            markDamaged(copy);
        } else if (copy.damaged) {
            copy.damaged = false;
            healthChanges.incrementAndGet();
        }
        return sound;
    }

    public void findMissingFiles() {
        for (Disk disk : disks) {
            try {
                disk.upkeepReads.call(disk, () -> list(disk));
            } catch (IOException failure) {
                LOG.warn("{} cannot be listed: {}", disk, failure.toString());
            }
        }
    }

    /** Gives the file a second name, in a folder from which nothing is ever deleted. It blocks, and so belongs in a watched call. */
    public void setAside(ReplicaFile copy) throws IOException {
        Path kept = copy.disk().setAsideFolder().resolve(copy.path().getFileName());
        synchronized (copy.disk()) {
            if (Files.exists(copy.path()) && !Files.exists(kept)) {
                DurableFiles.createFolders(kept.getParent());
                try {
                    Files.createLink(kept, copy.path());
                } catch (UnsupportedOperationException | FileSystemException noLinks) {
                    Files.copy(copy.path(), kept);
                    DurableFiles.sync(kept);
                }
            }
        }
    }

    public List<ReplicaFile> setAsideFiles() {
        return disks.stream()
                .flatMap(disk -> look(disk, () -> disk.setAsideFolder().toFile().listFiles()).stream())
                .flatMap(Stream::of)
                .flatMap(file -> named(file.toPath()).stream())
                .toList();
    }

    public SegmentReader openSetAside(ReplicaFile file) {
        return SegmentReader.open(file.path(), file.checksum(), new ChunkCache(0), () -> {});
    }

    /** An undamaged copy, or else one that was set aside. */
    public Optional<SegmentReader> openAnyCopy(long id, long checksum) {
        Stream<ReplicaFile> setAside = disks.stream().flatMap(disk -> {
            Path file = disk.setAsideFolder().resolve(fileName(id, checksum));
            return look(disk, () -> Files.exists(file)).orElse(false) ? named(file).stream() : Stream.empty();
        });
        return Stream.concat(undamagedCopy(id, checksum).stream(), setAside)
                .flatMap(file -> {
                    try {
                        return Stream.of(openSetAside(file));
                    } catch (SegmentUnavailableException damaged) {
                        return Stream.empty();
                    }
                })
                .findFirst();
    }

    public static String fileName(long id, long checksum) {
        return "%016x-%016x.segment".formatted(id, checksum);
    }

    /** As last measured, if the disk does not say. */
    public long bytes(ReplicaFile copy) {
        look(copy.disk(), () -> copy.path().toFile().length()).ifPresent(bytes -> copy.bytes = bytes);
        return copy.bytes;
    }

    /** Of the working disk that has most. They may share a file system, so their sum could be too much. */
    public long freeBytes() {
        return disks.stream()
                .filter(disk -> !disk.hasFailed())
                .flatMap(disk -> look(disk, () -> disk.folder().toFile().getUsableSpace()).stream())
                .reduce(0L, Math::max);
    }

    /** Every file on every disk. */
    public Collection<ReplicaFile> copies() {
        return disks.stream().flatMap(disk -> disk.copies().stream()).toList();
    }

    /** False once the file has been deleted, written again or claimed. */
    public boolean isCurrent(ReplicaFile copy) {
        return copy.disk().files.get(copy.segment()) == copy;
    }

    /** Treats an existing file as if the upload had just written it. Empty unless it is current. */
    public Optional<ReplicaFile> claim(ReplicaFile copy, long upload) {
        ReplicaFile claimed = copy.writtenBy(upload);
        if (!copy.disk().files.replace(copy.segment(), copy, claimed)) {
            return Optional.empty();
        }
        changes.incrementAndGet();
        return Optional.of(claimed);
    }

    /** Rises whenever a copy or a disk is found to be bad, or sound after all. */
    public long healthChanges() {
        return healthChanges.get();
    }

    /** Rises whenever a copy is added, so that idle checks can be skipped. */
    public long changes() {
        return changes.get();
    }

    /** Does nothing if the file has been written again since: the reasons to delete it no longer hold. */
    public void delete(ReplicaFile copy) throws IOException {
        Disk disk = copy.disk();
        disk.change(() -> {
            synchronized (disk) {
                if (!disk.files.remove(copy.segment(), copy)) {
                    return false;
                }
                try {
                    Files.deleteIfExists(copy.path());
                } catch (IOException failure) {
                    disk.files.put(copy.segment(), copy);
                    throw failure;
                }
                cache.forget(copy.path(), copy.checksum());
                if (!hasFile(copy.segment(), copy.checksum())) {
                    states.forget(copy.segment());
                }
                return true;
            }
        });
    }

    /** Deletes one of a segment's two files. The other, which the caller has verified, inherits its claim to be kept. */
    public void deleteInFavourOf(ReplicaFile old, ReplicaFile successor) throws IOException {
        successor.disk().change(() -> {
            DurableFiles.sync(successor.disk().segmentsFolder());
            return true;
        });
        if (old.newestUpload() <= successor.newestUpload()
                ? isCurrent(successor)
                : claim(successor, old.newestUpload()).isPresent()) {
            delete(old);
        }
    }

    /** Renames a verified, synced file into place. The caller syncs the directory. */
    void install(Disk disk, Path finished, FilePart last, long upload) throws IOException {
        long id = last.segment();
        Path path = disk.segmentsFolder().resolve(fileName(id, last.checksum()));
        synchronized (disk) {
            ReplicaFile previous = disk.files.get(id);
            // Ids repeat only after an operator has forced the catalog back to an older state.
            boolean displaces = previous != null && !previous.path().equals(path);
            if (displaces) {
                setAside(previous);
            }
            Files.move(finished, path, StandardCopyOption.ATOMIC_MOVE);
            // A file that was made again has the same rows, but perhaps not in the same places.
            cache.forget(path, last.checksum());
            disk.files.compute(id, (_, old) -> {
                long newestUpload = old == null ? upload : Math.max(upload, old.newestUpload());
                ReplicaFile copy = new ReplicaFile(id, last.checksum(), newestUpload, path, disk);
                copy.bytes = (long) last.offset() + last.bytes().length;
                return copy;
            });
            changes.incrementAndGet();
            if (displaces) {
                Files.deleteIfExists(previous.path());
            }
        }
    }

    /** Finds the files that have come or gone behind this node's back. It blocks. Returns how many there are. */
    int list(Disk disk) throws IOException {
        disk.requireInPlace();
        return listWhateverIsThere(disk);
    }

    private int listWhateverIsThere(Disk disk) throws IOException {
        Set<Path> present;
        synchronized (disk) {
            try (Stream<Path> files = Files.list(disk.segmentsFolder())) {
                present = files.collect(Collectors.toSet());
            } catch (NoSuchFileException | NotDirectoryException _) {
                present = Set.of();
            } catch (UncheckedIOException failure) {
                throw failure.getCause();
            }
            // First, so that whoever sees a new file also sees that the disk must be judged anew.
            disk.listings++;
            for (Path file : present) {
                if (named(file, disk).orElse(null) instanceof ReplicaFile found
                        && !(disk.files.putIfAbsent(found.segment(), found) instanceof ReplicaFile known
                                && !known.damaged)) {
                    healthChanges.incrementAndGet();
                }
            }
            for (ReplicaFile copy : disk.copies()) {
                if (!present.contains(copy.path())) {
                    markDamaged(copy);
                }
            }
        }
        disk.measure();
        changes.incrementAndGet();
        return present.size();
    }

    void setFailed(Disk disk, boolean failed) {
        disk.copies().forEach(copy -> copy.outlivesItsDisk = false);
        disk.failed = failed;
        healthChanges.incrementAndGet();
    }

    /** Whether the file's first byte can be read. */
    boolean opens(ReplicaFile copy) {
        try {
            return !isLostToQueries(copy) && readPart(copy, 0, 1).length > 0;
        } catch (IOException _) {
            return false;
        }
    }

    void markDamaged(ReplicaFile copy) {
        if (!copy.damaged && isCurrent(copy)) {
            LOG.warn("{} is damaged or missing", copy.path());
            copy.damaged = true;
            healthChanges.incrementAndGet();
        }
    }

    /** No query tries a file again while an earlier read of it hangs, whatever other reads find. */
    private static boolean isLostToQueries(ReplicaFile copy) {
        return copy.damaged && copy.disk().queryReads.overdue().containsValue(copy);
    }

    private static byte[] readPart(ReplicaFile copy, int offset, int length) throws IOException {
        return SegmentReader.partOf(copy.path(), offset, length, copy.upkeepGuard(), copy.disk().queue);
    }

    /** Empty if the disk gives no answer. */
    private static <T> Optional<T> look(Disk disk, DiskWatch.Call<T> question) {
        try {
            return Optional.ofNullable(disk.upkeepReads.call(question, question));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private void listAtStart(Disk disk) {
        try {
            DiskWatch.forUpkeep(Duration.ofMinutes(1)).call(disk, () -> {
                try {
                    disk.requireInPlace();
                } catch (IOException failure) {
                    // It may only be read-only, and have a last copy.
                    failAtStart(disk, failure);
                }
                return listWhateverIsThere(disk);
            });
        } catch (AccessDeniedException failure) {
            throw new UncheckedIOException("This user may not read " + disk.segmentsFolder(), failure);
        } catch (IOException failure) {
            failAtStart(disk, failure);
        }
    }

    private void failAtStart(Disk disk, IOException failure) {
        if (!disk.hasFailed()) {
            LOG.error("{} cannot be used, and its copies do not count until it can: {}", disk, failure.toString());
            disk.problem = ProbeFile.describe(failure);
            setFailed(disk, true);
        }
    }

    /** Every file may meet this at once, so it must not fill the log. */
    private synchronized void warn(ReplicaFile copy, IOException failure) {
        if (System.nanoTime() - quietUntilNanos >= 0) {
            quietUntilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(10);
            LOG.warn("{} cannot be read now, and is kept: {}", copy.path(), failure.getMessage());
        }
    }

    /** Empty unless the name is a segment's. The file is no part of any store. */
    public static Optional<ReplicaFile> named(Path file) {
        return named(file, null);
    }

    private static Optional<ReplicaFile> named(Path file, @Nullable Disk disk) {
        Matcher name = FILE_NAME.matcher(file.getFileName().toString());
        return name.matches()
                ? Optional.of(new ReplicaFile(
                        Long.parseUnsignedLong(name.group(1), 16),
                        Long.parseUnsignedLong(name.group(2), 16),
                        0,
                        file,
                        disk))
                : Optional.empty();
    }
}
