package dev.tideline.algebra;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** One suite over every built-in aggregate, for every type that it takes. */
class BuiltInsTest {
    private static final int GROUPS = 3;
    private static final List<Call> CALLS = calls();

    private record Call(BuiltIn function, List<Type> types) {
        Aggregate aggregate() {
            return Aggregates.bind(function, types, Aggregates.resultType(function, types));
        }
    }

    private record Row(int group, List<Object> values) {}

    @Property(tries = 200, shrinking = ShrinkingMode.OFF)
    void anyTreeOfMergesGivesTheExactAnswer(@ForAll Random random) {
        for (Call call : CALLS) {
            List<Row> rows = rows(call, random);
            assertThat(call.aggregate().mergeable()).as("%s", call).isTrue();
            assertThat(results(mergeTree(call, rows, random)))
                    .as("%s of %s", call, rows)
                    .isEqualTo(expected(call, rows));
        }
    }

    @Property(tries = 50, shrinking = ShrinkingMode.OFF)
    void idempotentAggregatesIgnoreRepeats(@ForAll Random random) {
        for (Call call : CALLS) {
            if (call.aggregate().idempotent()) {
                List<Row> rows = rows(call, random);
                List<Row> repeated = new ArrayList<>(rows);
                repeated.addAll(rows.subList(0, rows.size() / 2));
                assertThat(results(mergeTree(call, repeated, random)))
                        .as("%s of %s", call, rows)
                        .isEqualTo(expected(call, rows));
            }
        }
    }

    @Property(tries = 100, shrinking = ShrinkingMode.OFF)
    void resultsMoveAsClaimed(@ForAll Random random) {
        for (Call call : CALLS) {
            List<Row> rows = rows(call, random);
            assertMoves(call, rows, call.aggregate().motion());
            for (int sign : new int[] {1, -1}) {
                List<Row> signed = rows.stream()
                        .filter(row -> row.values().stream().allMatch(value -> hasSign(value, sign)))
                        .toList();
                assertMoves(call, signed, call.aggregate().motionGivenSign(sign > 0));
            }
        }
    }

    @Example
    void onlyMergesThatForgetCountsAreIdempotent() {
        assertThat(CALLS.stream()
                        .filter(call -> call.aggregate().idempotent())
                        .map(Call::function)
                        .distinct())
                .containsExactly(
                        BuiltIn.MIN,
                        BuiltIn.MAX,
                        BuiltIn.BOOL_AND,
                        BuiltIn.BOOL_OR,
                        BuiltIn.BIT_AND,
                        BuiltIn.BIT_OR,
                        BuiltIn.ARG_MIN,
                        BuiltIn.ARG_MAX,
                        BuiltIn.APPROX_COUNT_DISTINCT,
                        BuiltIn.HLL_SKETCH_AGG,
                        BuiltIn.HLL_UNION_AGG);
    }

    @Example
    void aSumMovesOnlyIfItsSignIsKnown() {
        for (Type type : List.of(Type.INTEGER, Type.decimal(38, 2), Type.numeric(0), Type.DOUBLE)) {
            Aggregate sum = new Call(BuiltIn.SUM, List.of(type)).aggregate();
            assertThat(List.of(sum.motion(), sum.motionGivenSign(true), sum.motionGivenSign(false)))
                    .containsExactly(Motion.UNKNOWN, Motion.RISING, Motion.FALLING);
        }
    }

    @Example
    void aWindowThatWrapsLosesNothing() {
        // 10,000 of the largest values in the window pass 2^127 units. Those just outside fill several batches.
        for (double value : new double[] {Math.nextDown(0x1p40), -Math.nextDown(0x1p40), 0x1.1p40}) {
            Call call = new Call(BuiltIn.AVG, List.of(Type.DOUBLE));
            List<Row> rows = Collections.nCopies(10_000, new Row(0, List.of(value)));
            assertThat(results(accumulate(call, rows)).getFirst()).isEqualTo(value);
        }
    }

    /** Batches large enough for brief states, with values at their limits, and now and then one that escapes them. */
    @Property(tries = 60, shrinking = ShrinkingMode.OFF)
    void shortcutsLoseNothing(@ForAll Random random) {
        double top = Math.nextDown(0x1p26);
        assertSumsInBatches(
                new Call(BuiltIn.SUM, List.of(Type.BIGINT)), List.of(-1L << 38, (1L << 38) - 1, 0L, -1L), random);
        for (BuiltIn function : List.of(BuiltIn.SUM, BuiltIn.AVG)) {
            List<Object> modest = List.of(top, -top, -0x1p-24, Math.nextDown(0x1p-23), 0.0, -0.0, 0.1);
            assertSumsInBatches(new Call(function, List.of(Type.DOUBLE)), modest, random);
        }
    }

