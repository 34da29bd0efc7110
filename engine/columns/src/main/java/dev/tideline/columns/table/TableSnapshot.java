package dev.tideline.columns.table;

import dev.tideline.columns.Droppable;
import dev.tideline.columns.table.SegmentPage.Placed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table's committed content at one moment: for each partition, pages of segments. Immutable. A change copies only
 * the pages that it touches, and totals and statistics come from the pages' summaries.
 */
public final class TableSnapshot implements TableStatistics {
    private final Table table;
    /** The pages of each partition, and then those of the fresh segments. */
    private final List<List<SegmentPage>> partitions;

    private final long arrivals;
    private final PageSums dealt;
    private final PageSums fresh;
    private final Droppable<SegmentList> kept = new Droppable<>();

    /** Takes the segments in the order in which their rows arrived. */
    public TableSnapshot(Table table, List<Segment> segments) {
        this(table, appended(noPages(table), 0, segments), segments.size());
    }

    private TableSnapshot(Table table, List<List<SegmentPage>> partitions, long arrivals) {
        this(table, partitions, sumsOfPartitions(partitions), arrivals);
    }

    private TableSnapshot(Table table, List<List<SegmentPage>> partitions, PageSums dealt, long arrivals) {
        this.dealt = dealt;
        this.fresh = new PageSums(List.of(partitions.getLast()));
        this.table = table;
        this.partitions = partitions;
        this.arrivals = arrivals;
    }

    /** The snapshot that gave these {@link #pages()} and {@link #arrivals}. */
    public static TableSnapshot of(Table table, List<SegmentPage> pages, long arrivals) {
        Map<Integer, List<SegmentPage>> found = new HashMap<>();
        pages.forEach(page ->
                found.computeIfAbsent(page.partition(), _ -> new ArrayList<>()).add(page));
        List<List<SegmentPage>> partitions = new ArrayList<>(noPages(table));
        found.forEach((partition, own) -> partitions.set(slot(partitions, partition), List.copyOf(own)));
        return new TableSnapshot(table, partitions, arrivals);
    }

    public Table table() {
        return table;
    }

    /**
     * Of one partition, apart from its rows in fresh segments, whose pages {@link Segment#FRESH} gives. Later snapshots
     * give the very same list for as long as it does not change.
     */
    public List<SegmentPage> pages(int partition) {
        return partitions.get(slot(partitions, partition));
    }

    public Optional<SegmentPage> page(int partition, long digest) {
        return pagesIfAny(partition).filter(page -> page.digest() == digest).findFirst();
    }

    /** By partition, and the fresh ones last. */
    public Stream<SegmentPage> pages() {
        return partitions.stream().flatMap(List::stream);
    }

    /** The pages but for the fresh ones, numbered as in {@link #pageMarks}. */
    public List<SegmentPage> pageList() {
        return dealt.pages();
    }

    /** Those pages' bounds in one place, so that a filter can rule pages out without visiting each. */
    public ZoneMaps pageMarks(int column) {
        return dealt.marks(column);
    }

    /** Whether a filter does better to try each of {@link #segmentStatistics} than to go page by page. */
    public boolean hasSmallPages() {
        return dealt.hasSmallPages();
    }

    /** Of each segment in the {@link #pageList}, in that order. It is kept, and is not a copy. */
    public ColumnStatistics[] segmentStatistics(int column) {
        return dealt.column(column);
    }

    public SegmentList segments() {
        if (pages(Segment.FRESH).isEmpty()) {
            return dealt.segments();
        }
        return segmentCount() <= PageSums.MOST_KEPT_UNPACKED ? kept.get(this::listSegments) : listSegments();
    }

    /** All that lie in its partitions, and these of its fresh ones. */
    public SegmentList segmentsWith(List<SegmentList.Slice> someFresh) {
        return dealt.segments().withFresh(someFresh);
    }

    /** In arrival order. */
    public List<Segment> segments(int partition) {
        return pages(partition).stream()
                .flatMap(page -> page.segments().stream())
                .toList();
    }

    public Optional<Segment> segment(int partition, long id) {
        return pagesIfAny(partition)
                .filter(page -> page.mayHave(id))
                .flatMap(page -> page.segments().stream())
                .filter(segment -> segment.id() == id)
                .findFirst();
    }

    /** Those of a partition that have one of these ids. */
    public Stream<Segment> segments(int partition, Set<Long> ids) {
        return pagesIfAny(partition)
                .filter(page -> ids.stream().anyMatch(page::mayHave))
                .flatMap(page -> page.segments().stream())
                .filter(segment -> ids.contains(segment.id()));
    }

    public int segmentCount() {
        return (int) total(PageSums.Totals::segments);
    }

    public int pageCount() {
        return (int) total(PageSums.Totals::pages);
    }

    /** What the list of segments takes, packed. */
    public long pageBytes() {
        return total(PageSums.Totals::pageBytes);
    }

    /** How many columns' summaries the pages keep beside those bytes. */
    public long summaryCount() {
        return total(PageSums.Totals::summaries);
    }

    /** How many segments have ever been appended. */
    public long arrivals() {
        return arrivals;
    }

    @Override
    public int parts() {
        return segmentCount();
    }

    @Override
    public long rows() {
        return total(PageSums.Totals::rows);
    }

    /** Those of the {@link #rows} that are masked. */
    public long deletedRows() {
        return total(PageSums.Totals::deletedRows);
    }

    public long bytes() {
        return total(PageSums.Totals::bytes);
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return summary(column).merged();
    }

    public ColumnStatistics statistics(int partition, int column) {
        return PageSums.summarise(pages(partition).stream(), column).merged();
    }

