package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.Deletion;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The latest deletes that this node has applied, with gaps if it has fallen behind. They let a gateway see most conflicts
 * over a segment that is gone, without asking other nodes. Thread-safe.
 */
public final class RecentDeletions {
    private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 64;
    private static final long BYTES_OF_EACH = 200;

    private record Dated(long version, Deletion deletion) {
        long bytes() {
            return BYTES_OF_EACH + deletion.rows().encoded().length;
        }
    }

    private final ArrayDeque<Dated> kept = new ArrayDeque<>();

    private long bytes;

    public synchronized void add(long version, List<Deletion> deletions) {
        for (Deletion deletion : deletions) {
            kept.add(new Dated(version, deletion));
            bytes += kept.getLast().bytes();
            while (bytes > MOST_BYTES) {
                bytes -= kept.remove().bytes();
            }
        }
    }

    /** Those that are known from a table after one version, and up to another. */
    public synchronized List<Deletion> between(long after, long through, long table) {
        return kept.reversed().stream()
                .takeWhile(dated -> dated.version() > after)
                .filter(dated -> dated.version() <= through && dated.deletion().table() == table)
                .map(Dated::deletion)
                .toList();
    }
}
