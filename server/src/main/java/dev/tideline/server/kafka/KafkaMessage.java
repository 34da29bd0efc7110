package dev.tideline.server.kafka;

import dev.tideline.columns.Utf8Span;
import org.jspecify.annotations.Nullable;

/**
 * One message of a topic. Its key and its value may be any bytes.
 *
 * @param epoch that of the leader who wrote it, or negative
 * @param timestampMillis negative if it has none
 * @param value null for a tombstone
 */
public record KafkaMessage(
        int partition,
        long offset,
        int epoch,
        long timestampMillis,
        @Nullable Utf8Span key,
        @Nullable Utf8Span value) {
    private static final int OVERHEAD_BYTES = 120;

    /** Roughly what it takes of the heap. */
    public long bytes() {
        return OVERHEAD_BYTES + (key == null ? 0L : key.length()) + (value == null ? 0 : value.length());
    }
}
