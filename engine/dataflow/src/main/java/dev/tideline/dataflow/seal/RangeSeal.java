package dev.tideline.dataflow.seal;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.certificate.Release;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Settles a key once it lies outside the bounds of every unmerged segment, and NULL once none of them has one. */
final class RangeSeal implements Seal {
    /** The keys that a segment may hold. In a gap the ends are left out, and a missing end is no limit. */
    private record Range(Object low, Object high) {}

    /** What a segment may hold. Without a range it may hold any key, or else only NULL. */
    private record Reach(Optional<Range> range, boolean anyKey, boolean nullKey) {}

    private final Expression key;
    private final List<Reach> reachOfSplit = new ArrayList<>();

    /** How many splits of each range are unmerged. Ranges that have none left stay, since gaps open only there. */
    private final Map<Range, Integer> unmerged = new TreeMap<>(
            Comparator.comparing(Range::low, Values::compare).thenComparing(Range::high, Values::compare));

    private final boolean allBounded;
    private int withAnyKey;
    private int withNullKey;
    private Expression settled = Expression.FALSE;

    /** @param releases how the key is computed from each of the scans */
    RangeSeal(Expression key, List<Release.ByRange> releases, List<ScannedSplits> scans) {
        this.key = key;
        for (int index = 0; index < scans.size(); index++) {
            ScannedSplits scanned = scans.get(index);
            int ordinal = releases.get(index).ordinal();
            Type stored = scanned.scan().table().columns().get(ordinal).type();
            Evaluator mapping = Evaluator.of(releases.get(index).mapping());
            for (Segment segment : scanned.segmentOfEachSplit()) {
                reachOfSplit.add(reach(segment.statistics().get(ordinal), stored, mapping));
                count(reachOfSplit.getLast(), 1);
            }
        }
        this.allBounded = withAnyKey == 0;
    }

    @Override
    public Optional<Expression> after(int[] splits) {
        boolean anyLast = false;
        for (int split : splits) {
            anyLast |= count(reachOfSplit.get(split), -1);
        }
        if (!anyLast || withAnyKey > 0) {
            return Optional.empty();
        }
        Expression before = settled;
        Expression inGap = inOneOf(gaps());
        settled =
                withNullKey > 0 ? inGap : Expressions.test(Function.OR, Expressions.test(Function.IS_NULL, key), inGap);
        return settled.equals(before) ? Optional.empty() : Optional.of(settled);
    }

    /** That the key comes before every key, other than NULL, that an unmerged segment may hold. Such keys are settled. */
    Expression precedesUnmerged(boolean descending) {
        if (withAnyKey > 0) {
            return Expression.FALSE;
        }
        Stream<Range> open = unmerged.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(Map.Entry::getKey);
        Optional<Object> bound = descending
                ? open.map(Range::high).max(Values::compare)
                : open.map(Range::low).findFirst();
        return bound.<Expression>map(first -> Expressions.test(
                        descending ? Function.GREATER : Function.LESS, key, new Literal(first, key.type())))
                .orElseGet(() -> Expressions.test(Function.IS_NOT_NULL, key));
    }

    /** Returns whether the split was the last that could hold some key. */
    private boolean count(Reach reach, int change) {
        boolean lastOfRange =
                reach.range().isPresent() && unmerged.merge(reach.range().get(), change, Integer::sum) == 0;
        boolean lastWithAny = reach.anyKey() && (withAnyKey += change) == 0;
        boolean lastWithNull = reach.nullKey() && (withNullKey += change) == 0;
        return lastOfRange || lastWithAny || lastWithNull;
    }

    /** The stretches, in order, that no unmerged range touches. */
    private List<Range> gaps() {
        List<Range> gaps = new ArrayList<>();
        Object covered = null;
        Object seen = null;
        for (Map.Entry<Range, Integer> entry : unmerged.entrySet()) {
            Range range = entry.getKey();
            if (entry.getValue() == 0) {
                seen = greater(seen, range.high());
                continue;
            }
            // Between two segments there is often a gap that no segment ever touched, and so no key lies in.
            if (isAbove(range.low(), covered) && (!allBounded || isAbove(seen, covered))) {
                gaps.add(new Range(covered, range.low()));
            }
            covered = greater(covered, range.high());
        }
        gaps.add(new Range(covered, null));
        return gaps;
    }

    /** A binary search, written as an expression so that reducers can be sent it. */
    private Expression inOneOf(List<Range> gaps) {
        if (gaps.size() > 1) {
            int middle = gaps.size() / 2;
            Expression beyond = Expressions.test(
                    Function.GREATER, key, new Literal(gaps.get(middle).low(), key.type()));
            return Expressions.test(
                    Function.CASE,
                    beyond,
                    inOneOf(gaps.subList(middle, gaps.size())),
                    inOneOf(gaps.subList(0, middle)));
        }
        Range gap = gaps.getFirst();
        Expression above = gap.low() == null
                ? Expressions.test(Function.IS_NOT_NULL, key)
                : Expressions.test(Function.GREATER, key, new Literal(gap.low(), key.type()));
        return gap.high() == null
                ? above
                : Expressions.test(
                        Function.AND, above, Expressions.test(Function.LESS, key, new Literal(gap.high(), key.type())));
    }

    /** Here null is below every value. */
    private static boolean isAbove(Object value, Object other) {
        return value != null && (other == null || Values.compare(value, other) > 0);
    }

    private static Object greater(Object value, Object other) {
        return isAbove(value, other) ? value : other;
    }

    private static Reach reach(ColumnStatistics statistics, Type stored, Evaluator mapping) {
        Reach unknown = new Reach(Optional.empty(), true, true);
        if (!statistics.hasBounds()) {
            return statistics.hasValues() ? unknown : new Reach(Optional.empty(), false, true);
        }
        try {
            Vector ends = Vector.of(stored, List.of(statistics.minimum(), statistics.maximum()));
            Vector keys = mapping.evaluate(new Batch(2, List.of(ends)));
            return keys.isNull(0) || keys.isNull(1)
                    ? unknown
                    : new Reach(Optional.of(new Range(keys.get(0), keys.get(1))), false, statistics.nulls() > 0);
        } catch (SqlException _) {
            // The row that holds this bound may never pass the filter, so the error is not the query's.
            return unknown;
        }
    }
}
