package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;
import java.util.stream.Stream;

/**
 * A recursion's UNION compares what is held, so it keeps values of a BPCHAR that differ only in their last spaces. They are merged
 * afterwards. That gives the right rows if the step derives the same from each.
 */
final class SpacedRecursions {
    private SpacedRecursions() {}

    static boolean holdsSpaces(Column column) {
        return PaddedTextType.holdsSpaces(column.type().element());
    }

    static Result merged(Plan.Recursion recursion, Result rows) {
        if (!recursion.distinct() || recursion.columns().stream().noneMatch(SpacedRecursions::holdsSpaces)) {
            return rows;
        }
        if (seesSpaces(recursion.step())) {
            throw SqlException.notSupported(
                    "A recursive UNION whose step reads the last spaces of a BPCHAR (cast it to CHAR(n) or TEXT)");
        }
        Relation.With once = Aggregation.byValue(rows.relation(), rows.values(), List.of());
        return Result.of(once.relation(), rows.names(), once.values());
    }

    private static boolean seesSpaces(Plan step) {
        Stream<Expression> own = switch (step) {
            case Plan.Project project -> project.expressions().stream();
            case Plan.Filter filter -> Stream.of(filter.condition());
            case Plan.Join join -> Stream.of(join.residual());
            default -> Stream.empty();
        };
        return Plans.readsFound(step)
                && (own.anyMatch(SpacedRecursions::seesSpaces)
                        || step.inputs().stream().anyMatch(SpacedRecursions::seesSpaces));
    }

    /** Spaces can show only in another type that is held as a text. A key has none, and nor has a cast of each value. */
    private static boolean seesSpaces(Expression value) {
        if (!(value instanceof Call call)) {
            return false;
        }
        Type result = call.type();
        boolean trims = call.function() == Function.KEY_OF
                || (call.function() == Function.CAST
                        && call.arguments().getFirst().type().isArray() == result.isArray());
        boolean mayShow =
                !trims && result.layout() == Type.Layout.TEXT && !PaddedTextType.holdsSpaces(result.element());
        return call.arguments().stream()
                .anyMatch(argument ->
                        (mayShow && PaddedTextType.holdsSpaces(argument.type().element())) || seesSpaces(argument));
    }
}
