package dev.tideline.columns.table;

import dev.tideline.columns.Droppable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of some pages together, each part worked out when it is first wanted. A table's snapshots share that of its
 * partitions for as long as only its fresh segments change, so a small commit costs the next query nothing that grows with
 * the table. Thread-safe.
 */
final class PageSums {
    record Totals(int segments, long rows, long deletedRows, long bytes, int pages, long pageBytes, long summaries) {}

    /** Unpacked, a segment takes ten times the memory, so only a small table keeps its list for the next query. */
    static final int MOST_KEPT_UNPACKED = 16_384;

    private final List<List<SegmentPage>> lists;
    private final Droppable<SegmentList> segments = new Droppable<>();
    private final Droppable<Map<Integer, Summary>> summaries = new Droppable<>();
    private final Droppable<Map<Integer, ZoneMaps>> marks = new Droppable<>();
    private final Droppable<Map<Integer, ColumnStatistics[]>> columns = new Droppable<>();
    private volatile @Nullable List<SegmentPage> pages;
    private volatile @Nullable Totals totals;

    PageSums(List<List<SegmentPage>> lists) {
        this.lists = lists;
    }

    List<SegmentPage> pages() {
        List<SegmentPage> known = pages;
        if (known == null) {
            known = lists.stream().flatMap(List::stream).toList();
            pages = known;
        }
        return known;
    }

    /** Given that each of its lists is a partition's. */
    SegmentList segments() {
        return totals().segments() <= MOST_KEPT_UNPACKED ? segments.get(this::listSegments) : listSegments();
    }

    private SegmentList listSegments() {
        BitSet all = new BitSet();
        all.set(0, lists.size());
        return new SegmentList(pages().stream().map(SegmentList.Slice::whole).toList(), all);
    }

    Summary summary(int column) {
        return summaries.get(ConcurrentHashMap::new).computeIfAbsent(column, _ -> summarise(pages().stream(), column));
    }

    /** The bounds of each of the {@link #pages}. */
    ZoneMaps marks(int column) {
        ColumnStatistics whole = summary(column).merged();
        return marks.get(ConcurrentHashMap::new)
                .computeIfAbsent(
                        column,
                        _ -> ZoneMaps.of(
                                whole,
                                pages().stream()
                                        .map(page -> page.statistics(column))
                                        .toArray(ColumnStatistics[]::new)));
    }

    /** Whether its pages are too small to have summaries and marks of their own, and few enough to keep unpacked. */
    boolean hasSmallPages() {
        Totals all = totals();
        return all.segments() <= MOST_KEPT_UNPACKED && all.segments() < all.pages() * SegmentPage.FEWEST_TO_SUMMARISE;
    }

    /** Each segment's statistics, page after page. They are unpacked afresh, so that they lie together in memory. */
    ColumnStatistics[] column(int column) {
        return columns.get(ConcurrentHashMap::new)
                .computeIfAbsent(
                        column,
                        _ -> pages().stream()
                                .flatMap(page -> Arrays.stream(page.column(column)))
                                .toArray(ColumnStatistics[]::new));
    }

    Totals totals() {
        Totals known = totals;
        if (known == null) {
            known = add();
            totals = known;
        }
        return known;
    }

    static Summary summarise(Stream<SegmentPage> pages, int column) {
        return pages.map(page -> page.summary(column)).reduce(Summary.NONE, Summary::plus);
    }

    private Totals add() {
        int segments = 0;
        long rows = 0;
        long deleted = 0;
        long bytes = 0;
        int count = 0;
        long pageBytes = 0;
        long summarised = 0;
        for (List<SegmentPage> list : lists) {
            for (SegmentPage page : list) {
                segments += page.size();
                rows += page.rows();
                deleted += page.deletedRows();
                bytes += page.bytes();
                count++;
                summarised += page.summaryCount();
                pageBytes += page.encoded().length;
            }
        }
        return new Totals(segments, rows, deleted, bytes, count, pageBytes, summarised);
    }
}
