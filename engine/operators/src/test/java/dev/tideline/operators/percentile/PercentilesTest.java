package dev.tideline.operators.percentile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.algebra.AggregateFunction.Percentile;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.operators.samples.FakeDisk;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PercentilesTest {
    @Property(tries = 300)
    void areThoseOfTheDefinitionInAnyMemory(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = random.types(1 + random.below(3));
        PercentileStep step = anyStep(random, types);
        List<List<Object>> rows = random.any(types, random.coin() ? 10 : 9000, 9000);

        FakeDisk disk = new FakeDisk();
        for (MemoryBudget budget : List.of(new MemoryBudget(1L << 30), disk.anyBudget(random))) {
            assertThat(percentiles(step, random.batches(types, rows), budget)).isEqualTo(byDefinition(step, rows));
            assertThat(budget.usedBytes()).isZero();
        }
        assertThat(disk.openFiles).isZero();
    }

    /** Half of the samples are of other rows altogether. */
    @Property(tries = 600)
    void narrowingChangesNoneWhateverTheSample(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = random.types(1 + random.below(3));
        PercentileStep step = anyStep(random, types);
        List<List<Object>> keys = random.awkward(types, 1 + random.below(4));
        List<List<Object>> rows = new ArrayList<>();
        for (List<Object> row : random.any(types, 3000, 3000)) {
            rows.add(new ArrayList<>(random.below(10) == 0 ? row : random.oneOf(keys)));
            rows.getLast().set(step.keyCount(), row.getLast());
        }
        List<Batch> batches = random.batches(types, rows);
        for (int round = random.below(2); round < 2; round++) {
            List<List<Object>> sample = new ArrayList<>(random.awkward(types, 2));
            sample.addAll(random.coin() ? rows.subList(0, random.below(rows.size() + 1)) : random.any(types, 50, 50));
            batches = narrowed(step, batches, Batch.ofRows(types, sample), 2 + random.below(200));
        }
        assertThat(percentiles(step, batches, new MemoryBudget(1L << 30))).isEqualTo(byDefinition(step, rows));
    }

    @Example
    void narrowingLeavesFewRowsEvenIfOneValueIsMostOfThem() {
        List<Type> types = List.of(Type.BIGINT, Type.BIGINT);
        PercentileStep step =
                step(types, List.of(new Percentile(0.5, false, false), new Percentile(0.9, false, false)));
        List<List<Object>> rows = LongStream.range(0, 100_000)
                .mapToObj(row -> List.<Object>of(row % 3, row % 5 < 3 ? 0 : row))
                .toList();
        Batch all = Batch.ofRows(types, rows);

        List<Batch> left = narrowed(step, List.of(all), all, 1000);

        assertThat(Batches.concatenate(left).size()).isLessThan(2000);
        assertThat(percentiles(step, left, new MemoryBudget(1L << 30))).isEqualTo(byDefinition(step, rows));
    }

    /** Nobody is charged for results that are being built, and one batch of sorted rows can end thousands of groups. */
    @Example
    void manyPercentilesOfLongTextsLeaveInSmallBatches() {
        List<Type> types = List.of(Type.BIGINT, Type.TEXT);
        PercentileStep step = step(types, Collections.nCopies(50, new Percentile(0.5, false, false)));
        List<List<Object>> rows = LongStream.range(0, 1000)
                .mapToObj(key -> List.<Object>of(key, key + "x".repeat(1000)))
                .toList();
        List<Batch> results = new ArrayList<>();
        Sink percentiles = new Percentiles(step, new MemoryBudget(1L << 30), Sink.of(results::add, () -> {}));
        percentiles.accept(Batch.ofRows(types, rows));
        percentiles.finish();
        assertThat(results.stream().mapToInt(Batch::size).sum()).isEqualTo(rows.size());
        assertThat(results.stream().map(Batches::bytes)).allMatch(bytes -> bytes < 2 << 20);
    }

    /** Each batch is a split of its own. */
    private static List<Batch> narrowed(PercentileStep step, List<Batch> batches, Batch sample, int ranges) {
        Brackets brackets = new Brackets(step, sample, ranges);
        Recording slots = new Recording();
        Sink counter = new SlotCounter(step, brackets.bounds(), slots);
        batches.forEach(counter::accept);
        counter.finish();
        long[] counts = new long[brackets.slots()];
        slots.rows().forEach(row -> counts[(int) (long) row.getFirst()] = (long) row.getLast());
        Batch edges = brackets.edges(counts);
        List<Batch> left = new ArrayList<>();
        for (Batch batch : batches) {
            Sink narrowing = new Narrowing(step, edges, Sink.of(left::add, () -> {}));
            narrowing.accept(batch);
            narrowing.finish();
        }
        return left;
    }

    private static Map<List<Object>, Integer> percentiles(PercentileStep step, List<Batch> rows, MemoryBudget budget) {
        Recording out = new Recording();
        Sink percentiles = new Percentiles(step, budget, out);
        rows.forEach(percentiles::accept);
        percentiles.finish();
        assertThat(out.finished()).isTrue();
        return out.bag();
    }

    private static Map<List<Object>, Integer> byDefinition(PercentileStep step, List<List<Object>> rows) {
        Map<List<Object>, List<Object>> groups = new HashMap<>();
        if (step.keyCount() == 0) {
            groups.put(List.of(), new ArrayList<>());
        }
        for (List<Object> row : rows) {
            groups.computeIfAbsent(RandomRows.canonical(row.subList(0, step.keyCount())), _ -> new ArrayList<>())
                    .addAll(Stream.ofNullable(row.getLast()).toList());
        }
        List<List<Object>> results = new ArrayList<>();
        groups.forEach((keys, values) -> {
            Comparator<Object> ascending = Values::compare;
            values.sort(step.percentiles().getFirst().descending() ? ascending.reversed() : ascending);
            results.add(new ArrayList<>(keys));
            step.percentiles().forEach(percentile -> results.getLast().add(among(values, percentile)));
        });
        return RandomRows.bag(results.stream().map(RandomRows::canonical).toList());
    }

    private static Object among(List<Object> sorted, Percentile percentile) {
        if (sorted.isEmpty()) {
            return null;
        }
        if (!percentile.continuous()) {
            int first = 0;
            while (first + 1 < percentile.fraction() * sorted.size()) {
                first++;
            }
            return sorted.get(first);
        }
        double place = percentile.fraction() * (sorted.size() - 1);
        double low = (double) sorted.get((int) place);
        return place % 1 == 0 ? low : low + place % 1 * ((double) sorted.get((int) place + 1) - low);
    }

    private static PercentileStep anyStep(RandomRows random, List<Type> types) {
        boolean descending = random.coin();
        return step(
                types,
                Stream.generate(() -> new Percentile(
                                random.oneOf(List.of(0.0, 0.01, 0.3, 0.5, 0.75, 1.0)),
                                types.getLast().equals(Type.DOUBLE) && random.coin(),
                                descending))
                        .limit(1 + random.below(3))
                        .toList());
    }

    private static PercentileStep step(List<Type> types, List<Percentile> percentiles) {
        int value = types.size() - 1;
        Column result = new Column("p", types.getLast(), true);
        return new PercentileStep(new Plan.Aggregate(
                RandomRows.input(types),
                Plans.positions(0, value),
                percentiles.stream()
                        .map(percentile -> new AggregateCall(percentile, List.of(value), result))
                        .toList()));
    }
}
