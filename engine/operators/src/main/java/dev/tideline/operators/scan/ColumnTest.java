package dev.tideline.operators.scan;

import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.ValueSet;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A condition that only compares one column with constants, as the values that make it true and those that
 * make it false. For all others it is NULL. Such a condition cannot fail.
 */
record ColumnTest(int column, ValueSet whenTrue, ValueSet whenFalse) {
    static Optional<ColumnTest> of(Expression condition) {
        if (condition instanceof Reference flag) {
            return Optional.of(unknownForNull(flag.column(), ValueSet.above(0L, false)));
        }
        if (!(condition instanceof Call call) || call.arguments().isEmpty()) {
            return Optional.empty();
        }
        Expression first = call.arguments().getFirst();
        return switch (call.function()) {
            case AND, OR -> connect(call);
            case NOT -> of(first).map(ColumnTest::not);
            case IS_TRUE -> of(first).map(test -> neverUnknown(test.column, test.whenTrue));
            case IS_NULL -> column(first).map(column -> neverUnknown(column, ValueSet.NULL));
            case IS_NOT_NULL ->
                column(first).map(column -> neverUnknown(column, ValueSet.NULL).not());
            case IN ->
                column(first)
                        .flatMap(column -> in(
                                column,
                                call.arguments().subList(1, call.arguments().size())));
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, NOT_DISTINCT -> {
                Expression second = call.arguments().get(1);
                yield compare(call.function(), first, second).or(() -> compare(mirror(call.function()), second, first));
            }
            default -> Optional.empty();
        };
    }

    ColumnTest and(ColumnTest other) {
        return new ColumnTest(column, whenTrue.intersection(other.whenTrue), whenFalse.union(other.whenFalse));
    }

    private ColumnTest or(ColumnTest other) {
        return not().and(other.not()).not();
    }

    private ColumnTest not() {
        return new ColumnTest(column, whenFalse, whenTrue);
    }

    private static Optional<ColumnTest> connect(Call call) {
        ColumnTest whole = null;
        for (Expression argument : call.arguments()) {
            ColumnTest part = of(argument).orElse(null);
            if (part == null || whole != null && whole.column != part.column) {
                return Optional.empty();
            }
            whole = whole == null ? part : call.function() == Function.AND ? whole.and(part) : whole.or(part);
        }
        return Optional.of(whole);
    }

    private static Optional<ColumnTest> in(int column, List<Expression> candidates) {
        List<Object> values = new ArrayList<>();
        for (Expression candidate : candidates) {
            if (!(candidate instanceof Literal literal) || literal.value() == null) {
                return Optional.empty();
            }
            values.add(literal.value());
        }
        return Optional.of(unknownForNull(column, ValueSet.of(values)));
    }

    private static Optional<ColumnTest> compare(Function comparison, Expression left, Expression right) {
        if (!(right instanceof Literal(Object value, Type _)) || value == null) {
            return Optional.empty();
        }
        return column(left).map(column -> switch (comparison) {
            case EQUAL -> unknownForNull(column, ValueSet.of(List.of(value)));
            case NOT_EQUAL ->
                unknownForNull(column, ValueSet.of(List.of(value))).not();
            case LESS -> unknownForNull(column, ValueSet.below(value, false));
            case LESS_OR_EQUAL -> unknownForNull(column, ValueSet.below(value, true));
            case GREATER -> unknownForNull(column, ValueSet.above(value, false));
            case GREATER_OR_EQUAL -> unknownForNull(column, ValueSet.above(value, true));
            case NOT_DISTINCT -> neverUnknown(column, ValueSet.of(List.of(value)));
            default -> throw new IllegalArgumentException("Not a comparison: " + comparison);
        });
    }

    private static Function mirror(Function comparison) {
        return switch (comparison) {
            case LESS -> Function.GREATER;
            case LESS_OR_EQUAL -> Function.GREATER_OR_EQUAL;
            case GREATER -> Function.LESS;
            case GREATER_OR_EQUAL -> Function.LESS_OR_EQUAL;
            default -> comparison;
        };
    }

    /** The column whose stored values the expression passes on unchanged. */
    private static Optional<Integer> column(Expression expression) {
        return switch (expression) {
            case Reference reference -> Optional.of(reference.column());
            case Call call
            when call.function() == Function.CAST
                    && onlyWidens(call.arguments().getFirst().type(), call.type()) ->
                column(call.arguments().getFirst());
            default -> Optional.empty();
        };
    }

    private static boolean onlyWidens(Type from, Type to) {
        if (from.isInteger() && to.isInteger()) {
            return from.kind().compareTo(to.kind()) <= 0;
        }
        if (from.isArray() && to.isArray()) {
            return onlyWidens(from.element(), to.element());
        }
        return from.kind() == to.kind()
                && from.layout() == to.layout()
                && from.isItsOwnKey() == to.isItsOwnKey()
                && from.scale() == to.scale()
                && from.precision() <= to.precision();
    }

    private static ColumnTest neverUnknown(int column, ValueSet whenTrue) {
        return new ColumnTest(column, whenTrue, whenTrue.complement());
    }

    private static ColumnTest unknownForNull(int column, ValueSet whenTrue) {
        return new ColumnTest(column, whenTrue, new ValueSet(!whenTrue.holdsLowest(), whenTrue.cuts(), false));
    }
}