    /** Later batches have more groups, whose states lie where the spare ones did. */
    @Property(tries = 10, shrinking = ShrinkingMode.OFF)
    void aHotGroupLosesNoRowAndGivesNoneToAnother(@ForAll Random random) {
        List<BuiltIn> folds =
                List.of(BuiltIn.COUNT, BuiltIn.SUM, BuiltIn.AVG, BuiltIn.MIN, BuiltIn.ARG_MAX, BuiltIn.BIT_AND);
        for (Call call : CALLS) {
            List<Row> kinds = rows(call, random);
            if (kinds.isEmpty() || !folds.contains(call.function())) {
                continue;
            }
            Accumulator accumulator = call.aggregate().newAccumulator();
            List<Row> all = new ArrayList<>();
            for (int groups : new int[] {2, GROUPS}) {
                int hot = random.nextInt(groups);
                List<Row> rows = new ArrayList<>();
                for (int left = 1024 + random.nextInt(8); left > 0; left--) {
                    rows.add(new Row(
                            random.nextInt(3) == 0 ? random.nextInt(groups) : hot,
                            kinds.get(random.nextInt(kinds.size())).values()));
                }
                Batch batch = Batch.ofRows(
                        call.types(), rows.stream().map(Row::values).toList());
                accumulator.ensureGroups(groups);
                accumulator.add(rows.stream().mapToInt(Row::group).toArray(), rows.size(), batch.columns());
                all.addAll(rows);
            }
            assertThat(results(accumulator)).as("%s of %s", call, kinds).isEqualTo(expected(call, all));
        }
    }

    @Example
    void aBriefSumIsEmptiedBeforeItWraps() {
        long[] values = new long[Batch.USUAL_ROWS];
        Arrays.fill(values, (1L << 38) - 1);
        int batches = 10_000;
        Accumulator sum =
                Aggregates.bind(BuiltIn.SUM, List.of(Type.BIGINT), Type.BIGINT).newAccumulator();
        sum.ensureGroups(2);
        int[] groups = new int[values.length];
        Arrays.setAll(groups, row -> row % 2);
        for (int batch = 0; batch < batches; batch++) {
            sum.add(groups, values.length, List.of(new LongVector(values, null, values.length)));
        }
        assertThat(sum.finish(new int[1], 1).get(0)).isEqualTo(values[0] * (values.length / 2) * batches);
    }

    private static void assertSumsInBatches(Call call, List<Object> modest, Random random) {
        Samples samples = new Samples(random);
        Accumulator accumulator = call.aggregate().newAccumulator();
        List<Row> all = new ArrayList<>();
        int kinds = 1 + random.nextInt(modest.size());
        for (int groups : new int[] {1, 1, 2, GROUPS}) {
            List<Row> rows = new ArrayList<>();
            for (int left = 64 + random.nextInt(4033); left > 0; left--) {
                Object value = random.nextInt(3000) == 0
                        ? samples.value(call.types().getFirst())
                        : modest.get(random.nextInt(kinds));
                rows.add(new Row(random.nextInt(groups), Collections.singletonList(value)));
            }
            Batch batch =
                    Batch.ofRows(call.types(), rows.stream().map(Row::values).toList());
            accumulator.ensureGroups(groups);
            accumulator.add(rows.stream().mapToInt(Row::group).toArray(), rows.size(), batch.columns());
            all.addAll(rows);
            if (random.nextInt(8) == 0) {
                accumulator.export(new int[1], 1);
            } else if (random.nextBoolean()) {
                List<Row> others = List.of(new Row(0, Collections.singletonList(modest.get(random.nextInt(kinds)))));
                accumulator.merge(new int[1], 1, accumulate(call, others).export(new int[1], 1));
                all.addAll(others);
            }
        }
        assertThat(results(accumulator)).as("%s", call).isEqualTo(expected(call, all));
    }

    /** Products of integers, and those of groups that lie far apart, each have a loop of their own. */
    @Property(tries = 30, shrinking = ShrinkingMode.OFF)
    void productsAreExactInLargeBatches(@ForAll Random random) {
        Call call = new Call(BuiltIn.REGR_SLOPE, List.of(Type.DOUBLE, Type.DOUBLE));
        Samples samples = new Samples(random);
        boolean whole = random.nextBoolean();
        List<Row> rows = new ArrayList<>();
        for (int row = 0; row < 60; row++) {
            Object x = whole
                    ? (double) (random.nextBoolean() ? Integer.MIN_VALUE : random.nextInt())
                    : Math.scalb(random.nextGaussian(), random.nextInt(-300, 300));
            Object y = whole || random.nextInt(20) > 0
                    ? (Object) (double) random.nextInt(-2, 3)
                    : samples.value(Type.DOUBLE);
            rows.add(new Row(row % GROUPS, Arrays.asList(random.nextInt(10) == 0 ? null : y, x)));
        }
        int apart = 20_000;
        Accumulator accumulator = call.aggregate().newAccumulator();
        accumulator.ensureGroups(GROUPS * apart);
        accumulator.add(
                rows.stream().mapToInt(row -> row.group() * apart).toArray(),
                rows.size(),
                Batch.ofRows(call.types(), rows.stream().map(Row::values).toList())
                        .columns());
        Accumulator together = accumulate(call, List.of());
        together.merge(new int[] {0, 1, 2}, GROUPS, accumulator.export(new int[] {0, apart, 2 * apart}, GROUPS));
        assertThat(results(together)).as("%s", rows).isEqualTo(expected(call, rows));
    }

