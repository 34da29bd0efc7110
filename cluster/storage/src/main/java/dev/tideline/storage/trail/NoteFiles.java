package dev.tideline.storage.trail;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import dev.tideline.catalog.past.CheckedRecords;
import dev.tideline.columns.DurableFiles;
import dev.tideline.columns.wire.Codec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The notes that this node keeps: files that only grow, of records with a length and a checksum. Thread-safe. */
final class NoteFiles {
    private static final Codec<TableNotes> NOTES = Codec.stored(TableNotes.class);
    private static final String ENDING = ".rewrites";

    /** Before revision 13. */
    private static final String EARLIER_ENDING = ".notes";

    private static final Pattern NAME = Pattern.compile("\\d{16}-[^/]*\\.(rewrites|notes)");
    private static final long FILE_BYTES = 16 << 20;
    private static final Duration FILE_SPAN = Duration.ofDays(1);
    private static final Duration KEPT = Duration.ofDays(36);

    /** Together they may be as large as this share of the disk's free space. */
    private static final int FREE_SHARE = 16;

    private final Path folder;

    /** Guarded by this. A file is not added to after a failure or a restart, so only its end can be torn. */
    private @Nullable Path current;

    /** Likewise. */
    private final Map<Long, Path> adoptedByDay = new HashMap<>();

    private final Map<Path, NoteIndex> indexes = new ConcurrentHashMap<>();

    NoteFiles(Path folder) {
        this.folder = folder;
    }

    /** On return they would survive a power loss. */
    synchronized void append(TableNotes notes, long clockMillis) throws IOException {
        Path file = current;
        current = null;
        if (file == null
                || Files.notExists(file)
                || Files.size(file) >= FILE_BYTES
                || clockMillis - begunAtMillis(file) >= FILE_SPAN.toMillis()) {
            file = begin(clockMillis);
        }
        Files.write(file, CheckedRecords.framed(NOTES.encode(notes)), CREATE, APPEND);
        DurableFiles.sync(file);
        current = file;
    }

    /** Replaces the files of earlier releases, which may have values that have since been erased from the catalog. */
    void convertEarlierFiles() throws IOException {
        for (Path old : newestFirst()) {
            if (isEarlier(old)) {
                Path partial = folder.resolve("converting");
                List<byte[]> records = new ArrayList<>();
                readRecords(old, 0, Long.MAX_VALUE, (record, _) -> records.add(record));
                write(partial, records, CREATE, TRUNCATE_EXISTING);
                Files.move(partial, Path.of(old.toString().replaceFirst(EARLIER_ENDING + "$", ENDING)), ATOMIC_MOVE);
                DurableFiles.sync(folder);
                Files.deleteIfExists(old);
            }
        }
    }

    /**
     * Keeps records from another node's file. They go into one that is dated at the end of that file's day, so they expire
     * on time however often they are copied. Returns false if there is no room for notes of that age.
     */
    synchronized boolean adopt(long begunAtMillis, List<byte[]> records) throws IOException {
        long day = Math.ceilDiv(begunAtMillis, FILE_SPAN.toMillis()) * FILE_SPAN.toMillis();
        DurableFiles.createFolders(folder);
        if (bytesSince(day) > room()) {
            return false;
        }
        Path file = adoptedByDay.remove(day);
        if (file == null || Files.notExists(file) || Files.size(file) >= FILE_BYTES) {
            file = create(day);
        }
        write(file, records, APPEND);
        adoptedByDay.put(day, file);
        return true;
    }

    private static void write(Path file, List<byte[]> records, OpenOption... options) throws IOException {
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file, options))) {
            for (byte[] record : records) {
                out.write(CheckedRecords.framed(record));
            }
        }
        DurableFiles.sync(file);
    }

    long bytesSince(long clockMillis) {
        return newestFirst().stream()
                .filter(file -> begunAtMillis(file) >= clockMillis)
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    /** The notes that have any of these files as a part. */
    List<TableNotes> about(long table, Set<FileKey> parts) throws IOException {
        List<TableNotes> found = new ArrayList<>();
        for (Path file : newestFirst()) {
            read(file, 0, Long.MAX_VALUE, (all, _) -> {
                TableNotes some = all.about(parts);
                if (some.table() == table && !some.notes().isEmpty()) {
                    found.add(some);
                }
            });
        }
        return found;
    }

    /** Gives at least those of a table's notes whose successors some uploads made, oldest first. */
    void forEachOf(long table, LaterUploads uploads, Consumer<RewriteNote> out) throws IOException {
        List<Path> files = newestFirst().reversed();
        indexes.keySet().retainAll(Set.copyOf(files));
        for (Path file : files) {
            for (NoteIndex.Stretch stretch :
                    indexes.computeIfAbsent(file, NoteIndex::new).stretchesOf(uploads)) {
                read(file, stretch.from(), stretch.to(), (some, _) -> {
                    if (some.table() == table) {
                        some.notes().forEach(out);
                    }
                });
            }
        }
    }

    /** Gives each whole record that begins between two offsets, with the offset of its end. */
    static void read(Path file, long from, long to, ObjLongConsumer<TableNotes> out) throws IOException {
        readRecords(file, from, to, (record, end) -> out.accept(NOTES.decode(record), end));
    }

    /** As they are once converted, so that no value of an earlier release's note is passed on. */
    static void readRecords(Path file, long from, long to, ObjLongConsumer<byte[]> out) throws IOException {
        if (from >= to) {
            return;
        }
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            in.skipNBytes(from);
            for (long offset = from; offset < to; ) {
                byte[] body = CheckedRecords.next(in);
                if (body.length == 0) {
                    return;
                }
                offset += CheckedRecords.HEADER_BYTES + body.length;
                out.accept(isEarlier(file) ? NOTES.encode(NOTES.decode(body).withoutValues()) : body, offset);
            }
        }
    }

    private Path begin(long clockMillis) throws IOException {
        DurableFiles.createFolders(folder);
        long room = room();
        for (Path old : newestFirst()) {
            room -= Files.size(old);
            if (room < 0 || hasExpired(old, clockMillis)) {
                Files.delete(old);
            }
        }
        return create(clockMillis);
    }

    private long room() {
        return folder.toFile().getUsableSpace() / FREE_SHARE;
    }

    private Path create(long clockMillis) throws IOException {
        Path file = Files.createFile(folder.resolve("%016d-%s%s".formatted(clockMillis, UUID.randomUUID(), ENDING)));
        DurableFiles.sync(folder);
        return file;
    }

    List<Path> newestFirst() {
        return Stream.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]))
                .filter(NAME.asMatchPredicate())
                .sorted(Comparator.reverseOrder())
                .map(folder::resolve)
                .toList();
    }

    private static boolean isEarlier(Path file) {
        return file.toString().endsWith(EARLIER_ENDING);
    }

    static boolean hasExpired(Path file, long clockMillis) {
        return clockMillis - begunAtMillis(file) > KEPT.toMillis();
    }

    static long begunAtMillis(Path file) {
        return Long.parseLong(String.valueOf(file.getFileName()).substring(0, 16));
    }
}
