package dev.tideline.dataflow.schedule;

import dev.tideline.dataflow.health.PeerLoads;
import dev.tideline.dataflow.protocol.Counts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;

/** One round of retries and hedges. Each split goes to its least busy replica, so that each has little to redo. */
final class SecondAttempts {
    /** Far above any weight, so that how busy a node is only decides between equally willing ones. */
    private static final long RELUCTANCE = 1L << 50;

    private final NodeProgress justFailed;
    private final PeerLoads loads;
    private final Map<Integer, List<Integer>> portions = new TreeMap<>();
    private final Map<Integer, Long> addedWeights = new TreeMap<>();
    private int retries;
    private int hedges;

    /** @param justFailed a node to pass over if there is another, or null */
    SecondAttempts(NodeProgress justFailed, PeerLoads loads) {
        this.loads = loads;
        this.justFailed = justFailed;
    }

    /** Returns whether the split is now in good hands. Ties go to the first of the replicas, and if they are {@code inOrder} only rank breaks one. */
    boolean place(
            int split, long weight, List<NodeProgress> replicas, boolean inOrder, ToIntFunction<NodeProgress> rank) {
        NodeProgress best = null;
        long bestCost = Long.MAX_VALUE;
        boolean owed = false;
        for (NodeProgress replica : replicas) {
            if (replica.owed.get(split) && !replica.straggling) {
                return true;
            }
            owed |= replica.owed.get(split);
            int itsRank = rank.applyAsInt(replica);
            long cost = inOrder
                    ? itsRank
                    : RELUCTANCE * (2L * itsRank + (replica == justFailed ? 1 : 0))
                            + (loads.haveSpareTime() || loads.hasSpareTime(replica.node) ? 0 : RELUCTANCE / 2)
                            + replica.remainingWeight()
                            + addedWeights.getOrDefault(replica.node, 0L);
            if (itsRank != Rank.UNUSABLE && cost < bestCost) {
                best = replica;
                bestCost = cost;
            }
        }
        if (best == null) {
            return false;
        }
        portions.computeIfAbsent(best.node, _ -> new ArrayList<>()).add(split);
        addedWeights.merge(best.node, weight, Long::sum);
        hedges += owed ? 1 : 0;
        retries += owed ? 0 : 1;
        return true;
    }

    Counts counts() {
        return new Counts(0, retries, hedges, 0);
    }

    void forEachPortion(BiConsumer<Integer, List<Integer>> toNode) {
        portions.forEach(toNode);
    }
}
