package dev.tideline.plan.check;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Checks that a grouping takes the minimum of a column that its recursion never lowers: {@code never_lowers} in Distances.v. */
record DistanceCheck(Plan.Recursion recursion, int distance, SignCheck signs) {
    static boolean holds(Certificate step, Snapshot snapshot) {
        return step.plan() instanceof Plan.Aggregate(var _, var _, List<AggregateCall> calls)
                && calls.size() == 1
                && calls.getFirst().function() == BuiltIn.MIN
                && isDistance(
                        step.inputs().getFirst(), calls.getFirst().arguments().getFirst(), snapshot);
    }

    private static boolean isDistance(Certificate step, int column, Snapshot snapshot) {
        return step.release() instanceof Release.AtOnce
                && switch (step.plan()) {
                    case Plan.Filter _ -> isDistance(step.inputs().getFirst(), column, snapshot);
                    case Plan.Project project ->
                        project.expressions().get(column) instanceof Reference copy
                                && isDistance(step.inputs().getFirst(), copy.column(), snapshot);
                    case Plan.Recursion recursion ->
                        recursion.columns().get(column).type().isNumber()
                                && new DistanceCheck(recursion, column, new SignCheck(snapshot))
                                        .atLeastDistance(recursion.step())
                                        .get(column);
                    default -> false;
                };
    }

    /** For each column, whether it is NULL, or else no less than the found row's distance, which is then not NULL. */
    private List<Boolean> atLeastDistance(Plan plan) {
        List<Boolean> columns =
                new ArrayList<>(Collections.nCopies(plan.columns().size(), false));
        switch (plan) {
            case Plan.WorkTable found -> columns.set(distance, found.id() == recursion.id());
            case Plan.Filter filter -> columns = atLeastDistance(filter.input());
            case Plan.Project project -> {
                List<Boolean> read = atLeastDistance(project.input());
                for (int column = 0; column < columns.size(); column++) {
                    columns.set(column, atLeastDistance(project.expressions().get(column), project.input(), read));
                }
            }
            case Plan.Join join
            when join.kind() != JoinKind.FULL -> {
                List<Boolean> read = new ArrayList<>(atLeastDistance(join.left()));
                read.addAll(join.kind() == JoinKind.INNER ? atLeastDistance(join.right()) : columns);
                columns = read.subList(0, columns.size());
            }
            default -> {}
        }
        return columns;
    }

    private boolean atLeastDistance(Expression expression, Plan input, List<Boolean> read) {
        if (!(expression instanceof Call(Function function, List<Expression> arguments, Type type))) {
            return expression instanceof Reference reference && read.get(reference.column());
        }
        Expression own =
                new Reference(distance, recursion.columns().get(distance).type());
        boolean roundsNoDistance = Checker.exact(own)
                ? type.isNumeric()
                        || Checker.exact(expression)
                                && !own.type().isNumeric()
                                && type.scale() >= own.type().scale()
                : type.equals(Type.DOUBLE) || type.equals(own.type());
        long carriers = arguments.stream()
                .filter(argument -> atLeastDistance(argument, input, read))
                .count();
        long weights = arguments.stream()
                .filter(argument -> !atLeastDistance(argument, input, read) && isNeverNegative(argument, input))
                .count();
        return roundsNoDistance
                && (function == Function.CAST || function == Function.ADD)
                && carriers == 1
                && weights == arguments.size() - 1;
    }

    private boolean isNeverNegative(Expression weight, Plan input) {
        return signs.column(
                new Plan.Project(input, List.of(weight), List.of(new Column("", weight.type(), true))), 0, 1);
    }
}
