package dev.tideline.storage.upkeep;

import dev.tideline.storage.disk.FileBytes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** A file that lasts until it is closed. It is never synced: a node empties its scratch folder when it starts. */
final class ScratchFile implements AutoCloseable {
    private final Path path;
    private final OutputStream out;
    private int size;

    ScratchFile(Path directory) throws IOException {
        path = Files.createDirectories(directory).resolve(UUID.randomUUID() + ".merging");
        out = Files.newOutputStream(path);
    }

    void append(byte[] bytes) {
        try {
            out.write(bytes);
            size = Math.addExact(size, bytes.length);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    int size() {
        return size;
    }

    FileBytes bytes() {
        return FileBytes.of(path);
    }

    @Override
    public void close() throws IOException {
        try (out) {
            Files.deleteIfExists(path);
        }
    }
}
