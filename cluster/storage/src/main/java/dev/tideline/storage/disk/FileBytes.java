package dev.tideline.storage.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;

/** A segment file's content, read a part at a time, since a large one does not fit in memory. */
@FunctionalInterface
public interface FileBytes {
    byte[] read(int offset, int length) throws IOException;

    static FileBytes of(byte[] bytes) {
        return (offset, length) -> Arrays.copyOfRange(bytes, offset, offset + length);
    }

    /** The file is opened for each read, so that nothing needs closing. */
    static FileBytes of(Path path) {
        return (offset, length) -> {
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
                byte[] bytes = new byte[length];
                file.seek(offset);
                file.readFully(bytes);
                return bytes;
            }
        };
    }
}