    @Example
    void typesThatDoNotFitAreRefused() {
        assertThatThrownBy(() -> Aggregates.resultType(BuiltIn.SUM, List.of(Type.TEXT)))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.NOT_SUPPORTED));
    }

    private static boolean hasSign(Object value, int sign) {
        if (value instanceof String text && Numerics.isPacked(text)) {
            return Numerics.unpack(text).signum() * sign >= 0;
        }
        return value instanceof Number number
                && Double.isFinite(number.doubleValue())
                && number.doubleValue() * sign >= 0;
    }

    private static void assertMoves(Call call, List<Row> rows, Motion motion) {
        if (motion == Motion.UNKNOWN) {
            return;
        }
        List<Object> early = results(accumulate(call, rows.subList(0, rows.size() / 2)));
        List<Object> late = results(accumulate(call, rows));
        for (int group = 0; group < GROUPS; group++) {
            if (early.get(group) != null && late.get(group) != SqlState.OVERFLOW) {
                int change = Values.compare(late.get(group), early.get(group));
                assertThat(motion == Motion.RISING ? change : -change)
                        .as("%s of %s", call, rows)
                        .isNotNegative();
            }
        }
    }

    private static List<Call> calls() {
        List<List<Type>> signatures =
                new ArrayList<>(List.of(List.of(), List.of(Type.BYTEA), List.of(Type.TEXT, Type.TEXT, Type.TEXT)));
        for (Type first : Samples.TYPES) {
            signatures.add(List.of(first));
            // Booleans tie often, so the tie-breakers of ARG_MIN and ARG_MAX get their say.
            signatures.add(List.of(first, Type.BOOLEAN, first, Type.BOOLEAN));
            Samples.TYPES.forEach(second -> signatures.add(List.of(first, second)));
        }
        List<Call> calls = new ArrayList<>();
        for (BuiltIn function : BuiltIn.values()) {
            for (List<Type> types : signatures) {
                try {
                    Aggregates.resultType(function, types);
                    calls.add(new Call(function, types));
                } catch (SqlException _) {
                    // Not a signature of this function.
                }
            }
        }
        assertThat(calls.stream().map(Call::function)).contains(BuiltIn.values());
        return calls;
    }

    private static List<Row> rows(Call call, Random random) {
        Samples samples = new Samples(random);
        List<Row> rows = new ArrayList<>();
        for (int left = random.nextInt(16); left > 0; left--) {
            rows.add(new Row(
                    random.nextInt(GROUPS),
                    call.types().stream()
                            .map(type -> type.equals(Type.BYTEA) ? anySketch(random) : samples.value(type))
                            .toList()));
        }
        return rows;
    }

    private static Object anySketch(Random random) {
        List<List<Object>> values = random.longs(random.nextInt(4), 0, 20)
                .mapToObj(Collections::<Object>singletonList)
                .toList();
        return Reference.of(BuiltIn.HLL_SKETCH_AGG, List.of(Type.BIGINT), values);
    }

    /** Splits the rows at random, into parts that may be empty, and merges the parts in any order. */
    private static Accumulator mergeTree(Call call, List<Row> rows, Random random) {
        if (random.nextInt(5) < 3) {
            return accumulate(call, rows);
        }
        List<List<Row>> parts = List.of(new ArrayList<>(), new ArrayList<>());
        rows.forEach(row -> parts.get(random.nextInt(2)).add(row));
        Accumulator into = mergeTree(call, parts.getFirst(), random);
        int[] groups = {2, 0, 1};
        List<Vector> states = mergeTree(call, parts.getLast(), random).export(groups, GROUPS);
        Batch exported = new Batch(GROUPS, states);
        assertThat(states).hasSameSizeAs(call.aggregate().stateTypes());
        Batch rebuilt = Batch.ofRows(
                call.aggregate().stateTypes(),
                IntStream.range(0, GROUPS).mapToObj(exported::row).toList());
        into.merge(groups, GROUPS, rebuilt.columns());
        return into;
    }

    private static Accumulator accumulate(Call call, List<Row> rows) {
        Accumulator accumulator = call.aggregate().newAccumulator();
        accumulator.ensureGroups(1);
        accumulator.ensureGroups(GROUPS);
        Batch batch = Batch.ofRows(call.types(), rows.stream().map(Row::values).toList());
        accumulator.add(rows.stream().mapToInt(Row::group).toArray(), rows.size(), batch.columns());
        return accumulator;
    }

    private static List<Object> results(Accumulator accumulator) {
        List<Object> results = new ArrayList<>();
        for (int group = 0; group < GROUPS; group++) {
            try {
                results.add(accumulator.finish(new int[] {group}, 1).get(0));
            } catch (SqlException error) {
                results.add(error.state());
            }
        }
        return results;
    }

    private static List<Object> expected(Call call, List<Row> rows) {
        return IntStream.range(0, GROUPS)
                .mapToObj(group -> Reference.of(
                        call.function(),
                        call.types(),
                        rows.stream()
                                .filter(row -> row.group() == group)
                                .map(Row::values)
                                .toList()))
                .toList();
    }
}
