package dev.tideline.plan.rewrite;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import java.util.BitSet;
import java.util.List;

/** Two projections in a row are one, and a projection that changes nothing is none. */
final class MergeProjections {
    private MergeProjections() {}

    static Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Project outer)) {
            return plan;
        }
        if (outer.input() instanceof Plan.Project inner && !repeatsWork(outer, inner)) {
            List<Expression> merged = Lists.map(
                    outer.expressions(), expression -> Expressions.substitute(expression, inner.expressions()));
            return apply(new Plan.Project(inner.input(), merged, outer.columns()));
        }
        return outer.expressions().equals(Expressions.references(outer.input().columns())) ? outer.input() : outer;
    }

    private static boolean repeatsWork(Plan.Project outer, Plan.Project inner) {
        BitSet seen = new BitSet();
        for (Expression expression : outer.expressions()) {
            if (repeatsWork(expression, inner.expressions(), seen)) {
                return true;
            }
        }
        return false;
    }

    private static boolean repeatsWork(Expression expression, List<Expression> definitions, BitSet seen) {
        if (expression instanceof Reference(int column, Type _) && definitions.get(column) instanceof Call) {
            boolean again = seen.get(column);
            seen.set(column);
            return again;
        }
        return expression instanceof Call call
                && call.arguments().stream().anyMatch(argument -> repeatsWork(argument, definitions, seen));
    }
}
