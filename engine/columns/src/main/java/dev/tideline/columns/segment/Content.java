package dev.tideline.columns.segment;

import dev.tideline.columns.DiskWatch;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

/** Where a segment's bytes are. */
sealed interface Content {
    long length() throws IOException;

    byte[] read(long offset, long length) throws IOException;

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
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
                checkRange(offset, length, file.length());
                byte[] bytes = new byte[(int) length];
                file.seek(offset);
                file.readFully(bytes);
                return bytes;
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
    record Watched(InFile file) implements Content {
        private static final DiskWatch DISK = new DiskWatch(Duration.ofSeconds(1));

        @Override
        public long length() throws IOException {
            return DISK.call(file, file::length);
        }

        @Override
        public byte[] read(long offset, long length) throws IOException {
            return DISK.call(file, () -> {
                ExactReads.announce(file.path(), offset, length);
                return file.read(offset, length);
            });
        }

        @Override
        public String toString() {
            return file.toString();
        }
    }

    private static void checkRange(long offset, long length, long available) throws EOFException {
        if (length < 0 || length > Math.min(available - offset, Integer.MAX_VALUE)) {
            throw new EOFException("it ends too soon");
        }
    }
}
