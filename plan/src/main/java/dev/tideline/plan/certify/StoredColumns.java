package dev.tideline.plan.certify;

import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Plan;
import java.util.Optional;

/** Looks through filters and projections to the table, whose segments' statistics then bound a step's input. */
final class StoredColumns {
    private StoredColumns() {}

    static Optional<Plan.Scan> scanBeneath(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan -> Optional.of(scan);
            case Plan.Filter _, Plan.Project _ -> scanBeneath(plan.inputs().getFirst());
            default -> Optional.empty();
        };
    }

    /** The table column of which this one is an unchanged copy. */
    static Optional<Integer> copiedBy(Plan plan, int column) {
        return switch (plan) {
            case Plan.Scan scan -> Optional.of(scan.ordinals().get(column));
            case Plan.Filter filter -> copiedBy(filter.input(), column);
            case Plan.Project project
            when project.expressions().get(column) instanceof Reference copied ->
                copiedBy(project.input(), copied.column());
            default -> Optional.empty();
        };
    }
}
