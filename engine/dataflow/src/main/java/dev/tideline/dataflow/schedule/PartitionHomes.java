package dev.tideline.dataflow.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Chooses the replica that is to read each partition. With a few partitions for each node, giving each to its least busy
 * replica leaves some nodes with one too many. So a partition may push earlier ones on to their other replicas, along a
 * path that ends at a less busy node, as in bipartite matching.
 */
final class PartitionHomes {
    private static final int MOST_TRIED = 4;

    private record Partition(int number, long weight, List<Integer> replicas) {}

    /** @param before how the node that this partition must leave was reached; null for the new partition itself */
    private record Move(Partition partition, int to, Move before) {}

    private final Map<Integer, List<Partition>> byNode = new HashMap<>();
    private final Map<Integer, Long> loads = new HashMap<>();
    private final Map<Integer, Integer> homes = new HashMap<>();

    /** @param replicas those that may have it, of which there is at least one */
    void add(int number, long weight, List<Integer> replicas) {
        List<Move> reached = new ArrayList<>();
        Set<Integer> seen = new HashSet<>();
        BiConsumer<Partition, Move> reach = (partition, before) -> partition.replicas.stream()
                .filter(seen::add)
                .forEach(node -> reached.add(new Move(partition, node, before)));
        reach.accept(new Partition(number, weight, replicas), null);
        Move best = reached.getFirst();
        for (int next = 0; next < reached.size(); next++) {
            Move move = reached.get(next);
            // Partitions differ a little, so a path must gain clearly.
            if (load(move.to) + (move.before == null ? 0 : weight / 2) < load(best.to)) {
                best = move;
            }
            // The last are the smallest, and most like the new one.
            List<Partition> others = byNode.getOrDefault(move.to, List.of());
            others.reversed().stream().limit(MOST_TRIED).forEach(other -> reach.accept(other, move));
        }
        for (Move move = best; move != null; move = move.before) {
            make(move);
        }
    }

    /** Null for a partition that was not added. */
    Integer of(int partition) {
        return homes.get(partition);
    }

    private void make(Move move) {
        Integer from = homes.put(move.partition.number, move.to);
        if (from != null) {
            byNode.get(from).remove(move.partition);
            loads.merge(from, -move.partition.weight, Long::sum);
        }
        byNode.computeIfAbsent(move.to, _ -> new ArrayList<>()).add(move.partition);
        loads.merge(move.to, move.partition.weight, Long::sum);
    }

    private long load(int node) {
        return loads.getOrDefault(node, 0L);
    }
}
