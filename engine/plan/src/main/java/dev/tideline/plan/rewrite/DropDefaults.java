package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Monotonic;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.List;

/**
 * {@code coalesce(sum(x), 0) > 5} keeps the same groups as {@code sum(x) > 5}, since neither 0 nor NULL passes. Without
 * its default the value moves one way, so the rules for thresholds apply. A default that passes must stay.
 */
final class DropDefaults {
    private DropDefaults() {}

    static Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Having having)) {
            return plan;
        }
        List<Expression> conjuncts = Expressions.conjuncts(having.condition());
        List<Expression> plain = Lists.map(conjuncts, DropDefaults::inTest);
        return plain.equals(conjuncts)
                ? plan
                : new Plan.Having(having.input(), having.keys(), having.calls(), Expressions.and(plain));
    }

    /** FALSE becomes NULL, which only a condition's conjuncts, and the alternatives in those, cannot tell apart. */
    private static Expression inTest(Expression test) {
        if (!(test instanceof Call call)) {
            return test;
        }
        return switch (call.function()) {
            case OR -> new Call(Function.OR, Lists.map(call.arguments(), DropDefaults::inTest), call.type());
            case GREATER, GREATER_OR_EQUAL, LESS, LESS_OR_EQUAL -> inComparison(call);
            default -> test;
        };
    }

    private static Expression inComparison(Call comparison) {
        for (int side = 0; side < 2; side++) {
            if (comparison.arguments().get(1 - side) instanceof Literal
                    && Monotonic.subject(comparison.arguments().get(side)) instanceof Call coalesce
                    && coalesce.function() == Function.COALESCE
                    && coalesce.arguments().size() == 2
                    && coalesce.arguments().getLast() instanceof Literal fallback) {
                Range ifNull = Ranges.of(replaced(comparison, coalesce, fallback), _ -> Range.ANY);
                if (!ifNull.mayBeTrue() && !ifNull.mayFail()) {
                    return replaced(comparison, coalesce, coalesce.arguments().getFirst());
                }
            }
        }
        return comparison;
    }

    private static Expression replaced(Expression within, Call old, Expression replacement) {
        if (within == old) {
            return replacement;
        }
        return within instanceof Call call
                ? new Call(
                        call.function(),
                        Lists.map(call.arguments(), argument -> replaced(argument, old, replacement)),
                        call.type())
                : within;
    }
}
