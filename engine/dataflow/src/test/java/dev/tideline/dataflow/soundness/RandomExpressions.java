package dev.tideline.dataflow.soundness;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import java.util.List;
import java.util.Random;

/** Expressions over BIGINT columns, some of which overflow or divide by zero. */
record RandomExpressions(Random random) {
    private static final Function[] COMPARISONS = {
        Function.EQUAL,
        Function.NOT_EQUAL,
        Function.LESS,
        Function.LESS_OR_EQUAL,
        Function.GREATER,
        Function.GREATER_OR_EQUAL
    };

    Expression number(int width, int depth) {
        return switch (depth == 0 ? -1 : random.nextInt(16)) {
            case 0 -> call(Function.ADD, number(width, depth - 1), number(width, depth - 1));
            case 1 ->
                call(Function.SUBTRACT, number(width, depth - 1), random.nextBoolean() ? constant() : column(width));
            case 2 ->
                call(Function.MULTIPLY, number(width, depth - 1), random.nextBoolean() ? constant() : column(width));
            case 3 ->
                call(oneOf(Function.DIVIDE, Function.MODULO), number(width, depth - 1), constant(oneOf(-2, 2, 3)));
            case 4 -> call(Function.NEGATE, number(width, depth - 1));
            case 5 -> call(Function.COALESCE, number(width, depth - 1), constant());
            case 6 -> call(Function.CASE, condition(width, depth - 1), number(width, depth - 1), constant());
            case 7 ->
                random.nextInt(4) == 0
                        ? call(Function.DIVIDE, constant(6), column(width))
                        : call(Function.ABS, column(width));
            default -> column(width);
        };
    }

    Expression condition(int width, int depth) {
        return switch (depth == 0 ? -1 : random.nextInt(14)) {
            case 0, 1 -> Expressions.test(Function.AND, condition(width, depth - 1), condition(width, depth - 1));
            case 2 -> Expressions.test(Function.OR, condition(width, depth - 1), condition(width, depth - 1));
            case 3 -> Expressions.test(Function.NOT, condition(width, depth - 1));
            case 4 -> Expressions.test(oneOf(Function.IS_NULL, Function.IS_NOT_NULL), number(width, 1));
            case 5 -> Expressions.test(Function.IN, column(width), constant(), constant());
            case 6 -> Expressions.test(oneOf(COMPARISONS), number(width, 1), number(width, 1));
            case 7 -> guardedDivision(width);
            case 8 -> Expressions.test(oneOf(COMPARISONS), constant(), number(width, 1));
            default -> Expressions.test(oneOf(COMPARISONS), number(width, 1), constant());
        };
    }

    /** Comparisons of one given column with constants: some are thresholds, and some only look it. */
    Expression threshold(int column) {
        Expression bare = new Reference(column, Type.BIGINT);
        Expression value = switch (random.nextInt(8)) {
            case 0 -> call(Function.MULTIPLY, bare, constant(oneOf(-1, 2)));
            case 1 -> call(Function.COALESCE, bare, constant());
            case 2 -> Expressions.remap(number(1, 1), _ -> column);
            default -> bare;
        };
        return switch (random.nextInt(6)) {
            case 0 -> Expressions.test(Function.NOT, threshold(column));
            case 1 -> Expressions.test(oneOf(Function.AND, Function.OR), threshold(column), threshold(column));
            default -> Expressions.test(oneOf(COMPARISONS), value, constant());
        };
    }

    /** Fails unless its first half is tried first, or some join has already dropped the zeros. */
    private Expression guardedDivision(int width) {
        Expression divisor = column(width);
        Expression guard = Expressions.test(
                Function.NOT_EQUAL,
                random.nextBoolean() ? divisor : call(Function.MULTIPLY, divisor, column(width)),
                constant(0));
        Expression division =
                Expressions.test(Function.GREATER, call(Function.DIVIDE, constant(6), divisor), constant());
        return random.nextInt(4) == 0 ? division : Expressions.test(Function.AND, guard, division);
    }

    Expression column(int width) {
        return new Reference(random.nextInt(width), Type.BIGINT);
    }

    private Expression constant() {
        return constant(random.nextInt(-2, 6));
    }

    private static Expression constant(long value) {
        return new Literal(value, Type.BIGINT);
    }

    private static Expression call(Function function, Expression... arguments) {
        return new Call(function, List.of(arguments), Type.BIGINT);
    }

    @SafeVarargs
    final <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
