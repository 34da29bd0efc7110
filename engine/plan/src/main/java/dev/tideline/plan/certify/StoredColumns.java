package dev.tideline.plan.certify;

import dev.tideline.columns.Values;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Looks through filters and projections to the table, whose segments' statistics then bound a step's input. */
public final class StoredColumns {
    static final int PAGES_SAMPLED = 64;

    /** A segment that is this many times smaller than the largest says nothing about how the table is ordered. */
    static final int NEGLIGIBLE = 64;

    private StoredColumns() {}

    /** Whether some segment's values all come before another's. A few single-row inserts would make that so by chance. */
    static boolean isClustered(TableSnapshot table, int ordinal) {
        if (!table.statistics(ordinal).hasBounds() || table.overlap(ordinal).hasBounds()) {
            return false;
        }
        List<ColumnStatistics> sample = table.pages()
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

    public static Optional<Plan.Scan> scanBeneath(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan when scan.isStored() -> Optional.of(scan);
            case Plan.Filter _, Plan.Project _ -> scanBeneath(plan.inputs().getFirst());
            default -> Optional.empty();
        };
    }

    /** The table column of which this one is an unchanged copy. */
    static Optional<Integer> copiedBy(Plan plan, int column) {
        return switch (plan) {
            case Plan.Scan scan
            when scan.isStored() -> Optional.of(scan.ordinals().get(column));
            case Plan.Filter filter -> copiedBy(filter.input(), column);
            case Plan.Project project
            when project.expressions().get(column) instanceof Reference copied ->
                copiedBy(project.input(), copied.column());
            default -> Optional.empty();
        };
    }
}
