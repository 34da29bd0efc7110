package dev.tideline.dataflow.outlook;

import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.Monotonic;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Expressions over ranges. It adds to {@link Ranges} what only the real evaluator can tell. */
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

    static Range of(Expression expression, List<Range> columns) {
        if (!(expression instanceof Call call) || call.function() == Function.RANDOM) {
            return Ranges.of(expression, columns::get);
        }
        List<Range> arguments =
                call.arguments().stream().map(each -> of(each, columns)).toList();
        // A range does not tell the two zeros apart, and some functions do.
        if (arguments.stream().allMatch(range -> range.isExact() && !(range.low() instanceof Double d && d == 0))) {
            List<Expression> constants = new ArrayList<>();
            for (int index = 0; index < arguments.size(); index++) {
                Range range = arguments.get(index);
                constants.add(new Literal(
                        range.hasValues() ? range.low() : null,
                        call.arguments().get(index).type()));
            }
            return valueOf(call, constants)
                    .map(Literal::value)
                    .map(Range::exactly)
                    .orElseGet(() -> byRules(call, arguments));
        }
        Range general = byRules(call, arguments);
        return Monotonic.of(call)
                .filter(slope -> !slope.reverses() && (general.low() == null || general.high() == null))
                .map(slope -> byEnds(call, call.arguments().indexOf(slope.argument()), arguments))
                .orElse(general);
    }

    static Range intersection(Range one, Range other) {
        return one.hasValues() && other.hasValues()
                ? new Range(
                        greater(one.low(), other.low()),
                        lesser(one.high(), other.high()),
                        true,
                        one.nullable() && other.nullable(),
                        false)
                : Range.NULL;
    }

    /** Of those that are not null. */
    static Object greater(Object one, Object other) {
        return one == null || other != null && Values.compare(other, one) > 0 ? other : one;
    }

    static Object lesser(Object one, Object other) {
        return one == null || other != null && Values.compare(other, one) < 0 ? other : one;
    }

    private static Range byRules(Call call, List<Range> arguments) {
        List<Expression> references = new ArrayList<>();
        for (Expression argument : call.arguments()) {
            references.add(argument instanceof Literal ? argument : new Reference(references.size(), argument.type()));
        }
        return Ranges.of(new Call(call.function(), references, call.type()), arguments::get);
    }

    /** A function that keeps order is least and greatest where its argument is. */
    private static Range byEnds(Call call, int moving, List<Range> arguments) {
        Range range = arguments.get(moving);
        return new Range(at(range.low(), call, moving), at(range.high(), call, moving), true, range.nullable(), false);
    }

    private static Object at(Object end, Call call, int moving) {
        Type type = call.arguments().get(moving).type();
        List<Expression> constants = new ArrayList<>(call.arguments());
        constants.set(moving, new Literal(end, type));
        return end == null ? null : valueOf(call, constants).map(Literal::value).orElse(null);
    }

    /** Empty if it fails. */
    private static Optional<Literal> valueOf(Call call, List<Expression> constants) {
        return Evaluator.fold(new Call(call.function(), constants, call.type())) instanceof Literal value
                ? Optional.of(value)
                : Optional.empty();
    }
}
