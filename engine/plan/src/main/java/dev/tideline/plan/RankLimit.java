package dev.tideline.plan;

import java.util.Optional;

/**
 * A filter's demand for only the first rows of each partition of a window, as in "the latest row for each key".
 *
 * @param call the window's number or rank that it tests
 * @param most no row is wanted in which that is greater
 */
public record RankLimit(Plan.Window window, int call, long most) {
    public static Optional<RankLimit> of(Plan.Filter filter) {
        return Expressions.conjuncts(filter.condition()).stream()
                .flatMap(conjunct -> of(filter.input(), conjunct).stream())
                .findFirst();
    }

    public static Optional<RankLimit> of(Plan input, Expression conjunct) {
        return Comparison.of(conjunct).orElse(null) instanceof Comparison test
                        && test.boundsAbove()
                        && test.subject() instanceof Expression.Reference column
                        && test.constant() instanceof Long most
                        && most > 0
                ? of(input, column.column(), test.function() == Function.LESS ? Math.max(1, most - 1) : most)
                : Optional.empty();
    }

    /** Any other kind of call might look at the rows that are not wanted. */
    private static Optional<RankLimit> of(Plan step, int column, long most) {
        if (step instanceof Plan.Project project
                && project.expressions().get(column) instanceof Expression.Reference copy) {
            return of(project.input(), copy.column(), most);
        }
        return step instanceof Plan.Window window
                        && column >= Plans.width(window.input())
                        && window.calls().stream().allMatch(WindowCall.Position.class::isInstance)
                ? Optional.of(new RankLimit(window, column - Plans.width(window.input()), most))
                : Optional.empty();
    }
}
