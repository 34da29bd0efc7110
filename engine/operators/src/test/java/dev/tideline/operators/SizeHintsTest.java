package dev.tideline.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.join.HashJoin;
import dev.tideline.operators.join.JoinParts;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.samples.FakeDisk;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.operators.state.SizeHint;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Slices follow one another with very different sizes and skews, so most hints are wrong. */
class SizeHintsTest {
    private static final List<Type> NUMBER_AND_TEXT = List.of(Type.BIGINT, Type.TEXT);
    private static final List<Integer> SIZES = List.of(1, 40, 3000);

    private final MemoryBudget roomy = new MemoryBudget(1L << 30);

    @Property(tries = 150)
    void groupingsGiveTheSameRowsInAnyMemory(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        int keyCount = random.below(4);
        List<Type> types = random.types(keyCount + 1);
        List<AggregateCall> calls = List.of(
                new AggregateCall(BuiltIn.COUNT, List.of(), new Column("n", Type.BIGINT, true)),
                new AggregateCall(BuiltIn.MIN, List.of(keyCount), new Column("m", types.getLast(), true)));
        Plan.Aggregate plan = new Plan.Aggregate(
                RandomRows.input(types),
                IntStream.range(0, keyCount).boxed().toList(),
                calls.subList(0, random.below(3)));
        SizeHint hint = new SizeHint();
        FakeDisk disk = new FakeDisk();
        for (int slice = 0; slice < 4; slice++) {
            MemoryBudget budget = random.coin() ? roomy.child() : disk.anyBudget(random);
            List<Batch> batches = random.batches(types, random.any(types, random.oneOf(SIZES), random.oneOf(SIZES)));
            Recording expected = new Recording();
            Recording hinted = new Recording();
            for (Grouping grouping : List.of(
                    new Grouping(plan, false, roomy, expected), new Grouping(plan, false, hint, budget, hinted))) {
                batches.forEach(grouping::addRows);
                grouping.finish();
            }
            assertThat(hinted.bag()).isEqualTo(expected.bag());
            assertThat(budget.usedBytes()).isZero();
            assertThat(disk.openFiles).isZero();
        }
    }

    @Property(tries = 150)
    void joinsGiveTheSameRowsInAnyMemory(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = random.types(3);
        List<Plan.Join.Key> keys = IntStream.rangeClosed(0, random.below(2))
                .mapToObj(key -> new Plan.Join.Key(key, key, random.coin()))
                .toList();
        JoinKind kind =
                random.oneOf(List.of(JoinKind.INNER, JoinKind.LEFT, JoinKind.FULL, JoinKind.SEMI, JoinKind.ANTI));
        Plan.Join plan = new Plan.Join(kind, RandomRows.input(types), RandomRows.input(types), keys, Expression.TRUE);
        SizeHint hint = new SizeHint();
        FakeDisk disk = new FakeDisk();
        for (int slice = 0; slice < 4; slice++) {
            MemoryBudget budget = random.coin() ? roomy.child() : disk.anyBudget(random);
            List<List<Object>> rows = random.any(types, random.oneOf(SIZES), random.oneOf(SIZES));
            int cut = Math.min(20, rows.size() / 2);
            List<Batch> left = random.batches(types, rows.subList(0, cut));
            List<Batch> right = random.batches(types, rows.subList(cut / 2, rows.size()));
            Recording expected = new Recording();
            Recording hinted = new Recording();
            for (HashJoin join : List.of(
                    new HashJoin(plan, roomy, expected), new HashJoin(plan, JoinParts.ALL, hint, budget, hinted))) {
                right.forEach(join.right()::accept);
                join.right().finish();
                left.forEach(join.left()::accept);
                join.left().finish();
            }
            assertThat(hinted.bag()).isEqualTo(expected.bag());
            assertThat(budget.usedBytes()).isZero();
            assertThat(disk.openFiles).isZero();
        }
    }

    @Example
    void aTableLikeTheLastIsChargedInFullAtOnceAndNeverGrows() {
        SizeHint hint = new SizeHint();
        fill(GroupHashTable.of(NUMBER_AND_TEXT, hint), 0, 10_000);
        GroupHashTable next = GroupHashTable.of(NUMBER_AND_TEXT, hint);
        long atFirst = fill(next, 10_000, 10_100);
        assertThat(atFirst).isGreaterThan(10_000 * 40L);
        assertThat(fill(next, 10_100, 20_000)).isEqualTo(atFirst);
    }

    @Example
    void oneHugeSliceCostsOnlyTheNextAndNotMuch() {
        SizeHint hint = new SizeHint();
        assertThat(fill(GroupHashTable.of(NUMBER_AND_TEXT, hint), 0, 600_000)).isGreaterThan(50L << 20);
        assertThat(fill(GroupHashTable.of(NUMBER_AND_TEXT, hint), 0, 100)).isLessThan(8L << 20);
        assertThat(fill(GroupHashTable.of(NUMBER_AND_TEXT, hint), 0, 100)).isLessThan(32L << 10);
    }

    @Example
    void anEntryThatNoRowUsesFailsNothingThoughItsDictionaryIsTabulatedAtOnce() {
        Expression cast =
                new Expression.Call(Function.CAST, List.of(new Expression.Reference(0, Type.TEXT)), Type.BIGINT);
        SizeHint hint = new SizeHint();
        for (String entries : List.of("12", "3x", "45")) {
            Dictionary dictionary = new Dictionary(entries.getBytes(StandardCharsets.UTF_8), new int[] {0, 1, 2}, 2);
            int rows = entries.equals("12") ? 9 : 1;
            Batch batch = new Batch(rows, List.of(new TextVector(new int[rows], dictionary, null, rows)));
            assertThat(Evaluator.of(cast, hint).evaluate(batch).get(0)).isEqualTo((long) entries.charAt(0) - '0');
        }
    }

    /** Returns the bytes that it then takes. */
    private static long fill(GroupHashTable table, long from, long to) {
        for (long first = from; first < to; first += 100) {
            List<List<Object>> rows = LongStream.range(first, first + 100)
                    .mapToObj(key -> List.<Object>of(key << 40, "key-" + (1_000_000 + key)))
                    .toList();
            table.insert(Batch.ofRows(NUMBER_AND_TEXT, rows).columns(), rows.size(), new int[rows.size()]);
        }
        return table.retainedBytes();
    }
}
