package dev.tideline.dataflow.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Work, and the nodes that can do it. */
public record Split(SplitData work, List<Integer> replicas) {
    /**
     * Any node can reduce, so the gateway is every reducer's last resort. A relay is never one: if it were cut off,
     * it would go on trying by itself, and not say that it is stranded.
     */
    public Split asScheduledBy(int coordinator, QueryId query) {
        if (work instanceof SplitData.Scan || replicas.equals(List.of(coordinator))) {
            return this;
        }
        List<Integer> nodes = new ArrayList<>(replicas);
        if (coordinator != query.gateway()) {
            nodes.remove(Integer.valueOf(coordinator));
        } else if (!nodes.contains(coordinator)) {
            nodes.add(coordinator);
        }
        return new Split(work, nodes);
    }

    /** The same work with one more node to do it, unless it needs that node to have a copy. */
    public Split alsoOn(int node) {
        return work instanceof SplitData.Scan || replicas.contains(node)
                ? this
                : new Split(
                        work, Stream.concat(replicas.stream(), Stream.of(node)).toList());
    }
}
