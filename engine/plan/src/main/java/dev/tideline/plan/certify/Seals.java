package dev.tideline.plan.certify;

import dev.tideline.columns.Values;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Monotonic;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds groupings and windows in which metadata shows that each key depends on only some of the snapshot. */
final class Seals {
    /** Tracking ranges costs a little, and gains nothing if every segment spans nearly all the keys. */
    private static final double WIDEST_USEFUL_SHARE = 0.9;

    /** A key as a never-decreasing function of one of a table's columns. */
    private record Source(Plan.Scan scan, int ordinal, Expression mapping) {}

    private Seals() {}

    static Optional<Verdict> byPartition(Plan.Grouped grouped) {
        return PartitionKeys.of(grouped)
                .filter(_ -> scanBeneath(grouped).table().partitions() > 1)
                .map(keys -> new Verdict(
                        new Release.ByPartition(keys),
                        Wait.SEALED,
                        "its keys hold the partition key, so one partition owns each group"));
    }

    static Optional<Verdict> byPartition(Plan.Window window) {
        return PartitionKeys.of(window)
                .filter(_ -> scanBeneath(window).table().partitions() > 1)
                .map(columns -> new Verdict(
                        new Release.ByPartition(columns.stream()
                                .map(window.partition()::indexOf)
                                .toList()),
                        Wait.SEALED,
                        "it is partitioned by the partition key, so one partition owns each window"));
    }

    private static Plan.Scan scanBeneath(Plan plan) {
        return plan instanceof Plan.Scan scan ? scan : scanBeneath(plan.inputs().getFirst());
    }

    /** Of the keys that segments' bounds tell apart, picks the one that waits least. */
    static Optional<Verdict> byRange(Plan.Unary step, List<Integer> keys, Snapshot snapshot) {
        Verdict best = null;
        String noun = step instanceof Plan.Window ? "window" : "group";
        List<Expression> columns = Expressions.references(step.input().columns());
        for (int key = 0; key < keys.size(); key++) {
            Optional<OverDistinct> nested =
                    step instanceof Plan.Grouped ? OverDistinct.of(step.input(), keys.get(key)) : Optional.empty();
            Source source = nested.isPresent()
                    ? trace(nested.get().distinct().input(), nested.get().storedKey())
                    : trace(step.input(), columns.get(keys.get(key)));
            TableSnapshot table = source == null
                    ? null
                    : Bounds.table(snapshot, source.scan()).orElse(null);
            if (table == null
                    || !boundsDiffer(table, source.ordinal())
                    || !mapsBounds(table, source)
                    || hasOneKey(table, source)) {
                continue;
            }
            Release release = new Release.ByRange(key, source.ordinal(), source.mapping());
            String name = table.table().columns().get(source.ordinal()).name();
            // Over a DISTINCT, groups that are too many for the gateway wait for the end, so no less can be promised.
            if (nested.isEmpty() && noKeyNeedsEveryPartition(table, source)) {
                return Optional.of(new Verdict(
                        release,
                        Wait.SEALED,
                        "a " + noun + " needs only the segments whose " + name + " range admits it"));
            }
            if (best == null) {
                best = new Verdict(
                        release,
                        Wait.BARRIER,
                        "every partition may add to a " + noun + ", though it leaves once their " + name
                                + " ranges are past it");
            }
        }
        return Optional.ofNullable(best);
    }

    /** For a grouping over unions and joins, the first key that the bounds of the scans beneath it tell apart. */
    static Optional<Verdict> byRanges(Plan.Grouped grouped, Snapshot snapshot) {
        List<Expression> columns = Expressions.references(grouped.input().columns());
        for (int key = 0; key < grouped.keys().size(); key++) {
            List<Source> sources =
                    traceAll(grouped.input(), columns.get(grouped.keys().get(key)));
            List<Release.ByRange> scans = new ArrayList<>();
            boolean useful = false;
            for (Source source : sources) {
                if (Bounds.table(snapshot, source.scan()).orElse(null) instanceof TableSnapshot table
                        && mapsBounds(table, source)) {
                    scans.add(new Release.ByRange(key, source.ordinal(), source.mapping()));
                    useful |= boundsDiffer(table, source.ordinal());
                }
            }
            if (useful && scans.size() == sources.size()) {
                String name = grouped.columns().get(key).name();
                return Optional.of(new Verdict(
                        new Release.ByRanges(scans),
                        Wait.BARRIER,
                        "every partition may add to a group, though it can leave once the scans are past its " + name));
            }
        }
        return Optional.empty();
    }

    /** Follows a key into every input of a union, and the left of a join. Returns nothing if some path is lost. */
    private static List<Source> traceAll(Plan plan, Expression key) {
        return switch (plan) {
            case Plan.Filter filter -> traceAll(filter.input(), key);
            case Plan.Project project -> traceAll(project.input(), Expressions.substitute(key, project.expressions()));
            case Plan.Union union -> {
                List<List<Source>> each = union.inputs().stream()
                        .map(input -> traceAll(input, key))
                        .toList();
                yield each.contains(List.of())
                        ? List.of()
                        : each.stream().flatMap(List::stream).toList();
            }
            case Plan.Join join
            when join.kind() != JoinKind.FULL
                    && Expressions.readsOnly(key, 0, Plans.width(join.left()))
                    && !recurses(join.right()) -> traceAll(join.left(), key);
            default -> Stream.ofNullable(trace(plan, key)).toList();
        };
    }

