package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.Tip;
import java.util.List;

/**
 * Committed log entries, the first of which makes version {@code after + 1}.
 *
 * @param catalog the identity of the sender's catalog
 * @param era the one that the sender's copy has reached, which these entries may be older than
 * @param tip what the last of them made of the sender's history, and must make of the receiver's
 */
public record Deltas(long catalog, long era, long after, List<byte[]> entries, Tip tip) {
    public static final Deltas NONE = new Deltas(0, 0, 0, List.of(), Tip.NONE);

    /** The most that rides along on another message. */
    public static final int INLINE_BYTES = 128 << 10;

    public long through() {
        return after + entries.size();
    }
}
