package dev.tideline.storage.disk;

import dev.tideline.columns.segment.ChunkCache;
import java.nio.file.Path;

/** One segment file on this node. Writing the file again makes a new Copy. */
public final class ReplicaFile {
    private final long segment;
    private final long checksum;
    private final long newestUpload;
    private final Path path;
    final ChunkCache.Key cacheKey;
    volatile boolean damaged;

    ReplicaFile(long segment, long checksum, long newestUpload, Path path) {
        this.segment = segment;
        this.checksum = checksum;
        this.newestUpload = newestUpload;
        this.path = path;
        this.cacheKey = new ChunkCache.Key(path, checksum);
    }

    public long segment() {
        return segment;
    }

    public long checksum() {
        return checksum;
    }

    /** The newest upload that has written this file since the node started, or 0 if none has. */
    public long newestUpload() {
        return newestUpload;
    }

    public boolean isDamaged() {
        return damaged;
    }

    Path path() {
        return path;
    }
}
