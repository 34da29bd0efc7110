package dev.tideline.plan.check;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Motion;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.AggregateCall;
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
import java.util.stream.IntStream;

/**
 * Checks the reasons that a step gives for releasing rows by its frontier: {@code reasons_hold} in Checker.v. What lies
 * beneath the step plays no part, since a frontier covers what can still arrive whatever the plan is.
 */
final class FrontierCheck {
    private static final Set<BuiltIn> EXTREMES =
            Set.of(BuiltIn.MIN, BuiltIn.MAX, BuiltIn.BOOL_AND, BuiltIn.BOOL_OR, BuiltIn.ARG_MIN, BuiltIn.ARG_MAX);

    private FrontierCheck() {}

    static boolean holds(Certificate step, ByFrontier release, Snapshot snapshot) {
        return switch (step.plan()) {
            case Plan.Grouped grouping ->
                grouping.unmergeable().isEmpty()
                        && areAmong(release.keys(), grouping.keys())
                        && (!release.byBounds() || areExtremes(grouping.calls()))
                        && release.threshold().stream().allMatch(threshold -> staysTrue(step, threshold, snapshot));
            case Plan.Window window ->
                areAmong(release.keys(), window.partition())
                        && release.threshold().isEmpty()
                        && (!release.byBounds() || window.calls().stream().allMatch(FrontierCheck::looksOnlyBack));
            default ->
                release.keys().isEmpty()
                        && !release.byBounds()
                        && release.threshold().isEmpty();
        };
    }

    private static boolean areAmong(List<Integer> positions, List<?> items) {
        return positions.stream().allMatch(position -> position >= 0 && position < items.size());
    }

    private static boolean areExtremes(List<AggregateCall> calls) {
        return !calls.isEmpty() && calls.stream().allMatch(call -> EXTREMES.contains(call.function()));
    }

    /** Whether no row that sorts after a row can change its value. */
    private static boolean looksOnlyBack(WindowCall call) {
        return switch (call) {
            case WindowCall.Position position ->
                switch (position.kind()) {
                    case ROW_NUMBER, RANK, DENSE_RANK -> true;
                };
            case WindowCall.Pick pick -> endsByItsRow(pick.frame());
            case WindowCall.Total total -> endsByItsRow(total.frame());
        };
    }

    private static boolean endsByItsRow(Frame frame) {
        return frame.end() instanceof Frame.Edge.Peers
                || frame.end() instanceof Frame.Edge.Rows(long offset) && offset <= 0;
    }

    /** From the least that a sum could still become, it can only rise, and from the greatest only fall. */
    private static boolean staysTrue(Certificate step, ByFrontier.Threshold threshold, Snapshot snapshot) {
        if (!(step.plan() instanceof Plan.Having having) || !isPartOf(threshold.condition(), having.condition())) {
            return false;
        }
        Map<Integer, Motion> worstCases = new HashMap<>();
        for (ByFrontier.Sum sum : threshold.sums()) {
            if (!areAmong(List.of(sum.call()), having.calls())
                    || !hasWorstCase(having.calls().get(sum.call()))
                    || worstCases.put(sum.call(), sum.least() ? Motion.RISING : Motion.FALLING) != null) {
                return false;
            }
        }
        Plan.Having part = new Plan.Having(having.input(), having.keys(), having.calls(), threshold.condition());
        return ThresholdCheck.holds(part, step.type().motions(), worstCases, snapshot);
    }

    /** A margin allows for the rounding of doubles, but not of REALs. */
    private static boolean hasWorstCase(AggregateCall call) {
        Type type = call.result().type();
        return call.function() == BuiltIn.SUM && type.isNumber() && !type.equals(Type.REAL) && !type.isNumeric();
    }

    /** Whether it is the whole condition, less some arguments of ORs that stand under nothing but ANDs and ORs. */
    private static boolean isPartOf(Expression part, Expression whole) {
        Cancellation.check();
        if (part.equals(whole)) {
            return true;
        }
        List<Expression> needs = operands(Function.AND, whole);
        List<Expression> kept = operands(Function.AND, part);
        if (!needs.isEmpty()) {
            return kept.size() == needs.size()
                    && IntStream.range(0, needs.size()).allMatch(each -> isPartOf(kept.get(each), needs.get(each)));
        }
        List<Expression> ways = operands(Function.OR, whole);
        List<Expression> keptWays = operands(Function.OR, part);
        return !keptWays.isEmpty() && keptWays.stream().allMatch(way -> isPartOfOne(way, ways))
                || isPartOfOne(part, ways);
    }

    private static boolean isPartOfOne(Expression part, List<Expression> wholes) {
        return wholes.stream().anyMatch(whole -> isPartOf(part, whole));
    }

    private static List<Expression> operands(Function connective, Expression condition) {
        return condition instanceof Call call && call.function() == connective ? call.arguments() : List.of();
    }
}
