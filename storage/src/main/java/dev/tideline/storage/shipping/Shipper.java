package dev.tideline.storage.shipping;

import dev.tideline.columns.table.Segment;
import dev.tideline.storage.cluster.Peers;
import java.util.List;

/** Puts files on other nodes' disks, for writes, repair and compaction alike. */
public final class Shipper {
    /** Callers gather about this many bytes of files before they ship, which batches messages and syncs. */
    public static final long USUAL_BYTES = 16 << 20;

    private final Replicas replicas;
    private final Peers peers;
    private final Pace pace = new Pace();

    public Shipper(Replicas replicas, Peers peers) {
        this.replicas = replicas;
        this.peers = peers;
    }

    /**
     * Blocks until each file is on as many nodes as it wants, or no more can be found.
     *
     * @return the segments in the same order, each with the nodes that now hold it durably
     */
    public List<Segment> ship(long upload, List<Cargo> cargo) {
        return new Shipment(replicas, peers, pace, upload, cargo).run();
    }
}
