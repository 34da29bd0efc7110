package dev.tideline.operators.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Type;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;

/** Before a shuffle, merging stops when it does not pay. */
class PartialGroupingTest {
    private static final Column NUMBER = new Column("n", Type.BIGINT, true);
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.BIGINT);
    private static final Plan.Aggregate PLAN = new Plan.Aggregate(
            RandomRows.input(TYPES),
            List.of(0, 1),
            List.of(
                    new AggregateCall(BuiltIn.COUNT, List.of(), NUMBER),
                    new AggregateCall(BuiltIn.SUM, List.of(2), NUMBER)));
    private static final int BATCHES = 80;

    private final MemoryBudget budget = new MemoryBudget(1L << 30);
    private final SplittableRandom random = new SplittableRandom(1);

    @Example
    void rareKeysPassUnmergedWhileAHotKeyStaysOneState() {
        List<Batch> rows = rows(() -> random.nextInt(4) == 0 ? null : random.nextLong(2_000_000));
        List<Batch> states = states(rows);
        assertThat(size(states)).isGreaterThan(finish(states).rows().size());
        assertThat(states.stream()
                        .mapToLong(batch -> IntStream.range(0, batch.size())
                                .filter(batch.column(0)::isNull)
                                .count())
                        .sum())
                .isOne();
        assertThat(finish(states).bag()).isEqualTo(direct(rows).bag());
    }

    @Example
    void keysThatWillRepeatAreMergedThoughFewHaveYet() {
        List<Batch> rows = rows(() -> random.nextLong(100_000));
        assertThat(size(states(rows))).isEqualTo(direct(rows).rows().size());
    }

    @Example
    void keysOfAShortRangeGoOnMergingAfterStatesThatWereAllNew() {
        List<Batch> states = states(rows(() -> 7 * random.nextLong(20_000)));
        PartialGrouping again = PartialGrouping.beforeShuffle(PLAN, budget);
        states.forEach(again::addPartials);
        states.forEach(again::addPartials);
        assertThat(again.size()).isEqualTo(size(states));
    }

    @Example
    void statesPassUnmergedToo() {
        List<Batch> rows = rows(() -> random.nextLong(2_000_000));
        PartialGrouping again = PartialGrouping.beforeShuffle(PLAN, budget);
        states(rows).forEach(again::addPartials);
        assertThat(finish(again.drain()).bag()).isEqualTo(direct(rows).bag());
        assertThat(budget.usedBytes()).isZero();
    }

    private List<Batch> rows(Supplier<Long> keys) {
        List<Batch> batches = new ArrayList<>();
        while (batches.size() < BATCHES) {
            batches.add(Batch.ofRows(
                    TYPES,
                    Stream.generate(keys).limit(Batch.USUAL_ROWS).map(this::row).toList()));
        }
        return batches;
    }

    private List<Object> row(Long key) {
        return Arrays.asList(
                key, key == null ? null : "t" + key % 7, random.nextInt(9) == 0 ? null : random.nextLong(100));
    }

    private List<Batch> states(List<Batch> rows) {
        PartialGrouping grouping = PartialGrouping.beforeShuffle(PLAN, budget);
        rows.forEach(grouping::addRows);
        return grouping.drain();
    }

    private Recording finish(List<Batch> states) {
        Recording out = new Recording();
        Grouping grouping = new Grouping(PLAN, false, budget, out);
        states.forEach(grouping::addPartials);
        grouping.finish();
        return out;
    }

    private Recording direct(List<Batch> rows) {
        Recording out = new Recording();
        Grouping grouping = new Grouping(PLAN, false, budget, out);
        rows.forEach(grouping::addRows);
        grouping.finish();
        return out;
    }

    private static int size(List<Batch> batches) {
        return batches.stream().mapToInt(Batch::size).sum();
    }
}
