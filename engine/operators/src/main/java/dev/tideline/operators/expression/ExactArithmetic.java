package dev.tideline.operators.expression;

import dev.tideline.columns.FixedPointMath;
import dev.tideline.columns.FixedPointQuotients;
import dev.tideline.columns.FixedPoints;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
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
 * definition. A batch is first tried in longs, then in 128 bits or as {@link FixedPoints}, and otherwise done by the definition.
 */
final class ExactArithmetic extends Evaluator {
    private final Function function;
    private final Type type;
    private final Type leftType;
    private final Type rightType;
    private final Evaluator left;
    private final Evaluator right;

    ExactArithmetic(Call call, Evaluator left, Evaluator right) {
        this.function = call.function();
        this.type = call.type();
        this.leftType = call.arguments().get(0).type();
        this.rightType = call.arguments().get(1).type();
        this.left = left;
        this.right = right;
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

    @Override
    Vector evaluate(ActiveRows input) {
        int size = input.size();
        Vector first = left.evaluate(input);
        Vector second = right.evaluate(input);
        boolean[] nulls = Masks.either(first.nulls(), second.nulls(), size);
        if (type.isNumeric() || leftType.isNumeric() || rightType.isNumeric()) {
            Vector numerics = type.isNumeric() ? Exact.vector(inFixedPoint(first, second, nulls), nulls, type) : null;
            return numerics != null ? numerics : RowByRow.apply(type, this::exactly, first, second);
        }
        long[] result = input.newLongs();
        if (inLongs(Exact.longs(first), Exact.longs(second), nulls, result, size)) {
            return Exact.vector(result, nulls, size, type);
        }
        Vector wide = inWides(first, second, nulls);
        return wide != null ? wide : RowByRow.apply(type, this::exactly, first, second);
    }

    /** Null if the results cannot be had this way. */
    private FixedPoints inFixedPoint(Vector first, Vector second, boolean[] nulls) {
        if (function == Function.DIVIDE || function == Function.ORDERLY_DIVIDE) {
            long[] dividends = Exact.longs(first);
            long[] divisors = Exact.longs(second);
            int shift = leftType.scale() - rightType.scale();
            int leastScale = Math.max(type.scale(), rightType.scale());
            return dividends == null || divisors == null
                    ? null
                    : FixedPointQuotients.of(dividends, divisors, shift, leastScale, nulls, first.size());
        }
        FixedPoints these = function == Function.MODULO ? null : FixedPoints.of(first, leftType);
        FixedPoints those = these == null ? null : FixedPoints.of(second, rightType);
        if (those == null) {
            return null;
        }
        return function == Function.MULTIPLY
                ? FixedPointMath.multiply(these, those)
                : FixedPointMath.add(these, those, function == Function.SUBTRACT);
    }

    /** The type of a sum, difference or product has room for any result, unless that would take more than 38 digits. */
    private Vector inWides(Vector first, Vector second, boolean[] nulls) {
        if (type.layout() == Type.Layout.WIDE
                && function == Function.MULTIPLY
                && type.scale() == leftType.scale() + rightType.scale()) {
            return WideArithmetic.multiply(first, second, nulls);
        }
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
        if (second.signum() == 0
                && (function == Function.DIVIDE
                        || function == Function.ORDERLY_DIVIDE
                        || function == Function.MODULO)) {
            throw Exact.divisionByZero();
        }
        BigDecimal result = switch (function) {
            case ADD -> first.add(second);
            case SUBTRACT -> first.subtract(second);
            case MULTIPLY -> first.multiply(second);
            case DIVIDE, ORDERLY_DIVIDE -> quotient(first, second);
            default -> first.remainder(second);
        };
        return Exact.box(result, type);
    }

    private BigDecimal quotient(BigDecimal dividend, BigDecimal divisor) {
        if (!type.isNumeric()) {
            return dividend.divide(divisor, type.scale(), type.isInteger() ? RoundingMode.DOWN : RoundingMode.HALF_UP);
        }
        int leastScale = Math.max(type.scale(), divisor.scale());
        return leftType.isNumeric() && function == Function.DIVIDE
                ? Numerics.quotientOfNumeric(dividend, divisor, leastScale)
                : Numerics.quotient(dividend, divisor, leastScale);
    }

    /** Returns false if the results cannot be had this way. */
    private boolean inLongs(long[] first, long[] second, boolean[] nulls, long[] result, int size) {
        if (first == null || second == null) {
            return false;
        }
        if (function == Function.MULTIPLY) {
            return type.scale() == leftType.scale() + rightType.scale()
                    && LongArithmetic.multiply(first, second, result, size);
        }
        if (function == Function.DIVIDE && !type.isInteger()
                || type.scale() < Math.max(leftType.scale(), rightType.scale())) {
            return false;
        }
        long[] these = Exact.scaleUp(first, size, type.scale() - leftType.scale());
        long[] those = Exact.scaleUp(second, size, type.scale() - rightType.scale());
        if (these == null || those == null) {
            return false;
        }
        return switch (function) {
            case ADD -> LongArithmetic.add(these, those, result, size);
            case SUBTRACT -> LongArithmetic.subtract(these, those, result, size);
            case DIVIDE ->
                LongArithmetic.divide(these, those, result, size) || divideEach(these, those, nulls, result, size);
            default ->
                LongArithmetic.remainder(these, those, result, size) || divideEach(these, those, nulls, result, size);
        };
    }

    private boolean divideEach(long[] first, long[] second, boolean[] nulls, long[] result, int size) {
        for (int i = 0; i < size; i++) {
            if (Masks.isSet(nulls, i)) {
                result[i] = 0;
            } else if (second[i] == 0 || first[i] == Long.MIN_VALUE) {
                return false;
            } else {
                result[i] = function == Function.DIVIDE ? first[i] / second[i] : first[i] % second[i];
            }
        }
        return true;
    }
}
