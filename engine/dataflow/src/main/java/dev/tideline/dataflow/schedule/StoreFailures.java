package dev.tideline.dataflow.schedule;

import java.util.BitSet;
import java.util.List;

/**
 * The nodes that have failed to store a split's rows since any last succeeded. One may only be cut off from its peers.
 * If several fail for as long as the deadline, and none succeeds, the cluster has no three nodes to store on.
 */
final class StoreFailures {

    private static final int ENOUGH_NODES = 3;

    private final BitSet nodes = new BitSet();
    private long since;

    void failed(int node, long now) {
        since = nodes.isEmpty() ? now : since;
        nodes.set(node);
    }

    void succeeded() {
        nodes.clear();
    }

    boolean hasFailed(int node) {
        return nodes.get(node);
    }

    /** @param replicas the live nodes that could do a split which has just failed */
    boolean isHopeless(List<Integer> replicas, long deadline, long now) {
        return now - since > deadline
                && (nodes.cardinality() >= ENOUGH_NODES || replicas.stream().allMatch(nodes::get));
    }
}
