package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SortMarks;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.deletes.Rewrites;
import dev.tideline.storage.disk.FileBytes;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.placement.Placement;
import dev.tideline.storage.shipping.ReplicationFile;
import dev.tideline.storage.shipping.Replicator;
import dev.tideline.storage.trail.PartRuns;
import dev.tideline.storage.trail.RewriteNote;
import dev.tideline.storage.trail.Trails;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a {@link SegmentCopy} of a file on this node, and saves it on three nodes. It commits nothing. Thread-safe. */
public record SegmentCopier(
        Catalog catalog, SegmentStore store, Replicator replicator, LoadMemory memory, Path scratch, Trails trails) {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentCopier.class);

    /** The old file stays until no snapshot needs it, and the catalog's log and new writes need room meanwhile. */
    private static final long SPARE_DISK_BYTES = 256 << 20;

    private static final long LONGEST_REST_NANOS = 1_000_000_000;

    /**
     * Empty if this node has too little room, or too few others took it.
     *
     * @param id the new segment's, under an upload that is open
     * @param restShare how long it rests for each second of work
     */
    public Optional<Segment> copy(Table table, Segment old, RowSet dropped, long id, double restShare)
            throws IOException, InterruptedException {
        // It is written twice: as scratch, and among the segments.
        long share = old.bytes() * (old.rows() - dropped.count()) / old.rows();
        if (!hasRoomFor(2 * old.bytes())
                && (dropped.isEmpty() || store.disks().getFirst().roomForPurgesBytes() < 2 * share)) {
            return Optional.empty();
        }
        LargeMerge.Pause rest = resting(restShare);
        try (ScratchFile chunks = new ScratchFile(scratch)) {
            SegmentWriter.Head head = new SegmentCopy(table, store.open(old.id(), old.checksum()), dropped)
                    .write(memory, chunks::append, rest);
            RewriteNote.Part part = trails.describe(old, dropped);
            int rows = old.rows() - dropped.count();
            Optional<Segment> made = ship(table, old, head, chunks, rows, id).map(copy -> SortMarks.carried(copy, old));
            made.ifPresent(copy -> trails.save(
                    table,
                    List.of(RewriteNote.of(List.of(part), List.of(copy), new PartRuns().add(0, rows), true)),
                    copy.replicas()));
            return made;
        }
    }

    /**
     * As {@link #copy}, for a {@link SortedCopy}. Rows that cannot be sorted in this node's memory keep their order and are
     * marked all the same, or they would be tried for ever.
     */
    Optional<Rewrites.Rewrite> sort(Table table, Segment old, int stretchRows, long id, double restShare)
            throws IOException, InterruptedException {
        if (!hasRoomFor(2 * old.bytes() + old.decodedBytes() / Math.ceilDiv(old.rows(), Segment.MOST_UNTILED_ROWS))) {
            return Optional.empty();
        }
        SegmentReader reader = store.open(old.id(), old.checksum());
        try (ScratchFile chunks = new ScratchFile(scratch)) {
            Optional<SegmentWriter.Head> head;
            try (LoadMemory.Room _ = memory.awaitSegmentRoom(memory.segmentBytes())) {
                head = new SortedCopy(table, reader, stretchRows, memory.segmentBytes(), scratch, resting(restShare))
                        .write(chunks::append);
            }
            if (head.isPresent()) {
                return ship(table, old, head.get(), chunks, old.rows(), id)
                        .map(made ->
                                new Rewrites.Rewrite(List.of(old), List.of(SortMarks.sorted(made, table.sortKey()))));
            }
        }
        LOG.warn("A segment of {} stays unsorted, since its key brings too many long values together", table.name());
        return copy(table, old, RowSet.EMPTY, id, restShare)
                .map(made -> Rewrites.Rewrite.copying(old, SortMarks.sorted(made, table.sortKey())));
    }

    private boolean hasRoomFor(long bytes) throws IOException {
        return Files.createDirectories(scratch).toFile().getUsableSpace() >= bytes + SPARE_DISK_BYTES;
    }

    private static LargeMerge.Pause resting(double restShare) {
        long[] restedAtNanos = {System.nanoTime()};
        return () -> {
            long worked = System.nanoTime() - restedAtNanos[0];
            Thread.sleep(Duration.ofNanos(Math.min((long) (worked * restShare), LONGEST_REST_NANOS)));
            restedAtNanos[0] = System.nanoTime();
        };
    }

    /** Saves a new file where an old one is. Empty if too few nodes took it. */
    Optional<Segment> ship(Table table, Segment old, SegmentWriter.Head head, ScratchFile chunks, int rows, long id) {
        long bytes = (long) head.directory().length + chunks.size();
        Segment made = new Segment(id, head.checksum(), old.partition(), rows, bytes, head.statistics(), List.of());
        return ship(table, old, made, LargeMerge.join(head.directory(), chunks.bytes()), Upload.of(id));
    }

    Optional<Segment> ship(Table table, Segment old, Segment made, FileBytes bytes, long upload) {
        var file = new ReplicationFile(made, bytes, catalog.copies(), nearTo(old, table), made.rows() < old.rows());
        return Optional.of(replicator.ship(upload, List.of(file)).getFirst())
                .filter(shipped -> shipped.replicas().size() >= catalog.copies());
    }

    /** The old file's nodes, and stand-ins for those that cannot take it. */
    private ReplicationFile.Targets nearTo(Segment old, Table table) {
        return (count, holders, usable) -> {
            List<Integer> chosen = new ArrayList<>(old.replicas().stream()
                    .filter(node -> !holders.contains(node)
                            && usable.test(node)
                            && catalog.local().members().get(node).isActive())
                    .limit(count)
                    .toList());
            if (chosen.size() < count) {
                chosen.addAll(Placement.of(table.partitions(), catalog.local().members())
                        .choose(
                                old.isFresh() ? 0 : old.partition(),
                                0,
                                count - chosen.size(),
                                Stream.concat(holders.stream(), chosen.stream()).toList(),
                                usable));
            }
            return chosen;
        };
    }
}
