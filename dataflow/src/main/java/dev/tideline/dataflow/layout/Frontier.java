package dev.tideline.dataflow.layout;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.plan.certificate.Release;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The least, or the greatest, value of a column that any unmerged unit could still bring. */
final class Frontier {
    private final boolean greatest;
    /** Null for a unit in which the column is all NULL. */
    private final List<Long> boundOfUnit = new ArrayList<>();

    private final TreeMap<Long, Integer> unmerged = new TreeMap<>();

    Frontier(int ordinal, boolean greatest, List<Segment> segmentOfUnit) {
        this.greatest = greatest;
        for (Segment segment : segmentOfUnit) {
            Long bound = ordinal == Release.ByBounds.TRUTH
                    ? Long.valueOf(greatest ? 1 : 0)
                    : bound(segment.statistics().get(ordinal));
            boundOfUnit.add(bound);
            if (bound != null) {
                unmerged.merge(bound, 1, Integer::sum);
            }
        }
    }

    /** Returns whether the frontier moved. */
    boolean merged(int[] units) {
        OptionalLong before = bound();
        for (int unit : units) {
            if (boundOfUnit.get(unit) != null) {
                unmerged.computeIfPresent(boundOfUnit.get(unit), (_, count) -> count == 1 ? null : count - 1);
            }
        }
        return !bound().equals(before);
    }

    /** For each row: whether it has a value that nothing to come can beat, nor equal unless ties are allowed. */
    IntPredicate unbeaten(LongVector values, boolean tiesAllowed) {
        OptionalLong bound = bound();
        int least = tiesAllowed ? 0 : 1;
        return row -> !values.isNull(row)
                && (bound.isEmpty()
                        || (greatest ? 1 : -1) * Long.compare(values.values()[row], bound.getAsLong()) >= least);
    }

    private OptionalLong bound() {
        return unmerged.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(greatest ? unmerged.lastKey() : unmerged.firstKey());
    }

    private Long bound(ColumnStatistics statistics) {
        if (!statistics.hasValues()) {
            return null;
        }
        if (!statistics.hasBounds()) {
            return greatest ? Long.MAX_VALUE : Long.MIN_VALUE;
        }
        return (Long) (greatest ? statistics.maximum() : statistics.minimum());
    }
}
