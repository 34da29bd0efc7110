package dev.tideline.dataflow.frontier;

import dev.tideline.columns.Type;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.estimate.Range;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/**
 * Gets an integer back from the result of a function that keeps integers apart, so that its hash can be followed through
 * that function. An inverse is also tried on values that the function never gave, and for those it must not fail.
 */
final class Inverses {
    private static final long LONGEST_NUMBER_READ = 999_999_999_999_999_999L;

    /** An inverse reads its argument up to three times, so each further function triples the whole. */
    private static final int MOST_FUNCTIONS = 3;

    /** A column of a step's input, and its value as an expression of the step's output. */
    record Recovery(int column, Expression value) {}

    private Inverses() {}

    /** @param output holds the result of the function, for the rows of this box */
    static Optional<Recovery> of(Expression function, Expression output, Box box) {
        return of(function, output, box, MOST_FUNCTIONS);
    }

    private static Optional<Recovery> of(Expression function, Expression output, Box box, int mostFunctions) {
        if (function instanceof Reference column) {
            return Optional.of(new Recovery(column.column(), output));
        }
        if (!(function instanceof Call call)
                || call.arguments().isEmpty()
                || !call.arguments().getFirst().type().isInteger()) {
            return Optional.empty();
        }
        Expression argument = call.arguments().getFirst();
        if (call.function() == Function.CAST && call.type().isInteger() && argument instanceof Reference) {
            // Integers of every width are the same long, and so have the same hash.
            return of(argument, output, box, mostFunctions);
        }
        return mostFunctions == 0
                ? Optional.empty()
                : undo(call, output, box).flatMap(undone -> of(argument, undone, box, mostFunctions - 1));
    }

    /** The ways to write a part of a hashed key, given the ways to get its one column back. */
    static List<Expression> rewrite(
            Expression part, java.util.function.Function<Reference, List<Expression>> recovery) {
        if (part instanceof Reference column) {
            return recovery.apply(column);
        }
        Reference column = columnOf(part).orElseThrow();
        return recovery.apply(column).stream()
                .filter(way -> way instanceof Reference && way.type().equals(column.type()))
                .map(way -> Expressions.replace(part, _ -> way))
                .toList();
    }

    private static Optional<Reference> columnOf(Expression part) {
        return switch (part) {
            case Reference column -> Optional.of(column);
            case Literal _ -> Optional.empty();
            case Call call ->
                call.arguments().stream()
                        .flatMap(argument -> columnOf(argument).stream())
                        .findFirst();
        };
    }

    private static Optional<Expression> undo(Call call, Expression output, Box box) {
        Expression argument = call.arguments().getFirst();
        Type type = argument.type();
        long greatest = type.equals(Type.BIGINT)
                ? Long.MAX_VALUE
                : type.equals(Type.INTEGER) ? Integer.MAX_VALUE : Short.MAX_VALUE;
        long least = -greatest - 1;
        if (call.function() == Function.CAST) {
            return undoCast(argument, output, least, greatest, box);
        }
        if (!call.type().equals(type) || !(call.arguments().getLast() instanceof Literal(Long constant, Type _))) {
            return Optional.empty();
        }
        Literal operand = new Literal(constant, type);
        long up = Math.max(constant, 0);
        long down = Math.min(constant, 0);
        return switch (call.function()) {
            case ADD ->
                Optional.of(onlyIf(
                        between(output, least + up, greatest + down),
                        new Call(Function.SUBTRACT, List.of(output, operand), type)));
            case SUBTRACT ->
                Optional.of(onlyIf(
                        between(output, least - down, greatest - up),
                        new Call(Function.ADD, List.of(output, operand), type)));
            case MULTIPLY ->
                constant > 0
                        ? Optional.of(new Call(Function.DIVIDE, List.of(output, operand), type))
                        : Optional.empty();
            default -> Optional.empty();
        };
    }

    private static Optional<Expression> undoCast(
            Expression argument, Expression output, long least, long greatest, Box box) {
        Expression back = new Call(Function.CAST, List.of(output), argument.type());
        if (Casts.isExact(output.type()) && !output.type().isNumeric()) {
            return Optional.of(onlyIf(between(output, least, greatest), back));
        }
        Range readable = new Range(-LONGEST_NUMBER_READ, LONGEST_NUMBER_READ, true, true, false);
        if (!output.type().equals(Type.TEXT)
                || !(argument instanceof Reference column && readable.covers(box.range(column.column())))) {
            return Optional.empty();
        }
        Expression isNumber = Expressions.test(
                Function.REGEXP_LIKE, output, new Literal("^-?[0-9]{1,18}$", Type.TEXT), new Literal("", Type.TEXT));
        return Optional.of(onlyIf(isNumber, new Call(Function.CAST, List.of(output), Type.BIGINT)));
    }

    private static Expression between(Expression value, long low, long high) {
        // Every integer and decimal fits this type, and is rounded to it as it would be to an integer.
        Expression whole = new Call(Function.CAST, List.of(value), Type.decimal(Type.MAX_PRECISION, 0));
        return SealConditions.all(List.of(
                SealConditions.compare(Function.GREATER_OR_EQUAL, whole, BigInteger.valueOf(low)),
                SealConditions.compare(Function.LESS_OR_EQUAL, whole, BigInteger.valueOf(high))));
    }

    private static Expression onlyIf(Expression condition, Expression value) {
        return new Call(Function.CASE, List.of(condition, value, new Literal(null, value.type())), value.type());
    }
}
