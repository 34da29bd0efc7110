package dev.tideline.plan.estimate;

import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Finds the segments whose statistics prove that a DELETE takes every row, so that they need not be read. */
public final class WholeSegments {
    private WholeSegments() {}

    /** None, unless the plan only filters the table: then no row's fate depends on another's. */
    public static Stream<Segment> passing(Plan delete, TableSnapshot table) {
        Plan rows = delete instanceof Plan.Project project ? project.input() : delete;
        Expression condition = rows instanceof Plan.Filter filter ? filter.condition() : Expression.TRUE;
        if (!((rows instanceof Plan.Filter filter ? filter.input() : rows) instanceof Plan.Scan scan)) {
            return Stream.empty();
        }
        return table.pages()
                .filter(page -> truth(condition, scan, page::statistics).mayBeTrue())
                .flatMap(page -> page.segments().stream())
                .filter(segment -> {
                    Range truth = truth(condition, scan, segment.statistics()::get);
                    return truth.mayBeTrue() && !truth.mayBeFalse() && !truth.nullable() && !truth.mayFail();
                });
    }

    private static Range truth(Expression condition, Plan.Scan scan, IntFunction<ColumnStatistics> statistics) {
        return Ranges.of(condition, column -> {
            int ordinal = scan.ordinals().get(column);
            return ordinal < scan.table().placeOrdinal() ? Range.of(statistics.apply(ordinal)) : Range.ANY;
        });
    }
}
