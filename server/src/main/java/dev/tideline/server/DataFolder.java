package dev.tideline.server;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.DurableFiles;
import dev.tideline.storage.Storage;
import dev.tideline.storage.disk.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder that {@code --data} names. It has the lock and the marks of a {@link NodeFolder}, for the same reasons, but holds
 * only segments. So a node runs without it, and takes it up whenever it can be claimed. Thread-safe.
 */
final class DataFolder implements Disk.Guard {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

    private static final List<String> ONLY_IN_A_NODES_OWN =
            List.of("catalog", "spill", "storage/notes", "storage/states");

    private final DiskWatch watch = DiskWatch.forUpkeep(Duration.ofSeconds(15));
    private final Path path;
    private final NodeFolder folder;
    private final KnownDisks known;
    private volatile @Nullable CatalogState accepted;
    private volatile boolean holdsSegments;
    private volatile long catalog;

    /** Guarded by this. */
    private boolean isMarked;

    private DataFolder(Path path, NodeFolder folder, KnownDisks known) {
        this.known = known;
        this.path = path;
        this.folder = folder;
    }

    /** Creates it if it is new to this node. Throws only if it is in use or another node's, which is a slip and no fault of the disk. */
    static DataFolder claim(Path path, String host, int port, KnownDisks known) throws IOException {
        DataFolder data = new DataFolder(path, new NodeFolder(path, host, port), known);
        data.attempt(() -> {
            if (!known.has(path)) {
                DurableFiles.createFolders(path);
            }
            data.check();
            Provenance provenance = data.provenance();
            data.holdsSegments = provenance.holdsSegments();
            data.catalog = provenance.catalog();
            return true;
        });
        return data;
    }

    Disk.Folder asDisk() {
        return new Disk.Folder(path.resolve(NodeFolder.STORAGE), this);
    }

    /** At the start. */
    boolean holdsSegments() {
        return holdsSegments;
    }

    /** As {@link Provenance#catalog}, at the start. */
    long catalog() {
        return catalog;
    }

    /** Throws if its segments are another catalog's. */
    void accept(CatalogState state) {
        accepted = state;
        try {
            attempt(() -> {
                claimAndMark();
                return true;
            });
        } catch (IOException taken) {
            throw new UncheckedIOException(taken);
        }
    }

    /** The folder may have been emptied, or swapped for any other, since the last time. */
    @Override
    public void check() throws IOException {
        try {
            claimAndMark();
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        } catch (IllegalStateException foreign) {
            throw new IOException(foreign.getMessage(), foreign);
        }
    }

    private synchronized void claimAndMark() throws IOException {
        if (Files.notExists(path)) {
            // What went into a new one would be hidden when its disk is mounted over it.
            throw new IOException(path + " is gone. Mount its disk, or on a new disk create the folder");
        }
        if (isMarked && folder.isIntact()) {
            return;
        }
        isMarked = false;
        if (!folder.isMarkedAsOwn()) {
            known.requireMounted(path);
        }
        folder.claim();
        for (String part : ONLY_IN_A_NODES_OWN) {
            if (Files.exists(path.resolve(part))) {
                throw new NodeFolder.TakenException(
                        ("%s was once a node's --dir, and nothing would erase deleted values from its %s. Move %s"
                                        + " to the same places in the new --dir, or delete them.")
                                .formatted(path, part, ONLY_IN_A_NODES_OWN));
            }
        }
        CatalogState state = accepted;
        if (state != null) {
            provenance().check(state);
            folder.markAsOwn();
            known.add(path);
            isMarked = true;
        }
    }

    private Provenance provenance() {
        return new Provenance(path, Storage.holdsSegments(path.resolve(NodeFolder.STORAGE)));
    }

    private void attempt(DiskWatch.Call<Boolean> step) throws IOException {
        try {
            watch.call(path, step);
        } catch (NodeFolder.TakenException taken) {
            throw taken;
        } catch (IOException | UncheckedIOException failure) {
            LOG.error("The node starts without {}, and will keep trying it: {}", path, failure.toString());
        }
    }
}
