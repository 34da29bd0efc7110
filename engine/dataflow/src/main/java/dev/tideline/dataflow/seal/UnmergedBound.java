package dev.tideline.dataflow.seal;

import dev.tideline.columns.Values;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.certificate.Release;
import java.util.List;
import java.util.TreeMap;

/** The least, or the greatest, value of a column that any unmerged split could still bring. */
final class UnmergedBound {
    private final int ordinal;
    private final boolean greatest;
    private final List<Segment> segmentOfSplit;
    private final TreeMap<Object, Integer> unmerged = new TreeMap<>(Values::compare);

    /** How many unmerged splits have values, but no bound on them. */
    private int unbounded;

    UnmergedBound(int ordinal, boolean greatest, List<Segment> segmentOfSplit) {
        this.ordinal = ordinal;
        this.greatest = greatest;
        this.segmentOfSplit = segmentOfSplit;
        segmentOfSplit.forEach(segment -> count(segment, 1));
    }

    void merged(int[] splits) {
        for (int split : splits) {
            count(segmentOfSplit.get(split), -1);
        }
    }

    /** That nothing to come can beat the value, nor equal it unless ties are allowed. A NULL to come beats nothing. */
    Expression unbeaten(Expression value, boolean tiesAllowed) {
        if (unbounded > 0) {
            return Expression.FALSE;
        }
        if (unmerged.isEmpty()) {
            return tiesAllowed ? Expression.TRUE : Expressions.test(Function.IS_NOT_NULL, value);
        }
        Function precedes = tiesAllowed ? Function.LESS_OR_EQUAL : Function.LESS;
        return greatest
                ? Expressions.test(precedes, new Literal(unmerged.lastKey(), value.type()), value)
                : Expressions.test(precedes, value, new Literal(unmerged.firstKey(), value.type()));
    }

    private void count(Segment segment, int change) {
        if (ordinal == Release.ByBounds.TRUTH) {
            countBound(greatest ? 1L : 0L, change);
            return;
        }
        ColumnStatistics statistics = segment.statistics().get(ordinal);
        if (statistics.hasBounds()) {
            countBound(greatest ? statistics.maximum() : statistics.minimum(), change);
        } else if (statistics.hasValues()) {
            unbounded += change;
        }
    }

    private void countBound(Object bound, int change) {
        unmerged.merge(bound, change, (had, more) -> had + more == 0 ? null : had + more);
    }
}
