package dev.tideline.dataflow.outlook;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.estimate.Range;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * The arguments that one aggregate of one group may still be given, and so where it can end up. Outlook.v proves the
 * arithmetic. A null bound is no bound.
 *
 * @param least how many there are at least, not counting NULLs; likewise {@code most}
 * @param hull has them all, and is nullable if a row may bring NULL
 * @param someAtLeast one of them is sure to be no less than this; likewise {@code someAtMost}
 */
record ValuesToCome(
        long least,
        long most,
        Range hull,
        Object someAtLeast,
        Object someAtMost,
        BigDecimal leastTotal,
        BigDecimal greatestTotal) {
    static final ValuesToCome NONE =
            new ValuesToCome(0, 0, Range.NULL.withNullable(false), null, null, BigDecimal.ZERO, BigDecimal.ZERO);

    private static final MathContext DOWN = new MathContext(60, RoundingMode.FLOOR);
    private static final MathContext UP = new MathContext(60, RoundingMode.CEILING);

    /** @param type the argument's, if the call has one */
    static ValuesToCome of(AggregateCall call, Type type, RowBox box) {
        if (call.arguments().size() != 1) {
            return new ValuesToCome(box.leastRows(), box.mostRows(), Range.ANY, null, null, null, null);
        }
        Range range = box.columns().get(call.arguments().getFirst());
        if (!range.hasValues() && call.function() instanceof BuiltIn) {
            return new ValuesToCome(0, 0, Range.NULL, null, null, BigDecimal.ZERO, BigDecimal.ZERO);
        }
        long least = range.nullable() ? 0 : box.leastRows();
        boolean adds = call.function() == BuiltIn.SUM;
        BigDecimal low = adds ? exact(range.low(), type) : null;
        BigDecimal high = adds ? exact(range.high(), type) : null;
        return new ValuesToCome(
                least,
                box.mostRows(),
                range,
                least > 0 ? range.low() : null,
                least > 0 ? range.high() : null,
                low == null ? null : times(low, low.signum() >= 0 ? least : box.mostRows()),
                high == null ? null : times(high, high.signum() <= 0 ? least : box.mostRows()));
    }

    ValuesToCome plus(ValuesToCome other) {
        return new ValuesToCome(
                RowBox.plus(least, other.least),
                RowBox.plus(most, other.most),
                hull.union(other.hull),
                RangeEvaluator.greater(someAtLeast, other.someAtLeast),
                RangeEvaluator.lesser(someAtMost, other.someAtMost),
                sum(leastTotal, other.leastTotal),
                sum(greatestTotal, other.greatestTotal));
    }

    /**
     * @param soFar what the aggregate would give if nothing more came
     * @param weight for an average, of how many values that is
     * @param getsRow whether the group, if it is in the result at all, is sure to get one of the rows to come
     */
    Range outcome(AggregateCall call, Type argument, Object soFar, long weight, boolean getsRow) {
        if (most == 0) {
            return Range.exactly(soFar);
        }
        if (!call.result().type().isItsOwnKey() || call.function() == BuiltIn.AVG && argument.isNumeric()) {
            // Intervals are not packed in their order. Where an average of NUMERICs is rounded depends on their digits.

            return Range.ANY;
        }
        boolean nullable = soFar == null && least == 0 && (!getsRow || hull.nullable());
        return switch (call.function()) {
            case BuiltIn.COUNT -> {
                long high = RowBox.plus((Long) soFar, most);
                yield new Range((Long) soFar + least, high == RowBox.COUNTLESS ? null : high, true, false, false);
            }
            case BuiltIn.MAX, BuiltIn.BOOL_OR -> {
                Range seen = hull.union(Range.exactly(soFar));
                Object low = RangeEvaluator.greater(RangeEvaluator.greater(soFar, someAtLeast), seen.low());
                yield new Range(low, seen.high(), true, nullable, false);
            }
            case BuiltIn.MIN, BuiltIn.BOOL_AND -> {
                Range seen = hull.union(Range.exactly(soFar));
                Object high = RangeEvaluator.lesser(RangeEvaluator.lesser(soFar, someAtMost), seen.high());
                yield new Range(seen.low(), high, true, nullable, false);
            }
            case BuiltIn.SUM, BuiltIn.AVG -> {
                Type type = call.result().type();
                if (soFar instanceof Double number && !Double.isFinite(number)) {
                    // An infinity can become only NaN, which is the greatest of all.
                    boolean stays = number.isNaN()
                            || exact(hull.low(), argument) != null && exact(hull.high(), argument) != null;
                    yield new Range(number, stays ? number : null, true, false, false);
                }
                yield call.function() == BuiltIn.SUM
                        ? new Range(
                                total(soFar, leastTotal, -1, type),
                                total(soFar, greatestTotal, 1, type),
                                true,
                                nullable,
                                false)
                        : new Range(
                                mean(soFar, weight, exact(hull.low(), argument), -1, type),
                                mean(soFar, weight, exact(hull.high(), argument), 1, type),
                                true,
                                nullable,
                                false);
            }
            default -> Range.ANY;
        };
    }

    /** @param side -1 for the lower bound, and 1 for the upper */
    private static Object total(Object soFar, BigDecimal added, int side, Type type) {
        if (added == null) {
            return null;
        }
        if (soFar == null) {
            return rounded(added, type);
        }
        // A total of doubles has been rounded, unless it is zero.
        boolean isRounded = soFar instanceof Double number && number != 0;
        return added.signum() == 0
                ? soFar
                : rounded((isRounded ? beyond(soFar, side, type) : exact(soFar, type)).add(added), type);
    }

    /** An average moves furthest if as many values come as can, and all are at the end of their range. */
    private Object mean(Object soFar, long weight, BigDecimal end, int side, Type type) {
        if (end == null) {
            return null;
        }
        Object furthest = roundedAverage(end, type);
        if (soFar == null || furthest == null) {
            return furthest;
        }
        if (side * Values.compare(furthest, soFar) <= 0) {
            return soFar;
        }
        if (most == RowBox.COUNTLESS) {
            return furthest;
        }
        BigDecimal moved = times(beyond(soFar, side, type), weight)
                .add(times(end, most))
                .divide(BigDecimal.valueOf(weight).add(BigDecimal.valueOf(most)), side < 0 ? DOWN : UP);
        Object bound = roundedAverage(moved, type);
        return side < 0 ? RangeEvaluator.greater(furthest, bound) : RangeEvaluator.lesser(furthest, bound);
    }

    private static Object roundedAverage(BigDecimal number, Type type) {
        return rounded(type.isNumeric() ? Numerics.quotient(number, BigDecimal.ONE, type.scale()) : number, type);
    }

    /** Past every number that is rounded to this value. */
    private static BigDecimal beyond(Object value, int side, Type type) {
        BigDecimal step = !(value instanceof Double number)
                ? BigDecimal.ONE.movePointLeft(type.scale())
                : new BigDecimal(type.equals(Type.REAL) ? Math.ulp(number.floatValue()) : Math.ulp(number));
        return exact(value, type).add(side < 0 ? step.negate() : step);
    }

    /** Null for NaN, an infinity, or what is no number. */
    private static BigDecimal exact(Object value, Type type) {
        return switch (value) {
            case Double number when Double.isFinite(number) -> new BigDecimal(number);
            case Long unscaled -> BigDecimal.valueOf(unscaled, type.scale());
            case BigInteger unscaled -> new BigDecimal(unscaled, type.scale());
            case String packed when type.isNumeric() -> Numerics.unpack(packed);
            case null, default -> null;
        };
    }

    /** Rounds as the aggregates do, which keeps order. Null if the type has no such value. */
    private static Object rounded(BigDecimal number, Type type) {
        if (type.layout() == Type.Layout.DOUBLE) {
            double value = type.equals(Type.REAL) ? number.floatValue() : number.doubleValue();
            return Double.isFinite(value) ? value : null;
        }
        if (type.isNumeric()) {
            return Tentative.value(() -> Numerics.pack(number)).orElse(null);
        }
        BigDecimal scaled = number.setScale(type.scale(), RoundingMode.HALF_UP);
        BigInteger unscaled = scaled.unscaledValue();
        if (type.isInteger() ? unscaled.bitLength() >= Long.SIZE : scaled.precision() > type.precision()) {
            return null;
        }
        return type.layout() == Type.Layout.WIDE ? unscaled : (Object) unscaled.longValue();
    }

    private static BigDecimal times(BigDecimal value, long rows) {
        return rows == RowBox.COUNTLESS && value.signum() != 0 ? null : value.multiply(BigDecimal.valueOf(rows));
    }

    private static BigDecimal sum(BigDecimal one, BigDecimal other) {
        return one == null || other == null ? null : one.add(other);
    }
}
