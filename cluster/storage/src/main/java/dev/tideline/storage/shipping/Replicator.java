package dev.tideline.storage.shipping;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.placement.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Puts files on other nodes' disks, for writes, repair and compaction alike. */
public final class Replicator {
    /** Callers gather about this many bytes of files before they ship, which batches messages and syncs. */
    public static final long USUAL_BYTES = 16 << 20;

    private final Catalog catalog;
    private final Replicas replicas;
    private final PeerHealth peers;
    private final TransferPace transferPace = new TransferPace();
    private final CommitPace commitPace = new CommitPace();

    /** A restore keeps every disk busy, so a sync waits behind dozens of others, and a stand-in would only add to them. */
    private final TransferPace restorePace = new TransferPace(Duration.ofSeconds(10));

    public Replicator(Catalog catalog, Replicas replicas, PeerHealth peers) {
        this.catalog = catalog;
        this.replicas = replicas;
        this.peers = peers;
    }

    /** Makes a node the last resort for a while, even for files that are on their way to it. */
    public void avoid(int node) {
        peers.suspect(node);
    }

    /**
     * Blocks until each file is on as many nodes as it wants, or no more can be found.
     *
     * @return the segments in the same order, each with the nodes that now hold it durably
     */
    public List<Segment> ship(long upload, List<ReplicationFile> cargo) {
        return ship(upload, cargo, transferPace, Optional.of(commitPace).filter(_ -> CommitPace.appliesTo(cargo)));
    }

    /** As {@link #ship}, with more patience for a slow disk. */
    public List<Segment> shipRestored(long upload, List<ReplicationFile> cargo) {
        return ship(upload, cargo, restorePace, Optional.empty());
    }

    private List<Segment> ship(
            long upload, List<ReplicationFile> cargo, TransferPace pace, Optional<CommitPace> ofCommit) {
        // Racks are the same for any number of partitions.
        Placement racks = Placement.of(1, catalog.local().members());
        return new ReplicationRun(replicas, peers, racks, pace, ofCommit, upload, cargo).run();
    }
}
