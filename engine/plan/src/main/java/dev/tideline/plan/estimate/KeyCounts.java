package dev.tideline.plan.estimate;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Guesses among how many different keys the rows of a join's inputs were spread, before any were filtered out. */
record KeyCounts(Estimates estimates, Snapshot snapshot) {
    /** A column of a table. */
    private record Origin(Plan.Scan scan, int ordinal) {}

    double of(Plan.Join join) {
        double widest = 1;
        for (Plan.Join.Key key : join.keys()) {
            // A count that errs high is usually of a foreign key, which has no more values than what it refers to.
            double fewer =
                    Math.min(estimates.domain(join.left(), key.left()), estimates.domain(join.right(), key.right()));
            widest = Math.max(
                    widest,
                    Math.max(fewer, Math.max(fewest(join.left(), key.left()), fewest(join.right(), key.right()))));
        }
        if (join.keys().size() < 2) {
            return widest;
        }
        return Math.max(
                widest,
                Math.min(
                        combinations(
                                join.left(),
                                join.keys().stream().map(Plan.Join.Key::left).toList()),
                        combinations(
                                join.right(),
                                join.keys().stream().map(Plan.Join.Key::right).toList())));
    }

    /** One segment's values are surely there, and so are every partition's if they cannot share any. */
    private double fewest(Plan plan, int column) {
        double domain = estimates.domain(plan, column);
        return origin(plan, column)
                .filter(origin -> !origin.scan().table().partitionKey().equals(List.of(origin.ordinal())))
                .flatMap(origin ->
                        Bounds.statistics(snapshot, origin.scan()).map(table -> table.statistics(origin.ordinal())))
                .filter(statistics -> !(statistics.minimum() instanceof Long least
                        && statistics.maximum() instanceof Long greatest
                        && domain > (double) greatest - least))
                .map(statistics -> Math.min(domain, statistics.distinctHint()))
                .orElse(domain);
    }

    /** Columns of one table have no more combinations than it has rows. */
    private double combinations(Plan plan, List<Integer> columns) {
        Map<Plan, Double> byTable = new LinkedHashMap<>();
        for (int column : columns) {
            Plan table = origin(plan, column).<Plan>map(Origin::scan).orElse(plan);
            byTable.merge(
                    table,
                    estimates.domain(plan, column),
                    (some, more) -> Math.min(some * more, estimates.rows(table)));
        }
        return byTable.values().stream().reduce(1.0, (all, some) -> all * some);
    }

    private static Optional<Origin> origin(Plan plan, int column) {
        return switch (plan) {
            case Plan.Scan scan
            when scan.ordinals().get(column) < scan.table().columns().size() ->
                Optional.of(new Origin(scan, scan.ordinals().get(column)));
            case Plan.Filter filter -> origin(filter.input(), column);
            case Plan.Project project
            when project.expressions().get(column) instanceof Reference copy -> origin(project.input(), copy.column());
            case Plan.Grouped grouped
            when column < grouped.keys().size() ->
                origin(grouped.input(), grouped.keys().get(column));
            case Plan.Join join ->
                column < Plans.width(join.left())
                        ? origin(join.left(), column)
                        : origin(join.right(), column - Plans.width(join.left()));
            default -> Optional.empty();
        };
    }
}
