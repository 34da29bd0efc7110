package dev.tideline.dataflow.schedule;

import dev.tideline.columns.KeyRange;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a scheduler must know when its splits are key ranges. A node reads a whole partition to get at any of its
 * ranges, and keeps the rows for the others. So a partition's ranges should stay together, and a node should be told
 * which of them to expect. Only speed depends on this.
 */
record RangeAffinity(List<Split> splits) {
    /** Reading a partition for a few ranges costs about this part of doing them all. */
    private static final double PASS_COST = 0.2;

    boolean applies() {
        return !splits.isEmpty()
                && splits.getFirst().work() instanceof SplitData.Scan scan
                && scan.keys().isPresent();
    }

    /** Whether both are ranges of one partition. The other may be null. */
    boolean areKin(int split, Integer other) {
        return other != null
                && applies()
                && scan(split).partition() == scan(other).partition();
    }

    /** What one more node must spend before it can do this range, as a weight. */
    long passWeight(int split) {
        return (long) (PASS_COST * scan(split).untiledRows());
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
