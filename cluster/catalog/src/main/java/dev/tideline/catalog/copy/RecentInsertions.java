package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Insertion;
import dev.tideline.catalog.state.PastDefinitions;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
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

    /** An insert, and the definitions and rights at its commit. It has no table if that commit also dropped it. */
    private record Kept(Insertion insertion, PastDefinitions definitions, Optional<Table> table) {}

    // All are guarded by this object.
    private final ArrayDeque<Noted> oldestFirst = new ArrayDeque<>();
    private final Map<Place, Kept> byStart = new HashMap<>();
    private PastDefinitions latest = new PastDefinitions(CatalogState.EMPTY);
    private long bytes;
    private long forgotten;

    /** Takes those of one commit, and the state that it made. */
    public synchronized void add(List<Insertion> insertions, CatalogState state) {
        for (Insertion insertion : insertions) {
            boolean isRedefined = !latest.holdIn(state);
            latest = isRedefined ? new PastDefinitions(state) : latest;
            Noted noted = new Noted(start(insertion), bytes(insertion) + (isRedefined ? latest.bytes() : 0));
            oldestFirst.add(noted);
            byStart.put(
                    noted.start(),
                    new Kept(
                            packed(insertion),
                            latest,
                            state.table(insertion.table()).map(TableSnapshot::table)));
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
        if (oldestFirst.isEmpty()) {
            latest = new PastDefinitions(CatalogState.EMPTY);
        }
    }

    private void forgetOldest() {
        Noted oldest = oldestFirst.remove();
        byStart.remove(oldest.start());
        bytes -= oldest.bytes();
        forgotten++;
    }

    /** The segments in which rows were inserted between two counts of a table's arrivals. Empty if some are not known. */
    public Optional<List<Segment>> between(long table, long from, long through) {
        return kept(table, from, through)
                .map(all -> all.stream()
                        .flatMap(each -> each.insertion().segments().stream())
                        .toList());
    }

    /**
     * For the rows that a table has gained between two states, a state with the definitions and rights under which they were
     * committed, wherever those are of neither. Empty if some are not known.
     */
    @SuppressWarnings("ReferenceEquality")
    public Optional<List<CatalogState>> otherDefinitions(long table, CatalogState earlier, CatalogState later) {
        TableSnapshot before = earlier.table(table).orElseThrow();
        TableSnapshot after = later.table(table).orElseThrow();
        return kept(table, before.arrivals(), after.arrivals()).map(all -> {
            List<CatalogState> states = new ArrayList<>();
            Kept last = null;
            for (Kept each : all) {
                Table then = each.table().orElse(after.table());
                boolean isKnown = (last != null
                                && last.definitions() == each.definitions()
                                && last.table().equals(each.table()))
                        || (each.definitions().holdIn(earlier) && then.equals(before.table()))
                        || (each.definitions().holdIn(later) && then.equals(after.table()));
                if (!isKnown && !each.insertion().segments().isEmpty()) {
                    states.add(each.definitions().over(later, then));
                    last = each;
                }
            }
            return states;
        });
    }

    private synchronized Optional<List<Kept>> kept(long table, long from, long through) {
        List<Kept> all = new ArrayList<>();
        long arrivals = from;
        while (arrivals < through) {
            Kept next = byStart.get(new Place(table, arrivals));
            if (next == null) {
                break;
            }
            all.add(next);
            arrivals = next.insertion().through();
        }
        return arrivals == through ? Optional.of(all) : Optional.empty();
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
