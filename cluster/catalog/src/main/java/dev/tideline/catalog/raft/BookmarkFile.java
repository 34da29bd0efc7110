package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Bookmark;
import dev.tideline.catalog.copy.Checksummed;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.columns.DurableFiles;
import dev.tideline.columns.wire.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's {@link Bookmark} on disk, followed by a checksum. A node that has lost it has a bad disk until it saves another. */
public final class BookmarkFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BookmarkFile.class);
    private static final Codec<Bookmark> CODEC = Codec.stored(Bookmark.class);
    private static final Duration SAVE_EVERY = Duration.ofSeconds(2);

    private final Path file;
    private final Semaphore closing = new Semaphore(0);
    private Thread saver;
    private boolean failing;

    public BookmarkFile(Path directory) {
        this.file = directory.resolve("bookmark");
    }

    public Bookmark load() {
        try {
            byte[] bytes = Files.readAllBytes(file);
            if (Checksummed.isWhole(bytes)) {
                return Checksummed.decode(CODEC, bytes);
            }
            LOG.warn("{} does not match its checksum, and is ignored", file);
        } catch (NoSuchFileException _) {
            // A new node, or an empty disk.
        } catch (IOException e) {
            LOG.warn("Could not read {}: {}", file, e.toString());
        }
        return Bookmark.NONE;
    }

    /** Saves the copy's bookmark before it returns, and from then on whenever the file is behind or damaged. */
    public synchronized void follow(LocalCatalog copy) {
        save(copy);
        if (saver == null) {
            saver = Thread.ofPlatform().name("catalog-bookmark").daemon().start(() -> keepSaving(copy));
        }
    }

    private void keepSaving(LocalCatalog copy) {
        try {
            while (!closing.tryAcquire(SAVE_EVERY.toMillis(), TimeUnit.MILLISECONDS)) {
                save(copy);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void save(LocalCatalog copy) {
        byte[] bytes = Checksummed.encode(CODEC, copy.bookmark());
        try {
            boolean first = !Files.exists(file);
            if (first || !Arrays.equals(bytes, Files.readAllBytes(file))) {
                Files.createDirectories(file.getParent());
                DurableFiles.replace(file, bytes);
            }
            if (first) {
                DurableFiles.sync(file.getParent().resolve(".."));
            }
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("Could not save {}, and will keep trying: {}", file, e.toString());
            }
            failing = true;
        }
    }

    @Override
    public void close() {
        closing.release();
        Thread running;
        synchronized (this) {
            running = saver;
        }
        try {
            if (running != null) {
                running.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
