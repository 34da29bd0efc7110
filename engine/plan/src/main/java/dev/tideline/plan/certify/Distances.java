package dev.tideline.plan.certify;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import java.util.List;
import java.util.Optional;

/**
 * Dijkstra's rule. If a recursion's step never lowers a distance, no row can be found that is nearer than those still to
 * be followed. So a minimum that is no greater than all of those is final. One negative or NaN weight, and it waits.
 */
record Distances(Plan.Recursion recursion, int distance, Signs signs) {
    static Optional<Verdict> of(Plan.Grouped grouped, Snapshot snapshot) {
        if (!(grouped instanceof Plan.Aggregate)
                || grouped.calls().size() != 1
                || grouped.calls().getFirst().function() != BuiltIn.MIN) {
            return Optional.empty();
        }
        int column = grouped.calls().getFirst().arguments().getFirst();
        Plan input = grouped.input();
        for (; Plans.isRowByRow(input); input = input.inputs().getFirst()) {
            if (input instanceof Plan.Project project) {
                if (!(project.expressions().get(column) instanceof Reference copy)) {
                    return Optional.empty();
                }
                column = copy.column();
            }
        }
        return input instanceof Plan.Recursion recursion
                        && recursion.types().get(column).isNumber()
                        && new Distances(recursion, column, new Signs(snapshot)).neverFalls(recursion.step(), column)
                ? Optional.of(new Verdict(
                        new Release.ByPending(),
                        Wait.BARRIER,
                        "any partition may hold a shorter way, though a group leaves once no pending row can beat it"))
                : Optional.empty();
    }

    /** Whether the column is at least the distance of the found row that its row comes from, and NULL if that is. */
    private boolean neverFalls(Plan plan, int column) {
        return switch (plan) {
            case Plan.WorkTable found -> found.id() == recursion.id() && column == distance;
            case Plan.Filter filter -> neverFalls(filter.input(), column);
            case Plan.Project project ->
                neverFalls(project.input(), project.expressions().get(column));
            case Plan.Join join
            when join.kind() != JoinKind.FULL ->
                column < Plans.width(join.left())
                        ? neverFalls(join.left(), column)
                        : join.kind() == JoinKind.INNER && neverFalls(join.right(), column - Plans.width(join.left()));
            default -> false;
        };
    }

    private boolean neverFalls(Plan input, Expression expression) {
        if (expression instanceof Reference reference) {
            return neverFalls(input, reference.column());
        }
        if (!(expression instanceof Call call) || !holdsEveryDistance(call.type())) {
            return false;
        }
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case CAST -> neverFalls(input, arguments.getFirst());
            case ADD -> isLonger(input, arguments) || isLonger(input, arguments.reversed());
            default -> false;
        };
    }

    private boolean isLonger(Plan input, List<Expression> terms) {
        Expression weight = terms.getLast();
        Plan weights = new Plan.Project(input, List.of(weight), List.of(new Column("weight", weight.type(), true)));
        return neverFalls(input, terms.getFirst())
                && signs.of(weights, 0).or(Signs.Sign.NON_NEGATIVE) == Signs.Sign.NON_NEGATIVE;
    }

    /** Rounding to such a type cannot take a value below a distance that it was not below before. */
    private boolean holdsEveryDistance(Type type) {
        Type own = recursion.types().get(distance);
        return Casts.isExact(own)
                ? type.isNumeric() || Casts.isExact(type) && !own.isNumeric() && type.scale() >= own.scale()
                : type.equals(own) || type.equals(Type.DOUBLE);
    }
}
