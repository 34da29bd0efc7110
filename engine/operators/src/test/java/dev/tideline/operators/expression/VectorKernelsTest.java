package dev.tideline.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Kernels that work on whole vectors, or remember results, against the plain meaning of each row. */
class VectorKernelsTest {
    private static final long DAY = 86_400_000_000L;

    @Property(tries = 200)
    void decimalsAreRoundedAsBigDecimalDoes(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int scale = random.nextInt(1, 17);
        int digits = random.nextInt(scale);
        long bound = Math.powExact(10L, random.nextInt(1, 18));
        long half = Math.powExact(10L, scale - digits) / 2;
        Type from = Type.decimal(17, scale);
        List<Object> values = some(
                random,
                () -> random.nextBoolean()
                        ? random.nextLong(-bound, bound)
                        : random.nextLong(-bound, bound) / half * half);
        Map.of(
                        Function.ROUND, RoundingMode.HALF_UP,
                        Function.TRUNC, RoundingMode.DOWN,
                        Function.FLOOR, RoundingMode.FLOOR,
                        Function.CEIL, RoundingMode.CEILING)
                .forEach((function, mode) -> {
                    Type to = Type.decimal(18, random.nextInt(digits, scale + 1));
                    Expression call =
                            call(function, to, new Reference(0, from), new Literal((long) digits, Type.INTEGER));
                    assertMaps(
                            Evaluator.of(call),
                            from,
                            values,
                            value -> BigDecimal.valueOf(value, scale)
                                    .setScale(digits, mode)
                                    .setScale(to.scale())
                                    .unscaledValue()
                                    .longValueExact());
                });
    }

    @Property(tries = 60)
    void fieldsOfTimesAreThoseOfTheCalendar(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Evaluator, LongUnaryOperator> fields = Map.of(
                ofTime(Function.EXTRACT, "hour", Type.BIGINT),
                        micros -> time(micros).getHour(),
                ofTime(Function.EXTRACT, "minute", Type.BIGINT),
                        micros -> time(micros).getMinute(),
                ofTime(Function.EXTRACT, "microsecond", Type.BIGINT), micros -> Math.floorMod(micros, 60_000_000),
                ofTime(Function.EXTRACT, "doy", Type.BIGINT),
                        micros -> time(micros).getDayOfYear(),
                ofTime(Function.DATE_TRUNC, "hour", Type.TIMESTAMP),
                        micros -> micros(time(micros).truncatedTo(ChronoUnit.HOURS)),
                ofTime(Function.DATE_TRUNC, "month", Type.TIMESTAMP),
                        micros ->
                                micros(time(micros).truncatedTo(ChronoUnit.DAYS).withDayOfMonth(1)));
        for (int batch = 0; batch < 5; batch++) {
            long span = DAY << random.nextInt(20);
            List<Object> values = some(random, () -> random.nextLong(-span, span));
            fields.forEach((evaluator, meaning) -> assertMaps(evaluator, Type.TIMESTAMP, values, meaning));
        }
    }

    @Property(tries = 60)
    void doublesAreComparedWithAConstantAsSqlRanksThem(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        double[] edges = {
            0.0,
            -0.0,
            1,
            -1,
            Double.MIN_VALUE,
            Double.POSITIVE_INFINITY,
            Double.NEGATIVE_INFINITY,
            Double.NaN,
            Double.longBitsToDouble(-1)
        };
        double bound = edges[random.nextInt(edges.length - 2)];
        List<Object> values = some(random, () -> edges[random.nextInt(edges.length)]);
        for (Function test :
                List.of(Function.LESS, Function.LESS_OR_EQUAL, Function.EQUAL, Function.NOT_EQUAL, Function.GREATER)) {
            Expression call = call(test, Type.BOOLEAN, new Reference(0, Type.DOUBLE), new Literal(bound, Type.DOUBLE));
            assertThat(results(Evaluator.of(call), new Batch(values.size(), List.of(Vector.of(Type.DOUBLE, values)))))
                    .isEqualTo(values.stream()
                            .map(value -> value == null
                                    ? null
                                    : (Object) (long)
                                            ((ComparisonEvaluator.accepted(test) >> outcome((double) value, bound))
                                                    & 1))
                            .toList());
        }
    }

    @Property(tries = 40)
    void eachRowGetsTheArrayOfItsOwnValues(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Type type = List.of(Type.BIGINT, Type.TEXT, Type.DOUBLE).get(random.nextInt(3));
        int width = random.nextInt(1, 6);
        List<List<Object>> rows = Stream.generate(() ->
                        Stream.generate(() -> anyOf(type, random)).limit(width).toList())
                .limit(random.nextInt(1, 100))
                .toList();
        Expression array = call(
                Function.ARRAY_OF,
                Type.arrayOf(type),
                IntStream.range(0, width)
                        .mapToObj(column -> new Reference(column, type))
                        .toArray(Expression[]::new));
        assertThat(results(
                        Evaluator.of(array),
                        Batch.ofRows(Stream.generate(() -> type).limit(width).toList(), rows)))
                .isEqualTo(
                        rows.stream().map(row -> PackedArray.of(row).toString()).toList());
    }

    /** Below, the same, or above. */
    private static int outcome(double value, double bound) {
        int order = Double.compare(value + 0.0, bound + 0.0);
        return order < 0 ? 0 : order == 0 ? 1 : 2;
    }

    private static Object anyOf(Type type, SplittableRandom random) {
        long number = random.nextLong() >> random.nextInt(64);
        return Arrays.<Object>asList(
                        null,
                        type.equals(Type.TEXT)
                                ? "\u0001é" + number
                                : type.equals(Type.DOUBLE) ? (Object) (number / 8.0) : (Object) number)
                .get(Math.min(1, random.nextInt(6)));
    }

    private static List<Object> some(SplittableRandom random, Supplier<Object> value) {
        return Stream.generate(() -> random.nextInt(9) == 0 ? null : value.get())
                .limit(1 + random.nextInt(1 << random.nextInt(13)))
                .toList();
    }

    private static void assertMaps(Evaluator evaluator, Type type, List<Object> values, LongUnaryOperator meaning) {
        assertThat(results(evaluator, new Batch(values.size(), List.of(Vector.of(type, values)))))
                .isEqualTo(values.stream()
                        .map(value -> value == null ? null : (Object) meaning.applyAsLong((long) value))
                        .toList());
    }

    private static Evaluator ofTime(Function function, String unit, Type type) {
        return Evaluator.of(call(function, type, new Literal(unit, Type.TEXT), new Reference(0, Type.TIMESTAMP)));
    }

    private static LocalDateTime time(long micros) {
        return LocalDateTime.ofEpochSecond(Math.floorDiv(micros, 1_000_000), 0, ZoneOffset.UTC);
    }

    private static long micros(LocalDateTime time) {
        return time.toEpochSecond(ZoneOffset.UTC) * 1_000_000;
    }

    private static Expression call(Function function, Type type, Expression... arguments) {
        return new Call(function, List.of(arguments), type);
    }

    private static List<Object> results(Evaluator evaluator, Batch batch) {
        Vector result = evaluator.evaluate(batch);
        return IntStream.range(0, result.size()).mapToObj(result::get).toList();
    }
}
