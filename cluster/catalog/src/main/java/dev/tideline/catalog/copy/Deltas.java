package dev.tideline.catalog.copy;

import java.util.List;

/** Committed log entries, the first of which makes version {@code after + 1}. */
public record Deltas(long after, List<byte[]> entries) {
    public static final Deltas NONE = new Deltas(0, List.of());

    /** The most that rides along on another message. */
    public static final int INLINE_BYTES = 128 << 10;

    public long through() {
        return after + entries.size();
    }
}
