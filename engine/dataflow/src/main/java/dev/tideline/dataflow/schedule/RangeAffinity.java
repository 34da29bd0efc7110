package dev.tideline.dataflow.schedule;

import dev.tideline.columns.KeyRange;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.physical.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * What a scheduler must know when its splits are key ranges. A node reads a whole partition to get at any of its
 * ranges, and keeps the rows for the others. So a partition's ranges should stay together, and a node should be told
 * which of them to expect. Only speed depends on this.
 */
final class RangeAffinity {
    /** Reading a partition for a few ranges costs about this part of doing them all. */
    private static final double PASS_COST = 0.25;

    /** A pass that also groups the rows is most of the work, and its node will not stop for another's help. */
    private static final double GROUPING_PASS_COST = 1;

    private final DrawnSplits splits;
    private final double passCost;

    RangeAffinity(Job job, DrawnSplits splits) {
        this.splits = splits;
        this.passCost = job.fragment().source().operation() instanceof Operation.Scan read && read.groupsFirst()
                ? GROUPING_PASS_COST
                : PASS_COST;
    }

    boolean applies() {
        return !splits.isEmpty()
                && splits.getFirst().work() instanceof SplitData.Scan scan
                && scan.keys().isPresent();
    }

    /** For each split, the ranks of the nodes for its first attempt. All the ranges of a partition get one node. */
    IntFunction<IntUnaryOperator> firstRanks(IntUnaryOperator rank) {
        if (!applies()) {
            return _ -> rank;
        }
        PartitionHomes homes = new PartitionHomes();
        for (int from = 0, to; from < splits.size(); from = to) {
            long weight = 0;
            for (to = from; to < splits.size() && areKin(from, to); to++) {
                weight += splits.weight(to);
            }
            List<Integer> good = splits.get(from).replicas().stream()
                    .filter(node -> rank.applyAsInt(node) == Rank.GOOD)
                    .toList();
            if (!good.isEmpty()) {
                homes.add(scan(from).partition(), weight, good);
            }
        }
        return split -> homes.of(scan(split).partition()) instanceof Integer home
                ? node -> node == home ? Rank.GOOD : Rank.UNUSABLE
                : rank;
    }

    /** Whether another node would gain anything by taking this split, and others, from one with so much left to do. */
    boolean isWorthMoving(int split, long remainingWeight) {
        return !applies() || remainingWeight > passWeight(split);
    }

    /** Whether both are ranges of one partition. The other may be null. */
    boolean areKin(int split, Integer other) {
        return other != null
                && applies()
                && scan(split).partition() == scan(other).partition();
    }

    /** What one more node must spend before it can do this range, as a weight. */
    long passWeight(int split) {
        return (long) (passCost * scan(split).untiledRows());
    }

    /** What the portion's passes weigh, for a node that has made those of the splits that it was given before. */
    long newPassWeight(List<Integer> portion, BitSet given) {
        if (!applies()) {
            return 0;
        }
        Set<Integer> read = new HashSet<>();
        given.stream().forEach(split -> read.add(scan(split).partition()));
        return portion.stream()
                .filter(split -> read.add(scan(split).partition()))
                .mapToLong(this::passWeight)
                .sum();
    }

    /**
     * The portion's work, with the ranges that its node can expect.
     *
     * @param later the splits that are likely to follow
     * @param hurried its first split is read by itself, so that its rows leave without waiting for the others' to be piled
     */
    List<SplitData> work(List<Integer> portion, Collection<Integer> later, boolean hurried) {
        if (!applies()) {
            return portion.stream().map(split -> splits.get(split).work()).toList();
        }
        int alone = hurried ? 1 : 0;
        Map<Integer, KeyRange> expected = new HashMap<>();
        Stream.concat(portion.stream().skip(alone), later.stream())
                .map(this::scan)
                .forEach(scan -> expected.merge(scan.partition(), scan.range(), KeyRange::span));
        List<SplitData> work = new ArrayList<>();
        for (int split : portion) {
            SplitData.Scan scan = scan(split);
            work.add(
                    work.size() < alone
                            ? scan
                            : scan.with(new SplitData.Keys(scan.range(), expected.get(scan.partition()))));
        }
        return work;
    }

    private SplitData.Scan scan(int split) {
        return (SplitData.Scan) splits.get(split).work();
    }
}
