package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * Inner joins of which each is the left input of the one before. The rows of its base pass through them all, and a column
 * has the same number at every level.
 */
record JoinChain(List<Plan.Join> joins) {
    Plan.Join top() {
        return joins.getFirst();
    }

    Plan base() {
        return joins.getLast().left();
    }

    /** The same with one more join, if the base is one. */
    Optional<JoinChain> longer() {
        return base() instanceof Plan.Join next && next.kind() == JoinKind.INNER
                ? Optional.of(new JoinChain(Lists.join(joins, List.of(next))))
                : Optional.empty();
    }

    /** The columns that the joins read, or these values above them. */
    BitSet columnsUsed(List<Expression> values) {
        BitSet used = new BitSet();
        values.forEach(value -> Expressions.addColumnsUsed(value, used));
        for (Plan.Join join : joins) {
            Expressions.addColumnsUsed(join.residual(), used);
            join.keys().forEach(key -> used.set(key.left()));
        }
        return used;
    }

    List<Integer> baseColumnsUsed(List<Expression> values) {
        return Lists.of(columnsUsed(values).get(0, Plans.width(base())));
    }

    /** @param moved renumbers the columns for the other base */
    Plan.Join over(Plan otherBase, IntUnaryOperator moved, UnaryOperator<Plan> changeRight) {
        Plan joined = otherBase;
        for (Plan.Join join : joins.reversed()) {
            joined = new Plan.Join(
                    JoinKind.INNER,
                    joined,
                    changeRight.apply(join.right()),
                    Lists.map(
                            join.keys(),
                            key -> new Plan.Join.Key(moved.applyAsInt(key.left()), key.right(), key.nullsMatch())),
                    Expressions.remap(join.residual(), moved));
        }
        return (Plan.Join) joined;
    }
}
