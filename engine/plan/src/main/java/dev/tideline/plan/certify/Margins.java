package dev.tideline.plan.certify;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Motion;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Release.ByFrontier;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Finds a part of a Having's condition that stays true, when the whole does not. It may leave out some alternatives of an
 * OR. And it may read a sum that moves both ways: such a sum, less the most that the frontier's rows could take from it,
 * still only rises, and ends as the sum itself. So the rules for thresholds apply to that worst case.
 */
final class Margins {
    /** Each sum doubles the choices of worst cases to try. */
    private static final int MOST_SUMS = 4;

    private Margins() {}

    static Optional<ByFrontier.Threshold> of(Plan.Grouped grouped, List<Motion> motions, Snapshot snapshot) {
        Bounds bounds = new Bounds(snapshot);
        if (!(grouped instanceof Plan.Having having) || bounds.mayFailMidway(having)) {
            return Optional.empty();
        }
        int keys = having.keys().size();
        List<Integer> turning = Plans.positions(0, having.calls().size()).stream()
                .filter(call -> motions.get(keys + call) == Motion.UNKNOWN
                        && hasWorstCase(having.calls().get(call), having.input(), bounds))
                .limit(MOST_SUMS)
                .toList();
        List<ByFrontier.Threshold> found = new ArrayList<>();
        for (int choice = 0; choice < 1 << turning.size(); choice++) {
            List<ByFrontier.Sum> sums = new ArrayList<>();
            List<Motion> worstCases = new ArrayList<>(motions);
            for (int call : turning) {
                boolean least = (choice >> sums.size() & 1) == 0;
                sums.add(new ByFrontier.Sum(call, least));
                worstCases.set(keys + call, least ? Motion.RISING : Motion.FALLING);
            }
            lastingPart(having.condition(), worstCases).ifPresent(part -> {
                sums.removeIf(sum -> !Expressions.columnsUsed(part).get(keys + sum.call()));
                found.add(new ByFrontier.Threshold(part, sums));
            });
        }
        return found.stream()
                .max(Comparator.comparing(threshold -> threshold.sums().size()));
    }

    /** A margin allows for the rounding of doubles, but not of REALs. It counts in units, which a NUMERIC has none of. */
    private static boolean hasWorstCase(AggregateCall call, Plan input, Bounds bounds) {
        return call.function() == BuiltIn.SUM
                && !call.result().type().equals(Type.REAL)
                && !call.result().type().isNumeric()
                && isStored(input, call.arguments().getFirst())
                && bounds.column(input, call.arguments().getFirst()) instanceof Range range
                && range.low() != null
                && range.high() != null;
    }

    private static boolean isStored(Plan plan, int column) {
        return switch (plan) {
            case Plan.Scan scan -> scan.isStored();
            case Plan.Filter filter -> isStored(filter.input(), column);
            case Plan.Project project ->
                project.expressions().get(column) instanceof Reference copied
                        && isStored(project.input(), copied.column());
            default -> false;
        };
    }

    private static Optional<Expression> lastingPart(Expression condition, List<Motion> motions) {
        if (Thresholds.staysTrue(condition, motions)) {
            return Optional.of(condition);
        }
        if (!(condition instanceof Call call && (call.function() == Function.AND || call.function() == Function.OR))) {
            return Optional.empty();
        }
        List<Expression> parts = call.arguments().stream()
                .flatMap(argument -> lastingPart(argument, motions).stream())
                .toList();
        int needed = call.function() == Function.AND ? call.arguments().size() : 1;
        return parts.size() < needed
                ? Optional.empty()
                : Optional.of(parts.size() == 1 ? parts.getFirst() : new Call(call.function(), parts, Type.BOOLEAN));
    }
}
