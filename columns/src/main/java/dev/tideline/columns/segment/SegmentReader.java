package dev.tideline.columns.segment;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.wire.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads one segment, verifying all that it reads. Thread-safe. */
public final class SegmentReader {
    private final Batch content;

    private SegmentReader(Batch content) {
        this.content = content;
    }

    public static SegmentReader open(Path file, long checksum, ChunkCache cache, Runnable onDamage) {
        try {
            return of(Files.readAllBytes(file), checksum);
        } catch (IOException | SegmentUnavailableException failure) {
            onDamage.run();
            throw new SegmentUnavailableException("Cannot read " + file, failure);
        }
    }

    public static SegmentReader of(byte[] bytes, long checksum) {
        if (RowHash.ofBytes(bytes, 0, bytes.length) != checksum) {
            throw new SegmentUnavailableException("The checksum differs");
        }
        return new SegmentReader(Codec.of(Batch.class).decode(bytes));
    }

    public static boolean verify(Path file, long checksum) {
        try {
            return open(file, checksum, null, () -> {}) != null;
        } catch (SegmentUnavailableException damaged) {
            return false;
        }
    }

    public int rows() {
        return content.size();
    }

    public List<Batch> readAll() {
        return List.of(content);
    }
}
