package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * Which nodes {@link Stutter} while their peers do not. It looks only at the latest few that paused, and compares them with
 * the latest few that were watched, so it costs no more in a larger cluster.
 */
final class ThrottledNodes {
    /** The largest cell. If more than this have paused lately, they are not the exception. */
    private static final int MAX_NODES = 32;

    private final PeerLoads loads;
    private final SequencedSet<PeerState> paused = new LinkedHashSet<>();
    private final SequencedSet<PeerState> watched = new LinkedHashSet<>();
    private Map<Integer, Long> since = Map.of();
    private long asOf = PeerState.NEVER;

    ThrottledNodes(PeerLoads loads) {
        this.loads = loads;
    }

    void watching(PeerState peer) {
        remember(watched, peer);
    }

    void paused(PeerState peer) {
        remember(paused, peer);
    }

    /** For each, since when it has looked so. */
    Map<Integer, Long> since(long now) {
        if (now - asOf > MILLISECOND) {
            paused.removeIf(peer -> peer.stutter == null || !peer.stutter.maySoonStutter(peer.silence(now), now));
            Map<Integer, Long> found = new TreeMap<>();
            int calmPeers = paused.isEmpty() ? 0 : countCalm(now);
            for (PeerState peer : paused) {
                if (isThrottled(peer, calmPeers, now)) {
                    found.put(peer.node, since.getOrDefault(peer.node, now));
                }
            }
            since = found;
            asOf = now;
        }
        return since;
    }

    /** Where most lag, all look so, and it takes more. */
    private boolean isThrottled(PeerState peer, int calmPeers, long now) {
        return peer.stutter != null
                && peer.stutter.isStuttering(peer.silence(now), now)
                && (loads.extraPatience() == 0 || loads.lagsAlone(peer.node))
                && (since.containsKey(peer.node) || peer.stutter.hasAdmitted() || areOthersCalm(peer, calmPeers, now));
    }

    /** A shuffle that fills the network makes every node look throttled now and then, and redoing work would add to it. */
    private boolean areOthersCalm(PeerState suspect, int calmPeers, long now) {
        int own = watched.contains(suspect) ? 1 : 0;
        return 4 * (calmPeers - (isCalm(suspect, now) ? own : 0)) > 3 * (watched.size() - own);
    }

    private int countCalm(long now) {
        watched.removeIf(peer -> !peer.isWatched(now));
        return (int) watched.stream().filter(peer -> isCalm(peer, now)).count();
    }

    private static boolean isCalm(PeerState peer, long now) {
        return peer.stutter != null && peer.stutter.isCalm(peer.silence(now));
    }

    private static void remember(SequencedSet<PeerState> latest, PeerState peer) {
        latest.addLast(peer);
        if (latest.size() > MAX_NODES) {
            latest.removeFirst();
        }
    }
}
