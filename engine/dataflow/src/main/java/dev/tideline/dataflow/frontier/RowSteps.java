package dev.tideline.dataflow.frontier;

import dev.tideline.plan.Comparison;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.estimate.Range;
import java.util.ArrayList;
import java.util.List;

/** What the steps that treat each row on its own make of a box. */
final class RowSteps {
    private static final Range NOTHING = Range.NULL.withNullable(false);
    private static final Range VALUE = Range.ANY.withNullable(false);

    private RowSteps() {}

    static Box filtered(Box box, Expression condition) {
        Box rest = box;
        for (Expression conjunct : Expressions.conjuncts(condition)) {
            if (rest.isEmpty() || !BoxValue.of(conjunct, rest).range().mayBeTrue()) {
                return rest.narrowed(0, NOTHING);
            }
            rest = narrowed(rest, conjunct);
        }
        return rest;
    }

    static Box projected(Box box, List<Expression> expressions) {
        List<Range> ranges = new ArrayList<>();
        List<Inverses.Recovery> recoveries = new ArrayList<>();
        for (Expression expression : expressions) {
            BoxValue value = BoxValue.of(expression, box);
            if (!box.hashes().isEmpty()) {
                Inverses.of(value.expression(), new Reference(ranges.size(), expression.type()), box)
                        .ifPresent(recoveries::add);
            }
            ranges.add(value.range());
        }
        List<Integer> copied = expressions.stream()
                .map(expression -> expression instanceof Reference column ? column.column() : -1)
                .toList();
        return box.remade(
                ranges,
                copied,
                old -> recoveries.stream()
                        .filter(recovery -> recovery.column() == old.column())
                        .map(Inverses.Recovery::value)
                        .toList());
    }

    private static Box narrowed(Box box, Expression conjunct) {
        if (conjunct instanceof Reference truth) {
            return box.narrowed(truth.column(), Range.exactly(1L));
        }
        if (Comparison.of(conjunct).orElse(null) instanceof Comparison test
                && test.subject() instanceof Reference column) {
            return box.narrowed(column.column(), BoxValue.ordered(passing(test), column.type()));
        }
        if (!(conjunct instanceof Call call
                && !call.arguments().isEmpty()
                && call.arguments().getFirst() instanceof Reference column)) {
            return box;
        }
        return switch (call.function()) {
            case IS_NULL -> box.narrowed(column.column(), Range.NULL);
            case IS_NOT_NULL -> box.narrowed(column.column(), VALUE);
            case EQUAL ->
                call.arguments().getLast() instanceof Reference other ? box.equating(column, other, false) : box;
            default -> box;
        };
    }

    private static Range passing(Comparison test) {
        Object bound = test.constant();
        if (bound instanceof Long number && test.function() == Function.GREATER && number < Long.MAX_VALUE) {
            bound = number + 1;
        } else if (bound instanceof Long number && test.function() == Function.LESS && number > Long.MIN_VALUE) {
            bound = number - 1;
        }
        return new Range(test.boundsBelow() ? bound : null, test.boundsAbove() ? bound : null, true, false, false);
    }
}
