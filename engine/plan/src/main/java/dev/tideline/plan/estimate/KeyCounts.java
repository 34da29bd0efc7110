package dev.tideline.plan.estimate;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Guesses among how many different keys the rows of a join's inputs were spread, before any were filtered out. */
record KeyCounts(Estimates estimates, SampleEstimates sampled, Snapshot snapshot) {
    double of(Plan.Join join) {
        if (estimates.hasSamples() && !join.keys().isEmpty() && isSummary(join.left()) && isSummary(join.right())) {
            // Summaries are joined to compare like with like, so the one with fewer keys has only keys of the other.
            return Math.max(
                    estimates.distinct(
                            join.left(),
                            join.keys().stream().map(Plan.Join.Key::left).toList()),
                    estimates.distinct(
                            join.right(),
                            join.keys().stream().map(Plan.Join.Key::right).toList()));
        }
        double widest = 1;
        double ifIndependent = 1;
        for (Plan.Join.Key key : join.keys()) {
            double keys = of(join, key);
            widest = Math.max(widest, keys);
            ifIndependent *= keys;
        }
        if (join.keys().size() < 2) {
            return widest;
        }
        double ifOneRefersToTheOther = Math.max(
                widest,
                Math.min(
                        combinations(
                                join.left(),
                                join.keys().stream().map(Plan.Join.Key::left).toList()),
                        combinations(
                                join.right(),
                                join.keys().stream().map(Plan.Join.Key::right).toList())));
        return sampled.spread(join, ifOneRefersToTheOther, ifIndependent);
    }

    private double of(Plan.Join join, Plan.Join.Key key) {
        if (sampled.isNarrowed(join.left(), key.left()) || sampled.isNarrowed(join.right(), key.right())) {
            // The rows without a match have mostly gone already, and must not be taken off twice.
            return remaining(join, key);
        }
        // A count that errs high is usually of a foreign key, which has no more values than what it refers to.
        double fewer = Math.min(estimates.domain(join.left(), key.left()), estimates.domain(join.right(), key.right()));
        double keys = Math.max(fewer, Math.max(asked(join.left(), key.left()), asked(join.right(), key.right())));
        if (estimates.hasSamples()
                && (ColumnOrigin.ofBranches(join.left(), key.left()).isEmpty()
                        || ColumnOrigin.ofBranches(join.right(), key.right()).isEmpty())) {
            // No sample has a computed key.
            keys = Math.min(keys, remaining(join, key));
        }
        return 1 / sampled.matchingShare(join, key, 1 / keys).orElse(1 / keys);
    }

    /** Takes the side with fewer keys to have only keys of the other. */
    private double remaining(Plan.Join join, Plan.Join.Key key) {
        return Math.max(
                estimates.distinct(join.left(), List.of(key.left())),
                estimates.distinct(join.right(), List.of(key.right())));
    }

    /** A filter that picks a few of a table's keys, such as some days of a calendar, picks those that the other side has. */
    private double asked(Plan plan, int column) {
        double kept = ColumnOrigin.of(plan, column)
                .map(origin -> estimates.rows(origin.base()))
                .orElse(Double.POSITIVE_INFINITY);
        return Math.min(kept, fewest(plan, column));
    }

    /** One segment's values are surely there, and so are every partition's if they cannot share any. */
    private double fewest(Plan plan, int column) {
        double domain = estimates.domain(plan, column);
        return ColumnOrigin.of(plan, column)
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
            Plan table =
                    ColumnOrigin.of(plan, column).<Plan>map(ColumnOrigin::scan).orElse(plan);
            byTable.merge(
                    table,
                    estimates.domain(plan, column),
                    (some, more) -> Math.min(some * more, estimates.rows(table)));
        }
        double product = byTable.values().stream().reduce(1.0, (all, some) -> all * some);
        // Those of several tables depend on each other in ways that only their rows show.
        return byTable.size() == 1 ? product : Math.min(product, estimates.rows(unfiltered(plan)));
    }

    private static boolean isSummary(Plan plan) {
        return plan instanceof Plan.Grouped
                || !plan.inputs().isEmpty() && isSummary(plan.inputs().getFirst());
    }

    private static Plan unfiltered(Plan plan) {
        return Plans.isRowByRow(plan) ? unfiltered(plan.inputs().getFirst()) : plan;
    }
}
