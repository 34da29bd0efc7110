package dev.tideline.algebra;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.fold.Bits;
import dev.tideline.algebra.fold.Extreme;
import dev.tideline.algebra.fold.Key;
import dev.tideline.algebra.fold.Sums;
import dev.tideline.algebra.state.Accumulator;
import dev.tideline.algebra.state.Bitwise;
import dev.tideline.algebra.state.Count;
import dev.tideline.algebra.state.DistinctSketch;
import dev.tideline.algebra.state.DoubleSum;
import dev.tideline.algebra.state.Histogram;
import dev.tideline.algebra.state.IntegerAverage;
import dev.tideline.algebra.state.IntegerSum;
import dev.tideline.algebra.state.JoinedTexts;
import dev.tideline.algebra.state.NumericTotals;
import dev.tideline.algebra.state.Regression;
import dev.tideline.algebra.state.SingleValue;
import dev.tideline.algebra.state.TextExtreme;
import dev.tideline.algebra.state.Total;
import dev.tideline.algebra.state.Variance;
import dev.tideline.algebra.state.WordExtreme;
import dev.tideline.algebra.term.Fold;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Assembles each built-in aggregate from folds, and gives it the laws that hold of all of them. */
final class BuiltIns {
    private BuiltIns() {}

    static ProvedAggregate bind(BuiltIn function, List<Type> types, Type result) {
        requireAccepted(function, types);
        return switch (function) {
            case COUNT -> count();
            case SUM -> sum(types.getFirst(), result);
            case AVG -> average(types.getFirst(), result);
            case MIN, BOOL_AND, ARG_MIN -> extreme(false, types);
            case MAX, BOOL_OR, ARG_MAX -> extreme(true, types);
            case BIT_AND -> bitwise(Bits.AND, types.getFirst());
            case BIT_OR -> bitwise(Bits.OR, types.getFirst());
            case VAR_POP -> variance(types.getFirst(), result, false, false);
            case VAR_SAMP -> variance(types.getFirst(), result, true, false);
            case STDDEV_POP -> variance(types.getFirst(), result, false, true);
            case STDDEV_SAMP -> variance(types.getFirst(), result, true, true);
            case SINGLE_VALUE -> singleValue(types);
            case COVAR_POP, COVAR_SAMP, REGR_SXY, REGR_SLOPE, REGR_INTERCEPT, CORR, REGR_R2 ->
                regression(Regression.Statistic.valueOf(function.name()));
            case APPROX_COUNT_DISTINCT -> distinctSketch(result, DistinctSketch.Use.VALUES_TO_COUNT);
            case HLL_SKETCH_AGG -> distinctSketch(result, DistinctSketch.Use.VALUES_TO_SKETCH);
            case HLL_UNION_AGG -> distinctSketch(result, DistinctSketch.Use.SKETCHES_TO_SKETCH);
            case HISTOGRAM ->
                new ProvedAggregate(result, List.of(Type.TEXT), ProvedLaws.ofModel("map of sums"), Histogram::new);
            case STRING_AGG ->
                new ProvedAggregate(
                        result, List.of(Type.TEXT), ProvedLaws.ofModel(JoinedTexts.MODEL), JoinedTexts::new);
        };
    }

    static void requireAccepted(BuiltIn function, List<Type> types) {
        if (!accepts(function, types)) {
            throw Aggregates.notSupported(function, types);
        }
    }

    private static boolean accepts(BuiltIn function, List<Type> types) {
        return switch (function) {
            case COUNT -> true;
            // Arrays, and bytes, are joined by joining what they are packed into.
            case STRING_AGG ->
                types.size() == 3
                        && types.getLast().equals(Type.TEXT)
                        && types.get(1).equals(types.getFirst())
                        && (types.getFirst().isArray()
                                || List.of(Type.TEXT, Type.BYTEA).contains(types.getFirst()));
            case MIN, MAX, SINGLE_VALUE -> types.size() == 1;
            case ARG_MIN, ARG_MAX -> types.size() >= 2;
            case COVAR_POP, COVAR_SAMP, REGR_SXY, REGR_SLOPE, REGR_INTERCEPT, CORR, REGR_R2 ->
                types.equals(List.of(Type.DOUBLE, Type.DOUBLE));
            case HLL_UNION_AGG -> types.equals(List.of(Type.BYTEA));
            case APPROX_COUNT_DISTINCT, HLL_SKETCH_AGG ->
                types.size() == 1 && types.getFirst().isItsOwnKey();
            case HISTOGRAM -> types.equals(List.of(Type.DOUBLE));
            case BOOL_AND, BOOL_OR -> types.equals(List.of(Type.BOOLEAN));
            case BIT_AND, BIT_OR -> types.size() == 1 && types.getFirst().isInteger();
            case SUM ->
                types.size() == 1
                        && (types.getFirst().isNumber() || types.getFirst().equals(Type.REAL));
            case AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP ->
                types.size() == 1 && types.getFirst().isNumber();
        };
    }

    private static ProvedAggregate count() {
        return new ProvedAggregate(Type.BIGINT, words(Sums.COUNT), ProvedLaws.of(Sums.COUNT), Count::new);
    }

    private static ProvedAggregate sum(Type type, Type result) {
        if (type.isNumeric()) {
            return ofNumerics(result, true, NumericTotals::sum);
        }
        if (type.layout() == Type.Layout.DOUBLE) {
            return withBands(Sums.DOUBLES, false, type);
        }
        Fold fold = type.layout() == Type.Layout.WIDE ? Sums.WIDES : Sums.LONGS;

        return new ProvedAggregate(result, words(fold), ProvedLaws.of(fold), () -> new IntegerSum(fold, type, result));
    }

