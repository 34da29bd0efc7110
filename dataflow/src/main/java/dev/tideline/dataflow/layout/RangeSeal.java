package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.group.Grouping;
import dev.tideline.plan.certificate.Release;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Lets a group go once its key lies outside the bounds of every segment not yet merged. */
final class RangeSeal {
    private record Range(long low, long high) {
        static final Range ANY = new Range(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    private final int key;
    private final Grouping grouping;
    private final List<Range> rangeOfUnit = new ArrayList<>();
    private final Map<Range, Integer> unmerged =
            new TreeMap<>(Comparator.comparingLong(Range::low).thenComparingLong(Range::high));

    RangeSeal(Release.ByRange release, List<Segment> segmentOfUnit, Grouping grouping) {
        this.key = release.key();
        this.grouping = grouping;
        Evaluator mapping = Evaluator.of(release.mapping());
        for (Segment segment : segmentOfUnit) {
            Range range = keyRange(segment.statistics().get(release.ordinal()), mapping);
            rangeOfUnit.add(range);
            unmerged.merge(range, 1, Integer::sum);
        }
    }

    void merged(int[] units) {
        int rangesBefore = unmerged.size();
        for (int unit : units) {
            unmerged.computeIfPresent(rangeOfUnit.get(unit), (_, count) -> count == 1 ? null : count - 1);
        }
        if (unmerged.size() < rangesBefore) {
            TreeMap<Long, Long> open = highestReachFromEachLow();
            grouping.release(key, value -> {
                Map.Entry<Long, Long> below = open.floorEntry(value);
                return below == null || below.getValue() < value;
            });
        }
    }

    private TreeMap<Long, Long> highestReachFromEachLow() {
        TreeMap<Long, Long> open = new TreeMap<>();
        long reach = Long.MIN_VALUE;
        for (Range range : unmerged.keySet()) {
            reach = Math.max(reach, range.high());
            open.put(range.low(), reach);
        }
        return open;
    }

    private static Range keyRange(ColumnStatistics statistics, Evaluator mapping) {
        if (!statistics.hasValues()) {
            // Only the NULL key can come from here, and that group always waits for the end.
            return new Range(Long.MAX_VALUE, Long.MAX_VALUE);
        }
        if (!statistics.hasBounds()) {
            return Range.ANY;
        }
        long[] bounds = {(Long) statistics.minimum(), (Long) statistics.maximum()};
        try {
            LongVector keys = (LongVector) mapping.evaluate(new Batch(2, List.of(new LongVector(bounds, null, 2))));
            return keys.isNull(0) || keys.isNull(1) ? Range.ANY : new Range(keys.values()[0], keys.values()[1]);
        } catch (SqlException _) {
            // The row that holds this bound may never pass the filter, so the error is not the query's.
            return Range.ANY;
        }
    }
}
