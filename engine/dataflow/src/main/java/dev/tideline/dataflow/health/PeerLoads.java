package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.protocol.NodeLoad;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * How busy the nodes that this one has lately heard from are. A node is slow only if it is slower than they are: when all
 * are busy, none is slow. No call costs more in a larger cluster. Lives on the control thread.
 */
public final class PeerLoads {

    /** Lag is a mean, and the longest waits of a node that is no worse than its peers are many times that. */
    private static final int PATIENCE_PER_LAG = 16;

    private static final long LEAST_SLOW_LAG = 20 * MILLISECOND;
    private static final int TIMES_USUAL_LAG = 4;
    private static final int MAX_PEERS = 32;
    private static final long MEMORY = 5 * SECOND;
    private static final long SUMMARY_LIFE = 5 * MILLISECOND;

    private record Heard(NodeLoad load, long at) {}

    private final LongSupplier clock;
    private final LongSupplier ownLag;

    /** The latest is last. */
    private final LinkedHashMap<Integer, Heard> peers = new LinkedHashMap<>();

    private NodeLoad usual = NodeLoad.NONE;
    private NodeLoad ofMost = NodeLoad.NONE;
    private long summarizedAt;

    PeerLoads(LongSupplier clock, LongSupplier ownLag) {
        this.clock = clock;
        this.ownLag = ownLag;
        this.summarizedAt = clock.getAsLong() - SUMMARY_LIFE;
    }

    public void note(int node, NodeLoad load) {
        peers.putLast(node, new Heard(load, clock.getAsLong()));
        if (peers.size() > MAX_PEERS) {
            peers.pollFirstEntry();
        }
    }

    /** Whether this node and most of its peers have time to spare. */
    public boolean haveSpareTime() {
        return usual().isLight();
    }

    public boolean hasSpareTime(int node) {
        return of(node).isLight();
    }

    /** For how much longer than usual a healthy node may now be silent. Zero unless this node or most of its peers lag. */
    public long extraPatience() {
        return patienceFor(usual());
    }

    /** Likewise for one node, by its own lag if that is worse. */
    long extraPatience(int node) {
        return Math.max(extraPatience(), patienceFor(of(node)));
    }

    /** That of the median peer, whatever this node's own. */
    public NodeLoad ofMost() {
        usual();
        return ofMost;
    }

    static long patienceFor(NodeLoad load) {
        return PATIENCE_PER_LAG * Math.max(0, load.lagNanos() - NodeLoad.SPARE_LAG);
    }

    /** Whether it says that it lags far more than its peers do. */
    boolean lagsAlone(int node) {
        return lagsMore(of(node));
    }

    boolean lagsMore(NodeLoad load) {
        return load.lagNanos() > LEAST_SLOW_LAG + TIMES_USUAL_LAG * usual().lagNanos();
    }

    /** This node's own lag counts in full, since it delays every answer that it waits for. */
    NodeLoad usual() {
        long now = clock.getAsLong();
        if (now - summarizedAt >= SUMMARY_LIFE) {
            while (!peers.isEmpty() && now - peers.sequencedValues().getFirst().at() > MEMORY) {
                peers.pollFirstEntry();
            }
            ofMost = new NodeLoad((int) median(NodeLoad::queries), median(NodeLoad::lagNanos));
            usual = new NodeLoad(ofMost.queries(), Math.max(ownLag.getAsLong(), ofMost.lagNanos()));
            summarizedAt = now;
        }
        return usual;
    }

    /** Zero for one or two peers, which may have been heard from only because they are suspects. */
    private long median(ToLongFunction<NodeLoad> measure) {
        long[] all = peers.values().stream()
                .map(Heard::load)
                .mapToLong(measure)
                .sorted()
                .toArray();
        return all.length <= 2 ? 0 : all[(all.length - 1) / 2];
    }

    private NodeLoad of(int node) {
        Heard heard = peers.get(node);
        return heard == null ? usual() : heard.load();
    }
}
