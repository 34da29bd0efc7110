package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.estimate.Estimates;
import java.util.ArrayList;
import java.util.List;

/** An exact average ends in a long division. If a top-N does not sort by it, only the groups that are kept need that. */
record AveragesAfterTop(Estimates estimates, boolean ignoresCosts) {
    private static final double LEAST_GROUPS_SPARED = 10_000;

    Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Sort top) || top.limit() == Plan.Sort.ALL) {
            return plan;
        }
        Plan.Project between = Projector.view(top.input());
        if (!(between.input() instanceof Plan.Aggregate groups
                && groups.calls().stream().anyMatch(call -> call.function() == BuiltIn.AVG)
                && Projector.onlyCopies(between)
                && (ignoresCosts || estimates.rows(groups) - top.limit() >= LEAST_GROUPS_SPARED))) {
            return plan;
        }
        List<SortKey> order = Lists.map(
                top.keys(),
                key -> new SortKey(
                        ((Reference) between.expressions().get(key.column())).column(),
                        key.descending(),
                        key.nullsFirst()));
        int keys = groups.keys().size();
        List<AggregateCall> calls = new ArrayList<>(groups.calls());
        List<Expression> values = Expressions.references(groups.columns());
        for (int column : Plans.positions(keys, values.size())) {
            AggregateCall call = calls.get(column - keys);
            if (call.function() != BuiltIn.AVG || order.stream().anyMatch(key -> key.column() == column)) {
                continue;
            }
            Column argument = groups.input().columns().get(call.arguments().getFirst());
            if (TwoStepTotals.fitsALong(argument.type())) {
                Column sum = new Column("sum(" + argument.name() + ")", TwoStepTotals.widest(argument.type()), true);
                Column count = new Column("count(" + argument.name() + ")", Type.BIGINT, false);
                List<Expression> parts =
                        List.of(new Reference(column, sum.type()), new Reference(keys + calls.size(), Type.BIGINT));
                values.set(
                        column, new Call(Function.DIVIDE, parts, call.result().type()));
                calls.set(column - keys, new AggregateCall(BuiltIn.SUM, call.arguments(), sum));
                calls.add(new AggregateCall(BuiltIn.COUNT, call.arguments(), count));
            }
        }
        return calls.size() == groups.calls().size()
                ? plan
                : new Plan.Project(
                        new Plan.Sort(new Plan.Aggregate(groups.input(), groups.keys(), calls), order, top.limit()),
                        Lists.map(between.expressions(), copy -> Expressions.substitute(copy, values)),
                        between.columns());
    }
}
