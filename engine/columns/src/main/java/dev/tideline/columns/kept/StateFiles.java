package dev.tideline.columns.kept;

import dev.tideline.columns.DiskWatch;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The files of kept states. Nothing is synced, and only this process knows what is where: the folder is emptied when a
 * node starts, so no state outlives a change of build or of time zone rules.
 */
public final class StateFiles {
    /** The checksum is of the key and the state together. */
    record Place(long file, long offset, int length, int checksum) {}

    /** States leave the disk this much room for data that cannot be made again. */
    private static final long SPARE_BYTES = 1L << 30;

    private final Path folder;
    private final Executor writer;
    private final DiskWatch disk = new DiskWatch(Duration.ofSeconds(1));

    /** The writer must run one task at a time, in order. */
    public StateFiles(Path folder, Executor writer) {
        this.folder = folder;
        this.writer = writer;
        File[] leftovers = folder.toFile().listFiles();
        for (File leftover : leftovers == null ? new File[0] : leftovers) {
            boolean _ = leftover.delete();
        }
    }

    /** Returns at once. {@code then} gets nothing if the state could not be written. */
    void write(long file, long offset, Fingerprint key, byte[] state, Consumer<Optional<Place>> then) {
        writer.execute(() ->
                then.accept(tryToWrite(new Place(file, offset, state.length, checksum(key, state)), state)));
    }

    /** Empty if it is damaged, or the disk fails or hangs. */
    Optional<byte[]> read(Place place, Fingerprint key) {
        try {
            return disk.call(place.file(), () -> {
                try (RandomAccessFile file = new RandomAccessFile(path(place.file()), "r")) {
                    byte[] state = new byte[place.length()];
                    file.seek(place.offset());
                    file.readFully(state);
                    return checksum(key, state) == place.checksum() ? Optional.of(state) : Optional.empty();
                }
            });
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** After the writes that have been asked for so far. */
    void delete(long file) {
        writer.execute(() -> {
            boolean _ = path(file).delete();
        });
    }

    private Optional<Place> tryToWrite(Place place, byte[] state) {
        try {
            if (Files.createDirectories(folder).toFile().getUsableSpace() < SPARE_BYTES) {
                return Optional.empty();
            }
            try (RandomAccessFile file = new RandomAccessFile(path(place.file()), "rw")) {
                file.seek(place.offset());
                file.write(state);
            }
            return Optional.of(place);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private File path(long file) {
        return folder.resolve(file + ".states").toFile();
    }

    private static int checksum(Fingerprint key, byte[] state) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(key.high())
                .putLong(key.low())
                .array());
        crc.update(state);
        return (int) crc.getValue();
    }
}
