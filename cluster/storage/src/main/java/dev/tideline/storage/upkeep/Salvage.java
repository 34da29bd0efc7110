package dev.tideline.storage.upkeep;

import static dev.tideline.storage.placement.Placement.COPIES;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.disk.FilePart;
import dev.tideline.storage.disk.Intake;
import dev.tideline.storage.disk.ReplicaFile;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.placement.Shards;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After the catalog has {@linkplain Rollbacks gone back}, it may list segments that have since been merged and deleted.
 * This makes them again from the merged files that were set aside, and the {@link Reconciler} offers them.
 */
public final class Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);
    private static final int LOOK_EVERY_BEATS = 4;
    /** So many in a row show that the merge began elsewhere. */
    private static final int MOST_MISSES = 3;

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Uploads uploads;
    private final SegmentStore store;
    private final Intake intake;
    private final LoadMemory memory;

    private Set<Long> sought = Set.of();
    private int filesSearched;
    private long lookAtBeat;

    public Salvage(
            Catalog catalog, PeerHealth peers, Uploads uploads, SegmentStore store, Intake intake, LoadMemory memory) {
        this.catalog = catalog;
        this.peers = peers;
        this.uploads = uploads;
        this.store = store;
        this.intake = intake;
        this.memory = memory;
    }

    /** Searches the files again whenever there are more of them, or another segment is missing. */
    public void search() throws IOException, InterruptedException {
        if (peers.beats() < lookAtBeat) {
            return;
        }
        lookAtBeat = peers.beats() + LOOK_EVERY_BEATS;
        List<ReplicaFile> files = store.setAsideFiles();
        if (files.isEmpty()) {
            return;
        }
        var tables = catalog.local().snapshot().tables().values();
        Set<Long> missing = new HashSet<>();
        tables.stream()
                .flatMap(TableSnapshot::pages)
                .filter(page -> !page.isTogether() || page.holders().size() < COPIES)
                .flatMap(page -> page.segments().stream())
                .filter(this::isMissing)
                .forEach(segment -> missing.add(segment.id()));
        if (!missing.isEmpty() && (files.size() != filesSearched || !sought.containsAll(missing))) {
            for (ReplicaFile file : files) {
                try (LoadMemory.Room _ = memory.awaitSegmentRoom(memory.segmentBytes())) {
                    search(file, tables);
                } catch (SegmentUnavailableException unreadable) {
                    LOG.warn("A file that was set aside is passed over: {}", unreadable.getMessage());
                }
            }
        }
        sought = missing;
        filesSearched = files.size();
    }

    private void search(ReplicaFile file, Iterable<TableSnapshot> tables) throws IOException, InterruptedException {
        SegmentReader reader = store.openSetAside(file);
        // Tiling reorders rows, and what it makes may not fit in memory.
        if (reader.tiles().tiles() > 1
                || reader.rows() > Shards.STRETCH_ROWS
                || store.bytes(file) > memory.segmentBytes()) {
            return;
        }
        MergedRows rows = new MergedRows(reader.readAll());
        for (TableSnapshot table : tables) {
            for (int partition : rows.possiblePartitions(table.table())) {
                List<Segment> segments = table.segments(partition);
                for (int first = 0; first < segments.size(); first++) {
                    remakeRun(table, segments.subList(first, segments.size()), rows);
                }
            }
        }
    }

    /** Supposes that the merge began with the first of these. It may have gone on to writes that the catalog has lost. */
    private void remakeRun(TableSnapshot table, List<Segment> run, MergedRows rows)
            throws IOException, InterruptedException {
        int from = 0;
        int misses = 0;
        for (Segment segment : run) {
            if (misses == MOST_MISSES || segment.rows() > rows.size() - from) {
                return;
            }
            if (isMissing(segment)) {
                EncodedSegment remade =
                        rows.remake(table.table(), from, segment).orElse(null);
                misses = remade == null ? misses + 1 : 0;
                if (remade != null) {
                    save(segment, remade);
                    LOG.info(
                            "Segment {} of {} was made again from a file that was set aside",
                            segment.id(),
                            table.table().name());
                }
            }
            from += segment.rows();
        }
    }

    private void save(Segment segment, EncodedSegment file) throws IOException, InterruptedException {
        try (Uploads.Ticket ticket = uploads.begin()) {
            intake.accept(
                    ticket.upload(), List.of(new FilePart(segment.id(), segment.checksum(), 0, file.bytes(), true)));
        }
    }

    /** The copies that are still listed may be gone too: the last record stays, as does that of a node that is down. */
    private boolean isMissing(Segment segment) {
        return segment.replicas().size() < COPIES
                && store.goodCopy(segment.id(), segment.checksum()).isEmpty();
    }
}
