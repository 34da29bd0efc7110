package dev.tideline.storage.ingest;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Encoded runs of rows on the gateway's own disk. Never synced: if the gateway dies, so does its write. */
final class RunFile implements AutoCloseable {
    record Run(long offset, int length, long checksum) {}

    private final Path directory;
    private FileChannel channel;
    private long size;

    RunFile(Path directory) {
        this.directory = directory;
    }

    long size() {
        return size;
    }

    Run append(EncodedSegment rows) throws IOException {
        if (channel == null) {
            Path path = Files.createDirectories(directory).resolve(UUID.randomUUID() + ".spill");
            channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        }
        ByteBuffer bytes = ByteBuffer.wrap(rows.bytes());
        while (bytes.hasRemaining()) {
            channel.write(bytes, size + bytes.position());
        }
        Run run = new Run(size, rows.bytes().length, rows.checksum());
        size += run.length();
        return run;
    }

    List<Batch> read(Run run) {
        try {
            ByteBuffer bytes = ByteBuffer.allocate(run.length());
            while (bytes.hasRemaining()) {
                if (channel.read(bytes, run.offset() + bytes.position()) < 0) {
                    throw new EOFException();
                }
            }
            return SegmentReader.of(bytes.array(), run.checksum()).readAll();
        } catch (IOException | SegmentUnavailableException failure) {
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
}
