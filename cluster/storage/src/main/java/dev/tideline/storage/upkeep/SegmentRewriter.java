package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.SortMarks;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.deletes.Rewrites;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does this node's share of rewriting the segments that are in format 1, lack one of their table's indexes, or are not in the
 * order of its sort key. A new file has the same rows, on the same nodes, and is swapped in as a merge of one part.
 */
public final class SegmentRewriter {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRewriter.class);
    private static final int IDLE_BEATS = 4;
    private static final int BEATS_AFTER_FAILURE = 60;
    private static final int MOST_SEGMENTS_IN_TURN = 64;

    /** Shorter chunks are read whole anyway. */
    private static final int LEAST_SORTED_ROWS = 8 * Chunk.BLOCK_ROWS;

    /** New segments are soon merged, which would undo a sort. These are longer than {@link Maintenance} waits for a table to rest. */
    private static final int BEATS_BEFORE_SORTING = 8;

    private static final int BEATS_BEFORE_SORTING_AMONG_MANY = 40;

    /** Nothing waits for this, so it rests for as long as it works. */
    private static final double REST_SHARE = 1;

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Uploads uploads;
    private final SegmentCopier copier;
    private final Rewrites rewrites;
    private final int fewestStretches;
    private long resumeAtBeat;

    /** When each of the segments that it is to rewrite was first seen. */
    private Map<Long, Long> dueSinceBeat = new HashMap<>();

    public SegmentRewriter(
            Catalog catalog,
            PeerHealth peers,
            Uploads uploads,
            SegmentCopier copier,
            Rewrites rewrites,
            int fewestStretches) {
        this.fewestStretches = fewestStretches;
        this.catalog = catalog;
        this.peers = peers;
        this.uploads = uploads;
        this.copier = copier;
        this.rewrites = rewrites;
    }

    /** The segments that can be rewritten now. Those that wait for repair are left until they have had it. */
    public static Stream<Segment> due(TableSnapshot content, int copies, IntPredicate isUp) {
        return due(content, copies, isUp, _ -> true);
    }

    private static Stream<Segment> due(
            TableSnapshot content, int copies, IntPredicate isUp, Predicate<SegmentPage> ofInterest) {
        Table table = content.table();
        if (content.pageCount() == 0 || !isDue(table, content.rows(), content::statistics)) {
            return Stream.empty();
        }
        return IntStream.range(0, table.partitions())
                .boxed()
                .flatMap(partition -> content.pages(partition).stream())
                .filter(page -> ofInterest.test(page) && isDue(table, page.rows(), page::statistics))
                .flatMap(page -> page.segments().stream())
                .filter(segment -> isDue(table, segment.rows(), segment.statistics()::get)
                        && segment.replicas().size() >= copies
                        && segment.replicas().stream().allMatch(isUp::test));
    }

    public void tend() throws InterruptedException {
        if (peers.beats() < resumeAtBeat) {
            return;
        }
        boolean progressed = false;
        boolean failed = false;
        Map<Long, Long> seen = dueSinceBeat;
        dueSinceBeat = new HashMap<>();
        for (TableSnapshot content : catalog.local().snapshot().tables().values()) {
            List<Segment> all = due(content, catalog.copies(), peers::isUp, page -> page.isHeldBy(catalog.self()))
                    .filter(segment -> Tiler.workerFor(segment) == catalog.self())
                    .toList();
            all.forEach(segment -> dueSinceBeat.put(segment.id(), seen.getOrDefault(segment.id(), peers.beats())));
            List<Segment> own = all.stream()
                    .filter(segment -> !isUnsorted(content.table(), segment) || hasSettled(segment))
                    .limit(MOST_SEGMENTS_IN_TURN)
                    .toList();
            for (Segment segment : own) {
                try {
                    progressed |= catalog.local().segment(segment.id()).isPresent() && rewrite(content, segment);

                } catch (IOException | RuntimeException failure) {
                    LOG.warn(
                            "Postponed rewriting a segment of {}: {}",
                            content.table().name(),
                            failure.toString());
                    failed = true;
                }
            }
        }
        resumeAtBeat = peers.beats() + (progressed ? 0 : failed ? BEATS_AFTER_FAILURE : IDLE_BEATS);
    }

    private boolean hasSettled(Segment segment) {
        return peers.beats() - dueSinceBeat.getOrDefault(segment.id(), peers.beats())
                >= (peers.areMany() ? BEATS_BEFORE_SORTING_AMONG_MANY : BEATS_BEFORE_SORTING);
    }

    private static boolean isDue(Table table, long rows, IntFunction<ColumnStatistics> statistics) {
        return isOutdated(table, statistics) || isUnsorted(table, rows, statistics);
    }

    private static boolean isUnsorted(Table table, Segment segment) {
        return isUnsorted(table, segment.rows(), segment.statistics()::get);
    }

    private static boolean isUnsorted(Table table, long rows, IntFunction<ColumnStatistics> statistics) {
        return rows >= LEAST_SORTED_ROWS && !SortMarks.show(table.sortKey(), statistics);
    }

    private static boolean isOutdated(Table table, IntFunction<ColumnStatistics> statistics) {
        return !statistics.apply(0).has(ColumnStatistics.IN_BLOCKS)
                || table.indexedColumns().stream()
                        .anyMatch(column -> !statistics.apply(column).has(ColumnStatistics.INDEXED));
    }

    private boolean rewrite(TableSnapshot content, Segment old) throws IOException, InterruptedException {
        Table table = content.table();
        long partitionRows = content.pages(old.partition()).stream()
                .mapToLong(SegmentPage::rows)
                .sum();
        try (Uploads.Ticket ticket = uploads.begin()) {
            long id = ticket.nextSegmentId();
            Optional<Rewrites.Rewrite> made = isUnsorted(table, old)
                    ? copier.sort(table, old, SortedCopy.stretchRows(partitionRows, fewestStretches), id, REST_SHARE)
                    : copier.copy(table, old, RowSet.EMPTY, id, REST_SHARE)
                            .map(copy -> Rewrites.Rewrite.copying(old, copy));
            return rewrites.merge(ticket.upload(), table, made.stream().toList())
                    && catalog.local().segment(old.id()).isEmpty();
        }
    }
}
