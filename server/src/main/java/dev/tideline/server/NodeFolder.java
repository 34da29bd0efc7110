package dev.tideline.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tideline.columns.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder belongs to one process and one node. Two that shared it would count one file as two copies, and a node on
 * another's folder would vote with that one's log. The node's address is an empty file's name, so no byte can flip.
 */
final class NodeFolder {
    private static final Logger LOG = LoggerFactory.getLogger(NodeFolder.class);
    static final String STORAGE = "storage";
    private static final String OWNER = "of-node-";
    private static final Duration LOOK_EVERY = Duration.ofMillis(500);

    private final Path folder;
    private final Path lock;
    private final String ownMark;

    /** Open until the process ends. Closing any channel to the file would release the lock. */
    private FileChannel lockChannel;

    private Object lockedFile;
    private List<String> marks = List.of();

    /** Nothing is claimed yet. */
    NodeFolder(Path folder, String host, int port) {
        this.folder = folder;
        this.lock = folder.resolve("lock");
        this.ownMark = OWNER + host + "-" + port;
    }

    /** Refuses a folder that is in use, another node's or a later build's, before anything in it is read or changed. */
    static NodeFolder claim(Path folder, String host, int port) throws IOException {
        NodeFolder claimed = new NodeFolder(folder, host, port);
        claimed.claim();
        return claimed;
    }

    /**
     * Once the cluster has accepted this node. Until then the address may be a slip, which the operator is free to mend.
     * Throws if it cannot, since segments in a folder without its mark could be swept by another node.
     */
    void markAsOwn() {
        try {
            for (String other : otherOwners()) {
                Files.delete(folder.resolve(other));
            }
            marks = Stream.concat(names("format-", "of-catalog-").stream(), Stream.of(FolderVersion.REVISED, ownMark))
                    .distinct()
                    .toList();
            if (!names("format-", "of-").containsAll(marks)) {
                writeMarks();
            }
            makeStorageFolder();
        } catch (IOException e) {
            throw new UncheckedIOException("Could not note which node " + folder + " belongs to", e);
        }
    }

    /** If the folder is emptied under a running node, others refill it. It then needs its lock and its marks again. */
    void watch(Runnable onEmptied, Runnable onTaken) {
        Thread.ofPlatform().name("folder-watch").daemon().start(() -> {
            try {
                while (true) {
                    Thread.sleep(LOOK_EVERY);
                    look(onEmptied);
                }
            } catch (TakenException e) {
                LOG.error("The node stops: {}", e.getMessage());
                onTaken.run();
            } catch (InterruptedException _) {
                // The process is ending.
            }
        });
    }

    /** Waits until the node has begun to fill the folder again, so as not to hinder whoever is emptying it. */
    private void look(Runnable onEmptied) throws TakenException {
        try {
            if (hasData() && !isIntact()) {
                claim();
                writeMarks();
                LOG.warn("{} was emptied while this node ran. It is marked again, and will be refilled.", folder);
                onEmptied.run();
            }
        } catch (TakenException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            LOG.debug("Will look at {} again: {}", folder, e.toString());
        }
    }

    boolean isMarkedAsOwn() {
        return Files.exists(folder.resolve(ownMark));
    }

    boolean isIntact() throws IOException {
        return isLocked() && names("format-", "of-").containsAll(marks);
    }

    void claim() throws IOException {
        PrivateFolder.secure(folder);
        if (!isLocked()) {
            lock();
        }
        if (hasData() && !otherOwners().isEmpty()) {
            throw new TakenException(
                    "%s belongs to another node: it has %s, not %s. Nothing was changed; see docs/operate/restarts.md."
                            .formatted(folder, otherOwners().getFirst(), ownMark));
        }
        FolderVersion.check(folder);
    }

    private void lock() throws IOException {
        if (lockChannel != null) {
            lockChannel.close();
        }
        lockedFile = null;
        lockChannel = FileChannel.open(lock, CREATE, WRITE);
        try {
            if (lockChannel.tryLock() == null) {
                throw new TakenException(
                        folder + " is in use by another process. Each node needs a folder of its own.");
            }
        } catch (OverlappingFileLockException _) {
            throw new TakenException(folder + " was given twice. Each disk needs a folder of its own.");
        }
        lockedFile = identityOfLock();
    }

    private boolean isLocked() throws IOException {
        return lockedFile != null && !Files.notExists(lock) && lockedFile.equals(identityOfLock());
    }

    private Object identityOfLock() throws IOException {
        return Files.readAttributes(lock, BasicFileAttributes.class).fileKey();
    }

    private boolean hasData() {
        return Files.exists(folder.resolve("catalog")) || Files.exists(folder.resolve(STORAGE));
    }

    private List<String> otherOwners() throws IOException {
        return names(OWNER).stream().filter(name -> !name.equals(ownMark)).toList();
    }

    private List<String> names(String... prefixes) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> Stream.of(prefixes).anyMatch(name::startsWith))
                    .toList();
        }
    }

    /** So that its disk can be probed before it has a segment. A full disk gets it with the first. */
    private void makeStorageFolder() {
        try {
            DurableFiles.createFolders(folder.resolve(STORAGE));
        } catch (IOException e) {
            LOG.warn("{} has no folder for segments yet: {}", folder, e.toString());
        }
    }

    private void writeMarks() throws IOException {
        for (String mark : marks) {
            DurableFiles.mark(folder.resolve(mark));
        }
    }

    static final class TakenException extends IOException {
        private static final long serialVersionUID = 1;

        TakenException(String message) {
            super(message);
        }
    }
}
