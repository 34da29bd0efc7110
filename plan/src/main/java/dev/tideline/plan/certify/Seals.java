package dev.tideline.plan.certify;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Finds groupings in which metadata shows that each group depends on only some of the snapshot. */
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

    static Optional<Verdict> ofWindow(Plan.Window window) {
        return PartitionKeys.of(window.input())
                .filter(window.partition()::containsAll)
                .filter(_ -> isUngrouped(window.input())
                        && scanBeneath(window).table().partitions() > 1)
                .map(columns -> new Verdict(
                        new Release.ByPartition(columns.stream()
                                .map(window.partition()::indexOf)
                                .toList()),
                        Wait.SEALED,
                        "it is partitioned by the partition key, so one partition owns each window"));
    }

    private static boolean isUngrouped(Plan plan) {
        return !(plan instanceof Plan.Grouped) && plan.inputs().stream().allMatch(Seals::isUngrouped);
    }

    private static Plan.Scan scanBeneath(Plan plan) {
        return plan instanceof Plan.Scan scan ? scan : scanBeneath(plan.inputs().getFirst());
    }

    /** Of the keys that segments' bounds tell apart, picks the one that waits least. */
    static Optional<Verdict> byRange(Plan.Grouped grouped, Snapshot snapshot) {
        Verdict best = null;
        List<Expression> columns = Expressions.references(grouped.input().columns());
        for (int key = 0; key < grouped.keys().size(); key++) {
            Expression column = columns.get(grouped.keys().get(key));
            Source source = column.type().layout() == Type.Layout.LONG ? trace(grouped.input(), column) : null;
            TableSnapshot table = source == null
                    ? null
                    : Bounds.table(snapshot, source.scan()).orElse(null);
            if (table == null || !boundsDiffer(table, source.ordinal()) || mayFail(table, source)) {
                continue;
            }
            Release release = new Release.ByRange(key, source.ordinal(), source.mapping());
            String name = table.table().columns().get(source.ordinal()).name();
            if (noKeyNeedsEveryPartition(table, source)) {
                return Optional.of(new Verdict(
                        release, Wait.SEALED, "a group needs only the segments whose " + name + " range admits it"));
            }
            if (best == null) {
                best = new Verdict(
                        release,
                        Wait.BARRIER,
                        "every partition may add to a group, though it leaves once their " + name
                                + " ranges are past it");
            }
        }
        return Optional.ofNullable(best);
    }

    /** Returns null unless only filters and projections lead down to a scan. */
    private static Source trace(Plan plan, Expression key) {
        return switch (plan) {
            case Plan.Filter filter -> trace(filter.input(), key);
            case Plan.Project project -> trace(project.input(), Expressions.substitute(key, project.expressions()));
            case Plan.Scan scan
            when risingIn(key) instanceof Reference column && column.type().layout() == Type.Layout.LONG ->
                new Source(scan, scan.ordinals().get(column.column()), Expressions.remap(key, _ -> 0));
            default -> null;
        };
    }

    /** Strips away the functions that never decrease. */
    private static Expression risingIn(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        boolean byConstant = Casts.isExact(call.type()) && last instanceof Literal(Number _, Type _);
        return switch (call.function()) {
            case CAST -> Casts.keepsOrder(call) ? risingIn(first) : call;
            case DATE_TRUNC -> first instanceof Literal(String _, Type _) ? risingIn(last) : call;
            case ADD, SUBTRACT -> byConstant ? risingIn(first) : call;
            case MULTIPLY, DIVIDE ->
                byConstant && ((Number) ((Literal) last).value()).doubleValue() > 0 ? risingIn(first) : call;
            default -> call;
        };
    }

    /** The mapping is applied to segments' bounds, which may belong to rows that a filter would have dropped. */
    private static boolean mayFail(TableSnapshot table, Source source) {
        return Ranges.of(source.mapping(), _ -> Range.of(table.statistics(source.ordinal())))
                .mayFail();
    }

    private static boolean boundsDiffer(TableSnapshot table, int ordinal) {
        double whole = span(table.statistics(ordinal));
        if (span(table.overlap(ordinal)) >= whole * WIDEST_USEFUL_SHARE) {
            return false;
        }
        return table.pages()
                .filter(page -> !(span(page.overlap(ordinal)) >= whole * WIDEST_USEFUL_SHARE))
                .anyMatch(page ->
                        Arrays.stream(page.column(ordinal)).anyMatch(own -> span(own) < whole * WIDEST_USEFUL_SHARE));
    }

    private static double span(ColumnStatistics statistics) {
        return statistics.hasBounds() ? (double) (Long) statistics.maximum() - (Long) statistics.minimum() : Double.NaN;
    }

    /** True if one partition's keys all come before another's. The NULL group always waits for everything. */
    private static boolean noKeyNeedsEveryPartition(TableSnapshot table, Source source) {
        if (table.statistics(source.ordinal()).nulls() > 0) {
            return false;
        }
        long latestStart = Long.MIN_VALUE;
        long earliestEnd = Long.MAX_VALUE;
        for (int partition = 0; partition < table.table().partitions(); partition++) {
            ColumnStatistics statistics = table.statistics(partition, source.ordinal());
            if (statistics.hasValues()) {
                latestStart = Math.max(latestStart, (Long) statistics.minimum());
                earliestEnd = Math.min(earliestEnd, (Long) statistics.maximum());
            }
        }
        return !keyAt(latestStart, source).mayBeBelow(keyAt(earliestEnd, source), true);
    }

    private static Range keyAt(long value, Source source) {
        return Ranges.of(source.mapping(), _ -> Range.exactly(value));
    }
}
