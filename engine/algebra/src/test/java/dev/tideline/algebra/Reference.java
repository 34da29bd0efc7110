package dev.tideline.algebra;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** What each aggregate means, said slowly with BigDecimal. An error is returned as its {@link SqlState}. */
final class Reference {
    /** More digits than any tie between two doubles has. */
    private static final MathContext PLENTY = new MathContext(1600);

    private Reference() {}

    static Object of(BuiltIn function, List<Type> types, List<List<Object>> allRows) {
        boolean picksRow = function == BuiltIn.ARG_MIN || function == BuiltIn.ARG_MAX;
        List<List<Object>> rows = allRows.stream()
                .filter(row -> picksRow ? row.getFirst() != null && row.getLast() != null : !row.contains(null))
                .toList();
        if (function == BuiltIn.COUNT) {
            return (long) rows.size();
        }
        if (List.of(BuiltIn.APPROX_COUNT_DISTINCT, BuiltIn.HLL_SKETCH_AGG, BuiltIn.HLL_UNION_AGG, BuiltIn.HISTOGRAM)
                .contains(function)) {
            // A sketch must be what one pass gives. SketchesTest says how near that is to the truth.
            Accumulator whole = Aggregates.bind(function, types, Aggregates.resultType(function, types))
                    .newAccumulator();
            whole.ensureGroups(1);
            whole.add(
                    new int[rows.size()],
                    rows.size(),
                    Batch.ofRows(types, rows.reversed()).columns());
            return whole.finish(new int[1], 1).get(0);
        }
        if (function == BuiltIn.SINGLE_VALUE && allRows.size() > 1) {
            return SqlState.CARDINALITY_VIOLATION;
        }
        if (rows.isEmpty()) {
            return null;
        }
        List<Object> values = rows.stream().map(List::getFirst).toList();
        Comparator<Object> nullsLose = function == BuiltIn.ARG_MAX
                ? Comparator.nullsFirst(Reference::compare)
                : Comparator.nullsLast(Reference::compare);
        Comparator<List<Object>> order = (_, _) -> 0;
        for (int argument = types.size() - 1; argument >= 0; argument--) {
            int at = argument;
            order = order.thenComparing(row -> row.get(at), nullsLose);
        }
        return switch (function) {
            case COUNT, SINGLE_VALUE -> values.getFirst();
            case MIN, BOOL_AND, ARG_MIN ->
                rows.stream().min(order).orElseThrow().getFirst();
            case MAX, BOOL_OR, ARG_MAX -> rows.stream().max(order).orElseThrow().getFirst();
            case BIT_AND -> values.stream().mapToLong(Long.class::cast).reduce(-1, (a, b) -> a & b);
            case BIT_OR -> values.stream().mapToLong(Long.class::cast).reduce(0, (a, b) -> a | b);
            case STRING_AGG -> joined(rows);
            case APPROX_COUNT_DISTINCT, HLL_SKETCH_AGG, HLL_UNION_AGG, HISTOGRAM ->
                throw new IllegalStateException("Sketches are dealt with above");
            case COVAR_POP, COVAR_SAMP, REGR_SXY, REGR_SLOPE, REGR_INTERCEPT, CORR, REGR_R2 ->
                regression(function, values, rows.stream().map(List::getLast).toList());
            case SUM, AVG -> total(function, types.getFirst(), values);
            case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> spread(function, types.getFirst(), values);
        };
    }

    private static Object regression(BuiltIn function, List<Object> ys, List<Object> xs) {
        BigDecimal rows = BigDecimal.valueOf(xs.size() - (function == BuiltIn.COVAR_SAMP ? 1 : 0));
        boolean dividesByY = function == BuiltIn.CORR || function == BuiltIn.REGR_R2;
        boolean dividesByX = dividesByY || function == BuiltIn.REGR_SLOPE || function == BuiltIn.REGR_INTERCEPT;
        if (rows.signum() == 0
                || (dividesByX && nonFinite(xs) == 0 && comoment(xs, xs).signum() == 0)) {
            return null;
        }
        if (dividesByY && nonFinite(ys) == 0 && comoment(ys, ys).signum() == 0) {
            return function == BuiltIn.CORR ? null : 1.0;
        }
        if (nonFinite(xs) != 0 || nonFinite(ys) != 0) {
            return Double.NaN;
        }
        BigDecimal count = BigDecimal.valueOf(xs.size());
        BigDecimal xy = comoment(xs, ys);
        BigDecimal xx = comoment(xs, xs);
        double result = (switch (function) {
                    case REGR_SXY -> xy.divide(count, PLENTY);
                    case REGR_SLOPE -> xy.divide(xx, PLENTY);
                    case REGR_INTERCEPT ->
                        sum(ys).multiply(xx).subtract(sum(xs).multiply(xy)).divide(xx.multiply(count), PLENTY);
                    case REGR_R2 -> xy.pow(2).divide(xx.multiply(comoment(ys, ys)), PLENTY);
                    case CORR -> xy.divide(xx.multiply(comoment(ys, ys)).sqrt(PLENTY), PLENTY);
                    default -> xy.divide(count.multiply(rows), PLENTY);
                })
                .doubleValue();
        return Double.isInfinite(result) ? SqlState.OVERFLOW : (Object) result;
    }

