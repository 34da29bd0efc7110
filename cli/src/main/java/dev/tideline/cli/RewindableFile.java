package dev.tideline.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;

/** A file, perhaps compressed, that can be begun again while it is written. */
final class RewindableFile extends OutputStream {
    private final Path path;
    private final boolean compressed;
    private OutputStream out;

    RewindableFile(Path path, boolean compressed) throws IOException {
        this.path = path;
        this.compressed = compressed;
        this.out = open(path, compressed);
    }

    void rewind() {
        try {
            out.close();
            out = open(path, compressed);
        } catch (IOException e) {
            throw new IllegalStateException("Cannot write the result: " + e.getMessage(), e);
        }
    }

    @Override
    public void write(int value) throws IOException {
        out.write(value);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
        out.write(bytes, from, length);
    }

    @Override
    public void flush() throws IOException {
        out.flush();
    }

    @Override
    public void close() throws IOException {
        out.close();
    }

    private static OutputStream open(Path path, boolean compressed) throws IOException {
        OutputStream plain = Files.newOutputStream(path);
        return compressed ? new GZIPOutputStream(plain, 1 << 16) : plain;
    }
}
