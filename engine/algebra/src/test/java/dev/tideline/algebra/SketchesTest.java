package dev.tideline.algebra;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.state.Accumulator;
import dev.tideline.algebra.state.DistinctSketch;
import dev.tideline.algebra.state.Histogram;
import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The approximate aggregates are as near to the truth as the manual says. */
class SketchesTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 10, 1000, 10_000, 1_000_000})
    void aCountIsWithinThreeStandardErrors(int distinct) {
        long[] values = LongStream.range(0, 2L * distinct).map(n -> n / 2 * 7).toArray();
        long estimate =
                (long) result(BuiltIn.APPROX_COUNT_DISTINCT, Type.BIGINT, new LongVector(values, null, values.length));
        assertThat((double) estimate).isBetween(0.95 * distinct, 1.05 * distinct);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 1000, 1700, 100_000})
    void theUnionOfOverlappingSketchesIsTheSketchOfAll(int distinct) {
        LongFunction<Object> sketchOfMultiples = step -> {
            long[] values = LongStream.range(0, distinct)
                    .filter(n -> n % step == 0 || (step == 3 && n % 2 == 1))
                    .toArray();
            return result(BuiltIn.HLL_SKETCH_AGG, Type.BIGINT, new LongVector(values, null, values.length));
        };
        Vector parts = Batch.ofRows(
                        List.of(Type.BYTEA),
                        List.of(List.of(sketchOfMultiples.apply(2)), List.of(sketchOfMultiples.apply(3))))
                .column(0);
        String union = (String) result(BuiltIn.HLL_UNION_AGG, Type.BYTEA, parts);
        assertThat(union).isEqualTo(sketchOfMultiples.apply(1));
        assertThat((double) DistinctSketch.estimate(Utf8Span.of(union))).isBetween(0.95 * distinct, 1.05 * distinct);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.01, 0.5, 0.999, 1})
    void aPercentileIsJustNearerToZeroThanTheExactOne(double fraction) {
        Random random = new Random(1);
        double[] values = IntStream.range(0, 100_000)
                .mapToDouble(_ -> Math.sinh(9 * random.nextGaussian()))
                .toArray();
        String histogram =
                (String) result(BuiltIn.HISTOGRAM, Type.DOUBLE, new DoubleVector(values, null, values.length));
        Arrays.sort(values);
        double exact = values[Math.max(0, (int) Math.ceil(fraction * values.length) - 1)];
        assertThat(Histogram.percentile(Utf8Span.of(histogram), fraction) / exact)
                .isBetween(0.996, 1.0);
    }

    private static Object result(BuiltIn function, Type type, Vector values) {
        Accumulator sketch = Aggregates.bind(function, List.of(type), Aggregates.resultType(function, List.of(type)))
                .newAccumulator();
        sketch.ensureGroups(1);
        sketch.add(new int[values.size()], values.size(), List.of(values));
        return sketch.finish(new int[1], 1).get(0);
    }
}
