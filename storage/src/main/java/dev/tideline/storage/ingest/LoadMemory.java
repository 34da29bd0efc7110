package dev.tideline.storage.ingest;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The memory that all of a node's writes and its compaction share. */
public final class LoadMemory {
    /** A write may always keep this fraction of the buffer, so that idle ones cannot starve it. */
    private static final int SMALLEST_SHARE = 64;

    private final long bufferBytes;
    private final long segmentBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Semaphore encoders = new Semaphore(2, true);

    /**
     * @param bufferBytes for rows that wait for more of their partition
     * @param segmentBytes the most that one segment's rows may take before they are encoded
     */
    public LoadMemory(long bufferBytes, long segmentBytes) {
        this.bufferBytes = bufferBytes;
        this.segmentBytes = segmentBytes;
    }

    public long segmentBytes() {
        return segmentBytes;
    }

    /** Runs work that holds a whole segment's rows in memory. Few run at once. */
    public <T> T withSegmentRoom(Supplier<T> work) {
        try {
            encoders.acquire();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The write was cancelled. Nothing was saved.");
        }
        try {
            return work.get();
        } finally {
            encoders.release();
        }
    }

    void use(long bytes) {
        usedBytes.addAndGet(bytes);
    }

    boolean mustSpill(long ownBytes) {
        return ownBytes > bufferBytes / 2 || (usedBytes.get() > bufferBytes && ownBytes > bufferBytes / SMALLEST_SHARE);
    }
}
