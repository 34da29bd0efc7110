package dev.tideline.plan.check;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Motion;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.WindowCall;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release.ByFrontier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the premises of a release by frontier. The frontiers themselves are worked out as the query runs. */
final class FrontierCheck {
    private static final Set<BuiltIn> EXTREMES =
            Set.of(BuiltIn.MIN, BuiltIn.MAX, BuiltIn.BOOL_AND, BuiltIn.BOOL_OR, BuiltIn.ARG_MIN, BuiltIn.ARG_MAX);

    private FrontierCheck() {}

    static boolean holds(Certificate step, ByFrontier release, Snapshot snapshot) {
        return switch (step.plan()) {
            case Plan.Grouped grouping ->
                grouping.unmergeable().isEmpty()
                        && areAmong(release.keys(), grouping.keys())
                        && (!release.byBounds()
                                || grouping.calls().stream().allMatch(call -> EXTREMES.contains(call.function())))
                        && release.threshold()
                                .map(threshold -> staysTrue(step, threshold, snapshot))
                                .orElse(true);
            case Plan.Window window ->
                areAmong(release.keys(), window.partition())
                        && release.threshold().isEmpty()
                        && (!release.byBounds() || window.calls().stream().allMatch(FrontierCheck::looksOnlyBack));
            case Plan.Sort _, Plan.Join _, Plan.SetOperation _ -> release.keys().isEmpty() && release.readsOnlyKeys();
            default -> false;
        };
    }

    private static boolean areAmong(List<Integer> positions, List<Integer> keys) {
        return positions.stream().allMatch(position -> position >= 0 && position < keys.size());
    }

    private static boolean looksOnlyBack(WindowCall call) {
        Frame.Edge end = switch (call) {
            case WindowCall.Position _ -> new Frame.Edge.Peers();
            case WindowCall.Pick pick -> pick.frame().end();
            case WindowCall.Total total -> total.frame().end();
        };
        return end instanceof Frame.Edge.Peers || end instanceof Frame.Edge.Rows(long offset) && offset <= 0;
    }

    /** The least that a sum could still become only rises as rows are merged, and the greatest only falls. */
    private static boolean staysTrue(Certificate step, ByFrontier.Threshold threshold, Snapshot snapshot) {
        if (!(step.plan() instanceof Plan.Having having) || !implies(threshold.condition(), having.condition())) {
            return false;
        }
        Map<Integer, Motion> worstCases = new HashMap<>();
        for (ByFrontier.Sum sum : threshold.sums()) {
            if (having.calls().get(sum.call()).function() != BuiltIn.SUM
                    || worstCases.put(sum.call(), sum.least() ? Motion.RISING : Motion.FALLING) != null) {
                return false;
            }
        }
        Plan.Having weaker = new Plan.Having(having.input(), having.keys(), having.calls(), threshold.condition());
        return ThresholdCheck.holds(weaker, step.type().motions(), worstCases, snapshot);
    }

    private static boolean implies(Expression premise, Expression conclusion) {
        if (premise.equals(conclusion)) {
            return true;
        }
        List<Expression> cases = operands(Function.OR, premise);
        List<Expression> needs = operands(Function.AND, conclusion);
        return !cases.isEmpty() && cases.stream().allMatch(each -> implies(each, conclusion))
                || !needs.isEmpty() && needs.stream().allMatch(each -> implies(premise, each))
                || operands(Function.AND, premise).stream().anyMatch(each -> implies(each, conclusion))
                || operands(Function.OR, conclusion).stream().anyMatch(each -> implies(premise, each));
    }

    private static List<Expression> operands(Function connective, Expression condition) {
        return condition instanceof Call call && call.function() == connective ? call.arguments() : List.of();
    }
}
