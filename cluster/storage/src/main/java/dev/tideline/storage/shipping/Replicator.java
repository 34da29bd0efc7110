package dev.tideline.storage.shipping;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Racks;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.placement.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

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
     * Blocks until each file is on as many nodes as it wants, or no more can be found. The last copy does not count if
     * it would leave all {@linkplain Racks in one rack}.
     *
     * @return the segments in the same order, each with the nodes that now hold it durably
     */
    public List<Segment> ship(long upload, List<ReplicationFile> cargo) {
        return ship(upload, cargo, transferPace, commitPaceOf(cargo), this::areConfined);
    }

    /** As {@link #ship}, for files that are saved already. A third copy in one rack is then better than none. */
    public List<Segment> shipSaved(long upload, List<ReplicationFile> cargo) {
        return ship(upload, cargo, transferPace, commitPaceOf(cargo), _ -> false);
    }

    /** As {@link #ship}, with more patience for a slow disk. */
    public List<Segment> shipRestored(long upload, List<ReplicationFile> cargo) {
        return ship(upload, cargo, restorePace, Optional.empty(), this::areConfined);
    }

    private Optional<CommitPace> commitPaceOf(List<ReplicationFile> cargo) {
        return Optional.of(commitPace).filter(_ -> CommitPace.appliesTo(cargo));
    }

    private boolean areConfined(List<Integer> holders) {
        return Racks.areConfined(catalog.local().members(), holders);
    }

    private List<Segment> ship(
            long upload,
            List<ReplicationFile> cargo,
            TransferPace pace,
            Optional<CommitPace> ofCommit,
            Predicate<List<Integer>> needAnotherRack) {
        // Racks are the same for any number of partitions.
        Placement racks = Placement.of(1, catalog.local().members());
        return new ReplicationRun(replicas, peers, racks, needAnotherRack, pace, ofCommit, upload, cargo).run();
    }
}
