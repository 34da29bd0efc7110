package dev.tideline.storage.ingest;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The memory that all of a node's writes and its compaction share. */
public final class LoadMemory {
    /** Memory that is held until this is closed, once. */
    public interface Room extends AutoCloseable {
        @Override
        void close();
    }

    /** A write may keep this fraction of a full buffer, so that idle ones cannot starve it. */
    private static final int SMALLEST_SHARE = 64;

    /** Hundreds of writes with such a share would fill the heap, so at twice the buffer each keeps only this. */
    private static final int SMALLEST_BYTES = 32 << 10;

    private final long bufferBytes;
    private final long segmentBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Semaphore segmentKilobytes;

    /**
     * @param bufferBytes for rows that wait for more of their partition
     * @param segmentBytes the most that one segment's rows may take before they are encoded
     */
    public LoadMemory(long bufferBytes, long segmentBytes) {
        this.bufferBytes = bufferBytes;
        this.segmentBytes = segmentBytes;
        // Room for two of the largest, and for small writes to slip past them.
        this.segmentKilobytes = new Semaphore(kilobytes(segmentBytes * 5 / 2));
    }

    long bufferBytes() {
        return bufferBytes;
    }

    public long segmentBytes() {
        return segmentBytes;
    }

    /** Waits for room, and then runs work that holds a whole segment's rows in memory. */
    public <T> T withSegmentRoom(long bytes, Supplier<T> work) {
        try (Room _ = awaitSegmentRoom(bytes)) {
            return work.get();
        }
    }

    public Room awaitSegmentRoom(long bytes) {
        int room = kilobytes(Math.min(bytes, segmentBytes));
        try {
            segmentKilobytes.acquire(room);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The write was cancelled. Nothing was saved.");
        }
        return () -> segmentKilobytes.release(room);
    }

    /** Counts so much of the buffer as used, which makes writes spill sooner. */
    public Room hold(long bytes) {
        use(bytes);
        return () -> use(-bytes);
    }

    void use(long bytes) {
        usedBytes.addAndGet(bytes);
    }

    /** Whether rows that are only waiting for their transaction's next statement should leave memory. */
    public boolean isFull() {
        return usedBytes.get() > bufferBytes;
    }

    /** Whether a write that holds this much should let go of it now. */
    boolean isTight(long ownBytes) {
        long used = usedBytes.get();
        return ownBytes > bufferBytes / 2
                || used > bufferBytes && ownBytes > bufferBytes / SMALLEST_SHARE
                || used > 2 * bufferBytes && ownBytes > SMALLEST_BYTES;
    }

    private static int kilobytes(long bytes) {
        return Math.toIntExact(bytes >> 10);
    }
}
