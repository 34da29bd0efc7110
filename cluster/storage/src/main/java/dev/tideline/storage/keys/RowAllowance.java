package dev.tideline.storage.keys;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.ValueTooLargeException;
import java.util.List;

/**
 * How many bytes of rows some work on keys may box. What it proposes says nothing of that: its rows may share a long text, replace
 * wide rows, or become wide. So it boxes every row here, and is done again in parts if it runs out. For one thread.
 */
public final class RowAllowance {
    private static final int BYTES_BETWEEN_CHECKS = 1 << 20;

    /** The work is to be done with fewer rows at a time. */
    public static final class Exceeded extends ValueTooLargeException {
        Exceeded() {
            super("The rows with these keys take too much memory at once.");
        }
    }

    private long limitBytes = Long.MAX_VALUE;
    private long usedBytes;

    /** Until this is called it has no limit. What it has used so far counts. */
    public void limitTo(long bytes) {
        limitBytes = bytes;
    }

    public List<Object> box(Batch rows, int row) {
        List<Object> values = rows.row(row);
        charge(values);
        return values;
    }

    /** For a row of which another copy will be made. */
    public void charge(List<Object> values) {
        long before = usedBytes;
        for (Object value : values) {
            usedBytes += value instanceof String text ? Integer.BYTES + text.length() : Long.BYTES;
        }
        if (usedBytes > limitBytes) {
            throw new Exceeded();
        }
        if (usedBytes / BYTES_BETWEEN_CHECKS != before / BYTES_BETWEEN_CHECKS) {
            Cancellation.checkBeforeAllocating();
        }
    }

    public long usedBytes() {
        return usedBytes;
    }

    long leftBytes() {
        return limitBytes - usedBytes;
    }
}
