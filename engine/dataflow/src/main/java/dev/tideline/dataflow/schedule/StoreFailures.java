package dev.tideline.dataflow.schedule;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The nodes that have failed to store a split's rows since any last succeeded. One may only be cut off from its peers.
 * If several still fail a deadline after they first did, and none succeeds, the cluster has no three nodes to store on.
 *
 * <p>Each has to fail again, because a long time without a success may have been spent waiting for input.
 */
final class StoreFailures {
    private static final int ENOUGH_NODES = 3;

    private final long deadline;
    private final Map<Integer, Long> firstFailedAt = new HashMap<>();
    private final BitSet pastDeadline = new BitSet();

    StoreFailures(long deadline) {
        this.deadline = deadline;
    }

    void failed(int node, long now) {
        firstFailedAt.putIfAbsent(node, now);
        pastDeadline.set(node, now - firstFailedAt.get(node) > deadline);
    }

    void succeeded() {
        firstFailedAt.clear();
        pastDeadline.clear();
    }

    boolean hasFailed(int node) {
        return firstFailedAt.containsKey(node);
    }

    /** @param replicas the live nodes that could do a split which has just failed */
    boolean isHopeless(List<Integer> replicas) {
        return pastDeadline.cardinality() >= ENOUGH_NODES
                || !replicas.isEmpty() && replicas.stream().allMatch(pastDeadline::get);
    }
}
