package dev.tideline.dataflow.outlook;

import dev.tideline.columns.Values;
import dev.tideline.dataflow.frontier.BoxValue;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.estimate.Range;
import java.util.ArrayList;
import java.util.List;

/** Filters and projections of boxes that count their rows. */
final class RangeEvaluator {
    private RangeEvaluator() {}

    static List<RowBox> filter(List<RowBox> boxes, Expression condition) {
        List<RowBox> passing = new ArrayList<>();
        for (RowBox box : boxes) {
            Range truth = of(condition, box.columns());
            if (truth.mayBeTrue()) {
                passing.add((truth.mayBeFalse() || truth.nullable() ? box.perhaps() : box).unplaced());
            }
        }
        return passing;
    }

    static List<RowBox> project(List<RowBox> boxes, List<Expression> expressions) {
        return boxes.stream()
                .map(box -> box.with(expressions.stream()
                                .map(expression -> of(expression, box.columns()))
                                .toList())
                        .in(box.partition().flatMap(partition -> partition.through(expressions))))
                .toList();
    }

    /** A double that is known exactly is put in as a constant, unless it is a zero, whose sign a range does not tell. */
    private static Range of(Expression expression, List<Range> columns) {
        Expression filledIn = Expressions.replace(
                expression,
                column -> columns.get(column.column()) instanceof Range range
                                && range.isExact()
                                && range.low() instanceof Double value
                                && value != 0
                        ? new Literal(value, column.type())
                        : column);
        return BoxValue.rangeOf(expression instanceof Reference ? expression : Evaluator.fold(filledIn), columns);
    }

    /** Of those that are not null. */
    static Object greater(Object one, Object other) {
        return one == null || other != null && Values.compare(other, one) > 0 ? other : one;
    }

    static Object lesser(Object one, Object other) {
        return one == null || other != null && Values.compare(other, one) < 0 ? other : one;
    }
}
