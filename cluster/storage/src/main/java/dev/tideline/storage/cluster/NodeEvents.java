package dev.tideline.storage.cluster;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.liveness.FailedDisks;
import dev.tideline.catalog.state.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the events after which a node may lack files: it restarts, returns, is gone, loses its main disk or is sent away. Thread-safe. */
public final class NodeEvents {
    private enum Presence {
        UP,
        WITHOUT_MAIN_DISK,
        DOWN,
        GONE
    }

    private final Catalog catalog;
    private final PeerHealth peers;

    /** This node's start is the first. */
    private final AtomicLong count = new AtomicLong(1);

    private final Map<Integer, Long> lastOfNode = new ConcurrentHashMap<>();

    /** Only for the thread that watches. */
    private final Map<Integer, Presence> presences = new HashMap<>();

    /** Those whose drain has been counted. */
    private final Set<Integer> leavers = ConcurrentHashMap.newKeySet();

    public NodeEvents(Catalog catalog, PeerHealth peers) {
        this.catalog = catalog;
        this.peers = peers;
        catalog.onRestart(this::add);
    }

    /** Called by one thread, once a beat. */
    public void watch() {
        for (Member member : catalog.local().members()) {
            int node = member.number();
            Presence now = presence(node);
            if (presences.put(node, now) != now && now != Presence.DOWN) {
                add(node);
            }
            if (member.isActive()) {
                leavers.remove(node);
            } else if (!leavers.contains(node)) {
                add(node);
                leavers.add(node);
            }
        }
    }

    public long count() {
        return count.get();
    }

    /** Whether a node may be taken to hold what it held at that count. */
    public boolean isUnchangedSince(int node, long earlierCount) {
        return !peers.isGone(node) && lastOfNode.getOrDefault(node, 0L) <= earlierCount;
    }

    /** Whether it is draining or drained, and that has been counted. */
    public boolean isLeaving(int node) {
        return leavers.contains(node);
    }

    private Presence presence(int node) {
        if (!peers.isUp(node)) {
            return peers.isGone(node) ? Presence.GONE : Presence.DOWN;
        }
        return catalog.failedDisks(node) == FailedDisks.NONE ? Presence.UP : Presence.WITHOUT_MAIN_DISK;
    }

    private void add(int node) {
        // Whoever has seen the new count must also see the node's.
        synchronized (count) {
            lastOfNode.put(node, count.get() + 1);
            count.incrementAndGet();
        }
    }
}
