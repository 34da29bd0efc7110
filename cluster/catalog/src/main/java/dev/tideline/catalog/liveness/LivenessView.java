package dev.tideline.catalog.liveness;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** Who is up, what ails them and who leads, as gossip has it. Views merge in any order to the same result. */
record LivenessView(Map<Integer, Status> nodes, long term, int leader) {
    static final LivenessView EMPTY = new LivenessView(Map.of(), 0, -1);

    /**
     * @param epoch raised only by the node itself, to contradict what it hears of itself
     * @param incarnation differs each time that the node starts
     */
    record Status(long epoch, long incarnation, boolean up, Symptoms symptoms) {
        private static final Comparator<Status> NEWER = Comparator.comparingLong(Status::epoch)
                .thenComparing(status -> !status.up())
                .thenComparingLong(Status::incarnation);

        static Status newer(Status one, Status other) {
            return NEWER.compare(one, other) >= 0 ? one : other;
        }
    }

    boolean isUp(int node) {
        return nodes.get(node) instanceof Status status && status.up();
    }

    ClusterHealth health() {
        Map<Integer, Symptoms> up = new HashMap<>();
        nodes.forEach((node, status) -> {
            if (status.up()) {
                up.put(node, status.symptoms());
            }
        });
        return new ClusterHealth(up);
    }

    LivenessView with(int node, Status status) {
        return merge(new LivenessView(Map.of(node, status), 0, -1));
    }

    /** This very view, if the other has nothing new. */
    LivenessView merge(LivenessView other) {
        LivenessView later = other.term > term || (other.term == term && other.leader > leader) ? other : this;
        if (later == this && other.nodes.entrySet().stream().allMatch(node -> knows(node.getKey(), node.getValue()))) {
            return this;
        }
        Map<Integer, Status> merged = new HashMap<>(nodes);
        other.nodes.forEach((node, status) -> merged.merge(node, status, Status::newer));
        return new LivenessView(merged, later.term, later.leader);
    }

    private boolean knows(int node, Status status) {
        return nodes.get(node) instanceof Status own && Status.newer(own, status) == own;
    }

    /** Equal for equal views, and almost never for others. */
    long digest() {
        long sum = mix(mix(term) + leader);
        for (var node : nodes.entrySet()) {
            Status status = node.getValue();
            sum += mix(mix(mix(node.getKey() + status.incarnation()) + status.epoch()) + (status.up() ? 1 : 0));
        }
        return sum;
    }

    private static long mix(long value) {
        long product = (value + 1) * 0x9E3779B97F4A7C15L;
        return product ^ product >>> 29;
    }
}