    /** The sum, over all pairs of rows, of the product of their differences. */
    private static BigDecimal comoment(List<Object> first, List<Object> second) {
        BigDecimal total = BigDecimal.ZERO;
        for (int i = 0; i < first.size(); i++) {
            for (int j = 0; j < i; j++) {
                total = total.add(exact(Type.DOUBLE, first.get(i))
                        .subtract(exact(Type.DOUBLE, first.get(j)))
                        .multiply(exact(Type.DOUBLE, second.get(i)).subtract(exact(Type.DOUBLE, second.get(j)))));
            }
        }
        return total;
    }

    private static BigDecimal sum(List<Object> doubles) {
        return doubles.stream().map(value -> exact(Type.DOUBLE, value)).reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static String joined(List<List<Object>> rows) {
        List<List<Object>> sorted = rows.stream()
                .sorted(Comparator.comparing(row -> row.get(2) + "\0\0" + row.get(0) + "\0\0" + row.get(1)))
                .toList();
        String all =
                sorted.stream().map(row -> (String) row.get(1) + row.get(0)).collect(Collectors.joining());
        return all.substring(((String) sorted.getFirst().get(1)).length());
    }

    private static int compare(Object left, Object right) {
        return left instanceof Double number ? number.compareTo((Double) right) : Values.compare(left, right);
    }

    private static Object total(BuiltIn function, Type type, List<Object> values) {
        if (nonFinite(values) != 0) {
            return nonFinite(values);
        }
        if (function == BuiltIn.SUM && values.stream().allMatch(Double.valueOf(-0.0)::equals)) {
            return -0.0;
        }
        BigDecimal total = values.stream().map(value -> exact(type, value)).reduce(BigDecimal.ZERO, BigDecimal::add);
        if (function == BuiltIn.AVG) {
            BigDecimal count = BigDecimal.valueOf(values.size());
            BigDecimal mean = total.divide(count, PLENTY);
            int scale =
                    type.isNumeric() ? Math.max(18, total.stripTrailingZeros().scale()) : 0;
            boolean isExact = type.isNumeric() && mean.stripTrailingZeros().scale() <= scale + count.precision();
            return isExact ? Numerics.pack(mean) : fraction(function, type, mean, scale);
        }
        if (type.isNumeric()) {
            return Numerics.pack(total);
        }
        if (type.equals(Type.SMALLINT) || type.equals(Type.INTEGER)) {
            return total.toBigInteger().bitLength() < 64 ? total.longValueExact() : SqlState.OVERFLOW;
        }
        if (type.layout() != Type.Layout.DOUBLE) {
            return total.precision() <= Type.MAX_PRECISION ? total.unscaledValue() : SqlState.OVERFLOW;
        }
        if (type.equals(Type.REAL)) {
            return Float.isInfinite(total.floatValue()) ? SqlState.OVERFLOW : (Object) (double) total.floatValue();
        }
        return rounded(total);
    }

    /** The sum of squared differences between all pairs, which is not the formula under test. */
    private static Object spread(BuiltIn function, Type type, List<Object> values) {
        long freedom = function.name().endsWith("SAMP") ? values.size() - 1 : values.size();
        if (freedom == 0) {
            return null;
        }
        if (nonFinite(values) != 0) {
            return Double.NaN;
        }
        BigDecimal squares = BigDecimal.ZERO;
        for (int i = 0; i < values.size(); i++) {
            for (int j = 0; j < i; j++) {
                squares = squares.add(exact(type, values.get(i))
                        .subtract(exact(type, values.get(j)))
                        .pow(2));
            }
        }
        BigDecimal variance = squares.divide(BigDecimal.valueOf(values.size() * freedom), PLENTY);
        return fraction(
                function,
                type,
                function.name().startsWith("STDDEV") ? variance.sqrt(new MathContext(800)) : variance,
                0);
    }

    private static double nonFinite(List<Object> values) {
        return values.stream()
                .filter(value -> value instanceof Double number && !Double.isFinite(number))
                .map(Double.class::cast)
                .reduce(0.0, Double::sum);
    }

    /** A result has 18 digits after the point, and a small one as many groups of four as give it 17 significant ones. */
    private static Object fraction(BuiltIn function, Type argument, BigDecimal value, int leastScale) {
        if (argument.layout() == Type.Layout.DOUBLE) {
            return rounded(value);
        }
        Type type = Aggregates.resultType(function, List.of(argument));
        int scale = 16;
        while (value.signum() != 0 && value.setScale(scale, RoundingMode.DOWN).precision() < 17) {
            scale += 4;
        }
        return Numerics.pack(value.setScale(
                Math.max(Math.max(18, scale), Math.max(leastScale, type.scale())), RoundingMode.HALF_UP));
    }

    private static Object rounded(BigDecimal value) {
        return Double.isInfinite(value.doubleValue()) ? SqlState.OVERFLOW : (Object) value.doubleValue();
    }

    private static BigDecimal exact(Type type, Object value) {
        return switch (value) {
            case Double number -> new BigDecimal(number);
            case Long number -> BigDecimal.valueOf(number, type.scale());
            case String packed -> Numerics.unpack(packed);
            default -> new BigDecimal((BigInteger) value, type.scale());
        };
    }
}