    static boolean recurses(Plan plan) {
        return plan instanceof Plan.Recursion
                || plan instanceof Plan.WorkTable
                || plan.inputs().stream().anyMatch(Seals::recurses);
    }

    /** Returns null unless only filters and projections lead down to a scan. */
    private static Source trace(Plan plan, Expression key) {
        return switch (plan) {
            case Plan.Filter filter -> trace(filter.input(), key);
            case Plan.Project project -> trace(project.input(), Expressions.substitute(key, project.expressions()));
            case Plan.Scan scan
            when Monotonic.subject(Monotonic.formattedTime(key).orElse(key)) instanceof Reference column ->
                new Source(scan, scan.ordinals().get(column.column()), Expressions.remap(key, _ -> 0));
            default -> null;
        };
    }

    /**
     * Whether the mapping turns segments' bounds into bounds of the key. It must not fail, even on the rows that a filter
     * would have dropped, and a time that it formats must have a year of four digits.
     */
    private static boolean mapsBounds(TableSnapshot table, Source source) {
        return !overTable(source.mapping(), table, source).mayFail()
                && Monotonic.formattedTime(source.mapping())
                        .map(time -> overTable(time, table, source))
                        .map(times -> isOrdinaryTime(times.low()) && isOrdinaryTime(times.high()))
                        .orElse(true);
    }

    /** Leaves centuries to spare, since the checker's own bounds are rougher. */
    private static boolean isOrdinaryTime(Object time) {
        if (!(time instanceof Long microseconds)) {
            return false;
        }
        int year =
                LocalDate.ofEpochDay(TimeUnit.MICROSECONDS.toDays(microseconds)).getYear();
        return year >= 1000 && year < 9000;
    }

    /** A seal by the year of a table that spans a month would settle nothing, and displace a rule that might. */
    private static boolean hasOneKey(TableSnapshot table, Source source) {
        Range keys = overTable(source.mapping(), table, source);
        return keys.low() != null && keys.low().equals(keys.high());
    }

    private static Range overTable(Expression function, TableSnapshot table, Source source) {
        return Ranges.of(function, _ -> Range.of(table.statistics(source.ordinal())));
    }

    private static boolean boundsDiffer(TableSnapshot table, int ordinal) {
        if (table.statistics(ordinal).minimum() instanceof String) {
            // Text has no width to measure, so some segment must come wholly before another.
            return StoredColumns.isClustered(table, ordinal);
        }
        double whole = span(table.statistics(ordinal));
        if (span(table.overlap(ordinal)) >= whole * WIDEST_USEFUL_SHARE) {
            return false;
        }
        // One inserted row is a segment that is narrow in every column, and must not displace a better rule.
        long leastRows = table.rows() / Math.max(1, table.segments().size()) / StoredColumns.NEGLIGIBLE;
        return table.pages()
                .filter(page -> !(span(page.overlap(ordinal)) >= whole * WIDEST_USEFUL_SHARE))
                .limit(StoredColumns.PAGES_SAMPLED)
                .flatMap(page -> Arrays.stream(page.column(ordinal)))
                .anyMatch(own -> own.rows() > leastRows && span(own) < whole * WIDEST_USEFUL_SHARE);
    }

    private static double span(ColumnStatistics statistics) {
        return statistics.minimum() instanceof Number least && statistics.maximum() instanceof Number greatest
                ? greatest.doubleValue() - least.doubleValue()
                : Double.NaN;
    }

    /** True if one partition's keys all come before another's, and some partition has no NULL key. */
    private static boolean noKeyNeedsEveryPartition(TableSnapshot table, Source source) {
        if (!table.statistics(source.ordinal()).hasBounds()) {
            return false;
        }
        List<ColumnStatistics> partitions = IntStream.range(0, table.table().partitions())
                .mapToObj(partition -> table.statistics(partition, source.ordinal()))
                .filter(partition -> partition.rows() > 0)
                .toList();
        List<ColumnStatistics> bounded =
                partitions.stream().filter(ColumnStatistics::hasBounds).toList();
        Object latestStart = bounded.stream()
                .map(ColumnStatistics::minimum)
                .max(Values::compare)
                .orElseThrow();
        Object earliestEnd = bounded.stream()
                .map(ColumnStatistics::maximum)
                .min(Values::compare)
                .orElseThrow();
        return partitions.stream().anyMatch(partition -> partition.nulls() == 0)
                && !keyAt(latestStart, source).mayBeBelow(keyAt(earliestEnd, source), true);
    }

    private static Range keyAt(Object value, Source source) {
        return Ranges.of(source.mapping(), _ -> Range.exactly(value));
    }
}
