package dev.tideline.plan.estimate;

import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.table.ZoneMaps;
import dev.tideline.plan.Comparison;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** One condition on a table's columns, made ready to be tried against a million segments' statistics. */
public final class ZoneMapFilter {
    private final Expression condition;
    private final BitSet used;

    /** Null unless the condition only bounds a column by a constant, which most do. */
    private final Comparison simple;

    private final Range constant;

    public ZoneMapFilter(Expression condition) {
        this.condition = condition;
        this.used = Expressions.columnsUsed(condition);
        this.simple = Comparison.of(condition)
                .filter(found -> found.subject() instanceof Reference && found.function() != Function.NOT_EQUAL)
                .orElse(null);
        this.constant = simple == null ? null : Range.exactly(simple.constant());
    }

    /** What may pass all the filters, of the pages that are not fresh. */
    static List<Slice> siftDealt(TableSnapshot table, List<ZoneMapFilter> filters) {
        if (!table.hasSmallPages()) {
            return sift(likelyPages(table, filters), filters);
        }
        // Hundreds of pages with a few segments each lie all over the heap, and a visit to each would take
        // milliseconds.
        int segments = table.segmentCount()
                - table.pages(Segment.FRESH).stream()
                        .mapToInt(SegmentPage::size)
                        .sum();
        BitSet struck = new BitSet();
        for (ZoneMapFilter filter : filters) {
            filter.tryEach(table::segmentStatistics, segments, struck);
        }
        List<Slice> slices = new ArrayList<>();
        int first = 0;
        for (SegmentPage page : table.pageList()) {
            BitSet chosen = struck.get(first, first + page.size());
            first += page.size();
            if (chosen.isEmpty()) {
                slices.add(Slice.whole(page));
            } else if (chosen.cardinality() < page.size()) {
                chosen.flip(0, page.size());
                slices.add(new Slice(page, chosen));
            }
        }
        return slices;
    }

    /** Leaves out the pages of which nothing is left. */
    static List<Slice> sift(Stream<SegmentPage> pages, List<ZoneMapFilter> filters) {
        return pages.map(page -> sift(page, filters))
                .filter(slice -> slice.size() > 0)
                .toList();
    }

    /** Leaves out the pages that the table's marks rule out. The others must still be sifted. */
    private static Stream<SegmentPage> likelyPages(TableSnapshot table, List<ZoneMapFilter> filters) {
        List<SegmentPage> pages = table.pageList();
        BitSet chosen = new BitSet(pages.size());
        chosen.set(0, pages.size());
        for (ZoneMapFilter filter : filters) {
            if (filter.simple != null && !pages.isEmpty()) {
                filter.settle(table.pageMarks(filter.used.nextSetBit(0)), chosen);
            }
        }
        return chosen.stream().mapToObj(pages::get);
    }

    /** A page is unpacked only if its summaries and marks leave the matter open, and then only the columns in question. */
    private static Slice sift(SegmentPage page, List<ZoneMapFilter> sieves) {
        for (ZoneMapFilter sieve : sieves) {
            if (!sieve.passes(page::statistics)) {
                return new Slice(page, new BitSet(0));
            }
        }
        BitSet chosen = null;
        for (ZoneMapFilter sieve : sieves) {
            if (page.size() > 1 && !sieve.passes(page::overlap)) {
                if (chosen == null) {
                    chosen = new BitSet(page.size());
                    chosen.set(0, page.size());
                }
                sieve.strikeOff(page, chosen);
            }
        }
        return new Slice(page, chosen);
    }

    public boolean passes(IntFunction<ColumnStatistics> columns) {
        return simple != null
                ? passes(columns.apply(used.nextSetBit(0)))
                : !Ranges.rulesOut(condition, ordinal -> Range.of(columns.apply(ordinal)));
    }

    private boolean passes(ColumnStatistics column) {
        Range range = Range.of(column);
        boolean orEqual = simple.function() != Function.LESS && simple.function() != Function.GREATER;
        return (!simple.boundsAbove() || range.mayBeBelow(constant, orEqual))
                && (!simple.boundsBelow() || constant.mayBeBelow(range, orEqual));
    }

    /** Strikes off what the marks rule out, and says whether they left no doubt about the rest. */
    private boolean settle(ZoneMaps marks, BitSet chosen) {
        boolean below = !simple.boundsBelow() || marks.strikeOff(simple.constant(), true, chosen);
        boolean above = !simple.boundsAbove() || marks.strikeOff(simple.constant(), false, chosen);
        return below && above;
    }

    private void strikeOff(SegmentPage page, BitSet chosen) {
        if (simple != null && settle(page.marks(used.nextSetBit(0)), chosen)) {
            return;
        }
        BitSet struck = new BitSet();
        tryEach(page::keptColumn, page.size(), struck);
        chosen.andNot(struck);
    }

    /** Adds the segments that fail to those that have been struck off already. */
    private void tryEach(IntFunction<ColumnStatistics[]> statistics, int segments, BitSet struck) {
        if (struck.nextClearBit(0) >= segments) {
            return;
        }
        ColumnStatistics[][] columns = new ColumnStatistics[used.length()][];
        for (int ordinal = used.nextSetBit(0); ordinal >= 0; ordinal = used.nextSetBit(ordinal + 1)) {
            columns[ordinal] = statistics.apply(ordinal);
        }
        for (int index = struck.nextClearBit(0); index < segments; index = struck.nextClearBit(index + 1)) {
            int segment = index;
            if (!(simple != null
                    ? passes(columns[columns.length - 1][index])
                    : passes(ordinal -> columns[ordinal][segment]))) {
                struck.set(index);
            }
        }
    }
}
