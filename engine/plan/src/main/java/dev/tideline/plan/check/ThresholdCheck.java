package dev.tideline.plan.check;

import dev.tideline.algebra.Aggregate;
import dev.tideline.algebra.Motion;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.check.RuleTable.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Checks that each aggregate moves as claimed, and that the condition then stays true. Follows Thresholds.v. */
record ThresholdCheck(List<Motion> claimed) {
    /** @param shown by position among the aggregates, the motions that the caller has already checked */
    static boolean holds(Plan.Having having, List<Motion> claimed, Map<Integer, Motion> shown, Snapshot snapshot) {
        int keys = having.keys().size();
        if (claimed.size() != keys + having.calls().size()) {
            return false;
        }
        for (int column = keys; column < claimed.size(); column++) {
            if (!movesAsClaimed(having.calls().get(column - keys), having.input(), claimed.get(column), snapshot)) {
                return false;
            }
        }
        List<Motion> motions = new ArrayList<>(claimed);
        shown.forEach((call, motion) -> motions.set(keys + call, motion));
        return new ThresholdCheck(motions).keeps(true, having.condition());
    }

    private static boolean movesAsClaimed(AggregateCall call, Plan input, Motion claim, Snapshot snapshot) {
        Aggregate aggregate = call.bind(input);
        if (claim == Motion.UNKNOWN || !aggregate.mergeable()) {
            return claim == Motion.UNKNOWN;
        }
        SignCheck signs = new SignCheck(snapshot);
        return claim == aggregate.motion()
                || (claim == aggregate.motionGivenSign(true)
                        && call.arguments().stream().allMatch(argument -> signs.column(input, argument, 1)))
                || (claim == aggregate.motionGivenSign(false)
                        && call.arguments().stream().allMatch(argument -> signs.column(input, argument, -1)));
    }

    private boolean keeps(boolean truth, Expression condition) {
        // A boolean value is true when it is above FALSE.
        if (RuleTable.keeps(Relation.ABOVE, truth, motion(condition), Motion.FIXED)) {
            return true;
        }
        if (!(condition instanceof Call(Function function, List<Expression> arguments, Type _))) {
            return false;
        }
        Motion left = motion(arguments.getFirst());
        Motion right = motion(arguments.getLast());
        return switch (function) {
            case NOT -> keeps(!truth, arguments.getFirst());
            case AND, OR -> arguments.stream().allMatch(argument -> keeps(truth, argument));
            case GREATER, GREATER_OR_EQUAL -> RuleTable.keeps(Relation.ABOVE, truth, left, right);
            case LESS, LESS_OR_EQUAL -> RuleTable.keeps(Relation.BELOW, truth, left, right);
            case EQUAL -> RuleTable.keeps(Relation.SAME, truth, left, right);
            case IS_NOT_NULL -> truth && left != Motion.UNKNOWN;
            default -> false;
        };
    }

    private Motion motion(Expression expression) {
        return switch (expression) {
            case Literal _ -> Motion.FIXED;
            case Reference reference -> claimed.get(reference.column());
            case Call call ->
                motion(call, call.arguments().stream().map(this::motion).toList());
        };
    }

    private static Motion motion(Call call, List<Motion> arguments) {
        if (arguments.stream().allMatch(Motion.FIXED::equals)) {
            return Motion.FIXED;
        }
        Motion first = arguments.getFirst();
        Motion last = arguments.getLast();
        if (call.function() == Function.CAST || call.function() == Function.SATURATING_CAST) {
            return Checker.orderedCast(call) ? first : Motion.UNKNOWN;
        }
        if (!Checker.exact(call) || !call.arguments().stream().allMatch(Checker::exact)) {
            return Motion.UNKNOWN;
        }
        return switch (call.function()) {
            case NEGATE -> RuleTable.negate(first);
            case ADD -> RuleTable.add(first, last);
            case SUBTRACT -> RuleTable.add(first, RuleTable.negate(last));
            case MULTIPLY ->
                call.arguments().getFirst() instanceof Literal
                        ? scale(last, Checker.signOf(call.arguments().getFirst()))
                        : scale(first, Checker.signOf(call.arguments().getLast()));
            default -> Motion.UNKNOWN;
        };
    }

    private static Motion scale(Motion motion, double sign) {
        return sign >= 0 ? motion : sign < 0 ? RuleTable.negate(motion) : Motion.UNKNOWN;
    }
}
