package dev.tideline.sql.typing;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Comparisons and logic. */
public final class Conditions {
    private Conditions() {}

    public static Expression compare(Function function, Term left, Term right) {
        if (left instanceof Term.Interval || right instanceof Term.Interval) {
            return Expressions.test(
                    function, Intervals.length(Intervals.of(left)), Intervals.length(Intervals.of(right)));
        }
        return new Call(function, comparable(List.of(left, right)), Type.BOOLEAN);
    }

    /** IN, with a list. */
    public static Expression in(Term value, List<Term> list, UnaryOperator<Expression> folder) {
        List<Term> terms = new ArrayList<>(List.of(value));
        terms.addAll(list);
        List<Expression> operands = comparable(terms);
        List<Expression> members = operands.subList(1, operands.size());
        members.replaceAll(folder);
        if (members.size() > 1 && members.stream().allMatch(Literal.class::isInstance)) {
            return new Call(Function.IN, operands, Type.BOOLEAN);
        }
        return or(members.stream()
                .map(member -> Expressions.test(Function.EQUAL, operands.getFirst(), member))
                .toList());
    }

    private static List<Expression> comparable(List<Term> terms) {
        return Coercions.tryToUnify(terms).orElseThrow(() -> Coercions.undefined("comparison", terms));
    }

    public static Expression or(List<Expression> alternatives) {
        return alternatives.size() == 1 ? alternatives.getFirst() : new Call(Function.OR, alternatives, Type.BOOLEAN);
    }

    public static Expression not(Expression condition) {
        return Expressions.test(Function.NOT, condition);
    }

    public static Expression notIf(boolean negated, Expression condition) {
        return negated ? not(condition) : condition;
    }

    /** CASE: conditions and results in pairs, then the ELSE result. */
    public static Expression choose(Expression... arguments) {
        return new Call(Function.CASE, List.of(arguments), arguments[1].type());
    }
}
