package dev.tideline.dataflow.health;

import dev.tideline.dataflow.host.Tempo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How large a share of a scan each node should get, where the usual one gets 1. Machines differ, and so do the loads on
 * them. Learning that from one job for the next costs no message, as evening it out within each job would. Lives on the
 * control thread.
 */
public final class Speeds {
    /** One job says little about an idle node. In a crowd it shows the length of the node's line, which needs a quick answer. */
    private static final double GAIN = 0.1;

    private static final double GAIN_IN_A_CROWD = 0.3;

    /** Speeds drift back to 1, this many times more slowly than they are learnt. */
    private static final double GAIN_PER_DRIFT = 3;

    private static final double LAGGING = 0.65;
    private static final double LEAST = 0.15;
    private static final double MOST = 1.5;
    private static final int LEAST_PEERS = 4;

    private final Map<Integer, Double> byNode = new HashMap<>();

    Speeds() {}

    public double of(int node) {
        return byNode.getOrDefault(node, 1.0);
    }

    public List<Integer> laggards() {
        return byNode.keySet().stream().filter(node -> of(node) < LAGGING).toList();
    }

    /** Takes how long each node was at a share that suited its speed. */
    public void note(Map<Integer, Long> nanosByNode, Tempo tempo) {
        if (nanosByNode.size() < LEAST_PEERS) {
            return;
        }
        long[] all =
                nanosByNode.values().stream().mapToLong(nanos -> nanos).sorted().toArray();
        double usual = (double) Math.max(1, all[all.length / 2]);
        double gain = tempo == Tempo.CROWDED ? GAIN_IN_A_CROWD : GAIN;
        nanosByNode.forEach((node, nanos) -> {
            double lead = Math.clamp(usual / Math.max(1, nanos), 0.5, 2);
            byNode.put(
                    node,
                    Math.clamp(
                            StrictMath.pow(of(node), 1 - gain / GAIN_PER_DRIFT) * StrictMath.pow(lead, gain),
                            LEAST,
                            MOST));
        });
    }
}
