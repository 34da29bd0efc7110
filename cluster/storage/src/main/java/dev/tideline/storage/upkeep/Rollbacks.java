package dev.tideline.storage.upkeep;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Lineage;
import dev.tideline.catalog.state.Tip;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.DurableFiles;
import dev.tideline.storage.disk.Disk;
import dev.tideline.storage.disk.ReplicaFile;
import dev.tideline.storage.disk.SegmentStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the catalog has gone back, as under the override, and sets aside the files that it no longer knows. They
 * are not just lost writes: a merged one may be the only form of rows that the older catalog lists.
 *
 * <p>For this, a note beside the segments names the last version that they were swept by. The catalog's own bookmark will
 * not do, since an operator puts an old one back with the rest of its folder.
 */
final class Rollbacks {
    private static final Logger LOG = LoggerFactory.getLogger(Rollbacks.class);

    private record Note(long version, long leader, long era) {
        private static final int BYTES = 4 * Long.BYTES;

        /** Null if it is damaged. */
        static Note decode(byte[] bytes) {
            ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOf(bytes, BYTES));
            Note note = new Note(fields.getLong(), fields.getLong(), fields.getLong());
            return Arrays.equals(note.encode(), bytes) ? note : null;
        }

        byte[] encode() {
            ByteBuffer bytes =
                    ByteBuffer.allocate(BYTES).putLong(version).putLong(leader).putLong(era);
            CRC32C checksum = new CRC32C();
            checksum.update(bytes.array());
            return bytes.putLong(checksum.getValue()).array();
        }

        static Note of(Tip tip) {
            return new Note(tip.version(), tip.leader(), tip.position().era());
        }

        boolean isPartOf(Lineage history) {
            Note latest = of(history.tip());
            return version <= latest.version && era == latest.era && history.wasLoggedBy(version, leader);
        }
    }

    private final Catalog catalog;
    private final SegmentStore store;
    private final Disk disk;
    private final Path file;
    private volatile int listings = -1;
    private volatile Note noted;
    private volatile Note synced;
    private boolean hasNote;

    /** Each disk has a note of its own, since it may be away while the catalog goes back. */
    Rollbacks(Catalog catalog, SegmentStore store, Disk disk) {
        this.catalog = catalog;
        this.store = store;
        this.disk = disk;
        this.file = disk.folder().resolve("swept-by");
    }

    /** Call before judging any file by this state, which must be no older than the node's start. */
    void follow(CatalogState state) throws IOException {
        Lineage history = catalog.lineage();
        if (listings != disk.listings() || !Note.of(history.tip()).equals(noted)) {
            disk.change(() -> follow(state, history));
        }
    }

    /** Call before deleting a file. Throws if the disk may have files that have not been judged. */
    void sync() throws IOException {
        if (listings != disk.listings()) {
            throw new IOException(disk + " has been listed anew");
        }
        if (!noted.equals(synced)) {
            disk.change(this::syncNote);
        }
    }

    /** The lock is for a call that was left behind. */
    private synchronized Note follow(CatalogState state, Lineage history) throws IOException {
        Note latest = Note.of(history.tip());
        int listed = disk.listings();
        Collection<ReplicaFile> copies = disk.copiesOnceListed();
        Note last = listed == listings && noted != null ? noted : read();
        if (last == null) {
            // The note is damaged, or an earlier build left none.
            if (latest.era() > 0 || copies.stream().anyMatch(copy -> isFromTheFuture(copy, state))) {
                setAside(state, copy -> copy.newestUpload() == 0);
            }
        } else if (!last.isPartOf(history)) {
            setAside(state, _ -> true);
        }
        if (!copies.isEmpty()) {
            write(latest);
        }
        synced = listed == listings ? synced : null;
        noted = latest;
        listings = listed;
        return latest;
    }

    private synchronized Note syncNote() throws IOException {
        if (write(noted)) {
            DurableFiles.sync(file);
            DurableFiles.sync(file.getParent());
            synced = noted;
        }
        return synced;
    }

    private static boolean isFromTheFuture(ReplicaFile copy, CatalogState state) {
        return copy.newestUpload() == 0 && Upload.of(copy.segment()) > state.version();
    }

    private void setAside(CatalogState state, Predicate<ReplicaFile> suspect) throws IOException {
        List<ReplicaFile> unknown = disk.copies().stream()
                .filter(suspect)
                .filter(copy -> state.segment(copy.segment())
                        .filter(segment -> segment.checksum() == copy.checksum())
                        .isEmpty())
                .toList();
        for (ReplicaFile copy : unknown) {
            store.setAside(copy);
        }
        if (Files.exists(disk.setAsideFolder()) && !unknown.isEmpty()) {
            DurableFiles.sync(disk.setAsideFolder());
            LOG.warn(
                    "The catalog has gone back, and does not know {} files. They are kept in {}; see docs/operate/restarts.md",
                    unknown.size(),
                    disk.setAsideFolder());
        }
    }

    private Note read() throws IOException {
        try {
            Note note = Note.decode(Files.readAllBytes(file));
            hasNote = note != null;
            return note;
        } catch (NoSuchFileException _) {
            hasNote = false;
            return null;
        }
    }

    /**
     * In place, so that it takes no room on a full disk, which only the sweeper can empty. The first does take room, so it
     * may have to wait for that. Unlike an old note, none at all misleads nobody.
     */
    private boolean write(Note note) throws IOException {
        try {
            DurableFiles.createFolders(file.getParent());
            Files.write(file, note.encode(), CREATE, WRITE);
            hasNote = true;
        } catch (IOException failure) {
            if (hasNote) {
                throw failure;
            }
        }
        return hasNote;
    }
}
