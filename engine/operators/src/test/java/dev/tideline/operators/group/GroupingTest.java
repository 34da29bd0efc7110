package dev.tideline.operators.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.algebra.defined.Formula;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.ValueTooLargeException;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.operators.samples.Arrivals;
import dev.tideline.operators.samples.FakeDisk;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class GroupingTest {
    private static final Column NUMBER = new Column("n", Type.BIGINT, true);
    private static final List<Type> PAIR = List.of(Type.BIGINT, Type.BIGINT);
    private static final AggregateCall COUNT = new AggregateCall(BuiltIn.COUNT, List.of(), NUMBER);
    private static final AggregateCall SUM = new AggregateCall(BuiltIn.SUM, List.of(1), NUMBER);

    private final MemoryBudget budget = new MemoryBudget(1L << 30);
    private final Recording out = new Recording();

    @Property(tries = 300)
    void rowsAndPartialsMergeLikeAMap(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        int keyCount = random.below(4);
        List<Type> types = random.types(keyCount + 1);
        List<List<Object>> rows =
                random.any(types, 40, 7000).stream().map(RandomRows::canonical).toList();
        AggregateCall max = new AggregateCall(BuiltIn.MAX, List.of(keyCount), new Column("m", types.getLast(), true));
        List<Integer> keys = IntStream.range(0, keyCount).boxed().toList();
        Plan.Aggregate plan = new Plan.Aggregate(RandomRows.input(types), keys, List.of(max, COUNT));

        Recording out = new Recording();
        Grouping grouping = new Grouping(plan, false, budget, out);
        PartialGrouping worker = new PartialGrouping(plan, budget);
        PartialGrouping merger = new PartialGrouping(plan, budget);
        for (Batch batch : random.batches(types, rows)) {
            switch (random.below(5)) {
                case 0 -> grouping.addRows(batch);
                case 1 -> merger.addRows(batch);
                default -> worker.addRows(batch);
            }
            if (random.below(6) == 0) {
                worker.drain().forEach(random.coin() ? merger::addPartials : grouping::addPartials);
            }
        }
        worker.drain().forEach(merger::addPartials);
        merger.drain().forEach(grouping::addPartials);
        assertThat(out.rows()).isEmpty();
        grouping.finish();

        assertThat(out.bag()).isEqualTo(RandomRows.bag(maxAndCount(rows, keyCount)));
        assertThat(out.finished()).isTrue();
        assertThat(budget.usedBytes()).isZero();
    }

    @Property(tries = 60)
    void inEveryArrivalOrderAKeyLeavesTheMomentItsCountIsReached(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = random.types(random.below(3));
        List<Integer> keys = IntStream.range(0, types.size()).boxed().toList();
        int needed = 1 + random.below(3);
        Plan.Grouped plan = needed == 1
                ? new Plan.Aggregate(RandomRows.input(types), keys, List.of())
                : new Plan.Having(
                        RandomRows.input(types), keys, List.of(COUNT), above(number(keys.size()), needed - 1));

        for (List<List<Object>> order : Arrivals.permutations(random.awkward(types, 5))) {
            Recording out = new Recording();
            Grouping grouping = new Grouping(plan, true, budget, out);
            Map<List<Object>, Integer> counts = new HashMap<>();
            Map<List<Object>, Integer> expected = new HashMap<>();
            for (Batch batch : random.batches(types, order)) {
                grouping.addRows(batch);
                for (int row = 0; row < batch.size(); row++) {
                    List<Object> key = RandomRows.canonical(batch.row(row));
                    if (counts.merge(key, 1, Integer::sum) >= needed) {
                        expected.put(key, 1);
                    }
                }
                assertThat(out.bag()).isEqualTo(expected);
            }
            grouping.finish();
            assertThat(out.bag()).isEqualTo(expected);
        }
    }

    /** Whenever it is flushed or released, exactly the same groups must have left, in each way of releasing them. */
    @Property(tries = 500)
    void aGroupingThatSpillsKeepsStepWithOneThatDoesNot(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        int keyCount = random.below(3);
        List<Type> types = new ArrayList<>(random.types(keyCount));
        types.add(Type.TEXT);
        List<Integer> keys = IntStream.range(0, keyCount).boxed().toList();
        Plan input = RandomRows.input(types);
        Expression often = above(number(keyCount), random.below(4));
        AggregateCall joined = new AggregateCall(
                BuiltIn.STRING_AGG, List.of(keyCount, keyCount, keyCount), new Column("s", Type.TEXT, true));
        int mode = random.below(3);
        Plan.Grouped plan = switch (mode) {
            case 0 -> new Plan.Aggregate(input, keys, List.of());
            case 1 -> new Plan.Aggregate(input, keys, List.of(COUNT, joined));
            default -> new Plan.Having(input, keys, List.of(COUNT), often);
        };
        boolean atOnce = mode != 1 && random.below(4) > 0;
        FakeDisk disk = new FakeDisk();
        MemoryBudget small = disk.anyBudget(random);
        Recording expected = new Recording();
        Recording out = new Recording();
        List<Grouping> both =
                List.of(new Grouping(plan, atOnce, budget, expected), new Grouping(plan, atOnce, small, out));

        List<Batch> batches = random.batches(types, random.any(types, 300, 2000));
        for (Batch batch : batches) {
            both.forEach(grouping -> grouping.addRows(batch));
            if (random.below(batches.size()) < 2) {
                both.forEach(mode == 0 || random.coin() ? Grouping::flush : grouping -> grouping.release(often));
                assertThat(out.bag()).isEqualTo(expected.bag());
            }
        }
        both.forEach(
                random.coin() ? Grouping::finish : mode == 2 && random.coin() ? Grouping::finishSoFar : Grouping::end);

        assertThat(out.bag()).isEqualTo(expected.bag());
        assertThat(out.finished()).isTrue();
        assertThat(small.usedBytes()).isZero();
        assertThat(disk.openFiles).isZero();
    }

    /** Subtraction shows any change of order or of brackets. The group with half the rows is many times the pool. */
    @Property(tries = 6)
    void anUnprovedAggregateFoldsInOrderInAnyMemory(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        Formula first = new Formula.Variable(0);
        Formula difference = Formula.apply(Formula.Operation.SUBTRACT, new Formula.Variable(1), first);
        Definition definition = new Definition(
                "zigzag", List.of(NUMBER), List.of(NUMBER), List.of(first), List.of(difference), first, Type.BIGINT);
        AggregateCall zigzag =
                new AggregateCall(new AggregateFunction.Defined(definition, List.of(), "not so"), List.of(1), NUMBER);
        List<Integer> keys = random.below(3) == 0 ? List.of() : List.of(0);
        Recording out = new Recording();
        Grouping grouping = new Grouping(
                new Plan.Aggregate(RandomRows.input(PAIR), keys, List.of(COUNT, zigzag, SUM)),
                false,
                new MemoryBudget(1 << 20).spillingTo(new FakeDisk(), 1 << 19),
                out);
        Map<List<Object>, List<Long>> groups = new HashMap<>();
        for (int row = 0; row < 40_000; row += 2) {
            Batch two = pairs(-1L, (long) random.below(1_000_000), (long) random.below(9000), (long) row);
            grouping.addRows(two);
            for (List<Object> pair : List.of(two.row(0), two.row(1))) {
                groups.computeIfAbsent(pair.subList(0, keys.size()), _ -> new ArrayList<>())
                        .add((Long) pair.get(1));
            }
        }
        grouping.finish();

        List<List<Object>> expected = new ArrayList<>();
        groups.forEach((key, values) -> {
            List<Object> row = new ArrayList<>(key);
            row.add((long) values.size());
            row.add(values.stream()
                    .sorted()
                    .reduce((state, next) -> next - state)
                    .orElseThrow());
            row.add(values.stream().reduce(0L, Long::sum));
            expected.add(row);
        });
        assertThat(out.bag()).isEqualTo(RandomRows.bag(expected));
    }

    /** A moving average gains a digit with each row. Set aside and merged later, its stretches would give another number. */
    @Example
    void anUnprovedStateThatGrowsLongIsNeverMergedInStretches() {
        assertThat(movingAverageUpTo(1500)).isEqualTo(1491L);
        assertThatThrownBy(() -> movingAverageUpTo(2500)).isInstanceOf(ValueTooLargeException.class);
        assertThatThrownBy(() -> movingAverageUpTo(10_000)).isInstanceOf(ValueTooLargeException.class);
    }

    /** The two zeros are one key, so their rows must be folded as one run. */
    @Example
    void anUnprovedAggregateFoldsAcrossBothZeros() {
        List<Column> columns = List.of(new Column("k", Type.DOUBLE, true), NUMBER, NUMBER);
        AggregateCall call = new AggregateCall(movingAverage(), List.of(2), NUMBER);
        Grouping grouping = new Grouping(
                new Plan.Aggregate(new Plan.RemoteSource(0, columns), List.of(0, 1), List.of(call)),
                false,
                budget,
                out);
        grouping.addRows(Batch.ofRows(
                List.of(Type.DOUBLE, Type.BIGINT, Type.BIGINT),
                List.of(List.of(-0.0, 1L, 2000L), List.of(-0.0, 2L, 5L), List.of(0.0, 1L, 1000L))));
        grouping.finish();
        assertThat(out.rows().stream().map(List::getLast)).containsExactlyInAnyOrder(1100L, 5L);
    }

    private Object movingAverageUpTo(long last) {
        Recording result = new Recording();
        AggregateCall call = new AggregateCall(movingAverage(), List.of(1), NUMBER);
        Grouping grouping = new Grouping(
                new Plan.Aggregate(RandomRows.input(PAIR), List.of(), List.of(call)), false, budget, result);
        for (long value = 1; value <= last; value++) {
            grouping.addRows(pairs(0L, value));
        }
        grouping.finish();
        return result.rows().getFirst().getFirst();
    }

    private static AggregateFunction movingAverage() {
        Formula first = new Formula.Variable(0);
        Formula merge = Formula.apply(
                Formula.Operation.ADD,
                Formula.apply(Formula.Operation.MULTIPLY, first, new Formula.Constant("0.9")),
                Formula.apply(Formula.Operation.MULTIPLY, new Formula.Variable(1), new Formula.Constant("0.1")));
        return new AggregateFunction.Defined(
                new Definition(
                        "ema", List.of(NUMBER), List.of(NUMBER), List.of(first), List.of(merge), first, Type.BIGINT),
                List.of(),
                "not so");
    }

    @Example
    void withoutKeysThereIsOneGroupButNoPartialForNoRows() {
        Plan.Aggregate plan = new Plan.Aggregate(RandomRows.input(PAIR), List.of(), List.of(COUNT, SUM));
        PartialGrouping partial = new PartialGrouping(plan, budget);
        partial.addRows(pairs());
        assertThat(partial.drain()).isEmpty();

        new Grouping(plan, false, budget, out).finish();
        assertThat(out.rows()).containsExactly(Arrays.asList(0L, null));
    }

    @Example
    void settledGroupsLeaveOnceAndANullKeyWaitsForTheEnd() {
        Grouping grouping =
                new Grouping(new Plan.Aggregate(RandomRows.input(PAIR), List.of(0), List.of(SUM)), false, budget, out);
        grouping.addRows(pairs(3L, 30L, null, 5L, 1L, 10L, 1L, 1L));
        grouping.release(Expressions.test(Function.LESS, new Reference(0, Type.BIGINT), new Literal(2L, Type.BIGINT)));
        assertThat(out.rows()).containsExactly(List.of(1L, 11L));

        grouping.addRows(pairs(2L, 20L, 3L, 3L, null, 1L));
        grouping.release(Expressions.test(Function.IS_NOT_NULL, new Reference(0, Type.BIGINT)));
        grouping.finish();
        assertThat(out.rows())
                .containsExactly(List.of(1L, 11L), List.of(3L, 33L), List.of(2L, 20L), Arrays.asList(null, 6L));
    }

    @Example
    void anErrorOnAMovingValueIsUndecidedAndHoldsNoOtherGroupBack() {
        Expression share = new Expression.Call(Function.DIVIDE, List.of(literal(100), number(1)), Type.BIGINT);
        Grouping grouping = having(above(share, 1));
        grouping.addRows(pairs(1L, 5L, 2L, 0L, 3L, 5L));
        assertThat(out.rows()).containsExactly(List.of(1L), List.of(3L));

        grouping.addRows(pairs(2L, 5L));
        assertThat(out.rows()).containsExactly(List.of(1L), List.of(3L), List.of(2L));
        grouping.finish();
        assertThat(out.rows()).containsExactly(List.of(1L), List.of(3L), List.of(2L));
    }

    @Example
    void aSumThatOverflowsAfterItsKeyLeftStillFailsTheQuery() {
        Grouping grouping = having(above(number(1), 10));
        grouping.addRows(pairs(1L, Long.MAX_VALUE));
        grouping.addRows(pairs(1L, 1L));
        assertThat(out.rows()).containsExactly(List.of(1L));

        assertThatThrownBy(grouping::finish)
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.OVERFLOW));
        assertThat(out.finished()).isFalse();
    }

    @Example
    void groupsBeyondTheBudgetAreAnError() {
        Plan.Aggregate plan = new Plan.Aggregate(RandomRows.input(PAIR), List.of(0), List.of(COUNT));
        Vector keys = new LongVector(LongStream.range(0, 10_000).toArray(), null, 10_000);
        PartialGrouping partial = new PartialGrouping(plan, new MemoryBudget(100_000));
        assertThatThrownBy(() -> partial.addRows(new Batch(10_000, List.of(keys, keys))))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.RESOURCE_LIMIT));
    }

    private static List<List<Object>> maxAndCount(List<List<Object>> rows, int keyCount) {
        Map<List<Object>, List<Object>> members = new HashMap<>();
        if (keyCount == 0) {
            members.put(List.of(), new ArrayList<>());
        }
        rows.forEach(row -> members.computeIfAbsent(row.subList(0, keyCount), _ -> new ArrayList<>())
                .add(row.getLast()));
        List<List<Object>> result = new ArrayList<>();
        members.forEach((key, values) -> {
            List<Object> row = new ArrayList<>(key);
            row.add(values.stream()
                    .filter(Objects::nonNull)
                    .max(Values::compare)
                    .orElse(null));
            row.add((long) values.size());
            result.add(row);
        });
        return result;
    }

    private Grouping having(Expression condition) {
        return new Grouping(
                new Plan.Having(RandomRows.input(PAIR), List.of(0), List.of(SUM), condition), true, budget, out);
    }

    private static Batch pairs(Object... values) {
        List<List<Object>> rows = IntStream.range(0, values.length / 2)
                .mapToObj(row -> Arrays.asList(values[2 * row], values[2 * row + 1]))
                .toList();
        return Batch.ofRows(PAIR, rows);
    }

    private static Expression above(Expression value, long bound) {
        return new Expression.Call(Function.GREATER, List.of(value, literal(bound)), Type.BOOLEAN);
    }

    private static Expression number(int column) {
        return new Expression.Reference(column, Type.BIGINT);
    }

    private static Expression literal(long value) {
        return new Expression.Literal(value, Type.BIGINT);
    }
}