    private static ProvedAggregate average(Type type, Type result) {
        if (type.isNumeric()) {
            return ofNumerics(result, false, () -> NumericTotals.average(result));
        }
        if (type.layout() == Type.Layout.DOUBLE) {
            return withBands(Sums.COUNTED_DOUBLES, true, Type.DOUBLE);
        }
        Fold fold = type.layout() == Type.Layout.WIDE ? Sums.COUNTED_WIDES : Sums.COUNTED_LONGS;
        return new ProvedAggregate(
                result, words(fold), ProvedLaws.of(fold), () -> new IntegerAverage(fold, type, result));
    }

    /** The state is a count, and two maps of sums. A sum shows nothing of the count but whether it is zero. */
    private static ProvedAggregate ofNumerics(Type result, boolean isSum, Supplier<Accumulator> accumulators) {
        Set<Law> ofSums = ProvedLaws.of(Sums.SHIFTED);
        Set<Law> laws = both(ProvedLaws.of(Sums.COUNT), ofSums);
        if (isSum && ofSums.contains(Law.FOLLOWS_SIGN)) {
            laws.add(Law.FOLLOWS_SIGN);
        }
        return new ProvedAggregate(
                result, concatenate(words(Sums.COUNT), List.of(Type.TEXT, Type.TEXT)), laws, accumulators);
    }

    private static ProvedAggregate withBands(Fold window, boolean average, Type result) {
        return new ProvedAggregate(
                result,
                concatenate(words(window), List.of(Type.TEXT)),
                both(ProvedLaws.of(window), ProvedLaws.of(Sums.SHIFTED)),
                () -> new DoubleSum(window, average, result.equals(Type.REAL)));
    }

    private static ProvedAggregate variance(Type type, Type result, boolean sample, boolean root) {
        if (type.isNumeric()) {
            return ofNumerics(result, false, () -> NumericTotals.variance(result, sample, root));
        }
        ProvedAggregate average = average(type, result);
        boolean ofLongs = type.layout() == Type.Layout.LONG;
        return new ProvedAggregate(
                result,
                concatenate(ofLongs ? words(Sums.SQUARES) : List.of(Type.TEXT), average.stateTypes()),
                both(average.laws(), ProvedLaws.of(ofLongs ? Sums.SQUARES : Sums.SHIFTED)),
                () -> new Variance((Total) average.newAccumulator(), type, result, sample, root));
    }

    private static ProvedAggregate regression(Regression.Statistic statistic) {
        ProvedAggregate average = average(Type.DOUBLE, Type.DOUBLE);
        return new ProvedAggregate(
                Type.DOUBLE,
                concatenate(
                        concatenate(average.stateTypes(), average.stateTypes()),
                        Collections.nCopies(statistic.products, Type.TEXT)),
                both(average.laws(), ProvedLaws.of(Sums.SHIFTED)),
                () -> new Regression(
                        statistic, (DoubleSum) average.newAccumulator(), (DoubleSum) average.newAccumulator()));
    }

    /** Each register is a map's entry that keeps its greatest value. That rises, but nothing is proved of the estimate. */
    private static ProvedAggregate distinctSketch(Type result, DistinctSketch.Use use) {
        Set<Law> laws =
                both(ProvedLaws.ofModel(TextExtreme.model(true, 1)), EnumSet.complementOf(EnumSet.of(Law.RISES)));
        return new ProvedAggregate(result, List.of(Type.TEXT), laws, () -> new DistinctSketch(use));
    }

    private static ProvedAggregate extreme(boolean greatest, List<Type> types) {
        if (types.size() > 2
                || types.stream().anyMatch(type -> type.layout() == Type.Layout.TEXT || type.equals(Type.UUID))) {
            Set<Law> laws = ProvedLaws.ofModel(TextExtreme.model(greatest, types.size()));
            return new ProvedAggregate(types.getFirst(), types, laws, () -> new TextExtreme(greatest, types));
        }
        // A word for "no rows" is saved only where it pays: it would double the folds of two keys.
        List<Key> keys = types.reversed().stream()
                .map(Key::of)
                .map(key -> key == Key.NARROW && types.size() > 1 ? Key.LONG : key)
                .toList();
        Extreme extreme = new Extreme(greatest, keys);
        Fold fold = extreme.fold();
        return new ProvedAggregate(
                types.getFirst(), words(fold), ProvedLaws.of(fold), () -> new WordExtreme(extreme, fold));
    }

    private static ProvedAggregate bitwise(Fold fold, Type type) {
        return new ProvedAggregate(type, words(fold), ProvedLaws.of(fold), () -> new Bitwise(fold));
    }

    private static ProvedAggregate singleValue(List<Type> types) {
        ProvedAggregate maximum = extreme(true, types);
        Set<Law> laws = both(count().laws(), maximum.laws());
        laws.remove(Law.RISES); // Both parts rise, but a second row is an error.
        return new ProvedAggregate(
                types.getFirst(),
                concatenate(words(Sums.COUNT), maximum.stateTypes()),
                laws,
                () -> new SingleValue(maximum.newAccumulator()));
    }

    private static List<Type> words(Fold fold) {
        return Collections.nCopies(fold.words(), Type.BIGINT);
    }

    private static List<Type> concatenate(List<Type> first, List<Type> second) {
        List<Type> types = new ArrayList<>(first);
        types.addAll(second);
        return List.copyOf(types);
    }

    private static Set<Law> both(Set<Law> first, Set<Law> second) {
        Set<Law> laws = EnumSet.allOf(Law.class);
        laws.retainAll(first);
        laws.retainAll(second);
        return laws;
    }
}
