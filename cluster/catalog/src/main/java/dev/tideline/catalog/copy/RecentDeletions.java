package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.Deletion;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The latest deletes that this node has applied. Once a segment is rewritten, only these tell a row that was moved from
 * one that was deleted and written again alike. Thread-safe.
 */
public final class RecentDeletions {
    private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 64;
    private static final long BYTES_OF_EACH = 200;
    private static final int MOST_TABLES = 10_000;

    private record Dated(long version, Deletion deletion) {
        long bytes() {
            return BYTES_OF_EACH + deletion.rows().encoded().length;
        }
    }

    private final ArrayDeque<Dated> kept = new ArrayDeque<>();

    /** By table, the last version of which some have been dropped. */
    private final Map<Long, Long> forgotten = new HashMap<>();

    private long allForgotten;
    private long bytes;

    public synchronized void add(long version, List<Deletion> deletions) {
        for (Deletion deletion : deletions) {
            kept.add(new Dated(version, deletion));
            bytes += kept.getLast().bytes();
            while (bytes > MOST_BYTES) {
                Dated oldest = kept.remove();
                bytes -= oldest.bytes();
                forgotten.put(oldest.deletion().table(), oldest.version());
                if (forgotten.size() > MOST_TABLES) {
                    skipTo(oldest.version());
                }
            }
        }
    }

    /** Those up to this version are not all known. */
    synchronized void skipTo(long version) {
        allForgotten = Math.max(allForgotten, version);
        forgotten.clear();
    }

    /** Those from a table after one version, and up to another. Empty if some are not known. */
    public synchronized Optional<List<Deletion>> between(long after, long through, long table) {
        if (Math.max(allForgotten, forgotten.getOrDefault(table, 0L)) > after) {
            return Optional.empty();
        }
        return Optional.of(kept.reversed().stream()
                .takeWhile(dated -> dated.version() > after)
                .filter(dated -> dated.version() <= through && dated.deletion().table() == table)
                .map(Dated::deletion)
                .toList());
    }
}
