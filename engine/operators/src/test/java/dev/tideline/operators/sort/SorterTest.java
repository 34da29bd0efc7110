package dev.tideline.operators.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.operators.samples.FakeDisk;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SorterTest {
    @Property(tries = 400)
    void ordersAndLimitsLikeAStableSort(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = random.types(3);
        List<List<Object>> rows = random.any(types, random.coin() ? 10 : 5000, 6000);
        List<SortKey> keys = Stream.generate(() -> new SortKey(random.below(3), random.coin(), random.coin()))
                .limit(random.below(4))
                .toList();
        long limit = random.oneOf(List.of(0L, 1L, 20L, 1500L, Plan.Sort.ALL, Plan.Sort.ALL));
        MemoryBudget budget = new MemoryBudget(1L << 30);
        Recording out = new Recording();

        Sorter sorter = new Sorter(new Plan.Sort(RandomRows.input(types), keys, limit), budget, out);
        random.batches(types, rows).forEach(sorter::accept);
        sorter.finish();

        assertThat(out.rows())
                .isEqualTo(rows.stream().sorted(order(keys)).limit(limit).toList());
        assertThat(out.finished()).isTrue();
        assertThat(budget.usedBytes()).isZero();

        // A merge does not keep ties in their order, so here there are none but between equal rows.
        List<SortKey> total = Stream.concat(
                        keys.stream(), Stream.of(0, 1, 2).map(column -> new SortKey(column, false, false)))
                .toList();
        FakeDisk disk = new FakeDisk();
        MemoryBudget small = disk.anyBudget(random);
        Recording merged = new Recording();
        Sorter spilling = new Sorter(new Plan.Sort(RandomRows.input(types), total, limit), small, merged);
        random.batches(types, rows).forEach(spilling::accept);
        spilling.finish();

        assertThat(merged.rows())
                .isEqualTo(rows.stream().sorted(order(total)).limit(limit).toList());
        assertThat(small.usedBytes()).isZero();
        assertThat(disk.openFiles).isZero();
    }

    @Property(tries = 300)
    void rowsFallBetweenTheRightBounds(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = random.types(3);
        List<SortKey> keys = Stream.generate(() -> new SortKey(random.below(3), random.coin(), random.coin()))
                .limit(random.below(4))
                .toList();
        List<List<Object>> rows = random.any(types, 500, 500);
        List<List<Object>> bounds = Stream.concat(rows.stream(), random.any(types, 100, 100).stream())
                .filter(_ -> random.below(5) == 0)
                .sorted(order(keys))
                .toList();
        RangeBounds cuts = new RangeBounds(keys, Batch.ofRows(types, bounds));

        for (Batch batch : random.batches(types, rows)) {
            int[] ranges = cuts.rangesOf(batch, seed);
            for (int row = 0; row < batch.size(); row++) {
                List<List<Object>> neighbours = new ArrayList<>(
                        bounds.subList(Math.max(0, ranges[row] - 1), Math.min(bounds.size(), ranges[row] + 1)));
                neighbours.add(Math.min(1, ranges[row]), batch.row(row));
                assertThat(neighbours).isSortedAccordingTo(order(keys));
            }
        }
    }

    @Example
    void aLimitBoundsMemoryEvenIfEveryRowBeatsAllBeforeIt() {
        Plan.Sort sort = new Plan.Sort(RandomRows.input(List.of(Type.BIGINT)), List.of(new SortKey(0, true, false)), 2);
        Recording out = new Recording();
        Sorter sorter = new Sorter(sort, new MemoryBudget(100_000), out);
        for (int from = 0; from < 500_000; from += 1000) {
            long[] values = LongStream.range(from, from + 1000).toArray();
            sorter.accept(new Batch(1000, List.of(new LongVector(values, null, 1000))));
        }
        sorter.finish();
        assertThat(out.rows()).containsExactly(List.of(499_999L), List.of(499_998L));
    }

    private static Comparator<List<Object>> order(List<SortKey> keys) {
        Comparator<List<Object>> order = (_, _) -> 0;
        for (SortKey key : keys) {
            Comparator<Object> ascending = Values::compare;
            Comparator<Object> values = key.descending() ? ascending.reversed() : ascending;
            order = order.thenComparing(
                    row -> row.get(key.column()),
                    key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        }
        for (SortKey key : keys) {
            order = order.thenComparing(row -> !Double.valueOf(-0.0).equals(row.get(key.column())));
        }
        return order;
    }
}
