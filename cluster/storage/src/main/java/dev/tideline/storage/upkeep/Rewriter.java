package dev.tideline.storage.upkeep;

import static dev.tideline.storage.placement.Placement.COPIES;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.segment.SegmentFormat;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.shipping.ReplicationFile;
import dev.tideline.storage.shipping.Replicator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does this node's share of rewriting the segments that are in format 1, or lack one of their table's indexes. A new
 * file has the same rows in the same places, on the same nodes, and is swapped in as a merge of one part.
 */
public final class Rewriter {
    private static final Logger LOG = LoggerFactory.getLogger(Rewriter.class);
    private static final int IDLE_BEATS = 4;
    private static final int BEATS_AFTER_FAILURE = 60;
    private static final int MOST_SEGMENTS_IN_TURN = 64;

    /** The old file stays until no snapshot needs it, and the catalog's log and new writes need room meanwhile. */
    private static final long SPARE_DISK_BYTES = 512 << 20;

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Uploads uploads;
    private final SegmentStore store;
    private final Replicator replicator;
    private final LoadMemory memory;
    private final Path scratch;
    private long resumeAtBeat;

    public Rewriter(
            Catalog catalog,
            PeerHealth peers,
            Uploads uploads,
            SegmentStore store,
            Replicator replicator,
            LoadMemory memory,
            Path scratch) {
        this.catalog = catalog;
        this.peers = peers;
        this.uploads = uploads;
        this.store = store;
        this.replicator = replicator;
        this.memory = memory;
        this.scratch = scratch;
    }

    /** The segments that can be rewritten now. Those that wait for repair are left until they have had it. */
    public static Stream<Segment> due(TableSnapshot content, IntPredicate isUp) {
        Table table = content.table();
        if (content.pageCount() == 0 || !isOutdated(table, content::statistics)) {
            return Stream.empty();
        }
        return IntStream.range(0, table.partitions())
                .boxed()
                .flatMap(partition -> content.pages(partition).stream())
                .filter(page -> isOutdated(table, page::statistics))
                .flatMap(page -> page.segments().stream())
                .filter(segment -> isOutdated(table, segment.statistics()::get)
                        && segment.replicas().size() >= COPIES
                        && segment.replicas().stream().allMatch(isUp::test));
    }

    public void tend() throws InterruptedException {
        if (peers.beats() < resumeAtBeat) {
            return;
        }
        boolean progressed = false;
        boolean failed = false;
        for (TableSnapshot content : catalog.local().snapshot().tables().values()) {
            List<Segment> own = due(content, peers::isUp)
                    .filter(segment -> Tiler.workerFor(segment) == catalog.self())
                    .limit(MOST_SEGMENTS_IN_TURN)
                    .toList();
            for (Segment segment : own) {
                try {
                    progressed |= catalog.local().segment(segment.id()).isPresent()
                            && hasDiskFor(segment)
                            && rewrite(content.table(), segment);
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

    private static boolean isOutdated(Table table, IntFunction<ColumnStatistics> statistics) {
        return !statistics.apply(0).has(ColumnStatistics.IN_BLOCKS)
                || table.indexedColumns().stream()
                        .anyMatch(column -> !statistics.apply(column).has(ColumnStatistics.INDEXED));
    }

    private boolean hasDiskFor(Segment segment) throws IOException {
        return Files.createDirectories(scratch).toFile().getUsableSpace() >= 3 * segment.bytes() + SPARE_DISK_BYTES;
    }

    private boolean rewrite(Table table, Segment old) throws IOException, InterruptedException {
        try (ScratchFile chunks = new ScratchFile(scratch)) {
            SegmentWriter.Head head = encode(table, store.open(old.id(), old.checksum()), chunks);
            try (Uploads.Ticket ticket = uploads.begin()) {
                Segment made = new Segment(
                        ticket.nextSegmentId(),
                        head.checksum(),
                        old.partition(),
                        old.rows(),
                        (long) head.directory().length + chunks.size(),
                        head.statistics(),
                        List.of());
                ReplicationFile.Targets sameNodes = (count, holders, usable) -> old.replicas().stream()
                        .filter(node -> !holders.contains(node) && usable.test(node))
                        .limit(count)
                        .toList();
                var file =
                        new ReplicationFile(made, LargeMerge.join(head.directory(), chunks.bytes()), COPIES, sameNodes);
                Segment shipped =
                        replicator.ship(ticket.upload(), List.of(file)).getFirst();
                if (shipped.replicas().size() < COPIES) {
                    return false;
                }
                var swap = new Command.Merge(List.of(old.id()), shipped);
                catalog.submit(new Command.MergeSegments(ticket.upload(), table.id(), List.of(swap)))
                        .orThrow();
                return catalog.local().segment(old.id()).isEmpty();
            }
        }
    }

    /** Rests for as long as it worked, since nothing waits for this. */
    private SegmentWriter.Head encode(Table table, SegmentReader old, ScratchFile chunks) throws InterruptedException {
        SegmentWriter writer = new SegmentWriter(
                table.columns().stream().map(Column::type).toList(),
                old.tiles(),
                old.isNumbered(),
                SegmentFormat.of(table),
                chunks::append);
        for (int stripe = 0; stripe < old.stripes(); stripe++) {
            long startNanos;
            try (LoadMemory.Room _ = memory.awaitSegmentRoom(memory.segmentBytes())) {
                startNanos = System.nanoTime();
                for (Batch batch : old.isNumbered() ? old.readNumbered(stripe) : old.readStripe(stripe)) {
                    writer.add(OlderRows.complete(table, batch, old.columns()));
                }
            }
            Thread.sleep(Duration.ofNanos(Math.min(System.nanoTime() - startNanos, 1_000_000_000)));
        }
        return writer.finish();
    }
}
