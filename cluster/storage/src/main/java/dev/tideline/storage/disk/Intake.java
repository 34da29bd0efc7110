package dev.tideline.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tideline.columns.segment.SegmentReader;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongPredicate;

/** Makes arriving files durable: write, verify, sync, rename, and sync the directory. */
public final class Intake {
    /** Segments stop short of filling the disk, which leaves the catalog's log room to go on. */
    private static final long MOST_RESERVED_BYTES = 256L << 20;

    private static final int RESERVED_PART_OF_DISK = 20;

    /** A large file is synced this often as it arrives, so that its last sync is not a long one. */
    private static final int BYTES_PER_SYNC = 32 << 20;

    private final UploadShares shares = new UploadShares();
    private final SegmentStore store;
    private final Path directory;
    private final ExecutorService syncers;
    private final Map<Path, Long> uploadOfPartialFile = new ConcurrentHashMap<>();
    /** The files that parcels are being written to. Guarded by itself. */
    private final Set<Path> inHand = new HashSet<>();

    /**
     * @param directory for partial files, on the store's file system; what it holds now is deleted
     * @param syncers several threads, since a file system commits concurrent syncs together
     */
    public Intake(SegmentStore store, Path directory, ExecutorService syncers) {
        this.store = store;
        this.directory = directory;
        this.syncers = syncers;
        File[] leftovers = directory.toFile().listFiles();
        for (File leftover : leftovers == null ? new File[0] : leftovers) {
            leftover.delete();
        }
    }

    /** On return, every file that these pieces complete would survive a power loss. */
    public void accept(long upload, List<FilePart> pieces) throws IOException, InterruptedException {
        // A repeated parcel must not touch a partial file between its verification and its renaming.
        List<Path> files = pieces.stream().map(piece -> partial(upload, piece)).toList();
        synchronized (inHand) {
            while (files.stream().anyMatch(inHand::contains)) {
                inHand.wait();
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

    private Path partial(long upload, FilePart piece) {
        return directory.resolve(Long.toHexString(piece.segment()) + "-" + Long.toHexString(upload) + ".partial");
    }

    private void save(long upload, List<FilePart> pieces) throws IOException, InterruptedException {
        createDurably(directory);
        createDurably(store.directory());
        requireRoom(
                upload, pieces.stream().mapToLong(piece -> piece.bytes().length).sum());
        List<Callable<Void>> completions = new ArrayList<>();
        for (FilePart piece : pieces) {
            Path partial = partial(upload, piece);
            write(partial, upload, piece);
            if (piece.last()) {
                completions.add(() -> complete(partial, upload, piece));
            }
        }
        // A small commit's one file does not queue behind the hundreds of a load.
        for (Future<Void> completion :
                completions.size() == 1 ? List.of(runHere(completions.getFirst())) : syncers.invokeAll(completions)) {
            try {
                completion.get();
            } catch (ExecutionException failure) {
                throw new IOException(failure.getCause());
            }
        }
        if (!completions.isEmpty()) {
            sync(store.directory());
        }
    }

    private static Future<Void> runHere(Callable<Void> work) {
        FutureTask<Void> task = new FutureTask<>(work);
        task.run();
        return task;
    }

    /** Deletes the files that closed uploads left half sent. */
    public void deletePartialFiles(LongPredicate uploadIsClosed) throws IOException {
        shares.forget(uploadIsClosed);
        for (Map.Entry<Path, Long> partial : uploadOfPartialFile.entrySet()) {
            if (uploadIsClosed.test(partial.getValue())) {
                uploadOfPartialFile.remove(partial.getKey());
                Files.deleteIfExists(partial.getKey());
            }
        }
    }

    private void write(Path partial, long upload, FilePart piece) throws IOException {
        try (FileChannel file = FileChannel.open(partial, CREATE, WRITE)) {
            uploadOfPartialFile.put(partial, upload);
            ByteBuffer bytes = ByteBuffer.wrap(piece.bytes());
            while (bytes.hasRemaining()) {
                file.write(bytes, (long) piece.offset() + bytes.position());
            }
            if (piece.offset() / BYTES_PER_SYNC != (piece.offset() + piece.bytes().length) / BYTES_PER_SYNC) {
                syncOrDelete(partial);
            }
        }
    }

    /** After a failed sync, a second one may report success for pages that were dropped. */
    private static void syncOrDelete(Path partial) throws IOException {
        try {
            sync(partial);
        } catch (IOException failure) {
            Files.deleteIfExists(partial);
            throw failure;
        }
    }

    private Void complete(Path partial, long upload, FilePart piece) throws IOException {
        try {
            if (!isSound(partial, piece)) {
                throw new IOException("Segment " + piece.segment() + " arrived damaged");
            }
            sync(partial);
            store.install(partial, piece.segment(), piece.checksum(), upload);
            return null;
        } catch (IOException failure) {
            // After a failed sync, a second one may report success for pages that were dropped.
            Files.deleteIfExists(partial);
            throw failure;
        } finally {
            uploadOfPartialFile.remove(partial);
        }
    }

    /** A file that came in one piece need not be read back, which would only ask the system's cache. */
    private static boolean isSound(Path partial, FilePart last) throws IOException {
        return last.offset() == 0 && Files.size(partial) == last.bytes().length
                ? SegmentReader.verify(last.bytes(), last.checksum())
                : SegmentReader.verify(partial, last.checksum());
    }

    private void requireRoom(long upload, long bytes) throws IOException {
        File disk = directory.toFile();
        long reserved = Math.min(MOST_RESERVED_BYTES, disk.getTotalSpace() / RESERVED_PART_OF_DISK);
        if (!shares.tryTake(upload, bytes, disk.getUsableSpace() - reserved)) {
            throw new IOException("The disk is nearly full");
        }
    }

    /** A folder that is not itself synced into its parent can vanish with all that it holds. */
    public static synchronized void createDurably(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Files.createDirectories(folder);
            for (Path parent = folder.toAbsolutePath().getParent();
                    parent != null && Files.isWritable(parent);
                    parent = parent.getParent()) {
                sync(parent);
            }
        }
    }

    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }
}
