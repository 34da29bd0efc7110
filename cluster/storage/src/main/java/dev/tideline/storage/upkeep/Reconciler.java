package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Command.ReplicaChange;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.disk.SegmentStore;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog truthful about this node's disks: strikes off the copies that are missing or
 * damaged, so that others restore them, and offers unlisted ones where a segment has no other. A copy on a disk that
 * has failed goes too, but while it can be read it stays listed, as a source, until two others are within reach.
 */
public final class Reconciler {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

    /** With this many other holders, a copy on a failed disk is not needed. */
    private static final int RESCUED = 2;

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Uploads uploads;
    private final SegmentStore store;
    private final Holdings holdings;
    private long checkedVersion = -1;
    private long checkedChanges = -1;

    public Reconciler(Catalog catalog, PeerHealth peers, Uploads uploads, SegmentStore store) {
        this.catalog = catalog;
        this.peers = peers;
        this.uploads = uploads;
        this.store = store;
        this.holdings = new Holdings(catalog.self());
    }

    public synchronized void reconcile() {
        long changes = store.healthChanges() + peers.changes();
        CatalogState state = catalog.local();
        boolean checkAll = changes != checkedChanges;
        if (!checkAll && state.version() == checkedVersion) {
            return;
        }
        checkedChanges = -1; // If this fails, the next look is at everything.
        List<Segment> news = holdings.follow(state.snapshot());
        List<Segment> doubted = checkAll ? holdings.all() : news;
        // First, since it reads no file, and the disk may hang.
        strikeOff(doubted.stream().filter(this::isStrandedAndSpare).toList(), RESCUED);
        List<Segment> lost = lacking(doubted);
        offer(store.copies().stream()
                .filter(copy -> !holdings.lists(copy.segment()))
                .flatMap(copy -> state.segment(copy.segment()).stream())
                .distinct()
                .filter(segment -> isStranded(segment)
                        ? !isStrandedAndSpare(segment) && canRescue(segment)
                        : isScarce(segment) && holds(segment))
                .toList());
        strikeOff(lost, 1);
        checkedVersion = state.version();
        checkedChanges = changes;
    }

    /** Only the part that reads no segment, for the node's start. */
    public synchronized void strikeOffMissing() {
        checkedChanges = -1;
        holdings.follow(catalog.local().snapshot());
        strikeOff(lacking(holdings.all()), 1);
    }

    /** The last record stays: the disk may only be unmounted, or the file partly readable. */
    private List<Segment> lacking(List<Segment> listed) {
        return listed.stream()
                .filter(segment -> segment.replicas().size() > 1
                        && !(isStranded(segment) ? isStrandedAndSpare(segment) || canRescue(segment) : holds(segment)))
                .toList();
    }

    private void strikeOff(List<Segment> lost, int fewest) {
        if (!lost.isEmpty()) {
            LOG.warn("{} of this node's copies are missing, damaged or on a failed disk", lost.size());
            List<ReplicaChange> changes = lost.stream()
                    .map(segment -> new ReplicaChange(segment.id(), List.of(), List.of(catalog.self()), fewest))
                    .toList();
            catalog.submit(new Command.ChangeReplicas(0, changes)).orThrow();
        }
    }

    private boolean isStranded(Segment segment) {
        return store.isStranded(segment.id(), segment.checksum());
    }

    private boolean isStrandedAndSpare(Segment segment) {
        return isStranded(segment)
                && segment.replicas().stream()
                                .filter(node -> node != catalog.self() && peers.isUp(node) && !peers.isGone(node))
                                .count()
                        >= RESCUED;
    }

    private boolean canRescue(Segment segment) {
        return store.canRescue(segment.id(), segment.checksum());
    }

    private boolean holds(Segment segment) {
        return store.holds(segment.id(), segment.checksum());
    }

    private boolean isScarce(Segment segment) {
        return segment.replicas().size() < catalog.copies()
                || segment.replicas().stream().noneMatch(peers::isUp);
    }

    /** Claiming a copy for the upload keeps the sweeper off it until the outcome is known. */
    private void offer(List<Segment> segments) {
        if (segments.isEmpty()) {
            return;
        }
        try (Uploads.Ticket ticket = uploads.begin()) {
            List<ReplicaChange> offers = segments.stream()
                    .map(segment -> store.find(segment.id(), segment.checksum())
                            .flatMap(copy -> store.claim(copy, ticket.upload())))
                    .flatMap(Optional::stream)
                    .filter(store::verify)
                    .map(copy -> new ReplicaChange(copy.segment(), List.of(catalog.self()), List.of()))
                    .toList();
            catalog.submit(new Command.ChangeReplicas(ticket.upload(), offers)).orThrow();
        }
    }
}
