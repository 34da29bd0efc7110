package dev.tideline.plan.certify;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A column that is a plain copy of one key of a DISTINCT, as the day is in {@code count(DISTINCT x) ... GROUP BY day}.
 *
 * @param key its position among the DISTINCT's keys
 * @param between the filters and projections above the DISTINCT, lowest first
 */
public record OverDistinct(Plan.Aggregate distinct, int key, List<Plan> between) {
    public static Optional<OverDistinct> of(Plan plan, int column) {
        return switch (plan) {
            case Plan.Aggregate distinct
            when distinct.calls().isEmpty() -> Optional.of(new OverDistinct(distinct, column, List.of()));
            case Plan.Filter filter -> of(filter.input(), column).map(below -> below.then(filter));
            case Plan.Project project
            when project.expressions().get(column) instanceof Reference copied ->
                of(project.input(), copied.column()).map(below -> below.then(project));
            default -> Optional.empty();
        };
    }

    /** The key, as a column of the DISTINCT's input. */
    Expression storedKey() {
        return Expressions.references(distinct.input().columns())
                .get(distinct.keys().get(key));
    }

    private OverDistinct then(Plan step) {
        return new OverDistinct(
                distinct, key, Stream.concat(between.stream(), Stream.of(step)).toList());
    }
}
