package dev.tideline.storage.cluster;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.copy.Tree;
import dev.tideline.catalog.liveness.ClusterHealth;
import dev.tideline.catalog.liveness.FailedDisks;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.RowHash;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How other nodes have behaved lately. Time is counted in this node's own beats, so neither a clock
 * that jumps nor a pause of this node can make another look long gone.
 */
public final class PeerHealth {
    private static final Duration USUAL_BEAT = Duration.ofMillis(500);

    /** Thirty seconds at the usual beat: a restart or a long pause moves no data. */
    private static final int GONE_BEATS = 60;

    /** Five minutes: only then are a silent gateway's queries given up for dead. */
    private static final int ABANDONED_BEATS = 600;

    private static final int SUSPECTED_BEATS = 20;

    private final Catalog catalog;
    private final Map<Integer, Integer> beatsDown = new ConcurrentHashMap<>();
    private final Map<Integer, Long> suspectedUntil = new ConcurrentHashMap<>();
    private final Map<Integer, FailedDisks> failedDisks = new HashMap<>();
    private volatile long beats;
    private volatile long changes;

    public PeerHealth(Catalog catalog) {
        this.catalog = catalog;
        catalog.onRestart(suspectedUntil::remove);
    }

    /** Called by one thread, once a beat. */
    public void beat() {
        beats++;
        CatalogState state = catalog.local();
        // Without a majority in sight, it is more likely this node that is cut off.
        boolean connected = state.voters().stream().filter(this::isUp).count() * 2
                > state.voters().size();
        for (int node = 0; node < state.members().size(); node++) {
            FailedDisks disks = catalog.failedDisks(node);
            changes += Objects.requireNonNullElse(failedDisks.put(node, disks), FailedDisks.NONE) == disks ? 0 : 1;
            if (isUp(node)) {
                changes += beatsDown.remove(node) == null ? 0 : 1;
            } else if (connected) {
                int down = beatsDown.merge(node, 1, Integer::sum);
                changes += down == 1 || down == GONE_BEATS ? 1 : 0;
            }
        }
    }

    /** How many nodes must hold a file. */
    public int copies() {
        return catalog.copies();
    }

    public boolean areMany() {
        return Tree.of(catalog.local()).hasFarNodes();
    }

    public long beats() {
        return beats;
    }

    /** Rises whenever a node goes down, is gone or returns, or has news of its disks. */
    public long changes() {
        return changes;
    }

    public boolean isUp(int node) {
        return node == catalog.self() || catalog.isUp(node);
    }

    /** Up, and not known to be cut from this node. */
    public boolean isWithinReach(int node) {
        return node == catalog.self() || catalog.isWithinReach(node);
    }

    /** By its own word. */
    public boolean isSlow(int node) {
        return catalog.isSlow(node);
    }

    /** Its copies are made again elsewhere: it has long been down, or has no disk that works. In that case it may be up. */
    public boolean isGone(int node) {
        return isDownFor(node, GONE_BEATS) || catalog.failedDisks(node) == FailedDisks.ALL;
    }

    /** Down for so long that its uploads and snapshots are kept only while there is room. No drain waits for one that was sent away. */
    public boolean isAbandoned(int node) {
        List<Member> members = catalog.local().members();
        return node < members.size()
                && switch (members.get(node).duty()) {
                    case ACTIVE -> isDownFor(node, ABANDONED_BEATS);
                    case DRAINING -> isDownFor(node, GONE_BEATS);
                    case DRAINED -> !isUp(node);
                };
    }

    /** For five minutes, whatever its duty. */
    public boolean isLongDown(int node) {
        return isDownFor(node, ABANDONED_BEATS);
    }

    /** Neither draining nor drained. */
    public boolean isActive(int node) {
        return catalog.local().members().get(node).isActive();
    }

    /** Draining or drained, and down for five minutes. */
    public boolean hasLeft(int node) {
        return !isActive(node) && isLongDown(node);
    }

    /** Up and within reach, and not lately slow to store files or unable to. */
    public boolean isGoodTarget(int node) {
        ClusterHealth health = catalog.health();
        return isWithinReach(node)
                && !isGone(node)
                && suspectedUntil.getOrDefault(node, 0L) <= beats
                && !catalog.isSuspected(node)
                && !health.isCutOff(node)
                && !health.hasSlowDisk(node);
    }

    /** As {@link Catalog#waitsInVain}. */
    public boolean waitsInVain(long waitedMillis) {
        return catalog.waitsInVain(waitedMillis);
    }

    /** As {@link Catalog#lookAround}. */
    public void lookAround() {
        catalog.lookAround();
    }

    /** The order in which to ask them for a file. It differs from node to node, which shares the askers out. */
    public List<Integer> bestFirst(List<Integer> holders) {
        Map<Integer, Integer> ranks = new HashMap<>();
        holders.forEach(node -> ranks.put(node, isGoodTarget(node) && !isSlow(node) ? 0 : isWithinReach(node) ? 1 : 2));
        return ranks.keySet().stream()
                .sorted(Comparator.<Integer, Integer>comparing(ranks::get)
                        .thenComparingLong(node -> RowHash.mix((long) catalog.self() << Integer.SIZE | node)))
                .toList();
    }

    public void suspect(int node) {
        suspectedUntil.put(node, beats + SUSPECTED_BEATS);
    }

    public void trust(int node) {
        suspectedUntil.remove(node);
    }

    boolean isDownFor(int node, Duration time) {
        return isDownFor(node, time.dividedBy(USUAL_BEAT));
    }

    private boolean isDownFor(int node, long leastBeats) {
        return !isUp(node) && beatsDown.getOrDefault(node, 0) >= leastBeats;
    }
}
