package dev.tideline.storage.upkeep;

import static dev.tideline.storage.placement.Placement.COPIES;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Command.ReplicaChange;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.Peers;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.disk.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog truthful about this node's disk: strikes off the copies that are missing or
 * damaged, so that others restore them, and offers unlisted ones where a segment has no other.
 */
public final class Reconciler {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

    private final Catalog catalog;
    private final Peers peers;
    private final Uploads uploads;
    private final SegmentStore store;
    private Set<TableSnapshot> checkedTables = Set.of();
    private long checkedChanges = -1;

    public Reconciler(Catalog catalog, Peers peers, Uploads uploads, SegmentStore store) {
        this.catalog = catalog;
        this.peers = peers;
        this.uploads = uploads;
        this.store = store;
    }

    public synchronized void reconcile() {
        long changes = store.healthChanges() + peers.changes();
        Set<TableSnapshot> tables =
                Set.copyOf(catalog.local().snapshot().tables().values());
        int self = catalog.self();
        List<ReplicaChange> lost = new ArrayList<>();
        List<Segment> found = new ArrayList<>();
        for (TableSnapshot table : tables) {
            if (changes == checkedChanges && checkedTables.contains(table)) {
                continue;
            }
            for (Segment segment : table.segments()) {
                boolean listed = segment.replicas().contains(self);
                // The last record stays: the disk may only be unmounted, or the file partly readable.
                if (listed && segment.replicas().size() > 1 && !holds(segment)) {
                    lost.add(new ReplicaChange(segment.id(), List.of(), List.of(self)));
                } else if (!listed && isScarce(segment) && holds(segment)) {
                    found.add(segment);
                }
            }
        }
        offer(found);
        if (!lost.isEmpty()) {
            LOG.warn("{} of this node's copies are missing or damaged", lost.size());
            catalog.submit(new Command.ChangeReplicas(0, lost)).orThrow();
        }
        checkedTables = tables;
        checkedChanges = changes;
    }

    private boolean holds(Segment segment) {
        return store.holds(segment.id(), segment.checksum());
    }

    private boolean isScarce(Segment segment) {
        return segment.replicas().size() < COPIES || segment.replicas().stream().noneMatch(peers::isUp);
    }

    /** Claiming a copy for the upload keeps the sweeper off it until the outcome is known. */
    private void offer(List<Segment> segments) {
        if (segments.isEmpty()) {
            return;
        }
        try (Uploads.Ticket ticket = uploads.begin()) {
            List<ReplicaChange> offers = segments.stream()
                    .map(segment -> store.claim(segment.id(), ticket.upload()))
                    .flatMap(Optional::stream)
                    .filter(store::verify)
                    .map(copy -> new ReplicaChange(copy.segment(), List.of(catalog.self()), List.of()))
                    .toList();
            catalog.submit(new Command.ChangeReplicas(ticket.upload(), offers)).orThrow();
        }
    }
}
