package dev.tideline.catalog.past;

import dev.tideline.catalog.copy.Deltas;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.KeptPast;
import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link ArchiveFile}s of one node. What a power cut takes from their end is made again from the voter's log. Thread-safe. */
final class ArchiveFolder {
    private static final int RECORD_BYTES = 1 << 20;

    /** A file ends when its entries are larger than its image, and than this. That bounds both the room and a replay. */
    private static final long LEAST_ENTRY_BYTES = 2 << 20;

    private final Path folder;
    private final LocalCatalog copy;

    /** This guards them. The file that is being added to, what it has reached, and how much more it takes. */
    private @Nullable ArchiveFile current;

    private long version;
    private long roomBytes;
    private boolean isSynced;

    ArchiveFolder(Path folder, LocalCatalog copy) {
        this.folder = folder;
        this.copy = copy;
    }

    /** Oldest first. */
    List<ArchiveFile> files() {
        return Stream.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]))
                .flatMap(name -> ArchiveFile.named(name).stream())
                .sorted(Comparator.comparingLong(ArchiveFile::version))
                .toList();
    }

    byte[] read(ArchiveFile file, long offset, int mostBytes) throws IOException {
        try (InputStream in = Files.newInputStream(pathOf(file))) {
            in.skipNBytes(offset);
            return in.readNBytes(mostBytes);
        }
    }

    /** Writes all that is new. If no file can be carried on, one begins with this. */
    synchronized void record(History start) throws IOException {
        try {
            if (current == null) {
                resume();
            }
            if (current == null
                    || (version < copy.version() && copy.tip(version + 1).isEmpty())) {
                begin(start);
            }
            History now = copy.history();
            appendEntries();
            if (current != null
                    && (roomBytes < 0 || now.state().clockMillis() - current.clockMillis() > spanMillis(now.state()))) {
                begin(now);
                appendEntries();
            }
        } catch (IOException failure) {
            current = null;
            throw failure;
        }
    }

    synchronized void sync() throws IOException {
        if (current != null && !isSynced) {
            DurableFiles.sync(pathOf(current));
            isSynced = true;
        }
    }

    /** Deletes the files that hold no version of the window. */
    synchronized void forget(CatalogState state) throws IOException {
        List<ArchiveFile> files = files();
        long mostMillis = KeptPast.window(state).toMillis() + 2 * spanMillis(state);
        for (int index = 0; index < files.size(); index++) {
            ArchiveFile file = files.get(index);
            long end = index + 1 < files.size() ? files.get(index + 1).version() : state.version() + 1;
            if (end <= state.oldestKept() || state.clockMillis() - file.clockMillis() > mostMillis) {
                Files.delete(pathOf(file));
                current = file.equals(current) ? null : current;
            }
        }
    }

    private static long spanMillis(CatalogState state) {
        return ErasureBound.of(state).ofArchiveFiles().toMillis();
    }

    /** Finds where the last file ends, and deletes any that is not of this history, as after an override. */
    private void resume() throws IOException {
        for (ArchiveFile file : files().reversed()) {
            Tip tip = null;
            long sound = 0;
            long imageBytes = 0;
            try (InputStream in = new BufferedInputStream(Files.newInputStream(pathOf(file)))) {
                for (byte[] body = CheckedRecords.next(in); body.length > 0; body = CheckedRecords.next(in)) {
                    sound += CheckedRecords.HEADER_BYTES + body.length;
                    if (ArchiveFile.piece(body) instanceof ArchiveFile.Entries entries) {
                        tip = entries.tip();
                    } else {
                        imageBytes = sound;
                    }
                }
            }
            if (tip != null && copy.history().lineage().holds(tip)) {
                try (FileChannel channel = FileChannel.open(pathOf(file), StandardOpenOption.WRITE)) {
                    channel.truncate(sound);
                }
                current = file;
                version = tip.version();
                roomBytes = Math.max(imageBytes, LEAST_ENTRY_BYTES) - (sound - imageBytes);
                return;
            }
            Files.delete(pathOf(file));
        }
    }

    /** Its time is that of its last entry. A copy that came by an image lacks that, and so waits for the next. */
    private void begin(History history) throws IOException {
        sync();
        current = null;
        List<byte[]> last = copy.after(history.version() - 1, RECORD_BYTES).entries();
        if (last.isEmpty()) {
            return;
        }
        var file = new ArchiveFile(
                history.version(),
                Entry.CODEC.decode(last.getFirst()).timeOfDayMicros(),
                history.state().clockMillis());
        DurableFiles.createFolders(folder);
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(pathOf(file)))) {
            for (Iterator<byte[]> parts = history.encode().iterator(); parts.hasNext(); ) {
                out.write(ArchiveFile.record(new ArchiveFile.ImagePart(parts.next(), !parts.hasNext())));
            }
            out.write(ArchiveFile.record(new ArchiveFile.Entries(List.of(), history.tip())));
        }
        DurableFiles.sync(pathOf(file));
        DurableFiles.sync(folder);
        current = file;
        version = history.version();
        roomBytes = Math.max(Files.size(pathOf(file)), LEAST_ENTRY_BYTES);
    }

    private void appendEntries() throws IOException {
        for (Deltas next = copy.after(version, RECORD_BYTES);
                current != null && !next.entries().isEmpty();
                next = copy.after(version, RECORD_BYTES)) {
            byte[] record = ArchiveFile.record(new ArchiveFile.Entries(next.entries(), next.tip()));
            isSynced = false;
            Files.write(pathOf(current), record, StandardOpenOption.APPEND);
            version = next.through();
            roomBytes -= record.length;
        }
    }

    private Path pathOf(ArchiveFile file) {
        return folder.resolve(file.name());
    }
}
