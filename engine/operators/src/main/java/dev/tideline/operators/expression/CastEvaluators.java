package dev.tideline.operators.expression;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.FixedPointDoubles;
import dev.tideline.columns.FixedPoints;
import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.NumberText;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** Checked conversions, rounding as PostgreSQL does: decimals half away from zero, doubles half to even. */
final class CastEvaluators extends Evaluator {
    /** PostgreSQL keeps this much of a double that becomes a decimal. */
    private static final MathContext DOUBLE_DIGITS =
            new MathContext(FixedPointDoubles.KEPT_DIGITS, RoundingMode.HALF_EVEN);

    private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
    private static final BigInteger BEYOND_DECIMALS = BigInteger.TEN.pow(Type.MAX_PRECISION);
    private static final long LARGEST_EXACT_DOUBLE = 1L << 53;

    private final Type from;
    private final Type to;
    private final Evaluator operand;
    private final boolean saturates;

    private CastEvaluators(Type from, Type to, Evaluator operand, boolean saturates) {
        this.saturates = saturates;
        this.from = from;
        this.to = to;
        this.operand = operand;
    }

    static Evaluator of(Type from, Type to, Evaluator operand) {
        if (from.isArray() && to.isArray()) {
            return from.equals(to)
                            || (from.element().isInteger() && to.element().equals(Type.BIGINT))
                    ? operand
                    : new ArrayCast(from, to, operand);
        }
        if (from.isInteger() && to.equals(Type.TEXT)) {
            return new TextRows(to, List.of(operand), call -> call.out().appendInteger(call.integer(0)));
        }
        if (PaddedTextType.holdsSpaces(from) && !from.equals(to) && to.layout() == Type.Layout.TEXT) {
            return new RowByRow(to, List.of(operand), values -> PaddedTextType.unpadded((String) values[0]));
        }
        if (PaddedTextType.holdsSpaces(to) && from.kind() == to.kind() && !from.equals(to)) {
            return new RowByRow(to, List.of(operand), values -> from.format(values[0], Zone.USUAL));
        }
        boolean widens = from.isInteger() && to.isInteger() && Exact.greatest(from) <= Exact.greatest(to);
        return from.equals(to)
                        || from.isNumeric() && to.isNumeric()
                        || widens
                        || from.isHeldAsItsText() && to.equals(Type.TEXT)
                        || from.kind() == Type.Kind.BPCHAR && (to.equals(Type.TEXT) || to.kind() == from.kind())
                        || from.equals(Type.JSONB) && to.equals(Type.JSON)
                        || from.isTime() && to.isTime() && !from.equals(Type.DATE) && !to.equals(Type.DATE)
                        || from.equals(Type.REAL) && to.equals(Type.DOUBLE)
                ? operand
                : new CastEvaluators(from, to, operand, false);
    }

    static Evaluator saturating(Type from, Type to, Evaluator operand) {
        return new CastEvaluators(from, to, operand, true);
    }

    static Evaluator unrounded(Type from, Type to, List<Evaluator> arguments) {
        CastEvaluators cast = new CastEvaluators(from, to, arguments.getFirst(), false);
        return new RowByRow(
                to,
                arguments,
                values -> Exact.box(NumberText.checkUnrounded(cast.number(values[0]), to, (String) values[1]), to));
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector source = operand.evaluate(input);
        if (from.isHeldAsItsText()) {
            return parsed(source, input.size());
        }
        Vector result = inLongs(source, input);
        result = result == null && !saturates ? inFixedPoint(source) : result;
        return result != null ? result : RowByRow.apply(to, values -> convert(values[0]), source);
    }

    private Vector parsed(Vector texts, int size) {
        VectorBuilder result = new VectorBuilder(to);
        long bytes = 0;
        for (int row = 0; row < size; row++) {
            if (texts.isNull(row)) {
                result.addNull();
            } else {
                Cancellation.check();
                Utf8Span text = Utf8Span.of(texts, row);
                bytes += to.layout() == Type.Layout.TEXT ? text.length() : 0;
                BatchTooLargeException.check(bytes, size);
                to.parse(text.bytes(), text.from(), text.to(), result, Zone.USUAL);
            }
        }
        return result.build();
    }

    /** Null if this is no conversion of numbers, or a value has too many digits. */
    private Vector inFixedPoint(Vector source) {
        if (from.equals(Type.DOUBLE) && to.isInteger()) {
            return toIntegers((DoubleVector) source);
        }
        if (from.equals(Type.DOUBLE) && to.isDecimal()) {
            return Exact.vector(FixedPointDoubles.of((DoubleVector) source), source.nulls(), to);
        }
        FixedPoints numbers =
                isExact(from) && (isExact(to) || to.equals(Type.DOUBLE)) ? FixedPoints.of(source, from) : null;
        return numbers != null && to.equals(Type.DOUBLE)
                ? new DoubleVector(FixedPointDoubles.toDoubles(numbers), source.nulls(), source.size())
                : Exact.vector(numbers, source.nulls(), to);
    }

