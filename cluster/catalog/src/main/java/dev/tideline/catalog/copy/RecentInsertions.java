package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.Insertion;
import dev.tideline.columns.table.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The latest inserts that this node has applied. Once upkeep has merged or dealt their segments, only these tell which rows
 * are new. Thread-safe.
 */
public final class RecentInsertions {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 64;
    private static final long BYTES_OF_EACH = 200;

    private record Place(long table, long arrivals) {}

    /** @param bytes what it takes once a reader has unpacked its statistics */
    private record Noted(Place start, long bytes) {}

    // All are guarded by this object.
    private final ArrayDeque<Noted> oldestFirst = new ArrayDeque<>();
    private final Map<Place, Insertion> byStart = new HashMap<>();
    private long bytes;
    private long forgotten;

    public synchronized void add(List<Insertion> insertions) {
        for (Insertion insertion : insertions) {
            Noted noted = new Noted(start(insertion), bytes(insertion));
            oldestFirst.add(noted);
            byStart.put(noted.start(), packed(insertion));
            bytes += noted.bytes();
        }
        while (bytes > MAX_BYTES) {
            forgetOldest();
        }
    }

    /** How many there have ever been. */
    synchronized long count() {
        return forgotten + oldestFirst.size();
    }

    synchronized void forgetFirst(long count) {
        while (forgotten < count) {
            forgetOldest();
        }
    }

    private void forgetOldest() {
        Noted oldest = oldestFirst.remove();
        byStart.remove(oldest.start());
        bytes -= oldest.bytes();
        forgotten++;
    }

    /** The segments in which rows were inserted between two counts of a table's arrivals. Empty if some are not known. */
    public synchronized Optional<List<Segment>> between(long table, long from, long through) {
        List<Segment> segments = new ArrayList<>();
        long arrivals = from;
        while (arrivals < through) {
            Insertion next = byStart.get(new Place(table, arrivals));
            if (next == null) {
                break;
            }
            segments.addAll(next.segments());
            arrivals = next.through();
        }
        return arrivals == through ? Optional.of(segments) : Optional.empty();
    }

    /** Most are never read. */
    private static Insertion packed(Insertion insertion) {
        return new Insertion(
                insertion.table(),
                insertion.through(),
                insertion.arrivals(),
                insertion.segments().stream().map(Segment::packed).toList());
    }

    private static Place start(Insertion insertion) {
        return new Place(insertion.table(), insertion.through() - insertion.arrivals());
    }

    private static long bytes(Insertion insertion) {
        long total = BYTES_OF_EACH;
        for (Segment segment : insertion.segments()) {
            total += BYTES_OF_EACH
                    + segment.statisticsBytes()
                    + segment.deleted().encoded().length;
        }
        return total;
    }
}
