package dev.tideline.columns.segment;

import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.chunk.Parts;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a segment's bytes are. */
interface Content {
    long length() throws IOException;

    byte[] read(long offset, long length) throws IOException;

    /** Several runs, whose offsets count from {@code origin}. */
    default List<byte[]> read(long origin, List<Parts.Run> runs) throws IOException {
        List<byte[]> read = new ArrayList<>();
        for (Parts.Run run : runs) {
            read.add(read(origin + run.offset(), run.length()));
        }
        return read;
    }

    /** What has been read has proved bad, so none of it may be given again. */
    default void forget() {}

    record InMemory(byte[] bytes) implements Content {
        @Override
        public long length() {
            return bytes.length;
        }

        @Override
        public byte[] read(long offset, long length) throws IOException {
            checkRange(offset, length, bytes.length);
            return Arrays.copyOfRange(bytes, (int) offset, (int) (offset + length));
        }

        @Override
        public String toString() {
            return "A segment in memory";
        }
    }

    /** Opened for each read, so segments hold no file descriptors. Not a channel, where an interrupt would look like damage. */
    record InFile(Path path) implements Content {
        @Override
        public long length() throws IOException {
            try {
                return Files.size(path);
            } catch (IOException failure) {
                throw NotReadException.unlessDamage(path, failure);
            }
        }

        @Override
        public byte[] read(long offset, long length) throws IOException {
            return read(offset, List.of(new Parts.Run(0, length))).getFirst();
        }

        @Override
        public List<byte[]> read(long origin, List<Parts.Run> runs) throws IOException {
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
                long available = file.length();
                List<byte[]> read = new ArrayList<>();
                for (Parts.Run run : runs) {
                    checkRange(origin + run.offset(), run.length(), available);
                    read.add(new byte[(int) run.length()]);
                    file.seek(origin + run.offset());
                    file.readFully(read.getLast());
                }
                return read;
            } catch (IOException failure) {
                throw NotReadException.unlessDamage(path, failure);
            }
        }

        @Override
        public String toString() {
            return "Segment " + path;
        }
    }

    /** A file that queries read, and so one that must not keep them waiting for ever. */
    final class Watched implements Content {
        private static final DiskWatch DISK = new DiskWatch(Duration.ofSeconds(1));
        private static final DiskQueue QUEUE = new DiskQueue();

        /** A small commit's file is read at once when its directory is, and not in a dozen turns of a spare thread. */
        private static final int MOST_BYTES_AT_ONCE = 64 << 10;

        private final InFile file;
        private final ReadGuard guard;
        private final DiskQueue queue;
        private volatile @Nullable InMemory whole;

        /** For a file that no disk's keeper guards. */
        Watched(InFile file) {
            this(file, ReadGuard.of(DISK, file), QUEUE);
        }

        Watched(InFile file, ReadGuard guard, DiskQueue queue) {
            this.queue = queue;
            this.file = file;
            this.guard = guard;
        }

        @Override
        public void forget() {
            whole = null;
        }

        @Override
        public long length() throws IOException {
            long length = DiskWaits.during(() -> guard.call(file::length));
            if (length > 0 && length <= MOST_BYTES_AT_ONCE) {
                // The system has most likely cached it, so even a slow disk does not refuse.
                whole = new InMemory(QueryReads.attempt(false, () -> read(0, length)));
            }
            return length;
        }

        @Override
        public byte[] read(long offset, long length) throws IOException {
            return read(offset, List.of(new Parts.Run(0, length))).getFirst();
        }

        @Override
        public List<byte[]> read(long origin, List<Parts.Run> runs) throws IOException {
            InMemory bytes = whole;
            if (bytes != null) {
                return bytes.read(origin, runs);
            }
            return PiecewiseRead.read(file.path(), guard, queue, origin, runs);
        }

        @Override
        public String toString() {
            return file.toString();
        }
    }

    static void checkRange(long offset, long length, long available) throws EOFException {
        if (offset < 0 || length < 0 || length > Math.min(available - offset, Integer.MAX_VALUE)) {
            throw new EOFException("it ends too soon");
        }
    }
}
