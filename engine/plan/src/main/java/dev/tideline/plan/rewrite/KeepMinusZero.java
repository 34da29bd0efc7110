package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.WindowCall;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.MinusZeros;
import java.util.ArrayList;
import java.util.List;

/**
 * The two zeros are one key, and the operators give it as 0. Where a key may be -0, this makes a group show -0 unless one
 * of its rows has 0. The order of arrival then decides nothing, but a group of -0 must wait for all its rows.
 */
record KeepMinusZero(MinusZeros zeros) {
    static Plan apply(Plan plan, Bounds bounds) {
        KeepMinusZero rule = new KeepMinusZero(new MinusZeros(bounds));
        return Plans.transformUp(plan, step -> switch (step) {
case Plan.Aggregate groups when PercentileStep.of(groups).isEmpty() -> rule.ofGroups(groups);
            case Plan.SetOperation tally when !rule.signed(tally.left()).isEmpty() -> asJoin(tally);
            default -> step;
        });
    }

    private List<Integer> signed(Plan rows) {
        return zeros.among(rows, Plans.positions(0, Plans.width(rows)));
    }

    /** MAX puts 0 above -0. */
    private Plan ofGroups(Plan.Aggregate groups) {
        List<Integer> signed = zeros.among(groups.input(), groups.keys());
        if (signed.isEmpty()) {
            return groups;
        }
        Plan wider = new Plan.Aggregate(groups.input(), groups.keys(), Lists.join(groups.calls(), maxima(groups.input(), signed)));
        int width = Plans.width(groups);
        List<Integer> shown = Plans.positions(0, width);
        for (int key = 0; key < groups.keys().size(); key++) {
            int maximum = signed.indexOf(groups.keys().get(key));
            shown.set(key, maximum < 0 ? key : width + maximum);
        }
        return Rewriter.named(Plans.select(wider, shown), groups.columns());
    }

    private static List<AggregateCall> maxima(Plan rows, List<Integer> signed) {
        List<Column> columns = rows.columns();
        return Lists.map(signed, column -> new AggregateCall(BuiltIn.MAX, List.of(column),
                new Column(AggregateCall.print(BuiltIn.MAX, columns.get(column).name()), columns.get(column).type(), true)));
    }

    /** Counting equal rows loses their signs. Numbered, they can be matched one to one. */
    private static Plan asJoin(Plan.SetOperation tally) {
        int width = Plans.width(tally);
        Plan joined = new Plan.Join(
                tally.kind() == Plan.SetOperation.Kind.INTERSECT ? JoinKind.SEMI : JoinKind.ANTI,
                numberingCopies(tally.left()),
                numberingCopies(tally.right()),
                Lists.map(Plans.positions(0, width + 1), column -> new Plan.Join.Key(column, column, true)),
                Expression.TRUE);
        return Plans.select(joined, Plans.positions(0, width));
    }

    private static Plan numberingCopies(Plan rows) {
        WindowCall number = new WindowCall.Position(WindowCall.Position.Kind.ROW_NUMBER, new Column("copy", Type.BIGINT, false));
        return new Plan.Window(rows, Plans.positions(0, Plans.width(rows)), List.of(), List.of(), List.of(number)).withoutTies();
    }
}
