package dev.tideline.operators.expression;

import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/**
 * Arithmetic on integers, decimals of any scales, dates and timestamps. {@link #exactly} is the
 * definition. A batch is first tried in longs, then in 128 bits, and otherwise done by the definition.
 */
final class ExactArithmetic extends Evaluator {
    private final Function function;
    private final Type type;
    private final Type leftType;
    private final Type rightType;
    private final Evaluator left;
    private final Evaluator right;

    /** Null unless its results go only into more arithmetic, so that one array serves every batch. */
    private long[] spare;

    ExactArithmetic(Call call, Evaluator left, Evaluator right) {
        this.function = call.function();
        this.type = call.type();
        this.leftType = call.arguments().get(0).type();
        this.rightType = call.arguments().get(1).type();
        this.left = left;
        this.right = right;
        for (Evaluator operand : List.of(left, right)) {
            if (operand instanceof ExactArithmetic inner) {
                inner.spare = Room.NO_LONGS;
            }
        }
    }

    /** The same sum or difference, with a literal brought to the result's scale now rather than for every batch. */
    static Call withLiteralsScaled(Call call) {
        if (call.function() != Function.ADD && call.function() != Function.SUBTRACT) {
            return call;
        }
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.replaceAll(argument -> {
            int digits = call.type().scale() - argument.type().scale();
            long[] scaled = digits > 0 && argument instanceof Literal(Long value, Type _)
                    ? Exact.scaleUp(new long[] {value}, 1, digits)
                    : null;
            return scaled == null || call.type().scale() > Type.MAX_LONG_PRECISION
                    ? argument
                    : new Literal(
                            scaled[0],
                            Type.decimal(Type.MAX_LONG_PRECISION, call.type().scale()));
        });
        return new Call(call.function(), arguments, call.type());
    }

    private long[] room(int size) {
        return spare == null ? new long[size] : (spare = Room.ensure(spare, size));
    }

    @Override
    Vector evaluate(ActiveRows input) {
        int size = input.size();
        Vector first = left.evaluate(input);
        Vector second = right.evaluate(input);
        boolean[] nulls = Masks.either(first.nulls(), second.nulls(), size);
        long[] result = inLongs(Exact.longs(first), Exact.longs(second), nulls, size);
        if (result != null) {
            return Exact.vector(result, nulls, size, type);
        }
        Vector wide = inWides(first, second, nulls);
        return wide != null ? wide : RowByRow.apply(type, this::exactly, first, second);
    }

    /** The type of a sum or difference has room for any result, unless that would take more than 38 digits. */
    private Vector inWides(Vector first, Vector second, boolean[] nulls) {
        if (type.layout() != Type.Layout.WIDE || function != Function.ADD && function != Function.SUBTRACT) {
            return null;
        }
        return WideArithmetic.add(
                WideArithmetic.scaleUp(first, type.scale() - leftType.scale()),
                WideArithmetic.scaleUp(second, type.scale() - rightType.scale()),
                function == Function.SUBTRACT,
                nulls);
    }

    private Object exactly(Object[] operands) {
        BigDecimal first = Exact.number(operands[0], leftType);
        BigDecimal second = Exact.number(operands[1], rightType);
        if (second.signum() == 0 && (function == Function.DIVIDE || function == Function.MODULO)) {
            throw Exact.divisionByZero();
        }
        BigDecimal result = switch (function) {
            case ADD -> first.add(second);
            case SUBTRACT -> first.subtract(second);
            case MULTIPLY -> first.multiply(second);
            case DIVIDE ->
                first.divide(second, type.scale(), type.isInteger() ? RoundingMode.DOWN : RoundingMode.HALF_UP);
            default -> first.remainder(second);
        };
        return Exact.box(result, type);
    }

    private long[] inLongs(long[] first, long[] second, boolean[] nulls, int size) {
        if (first == null || second == null) {
            return null;
        }
        if (function == Function.MULTIPLY) {
            return type.scale() == leftType.scale() + rightType.scale() ? multiply(first, second, size) : null;
        }
        if (function == Function.DIVIDE && !type.isInteger()
                || type.scale() < Math.max(leftType.scale(), rightType.scale())) {
            return null;
        }
        long[] these = Exact.scaleUp(first, size, type.scale() - leftType.scale());
        long[] those = Exact.scaleUp(second, size, type.scale() - rightType.scale());
        if (these == null || those == null) {
            return null;
        }
        return switch (function) {
            case ADD -> add(these, those, size);
            case SUBTRACT -> subtract(these, those, size);
            default -> divide(these, those, nulls, size);
        };
    }

    private long[] add(long[] first, long[] second, int size) {
        long[] result = room(size);
        long overflow = 0;
        for (int i = 0; i < size; i++) {
            long sum = first[i] + second[i];
            overflow |= (first[i] ^ sum) & (second[i] ^ sum);
            result[i] = sum;
        }
        return overflow < 0 ? null : result;
    }

    private long[] subtract(long[] first, long[] second, int size) {
        long[] result = room(size);
        long overflow = 0;
        for (int i = 0; i < size; i++) {
            long difference = first[i] - second[i];
            overflow |= (first[i] ^ second[i]) & (first[i] ^ difference);
            result[i] = difference;
        }
        return overflow < 0 ? null : result;
    }

    private long[] multiply(long[] first, long[] second, int size) {
        long[] result = room(size);
        long overflow = 0;
        for (int i = 0; i < size; i++) {
            long product = first[i] * second[i];
            overflow |= Math.multiplyHigh(first[i], second[i]) ^ product >> 63;
            result[i] = product;
        }
        return overflow != 0 ? null : result;
    }

    private long[] divide(long[] first, long[] second, boolean[] nulls, int size) {
        long[] result = room(size);
        for (int i = 0; i < size; i++) {
            if (Masks.isSet(nulls, i)) {
                continue;
            }
            if (second[i] == 0 || first[i] == Long.MIN_VALUE) {
                return null;
            }
            result[i] = function == Function.DIVIDE ? first[i] / second[i] : first[i] % second[i];
        }
        return result;
    }
}
