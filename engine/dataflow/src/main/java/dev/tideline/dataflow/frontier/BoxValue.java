package dev.tideline.dataflow.frontier;

import dev.tideline.columns.Type;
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
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * What an expression gives for the rows of a box. A row on which it fails gives nothing, so errors play no part.
 *
 * @param expression the same for those rows, without the branches of CASE and COALESCE that none of them takes
 */
public record BoxValue(Expression expression, Range range) {
    /** A field that wraps round keeps order within one of these. */
    private static final Map<String, String> CYCLES =
            Map.of("minute", "hour", "hour", "day", "day", "month", "doy", "year", "month", "year", "quarter", "year");

    /** For rows of which only the ranges of their columns are known. */
    public static Range rangeOf(Expression expression, List<Range> columns) {
        return of(expression, new Box(columns)).range;
    }

    static BoxValue of(Expression expression, Box box) {
        return switch (expression) {
            case Reference column -> new BoxValue(column, box.range(column.column()));
            case Literal constant -> new BoxValue(constant, ordered(Range.exactly(constant.value()), constant.type()));
            case Call call ->
                of(
                        call,
                        call.arguments().stream()
                                .map(argument -> of(argument, box))
                                .toList());
        };
    }

    /** Equal intervals can be packed differently, so their bounds would mislead. */
    public static Range ordered(Range range, Type type) {
        return !type.isItsOwnKey() ? new Range(null, null, range.hasValues(), range.nullable(), false) : range;
    }

    private static BoxValue of(Call call, List<BoxValue> arguments) {
        Optional<BoxValue> branch = onlyBranch(call.function(), arguments);
        if (branch.isPresent()) {
            return branch.get();
        }
        Call simpler =
                withArguments(call, arguments.stream().map(BoxValue::expression).toList());
        Range range = arguments.stream().allMatch(BoxValue::isKnown)
                ? fold(call, arguments.stream().map(BoxValue::literal).toList())
                        .map(constant -> Range.exactly(constant.value()))
                        .orElse(Range.ANY)
                : analysed(call, arguments).intersection(betweenEnds(call, arguments));
        return new BoxValue(simpler, ordered(range, call.type()));
    }

    private static Optional<BoxValue> onlyBranch(Function function, List<BoxValue> arguments) {
        if (function == Function.COALESCE) {
            List<BoxValue> values =
                    arguments.stream().filter(each -> each.range.hasValues()).toList();
            return values.stream().findFirst().filter(first -> values.size() == 1 || !first.range.nullable());
        }
        if (function != Function.CASE) {
            return Optional.empty();
        }
        for (int index = 0; index + 1 < arguments.size(); index += 2) {
            Range condition = arguments.get(index).range;
            if (condition.mayBeTrue()) {
                return Optional.of(arguments.get(index + 1))
                        .filter(_ -> !condition.mayBeFalse() && !condition.nullable());
            }
        }
        return Optional.of(arguments.getLast());
    }

    private static Range analysed(Call call, List<BoxValue> arguments) {
        List<Expression> standIns = IntStream.range(0, arguments.size())
                .mapToObj(index -> call.arguments().get(index) instanceof Literal constant
                                && constant.type().isItsOwnKey()
                        ? constant
                        : (Expression)
                                new Reference(index, call.arguments().get(index).type()))
                .toList();
        return Ranges.of(withArguments(call, standIns), index -> arguments.get(index).range);
    }

    /** A function that keeps order is evaluated at the ends of its argument's range. An end at which it fails is lost. */
    private static Range betweenEnds(Call call, List<BoxValue> arguments) {
        List<Integer> varying = IntStream.range(0, arguments.size())
                .filter(index -> !(call.arguments().get(index) instanceof Literal))
                .boxed()
                .toList();
        if (varying.size() != 1) {
            return Range.ANY;
        }
        int index = varying.getFirst();
        Type type = call.arguments().get(index).type();
        Range from = arguments.get(index).range;
        Optional<Monotonic.Slope> slope = Monotonic.of(call)
                .filter(known -> known.argument() == call.arguments().get(index));
        boolean reverses = slope.filter(Monotonic.Slope::reverses).isPresent();
        // NaN is the greatest double, and still is when it is negated.
        boolean mayBeNaN =
                type.layout() == Type.Layout.DOUBLE && !(from.high() instanceof Double high && !high.isNaN());
        if (slope.isEmpty() && !keepsOrderWithin(call, type, from) || reverses && mayBeNaN) {
            return Range.ANY;
        }
        UnaryOperator<Object> at = end -> {
            List<Expression> constants = new ArrayList<>(call.arguments());
            constants.set(index, new Literal(end, type));
            return end == null
                    ? null
                    : fold(call, constants).map(Literal::value).orElse(null);
        };
        return new Range(
                at.apply(reverses ? from.high() : from.low()),
                at.apply(reverses ? from.low() : from.high()),
                from.hasValues(),
                from.nullable(),
                false);
    }

    /** For functions of a time that keep order only over some stretches. */
    private static boolean keepsOrderWithin(Call call, Type type, Range times) {
        if (type.equals(Type.DATE)) {
            return call.function() == Function.CAST
                    && call.type().equals(Type.TEXT)
                    && Ranges.FOUR_DIGIT_DAYS.covers(times);
        }
        if (!type.equals(Type.TIMESTAMP) || !times.hasValues() || !Ranges.FOUR_DIGIT_TIMES.covers(times)) {
            return false;
        }
        if (call.function() == Function.EXTRACT
                && call.arguments().getFirst() instanceof Literal(String field, Type text)
                && CYCLES.containsKey(field)) {
            UnaryOperator<Object> cycleOf = time -> Evaluator.fold(new Call(
                    Function.DATE_TRUNC, List.of(new Literal(CYCLES.get(field), text), new Literal(time, type)), type));
            return cycleOf.apply(times.low()).equals(cycleOf.apply(times.high()));
        }
        return Monotonic.formattedTime(call).isPresent();
    }

    /** Equal doubles can differ in the sign of zero. */
    private boolean isKnown() {
        return !range.hasValues()
                || !range.nullable()
                        && range.low() != null
                        && !(range.low() instanceof Double)
                        && range.low().equals(range.high());
    }

    private Expression literal() {
        return new Literal(range.hasValues() ? range.low() : null, expression.type());
    }

    private static Optional<Literal> fold(Call call, List<Expression> constants) {
        return Evaluator.fold(withArguments(call, constants)) instanceof Literal value
                ? Optional.of(value)
                : Optional.empty();
    }

    private static Call withArguments(Call call, List<Expression> arguments) {
        return new Call(call.function(), arguments, call.type());
    }
}
