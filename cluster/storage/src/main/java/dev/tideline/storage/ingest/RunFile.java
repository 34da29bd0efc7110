package dev.tideline.storage.ingest;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.CRC32C;

/** Encoded runs of rows on this node's own disk. Never synced: if the node dies, so does the work that needs them. */
public final class RunFile implements AutoCloseable {
    public record Run(long offset, int length, long checksum) {}

    private final Path directory;
    private FileChannel channel;
    private long size;

    public RunFile(Path directory) {
        this.directory = directory;
    }

    long size() {
        return size;
    }

    public Run append(byte[] rows) throws IOException {
        if (channel == null) {
            Path path = Files.createDirectories(directory).resolve(UUID.randomUUID() + ".spill");
            channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        }
        ByteBuffer bytes = ByteBuffer.wrap(rows);
        while (bytes.hasRemaining()) {
            channel.write(bytes, size + bytes.position());
        }
        Run run = new Run(size, rows.length, checksum(rows));
        size += run.length();
        return run;
    }

    public byte[] read(Run run) {
        try {
            ByteBuffer bytes = ByteBuffer.allocate(run.length());
            while (bytes.hasRemaining()) {
                if (channel.read(bytes, run.offset() + bytes.position()) < 0) {
                    throw new EOFException();
                }
            }
            if (checksum(bytes.array()) != run.checksum()) {
                throw new IOException("a checksum differs");
            }
            return bytes.array();
        } catch (IOException failure) {
            throw new SqlException(
                    SqlState.UNREACHABLE,
                    "This node's disk lost rows that were waiting to be saved. Nothing was saved; repeat the write.",
                    failure);
        }
    }

    /** Frees the disk space. The file may be used again afterwards. */
    @Override
    public void close() {
        try (FileChannel _ = channel) {
            channel = null;
            size = 0;
        } catch (IOException _) {
            // Nothing in it is needed any more.
        }
    }

    private static long checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }
}
