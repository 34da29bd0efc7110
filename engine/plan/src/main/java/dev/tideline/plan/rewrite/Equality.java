package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** A condition of a join that could be a key. Each side is over its own input's columns. */
record Equality(Expression left, Expression right, boolean nullsMatch) {
    static Optional<Equality> of(Expression conjunct, int leftWidth) {
        if (!(conjunct instanceof Call call)
                || (call.function() != Function.EQUAL && call.function() != Function.NOT_DISTINCT)) {
            return Optional.empty();
        }
        for (List<Expression> sides : List.of(call.arguments(), call.arguments().reversed())) {
            BitSet first = Expressions.columnsUsed(sides.getFirst());
            if (!first.isEmpty()
                    && first.length() <= leftWidth
                    && Expressions.columnsUsed(sides.getLast()).nextSetBit(0) >= leftWidth) {
                return Optional.of(new Equality(
                        sides.getFirst(),
                        Expressions.remap(sides.getLast(), column -> column - leftWidth),
                        call.function() == Function.NOT_DISTINCT));
            }
        }
        return Optional.empty();
    }

    /** The join's keys, as conditions on a pair of its rows. */
    static List<Expression> keysOf(Plan.Join join) {
        List<Expression> left = Expressions.references(join.left().columns());
        List<Expression> right = Expressions.references(join.right().columns());
        return Lists.map(
                join.keys(),
                key -> new Equality(left.get(key.left()), right.get(key.right()), key.nullsMatch())
                        .overPair(left.size()));
    }

    Expression overPair(int leftWidth) {
        return Expressions.test(
                nullsMatch ? Function.NOT_DISTINCT : Function.EQUAL,
                left,
                Expressions.remap(right, column -> column + leftWidth));
    }
}
