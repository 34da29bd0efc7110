package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.disk.SegmentStore;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fills the cache while it has room to spare. Queries warm only the rows whose home this node is, and a hedge comes for
 * others, at the moment when a slow read costs most. Unless all that the node holds would fit, it reads only the columns
 * that queries have wanted. What it reads gives way to anything that a query reads, and it leaves the disk alone while
 * queries are using it.
 */
public final class Preloader {
    private static final long BYTES_PER_BEAT = 48 << 20;

    /** Files that are still arriving may soon be compacted, and a load needs the processor more. */
    private static final int QUIET_BEATS = 2;

    /** A file may be committed long after it was written. */
    private static final int BEATS_BETWEEN_LOOKS = 20;

    private record Wanted(long segment, long checksum, IntPredicate columns) {}

    private final Catalog catalog;
    private final SegmentStore store;
    private final ChunkCache cache;
    private final Deque<Wanted> unread = new ArrayDeque<>();
    private long changesSeen = -1;
    private int quietBeats;
    private int nextStripe;
    private long diskNanosSeen;

    public Preloader(Catalog catalog, SegmentStore store, ChunkCache cache) {
        this.catalog = catalog;
        this.store = store;
        this.cache = cache;
    }

    public void preload() {
        long changes = store.changes() + cache.columnsInUse();
        if (changes != changesSeen) {
            changesSeen = changes;
            quietBeats = 0;
            unread.clear();
            nextStripe = 0;
        } else if (++quietBeats % BEATS_BETWEEN_LOOKS == QUIET_BEATS && unread.isEmpty() && cache.hasRoomToSpare()) {
            listUnread();
        }
        if (DiskWatch.busyNanos() == diskNanosSeen) {
            preloadSome();
        }
        diskNanosSeen = DiskWatch.busyNanos();
    }

    private void listUnread() {
        Collection<TableSnapshot> tables = catalog.local().snapshot().tables().values();
        boolean allFit = cache.couldHold(tables.stream()
                .flatMap(this::ownPages)
                .mapToLong(SegmentPage::plainBytes)
                .sum());
        for (TableSnapshot table : tables) {
            long id = table.table().id();
            IntPredicate columns = column -> allFit || cache.isInUse(id, column);
            if (IntStream.range(0, table.table().columns().size()).anyMatch(columns)) {
                ownPages(table)
                        .flatMap(page -> page.segments().stream())
                        .forEach(segment -> unread.add(new Wanted(segment.id(), segment.checksum(), columns)));
            }
        }
    }

    private Stream<SegmentPage> ownPages(TableSnapshot table) {
        return table.pages().filter(page -> page.isHeldBy(catalog.self()));
    }

    private void preloadSome() {
        long enough = cache.usedBytes() + BYTES_PER_BEAT;
        while (!unread.isEmpty() && cache.hasRoomToSpare() && cache.usedBytes() < enough) {
            if (!preloadStripe(unread.peek())) {
                unread.remove();
                nextStripe = 0;
            }
        }
    }

    /** A stripe at a time, since one segment may be as large as the cache. False if it has no more. */
    private boolean preloadStripe(Wanted wanted) {
        try {
            SegmentReader segment = store.open(wanted.segment(), wanted.checksum());
            if (nextStripe >= segment.stripes()) {
                return false;
            }
            segment.preload(nextStripe++, wanted.columns());
            return true;
        } catch (SegmentUnavailableException _) {
            // It is elsewhere or was deleted, or the store now knows that it is damaged.
            return false;
        }
    }
}
