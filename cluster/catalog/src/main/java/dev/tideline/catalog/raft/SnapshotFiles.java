package dev.tideline.catalog.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tideline.columns.DurableFiles;
import dev.tideline.columns.wire.Codec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;

/** The latest Raft snapshot: one file, named for its log index, of sized parts that end in a checksum of the rest. */
class SnapshotFiles implements StateMachineStorage {
    /**
     * @param version what the log had made of the catalog by this index; the image may be later
     * @param configuration the last log entry that named the voters
     */
    record Content(long term, long index, long version, byte[] configuration, List<byte[]> image) {
        Content with(List<byte[]> parts) {
            return new Content(term, index, version, configuration, parts);
        }
    }

    private static final Codec<Content> CODEC = Codec.stored(Content.class);
    private static final String PREFIX = "snapshot-";

    /** A sync of the log can have to wait for all that is unsynced on its disk. */
    private static final int MAX_UNSYNCED_BYTES = 4 << 20;

    private final Path directory;
    private final Path incoming;
    private volatile SingleFileSnapshotInfo latest;

    SnapshotFiles(Path directory, Path incoming) {
        this.directory = directory;
        this.incoming = incoming;
    }

    Optional<Content> load() throws IOException {
        Optional<Path> file = files().stream().max(Comparator.comparingLong(SnapshotFiles::index));
        if (file.isEmpty()) {
            return Optional.empty();
        }
        verify(file.get());
        List<byte[]> parts = readParts(file.get());
        Content content = CODEC.decode(parts.removeFirst()).with(parts);
        latest = new SingleFileSnapshotInfo(new FileInfo(file.get(), null), content.term(), content.index());
        return Optional.of(content);
    }

    /** Outside the snapshots' folder, which Ratis may replace meanwhile. */
    private Path draft() {
        return directory.resolveSibling("snapshot-draft");
    }

    /** It is synced, unless it was given up on the way. */
    void writeDraft(Content content, BooleanSupplier isGivenUp) throws IOException {
        List<byte[]> parts = new ArrayList<>(content.image());
        parts.addFirst(CODEC.encode(content.with(List.of())));
        List<byte[]> body = new ArrayList<>();
        parts.forEach(part -> body.addAll(List.of(bytesOf(part.length), part)));
        var crc = new CRC32C();
        body.forEach(crc::update);
        body.add(bytesOf((int) crc.getValue()));
        try (FileChannel file = FileChannel.open(draft(), CREATE, WRITE, TRUNCATE_EXISTING)) {
            var out = new BufferedOutputStream(Channels.newOutputStream(file), 64 << 10);
            long unsynced = 0;
            for (byte[] part : body) {
                if (isGivenUp.getAsBoolean()) {
                    return;
                }
                out.write(part);
                unsynced += part.length;
                if (unsynced >= MAX_UNSYNCED_BYTES) {
                    file.force(false);
                    unsynced = 0;
                }
            }
            out.flush();
            file.force(true);
        }
    }

    void publishDraft(Content content) throws IOException {
        Path file = directory.resolve(PREFIX + content.index());
        Files.move(draft(), file, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(directory);
        latest = new SingleFileSnapshotInfo(new FileInfo(file, null), content.term(), content.index());
    }

    void deleteDraft() throws IOException {
        Files.deleteIfExists(draft());
    }

    /** Ratis does not sync a snapshot that it receives, though it is about to delete the old one and the log. */
    void syncIncoming() throws IOException {
        try (Stream<Path> received = Files.walk(incoming)) {
            for (Path path : received.toList()) {
                DurableFiles.sync(path);
            }
        }
    }

    /** Nor does it sync the renaming that puts that snapshot in place. */
    void syncNames() throws IOException {
        DurableFiles.sync(directory.getParent());
    }

    static void verify(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            var crc = new CRC32C();
            var in = new CheckedInputStream(Channels.newInputStream(channel), crc);
            byte[] buffer = new byte[64 << 10];
            for (long left = channel.size() - Integer.BYTES; left > 0; left -= buffer.length) {
                in.readNBytes(buffer, 0, (int) Math.min(left, buffer.length));
            }
            if (!Arrays.equals(bytesOf((int) crc.getValue()), in.readNBytes(Integer.BYTES))) {
                throw new DamagedException(file + " does not match its checksum");
            }
        }
    }

    private static List<byte[]> readParts(Path file) throws IOException {
        List<byte[]> parts = new ArrayList<>();
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            for (long left = Files.size(file) - Integer.BYTES;
                    left > 0;
                    left -= Integer.BYTES + parts.getLast().length) {
                parts.add(in.readNBytes(in.readInt()));
            }
        }
        return parts;
    }

    private static byte[] bytesOf(int number) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }

    private List<Path> files() throws IOException {
        if (!Files.exists(directory)) {
            return List.of();
        }
        try (Stream<Path> all = Files.list(directory)) {
            return all.filter(file -> file.getFileName().toString().matches(PREFIX + "\\d+"))
                    .toList();
        }
    }

    private static long index(Path file) {
        return Long.parseLong(file.getFileName().toString().substring(PREFIX.length()));
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        return latest;
    }

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy ignored) throws IOException {
        deleteOld();
    }

    void deleteOld() throws IOException {
        for (Path file : latest == null ? List.<Path>of() : files()) {
            if (index(file) < latest.getIndex()) {
                Files.deleteIfExists(file);
                Files.deleteIfExists(Path.of(file + ".md5"));
            }
        }
    }

    @Override
    public File getSnapshotDir() {
        return directory.toFile();
    }

    @Override
    public void init(RaftStorage storage) throws IOException {
        Files.createDirectories(directory);
        deleteDraft();
    }

    @Override
    public void format() {
        // Ratis has already emptied the folder.
    }
}
