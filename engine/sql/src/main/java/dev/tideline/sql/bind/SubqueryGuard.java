package dev.tideline.sql.bind;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.typing.Conditions;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows that reach a place inside AND, OR, CASE or COALESCE. A subquery there becomes a join, which meets every row.
 * So whatever the join works out from those rows is made NULL in the others, if it could fail.
 *
 * @param outer what leads to the place before this one; null for {@link #NONE}
 */
record SubqueryGuard(SubqueryGuard outer, Expression condition) {
    static final SubqueryGuard NONE = new SubqueryGuard(null, Expression.TRUE);

    boolean admitsAll() {
        return outer == null;
    }

    SubqueryGuard ifTrue(Expression earlier) {
        return new SubqueryGuard(this, earlier);
    }

    SubqueryGuard unlessTrue(Expression earlier) {
        return ifTrue(Conditions.not(Expressions.test(Function.IS_TRUE, earlier)));
    }

    SubqueryGuard unlessFalse(Expression earlier) {
        return unlessTrue(Conditions.not(earlier));
    }

    /** The subquery's rows, with their correlations guarded. */
    Relation protect(Relation subquery, Block block) {
        return admitsAll()
                ? subquery
                : new Relation(
                        subquery.binding(),
                        subquery.plan(),
                        subquery.variables(),
                        subquery.correlations().stream()
                                .map(correlation -> protect(correlation, subquery, block))
                                .toList(),
                        subquery.oneRow(),
                        subquery.order());
    }

    /** Guards the parts of a join's condition that read nothing of the subquery. */
    Expression protect(Expression expression, Relation subquery, Block block) {
        if (admitsAll() || !(expression instanceof Call call)) {
            return expression;
        }
        if (!Decorrelation.isOuter(call, subquery)) {
            List<Expression> arguments = call.arguments().stream()
                    .map(argument -> protect(argument, subquery, block))
                    .toList();
            return new Call(call.function(), arguments, call.type());
        }
        if (!block.relation().mayFail(call)) {
            return call;
        }
        Expression guarded = Conditions.choose(
                block.overGroups(Expressions.and(conditions())), call, new Literal(null, call.type()));
        // As a column, it can still be the join's key.
        return block.relation().covers(guarded) ? block.compute(guarded) : guarded;
    }

    /** In the order in which they are tried. */
    List<Expression> conditions() {
        List<Expression> conditions = new ArrayList<>();
        for (SubqueryGuard guard = this; guard.outer != null; guard = guard.outer) {
            conditions.add(Expressions.test(Function.IS_TRUE, guard.condition));
        }
        return conditions.reversed();
    }
}
