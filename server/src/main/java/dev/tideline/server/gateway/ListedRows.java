package dev.tideline.server.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import java.util.Optional;

/** The rows of an {@code INSERT ... VALUES} that binding has already worked out. They need no query. */
final class ListedRows {
    private ListedRows() {}

    /** Empty if anything is left to compute, which includes every value that raises an error. */
    static Optional<Batch> of(Plan plan) {
        return switch (plan) {
            case Plan.Rows rows when !rows.rows().isEmpty() -> Optional.of(Batch.ofRows(rows.types(), rows.rows()));
            case Plan.Project project
            when project.input() instanceof Plan.Rows
                    && project.expressions().stream().allMatch(ListedRows::isAtHand) ->
                of(project.input())
                        .map(rows -> new Batch(
                                rows.size(),
                                project.expressions().stream()
                                        .map(value -> column(value, rows))
                                        .toList()));
            default -> Optional.empty();
        };
    }

    private static boolean isAtHand(Expression value) {
        return value instanceof Expression.Reference || value instanceof Expression.Literal;
    }

    private static Vector column(Expression value, Batch rows) {
        return value instanceof Expression.Literal literal
                ? Batches.constant(literal.type(), literal.value(), rows.size())
                : rows.column(((Expression.Reference) value).column());
    }
}
