package dev.tideline.plan.certify;

import dev.tideline.columns.Values;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** How a stored column's values are spread over the segments, judged from a sample of them. */
record SegmentSpread(TableSnapshot table, int ordinal) {
    private static final int PAGES_SAMPLED = 64;

    /** A segment that is this many times smaller than the largest says nothing about how the table is ordered. */
    private static final int NEGLIGIBLE = 64;

    /** Following ranges costs a little, and gains nothing if every segment spans nearly all the values. */
    private static final double WIDEST_USEFUL_SHARE = 0.9;

    ColumnStatistics whole() {
        return table.statistics(ordinal);
    }

    /** Whether some segment's values all come before another's. A few single-row inserts would make that so by chance. */
    boolean isClustered() {
        if (!whole().hasBounds() || table.overlap(ordinal).hasBounds()) {
            return false;
        }
        List<ColumnStatistics> sample = table.pageList().stream()
                .limit(PAGES_SAMPLED)
                .flatMap(page -> Arrays.stream(page.column(ordinal)))
                .filter(ColumnStatistics::hasBounds)
                .toList();
        long largest = sample.stream().mapToLong(ColumnStatistics::rows).max().orElse(0);
        List<ColumnStatistics> telling = sample.stream()
                .filter(segment -> segment.rows() * NEGLIGIBLE > largest)
                .toList();
        return telling.stream()
                .map(ColumnStatistics::maximum)
                .min(Values::compare)
                .filter(earliestEnd ->
                        telling.stream().anyMatch(segment -> Values.compare(segment.minimum(), earliestEnd) > 0))
                .isPresent();
    }

    /** Whether some segment spans clearly fewer values than the table. */
    boolean boundsDiffer() {
        if (whole().minimum() instanceof String) {
            // Text has no width to measure, so some segment must come wholly before another.
            return isClustered();
        }
        double widest = span(whole()) * WIDEST_USEFUL_SHARE;
        if (span(table.overlap(ordinal)) >= widest) {
            return false;
        }
        // One inserted row is a segment that is narrow in every column.
        long leastRows = table.rows() / Math.max(1, table.segmentCount()) / NEGLIGIBLE;
        return table.pageList().stream()
                .filter(page -> !(span(page.overlap(ordinal)) >= widest))
                .limit(PAGES_SAMPLED)
                .flatMap(page -> Arrays.stream(page.column(ordinal)))
                .anyMatch(own -> own.rows() > leastRows && span(own) < widest);
    }

    /** True if one partition's keys all come before another's, and some partition has no NULL key. */
    boolean noKeyNeedsEveryPartition(Expression key) {
        if (!whole().hasBounds()) {
            return false;
        }
        List<ColumnStatistics> partitions = IntStream.range(0, table.table().partitions())
                .mapToObj(partition -> table.statistics(partition, ordinal))
                .filter(partition -> partition.rows() > 0)
                .toList();
        List<ColumnStatistics> bounded =
                partitions.stream().filter(ColumnStatistics::hasBounds).toList();
        if (bounded.isEmpty()) {
            return false;
        }
        Object latestStart = bounded.stream()
                .map(ColumnStatistics::minimum)
                .max(Values::compare)
                .orElseThrow();
        Object earliestEnd = bounded.stream()
                .map(ColumnStatistics::maximum)
                .min(Values::compare)
                .orElseThrow();
        return partitions.stream().anyMatch(partition -> partition.nulls() == 0)
                && !Ranges.of(key, _ -> Range.exactly(latestStart))
                        .mayBeBelow(Ranges.of(key, _ -> Range.exactly(earliestEnd)), true);
    }

    private static double span(ColumnStatistics statistics) {
        return statistics.minimum() instanceof Number least && statistics.maximum() instanceof Number greatest
                ? greatest.doubleValue() - least.doubleValue()
                : Double.NaN;
    }
}
