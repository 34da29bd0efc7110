package dev.tideline.plan.placement;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The column of a result by which its source was stored, usually a time. A shuffle forgets the order of rows, so the
 * writers sort by this, and scans of the new table can skip as much as scans of the old.
 *
 * @param sample the column's statistics in some of the source's segments, all with bounds. Empty if there are none.
 */
record Clustering(int column, boolean isTime, List<ColumnStatistics> sample) {

    /** A segment of a clustered column spans at most this share of all its values. */
    private static final double MOST_SPREAD = 0.75;

    private static final int POINTS_PER_STRETCH = 16;

    /**
     * What the query orders by, else a clustered time, else the most clustered column. Failing all any time, whose order
     * within segments cannot be seen.
     */
    static Optional<Clustering> of(PhysicalNode result, ScanPlacement scans) {
        if (sortedBy(result).orElse(null) instanceof Integer column) {
            return Optional.of(new Clustering(column, false, sample(result, column, scans)));
        }
        List<Clustering> candidates = new ArrayList<>();
        for (int column = 0; column < result.columns().size(); column++) {
            Type type = result.columns().get(column).type();
            boolean isTime = type.isTime();
            List<ColumnStatistics> sample = isTime || type.isInteger() ? sample(result, column, scans) : List.of();
            if (!sample.isEmpty()) {
                candidates.add(new Clustering(column, isTime, sample));
            }
        }
        return candidates.stream()
                .filter(each -> each.isTime || each.spread() <= MOST_SPREAD)
                .min(Comparator.comparing((Clustering each) -> each.spread() > MOST_SPREAD)
                        .thenComparing(each -> !each.isTime)
                        .thenComparingDouble(Clustering::spread));
    }

    private static Optional<Integer> sortedBy(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Sort sort -> sort.step().keys().stream().findFirst().map(SortKey::column);
            case Operation.Project(var step) ->
                sortedBy(node.input())
                        .map(Expressions.references(node.input().columns())::get)
                        .map(step.expressions()::indexOf)
                        .filter(column -> column >= 0);
            default -> Optional.empty();
        };
    }

    /** Values that cut the rows into so many equal stretches, if each segment's values are evenly spread. */
    long[] bounds(int stretches) {
        double rowsPerPoint = rows() / (POINTS_PER_STRETCH * Math.max(stretches, sample.size()));
        long[] points = sample.stream()
                .flatMapToLong(segment -> {
                    int count = (int) Math.ceil(segment.rows() / rowsPerPoint);
                    return IntStream.range(0, count)
                            .mapToLong(point -> (long) ((Long) segment.minimum() + width(segment) * point / count));
                })
                .sorted()
                .toArray();
        return IntStream.range(1, stretches)
                .mapToLong(stretch -> points[(int) ((long) stretch * points.length / stretches)])
                .toArray();
    }

    /** The share of all values that the average row's segment spans. */
    private double spread() {
        double whole = width(sample.stream().reduce(ColumnStatistics::merge).orElseThrow());
        return sample.stream()
                        .mapToDouble(segment -> segment.rows() * width(segment))
                        .sum()
                / rows()
                / whole;
    }

    private double rows() {
        return sample.stream().mapToDouble(ColumnStatistics::rows).sum();
    }

    private static double width(ColumnStatistics values) {
        return (double) (Long) values.maximum() - (Long) values.minimum() + 1;
    }

    /** Empty unless the column is an unchanged copy of a stored one. */
    private static List<ColumnStatistics> sample(PhysicalNode node, int column, ScanPlacement scans) {
        return switch (node.operation()) {
            case Operation.Scan read ->
                scans
                        .inputOf(node)
                        .sample(read.scan().ordinals().get(read.kept().get(column)))
                        .stream()
                        .filter(part -> part.minimum() instanceof Long && part.maximum() instanceof Long)
                        .toList();
            case Operation.Project(var step)
            when step.expressions().get(column) instanceof Expression.Reference copied ->
                sample(node.input(), copied.column(), scans);
            case Operation.Exchange exchange
            when exchange.form() instanceof OutputForm.Rows -> sample(node.input(), column, scans);
            case Operation.Filter _, Operation.Union _, Operation.Join _, Operation.Window _, Operation.Sort _
            when column < node.input().columns().size() -> sample(node.input(), column, scans);
            default -> List.of();
        };
    }
}