    /**
     * The bounds that lie within every segment's, or {@link ColumnStatistics#EMPTY}. They tell no segments apart. Fresh
     * segments do not count: they are narrow by chance, and plans must not change with each commit.
     */
    public ColumnStatistics overlap(int column) {
        return dealt.summary(column).overlap();
    }

    public TableSnapshot append(List<Segment> added) {
        return with(
                appended(partitions, arrivals, completed(added)),
                added.stream().allMatch(Segment::isFresh),
                arrivals + added.size());
    }

    /** Takes, by partition and then by id, what is to stand in a segment's place: one of its partition, or nothing. */
    public TableSnapshot replace(Map<Integer, Map<Long, Optional<Segment>>> changes) {
        List<List<SegmentPage>> changed = new ArrayList<>(partitions);
        changes.forEach((partition, own) ->
                changed.set(slot(changed, partition), Pages.replace(pages(partition), completed(own))));
        return with(changed, Set.of(Segment.FRESH).containsAll(changes.keySet()), arrivals);
    }

    /** Likewise, but quickly, where only masks grow. */
    public TableSnapshot withMasks(Map<Integer, Map<Long, Mask>> grown) {
        List<List<SegmentPage>> changed = new ArrayList<>(partitions);
        grown.forEach(
                (partition, own) -> changed.set(slot(changed, partition), Pages.withMasks(pages(partition), own)));
        return with(changed, Set.of(Segment.FRESH).containsAll(grown.keySet()), arrivals);
    }

    /** Adds segments whose rows the table had already, in fresh ones. So they are no {@link #arrivals}. */
    public TableSnapshot withDealt(List<Segment> children) {
        List<Placed> placed = completed(children).stream()
                .map(child -> new Placed(arrivals - 1, child))
                .toList();
        return new TableSnapshot(table, appended(partitions, placed), arrivals);
    }

    /** The same rows under another definition. If that has more columns, every page is copied. */
    public TableSnapshot as(Table altered) {
        if (altered.columns().size() == table.columns().size()) {
            return new TableSnapshot(altered, partitions, arrivals);
        }
        return withPages(altered, page -> page.completed(altered));
    }

    /** With each segment's record changed, in its place. */
    public TableSnapshot withEach(UnaryOperator<Segment> change) {
        return withPages(table, page -> repacked(page, change));
    }

    private TableSnapshot withPages(Table altered, UnaryOperator<SegmentPage> change) {
        return new TableSnapshot(
                altered,
                partitions.stream()
                        .map(pages -> pages.stream().map(change).toList())
                        .toList(),
                arrivals);
    }

    private static SegmentPage repacked(SegmentPage page, UnaryOperator<Segment> change) {
        return SegmentPage.of(page.entries().stream()
                .map(old -> new Placed(old.place(), change.apply(old.segment())))
                .toList());
    }

    private List<Segment> completed(List<Segment> segments) {
        return segments.stream()
                .map(segment -> OlderRows.complete(table, segment))
                .toList();
    }

    private Map<Long, Optional<Segment>> completed(Map<Long, Optional<Segment>> successors) {
        Map<Long, Optional<Segment>> complete = new HashMap<>(successors);
        complete.replaceAll((_, successor) -> successor.map(segment -> OlderRows.complete(table, segment)));
        return complete;
    }

    /** A query may be reading another table of this name, with more partitions: one since dropped, or not yet committed. */
    private Stream<SegmentPage> pagesIfAny(int partition) {
        return partition < table.partitions() || partition == Segment.FRESH
                ? pages(partition).stream()
                : Stream.empty();
    }

    private static List<List<SegmentPage>> noPages(Table table) {
        return Collections.nCopies(table.partitions() + 1, List.of());
    }

    private static int slot(List<List<SegmentPage>> pages, int partition) {
        return partition == Segment.FRESH ? pages.size() - 1 : Objects.checkIndex(partition, pages.size() - 1);
    }

    private static List<List<SegmentPage>> appended(List<List<SegmentPage>> before, long place, List<Segment> added) {
        return appended(
                before,
                IntStream.range(0, added.size())
                        .mapToObj(index -> new Placed(place + index, added.get(index)))
                        .toList());
    }

    private static List<List<SegmentPage>> appended(List<List<SegmentPage>> before, List<Placed> added) {
        if (added.isEmpty()) {
            return before;
        }
        Map<Integer, List<Placed>> byPartition = new HashMap<>();
        for (Placed entry : added) {
            byPartition
                    .computeIfAbsent(slot(before, entry.segment().partition()), _ -> new ArrayList<>())
                    .add(entry);
        }
        List<List<SegmentPage>> after = new ArrayList<>(before);
        byPartition.forEach((slot, own) -> after.set(slot, Pages.append(before.get(slot), own)));
        return after;
    }

    private SegmentList listSegments() {
        return segmentsWith(
                pages(Segment.FRESH).stream().map(SegmentList.Slice::whole).toList());
    }

    private Summary summary(int column) {
        return pages(Segment.FRESH).isEmpty()
                ? dealt.summary(column)
                : dealt.summary(column).plus(fresh.summary(column));
    }

    private long total(ToLongFunction<PageSums.Totals> part) {
        return part.applyAsLong(dealt.totals()) + part.applyAsLong(fresh.totals());
    }

    private static PageSums sumsOfPartitions(List<List<SegmentPage>> pages) {
        return new PageSums(pages.subList(0, pages.size() - 1));
    }

    private TableSnapshot with(List<List<SegmentPage>> changed, boolean onlyFresh, long arrivals) {
        return new TableSnapshot(table, changed, onlyFresh ? dealt : sumsOfPartitions(changed), arrivals);
    }
}
