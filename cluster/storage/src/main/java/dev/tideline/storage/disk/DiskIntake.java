package dev.tideline.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.DurableFiles;
import dev.tideline.columns.segment.SegmentReader;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes files durable on one disk: write, verify, sync, rename, and sync the directory. Thread-safe. */
final class DiskIntake {
    private static final Logger LOG = LoggerFactory.getLogger(DiskIntake.class);

    /** A large file is synced this often as it arrives, so that its last sync is not a long one. */
    private static final int BYTES_PER_SYNC = 32 << 20;

    /** A file system commits concurrent syncs together. */
    private static final int SYNCS_AT_ONCE = 8;

    private final UploadShares shares = new UploadShares();
    private final SegmentStore store;
    private final Disk disk;
    private final Map<Path, Long> uploadOfPartialFile = new ConcurrentHashMap<>();

    /** The partial files whose next pieces belong here. */
    private final Set<Path> begun = ConcurrentHashMap.newKeySet();

    /** The files that parcels are being written to. Guarded by itself. */
    private final Set<Path> inHand = new HashSet<>();

    /** Whether what an earlier process left in the scratch folder has gone. */
    private volatile boolean isTidy;

    DiskIntake(SegmentStore store, Disk disk) {
        this.store = store;
        this.disk = disk;
        deletePartialFiles(_ -> false);
    }

    /** It blocks, and so belongs in a watched call. */
    void accept(long upload, List<FilePart> pieces) throws IOException {
        // A repeated parcel must not touch a partial file between its verification and its renaming.
        List<Path> files = pieces.stream().map(piece -> partial(upload, piece)).toList();
        synchronized (inHand) {
            while (files.stream().anyMatch(inHand::contains)) {
                try {
                    inHand.wait();
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                    throw new InterruptedIOException();
                }
            }
            inHand.addAll(files);
        }
        try {
            save(upload, pieces);
        } finally {
            synchronized (inHand) {
                files.forEach(inHand::remove);
                inHand.notifyAll();
            }
        }
    }

    boolean hasBegun(long upload, FilePart piece) {
        return begun.contains(partial(upload, piece));
    }

    void abandon(long upload, FilePart piece) {
        if (!begun.isEmpty()) {
            begun.remove(partial(upload, piece));
        }
    }

    void deletePartialFiles(LongPredicate uploadIsClosed) {
        shares.forget(uploadIsClosed);
        List<Path> closed = uploadOfPartialFile.entrySet().stream()
                .filter(partial -> uploadIsClosed.test(partial.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        if (disk.isDoubted() || disk.listings == 0 || (isTidy && closed.isEmpty())) {
            return;
        }
        try {
            disk.change(() -> {
                deleteLeftovers();
                for (Path partial : closed) {
                    Files.deleteIfExists(partial);
                    forget(partial);
                }
                return true;
            });
        } catch (IOException failure) {
            LOG.debug("Will delete the partial files on {} later: {}", disk, failure.toString());
        }
    }

    /** At the start or, for a disk that could not be listed then, once it can. */
    private void deleteLeftovers() {
        if (!isTidy) {
            Stream.ofNullable(disk.scratchFolder().toFile().listFiles())
                    .flatMap(Stream::of)
                    .filter(file -> !uploadOfPartialFile.containsKey(file.toPath()))
                    .forEach(File::delete);
            isTidy = true;
        }
    }

    private Path partial(long upload, FilePart piece) {
        return disk.scratchFolder()
                .resolve(Long.toHexString(piece.segment()) + "-" + Long.toHexString(upload) + ".partial");
    }

    private void save(long upload, List<FilePart> pieces) throws IOException {
        DurableFiles.createFolders(disk.scratchFolder());
        DurableFiles.createFolders(disk.segmentsFolder());
        disk.measure();
        long bytes = pieces.stream().mapToLong(piece -> piece.bytes().length).sum();
        long room = pieces.stream().allMatch(FilePart::freesRoom) ? disk.roomForPurgesBytes() : disk.roomBytes();
        if (!shares.tryTake(upload, bytes, room)) {
            throw new IOException("The disk is nearly full");
        }
        Queue<FilePart> finished = new ConcurrentLinkedQueue<>();
        for (FilePart piece : pieces) {
            write(partial(upload, piece), upload, piece);
            if (piece.last()) {
                finished.add(piece);
            }
        }
        DiskWatch.Call<?> syncer = () -> {
            for (FilePart piece = finished.poll(); piece != null; piece = finished.poll()) {
                complete(partial(upload, piece), upload, piece);
            }
            return true;
        };
        if (!finished.isEmpty()) {
            Intake.sideBySide(Collections.nCopies(Math.min(finished.size(), SYNCS_AT_ONCE), syncer));
            DurableFiles.sync(disk.segmentsFolder());
        }
    }

    private void write(Path partial, long upload, FilePart piece) throws IOException {
        uploadOfPartialFile.put(partial, upload);
        try (FileChannel file = FileChannel.open(partial, CREATE, WRITE)) {
            ByteBuffer bytes = ByteBuffer.wrap(piece.bytes());
            while (bytes.hasRemaining()) {
                file.write(bytes, (long) piece.offset() + bytes.position());
            }
            if (piece.offset() / BYTES_PER_SYNC != (piece.offset() + piece.bytes().length) / BYTES_PER_SYNC) {
                syncOrDelete(partial);
            }
        }
        if (piece.offset() == 0 && !piece.last()) {
            begun.add(partial);
        }
    }

    /** After a failed sync, a second one may report success for pages that were dropped. */
    private static void syncOrDelete(Path partial) throws IOException {
        try {
            DurableFiles.sync(partial);
        } catch (IOException failure) {
            Files.deleteIfExists(partial);
            throw failure;
        }
    }

    private void complete(Path partial, long upload, FilePart piece) throws IOException {
        if (!isSound(partial, piece)) {
            Files.deleteIfExists(partial);
            throw new IOException("Segment " + piece.segment() + " arrived damaged");
        }
        syncOrDelete(partial);
        store.install(disk, partial, piece, upload);
        forget(partial);
    }

    private void forget(Path partial) {
        uploadOfPartialFile.remove(partial);
        begun.remove(partial);
    }

    /** A file that came in one piece need not be read back, which would only ask the system's cache. */
    private static boolean isSound(Path partial, FilePart last) throws IOException {
        return (last.offset() == 0 && Files.size(partial) == last.bytes().length)
                ? SegmentReader.verify(last.bytes(), last.checksum())
                : SegmentReader.verify(partial, last.checksum());
    }
}
