package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** {@code sum(x + 1), sum(x + 2), ...} of integers need only the sum and the count of x, if the bounds show that no row overflows. */
final class SumBeforeShifting {
    /** A count is cheaper than a sum, but one sum is not worth a plan that differs from its query. */
    private static final int FEWEST_SUMS = 2;

    private static final Type WIDE = Type.decimal(Type.MAX_PRECISION, 0);

    private record Shifted(Expression term, Function function, Expression constant) {}

    private SumBeforeShifting() {}

    static Plan apply(Plan plan, Bounds bounds) {
        if (!(plan instanceof Plan.Aggregate total
                        && total.keys().isEmpty()
                        && total.input() instanceof Plan.Project project)
                || total.calls().stream()
                                .filter(call -> shifted(call, project, bounds).isPresent())
                                .count()
                        < FEWEST_SUMS) {
            return plan;
        }
        Projector rows = Projector.extending(project.input());
        List<AggregateCall> calls = new ArrayList<>();
        List<Expression> values = new ArrayList<>();
        for (AggregateCall call : total.calls()) {
            if (shifted(call, project, bounds).orElse(null)
                    instanceof Shifted(Expression term, Function function, Expression constant)) {
                List<Integer> argument = List.of(rows.add(term));
                String name = "(" + Expressions.print(term, project.input().columns()) + ")";
                Expression sum =
                        among(calls, new AggregateCall(BuiltIn.SUM, argument, new Column("sum" + name, WIDE, true)));
                Expression count = among(
                        calls,
                        new AggregateCall(BuiltIn.COUNT, argument, new Column("count" + name, Type.BIGINT, false)));
                // In 38 digits only the exact total can fail to fit its type, as before.
                Expression exact = new Call(
                        function,
                        List.of(
                                sum,
                                new Call(Function.MULTIPLY, List.of(cast(count, WIDE), cast(constant, WIDE)), WIDE)),
                        WIDE);
                values.add(cast(exact, call.result().type()));
            } else {
                List<Integer> arguments = Lists.map(
                        call.arguments(),
                        column -> rows.add(project.expressions().get(column)));
                values.add(among(calls, new AggregateCall(call.function(), arguments, call.result())));
            }
        }
        return new Plan.Project(new Plan.Aggregate(rows.build(), List.of(), calls), values, total.columns());
    }

    private static Optional<Shifted> shifted(AggregateCall call, Plan.Project project, Bounds bounds) {
        return call.function() == BuiltIn.SUM
                        && project.expressions().get(call.arguments().getFirst()) instanceof Call shift
                        && (shift.function() == Function.ADD || shift.function() == Function.SUBTRACT)
                        && shift.arguments().getLast() instanceof Literal(Long _, Type _)
                        && shift.arguments().stream()
                                .allMatch(argument -> argument.type().isInteger())
                        && !bounds.mayFail(project.input(), shift)
                ? Optional.of(new Shifted(
                        shift.arguments().getFirst(),
                        shift.function(),
                        shift.arguments().getLast()))
                : Optional.empty();
    }

    private static Expression among(List<AggregateCall> calls, AggregateCall call) {
        if (!calls.contains(call)) {
            calls.add(call);
        }
        return new Reference(calls.indexOf(call), call.result().type());
    }

    private static Expression cast(Expression value, Type type) {
        return value.type().equals(type) ? value : new Call(Function.CAST, List.of(value), type);
    }
}