    private Vector toIntegers(DoubleVector doubles) {
        long[] rounded = new long[doubles.size()];
        for (int row = 0; row < rounded.length; row++) {
            double value = doubles.isNull(row) ? 0 : doubles.values()[row];
            if (!(Math.abs(value) < LARGEST_EXACT_DOUBLE)) {
                return null;
            }
            rounded[row] = (long) Math.rint(value);
        }
        return Exact.vector(rounded, doubles.nulls(), rounded.length, to);
    }

    private static boolean isExact(Type type) {
        return type.isInteger() || type.isDecimal();
    }

    /** The common conversions, without boxing. Null if this is not one, or a value is too large. */
    private Vector inLongs(Vector source, ActiveRows input) {
        int size = input.size();
        if (from.layout() == Type.Layout.TEXT
                || from.layout() == Type.Layout.DOUBLE
                || to.equals(Type.REAL)
                || to.layout() == Type.Layout.TEXT
                || to.equals(Type.BOOLEAN)) {
            return null;
        }
        long[] values = Exact.longs(source);
        if (values == null) {
            return null;
        }
        if (to.equals(Type.DOUBLE)) {
            return toDoubles(values, source.nulls(), size);
        }
        if (from.isTime()) {
            return new LongVector(
                    betweenDaysAndMicros(values, source.nulls(), input.newLongs(), size), source.nulls(), size);
        }
        if (to.layout() == Type.Layout.WIDE
                && (to.precision() == Type.MAX_PRECISION || from.wholeDigits() <= to.wholeDigits())) {
            return WideArithmetic.scaleUp(source, to.scale() - from.scale());
        }
        long[] scaled = to.scale() < from.scale() ? null : Exact.scaleUp(values, size, to.scale() - from.scale());
        return scaled == null ? null : Exact.vector(scaled, source.nulls(), size, to);
    }

    private long[] betweenDaysAndMicros(long[] values, boolean[] nulls, long[] result, int size) {
        if (to.equals(Type.DATE)) {
            if (InfiniteTimes.areAmong(values, size, from)) {
                for (int i = 0; i < size; i++) {
                    result[i] = InfiniteTimes.dayOf(values[i]);
                }
            } else {
                LongArithmetic.floorDivide(values, Exact.MICROS_PER_DAY, result, size);
            }
        } else {
            for (int i = 0; i < size; i++) {
                if (Math.abs(values[i]) > Long.MAX_VALUE / Exact.MICROS_PER_DAY && !Masks.isSet(nulls, i)) {
                    if (!InfiniteTimes.isInfinite(values[i], from)) {
                        throw Exact.outOfRange(to);
                    }
                    result[i] = Long.signum(values[i]) * InfiniteTimes.MICROS;
                } else {
                    result[i] = values[i] * Exact.MICROS_PER_DAY;
                }
            }
        }
        return result;
    }

    /** A quotient of two doubles that are both exact is correctly rounded. */
    private Vector toDoubles(long[] values, boolean[] nulls, int size) {
        if (from.scale() > Type.MAX_LONG_PRECISION) {
            return null;
        }
        double divisor = Exact.powerOfTen(from.scale());
        double[] result = new double[size];
        if (from.scale() == 0) {
            for (int i = 0; i < size; i++) {
                result[i] = (double) values[i];
            }
            return new DoubleVector(result, nulls, size);
        }
        for (int i = 0; i < size; i++) {
            boolean exact = values[i] < LARGEST_EXACT_DOUBLE && values[i] > -LARGEST_EXACT_DOUBLE;
            result[i] = exact
                    ? values[i] / divisor
                    : BigDecimal.valueOf(values[i], from.scale()).doubleValue();
        }
        return new DoubleVector(result, nulls, size);
    }

    private Object convert(Object value) {
        if (saturates) {
            BigInteger unscaled = Exact.number(value, from).setScale(to.scale()).unscaledValue();
            return unscaled.min(BEYOND_DECIMALS).max(BEYOND_DECIMALS.negate());
        }
        return switch (to.kind()) {
            case TEXT -> from.equals(Type.BOOLEAN) ? String.valueOf((long) value != 0) : ValueText.format(from, value);
            case BOOLEAN -> (long) value != 0 ? 1L : 0L;
            case DOUBLE -> floating(Exact.number(value, from));
            case REAL -> value instanceof Double number ? narrowed(number) : floating(Exact.number(value, from));
            default -> Exact.box(number(value), to);
        };
    }

    private double floating(BigDecimal number) {
        double nearest = to.equals(Type.REAL) ? number.floatValue() : number.doubleValue();
        if (Double.isInfinite(nearest) || nearest == 0 && number.signum() != 0) {
            throw Exact.outOfRange(to);
        }
        return nearest;
    }

    private BigDecimal number(Object value) {
        return value instanceof Double number ? exact(number) : Exact.number(value, from);
    }

    private BigDecimal exact(double number) {
        if (!Double.isFinite(number)) {
            throw Exact.outOfRange(to);
        }
        return to.isInteger()
                ? new BigDecimal(Math.rint(number))
                : new BigDecimal(number, from.equals(Type.REAL) ? REAL_DIGITS : DOUBLE_DIGITS);
    }

    private static double narrowed(double number) {
        float real = (float) number;
        if (Float.isInfinite(real) && Double.isFinite(number) || real == 0 && number != 0) {
            throw Exact.outOfRange(Type.REAL);
        }
        return real;
    }
}
