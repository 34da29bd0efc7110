package dev.tideline.dataflow.health;

import java.util.HashMap;
import java.util.Map;

/**
 * How large a share of a scan each node should get, where the usual one gets 1. Machines differ, and so do the loads on
 * them. Learning that from one job for the next costs no message, as evening it out within each job would. Lives on the
 * control thread.
 */
public final class Speeds {
    /** One job says little, and every relay of a cell corrects the same fault. */
    private static final double GAIN = 0.1;

    /** What is kept of a speed's distance from 1, for each job. */
    private static final double KEPT = 0.97;

    private static final double LEAST = 0.4;
    private static final double MOST = 1.5;
    private static final int LEAST_PEERS = 4;

    private final Map<Integer, Double> byNode = new HashMap<>();

    Speeds() {}

    public double of(int node) {
        return byNode.getOrDefault(node, 1.0);
    }

    /** Takes how long each node was at a share that suited its speed. */
    public void note(Map<Integer, Long> nanosByNode) {
        if (nanosByNode.size() < LEAST_PEERS) {
            return;
        }
        long[] all =
                nanosByNode.values().stream().mapToLong(nanos -> nanos).sorted().toArray();
        double usual = (double) Math.max(1, all[all.length / 2]);
        nanosByNode.forEach((node, nanos) -> {
            double lead = Math.clamp(usual / Math.max(1, nanos), 0.5, 2);
            byNode.put(node, Math.clamp(StrictMath.pow(of(node), KEPT) * StrictMath.pow(lead, GAIN), LEAST, MOST));
        });
    }
}
