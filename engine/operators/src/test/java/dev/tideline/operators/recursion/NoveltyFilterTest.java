package dev.tideline.operators.recursion;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.operators.samples.FakeDisk;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NoveltyFilterTest {
    private static final Map<Type, List<Object>> VALUES = Map.of(
            Type.BIGINT,
            Arrays.asList(null, Long.MIN_VALUE, -1L, 0L, 5L, Long.MAX_VALUE),
            Type.TEXT,
            Arrays.asList(null, "", "a", "ab", "b"),
            Type.DOUBLE,
            Arrays.asList(null, -0.0, 0.0, -2.5, 7.0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY));

    @Property(tries = 20)
    void givesEachNewRowOnce(@ForAll long seed, @ForAll boolean spills) {
        SplittableRandom random = new SplittableRandom(seed);
        List<List<Object>> found = rows(random, Type.TEXT);
        List<List<Object>> derived = rows(random, Type.TEXT);
        Set<List<Object>> expected = new HashSet<>(derived);
        found.forEach(expected::remove);

        assertSame(run(Type.TEXT, Optional.empty(), found, derived, spills), expected);
    }

    @Property(tries = 60)
    void givesEachKeysBestRowIfItBeatsAllThatWereFound(
            @ForAll long seed, @ForAll boolean spills, @ForAll boolean least) {
        SplittableRandom random = new SplittableRandom(seed);
        Type type = List.of(Type.BIGINT, Type.TEXT, Type.DOUBLE).get(random.nextInt(3));
        List<List<Object>> found = rows(random, type);
        List<List<Object>> derived = rows(random, type);
        Set<List<Object>> expected = best(Stream.concat(found.stream(), derived.stream()), least);
        expected.removeAll(best(found.stream(), least));

        assertSame(run(type, Optional.of(new Plan.Recursion.Best(0, least)), found, derived, spills), expected);
    }

    /** NULL loses to any value, and NaN and the infinities compete with none. */
    @SuppressWarnings("unchecked")
    private static Set<List<Object>> best(Stream<List<Object>> rows, boolean least) {
        Comparator<Object> rising = (left, right) -> ((Comparable<Object>) left).compareTo(right);
        Comparator<List<Object>> bestFirst =
                Comparator.comparing(List::getFirst, Comparator.nullsLast(least ? rising : rising.reversed()));
        Map<List<Object>, List<Object>> best = new HashMap<>();
        rows.forEach(row -> best.merge(
                List.of(row.getLast(), row.getFirst() instanceof Double value && !Double.isFinite(value) ? value : 0),
                row,
                BinaryOperator.minBy(bestFirst)));
        return new HashSet<>(best.values());
    }

    private static List<List<Object>> run(
            Type type,
            Optional<Plan.Recursion.Best> best,
            List<List<Object>> found,
            List<List<Object>> derived,
            boolean spills) {
        List<Column> columns = List.of(new Column("value", type, true), new Column("key", Type.BIGINT, true));
        Plan input = new Plan.RemoteSource(0, columns);
        Plan.Recursion recursion = new Plan.Recursion(1, input, input, true, columns, best);
        MemoryBudget budget = new MemoryBudget(1 << 26).spillingTo(new FakeDisk(), spills ? 1 << 14 : 1 << 25);
        List<List<Object>> given = new ArrayList<>();
        NoveltyFilter filter = new NoveltyFilter(
                recursion,
                budget,
                Sink.of(
                        batch -> {
                            for (int row = 0; row < batch.size(); row++) {
                                given.add(batch.row(row));
                            }
                        },
                        () -> {}));
        feed(recursion.types(), derived, filter.derived());
        feed(recursion.types(), found, filter.found());
        assertThat(budget.hasSpilled()).isEqualTo(spills);
        return given;
    }

    private static void feed(List<Type> types, List<List<Object>> rows, Sink sink) {
        for (int from = 0; from < rows.size(); from += 500) {
            sink.accept(Batch.ofRows(types, rows.subList(from, from + 500)));
        }
        sink.finish();
    }

    private static List<List<Object>> rows(SplittableRandom random, Type type) {
        List<Object> values = VALUES.get(type);
        return Stream.generate(() -> Arrays.asList(values.get(random.nextInt(values.size())), random.nextLong(2000)))
                .limit(4000)
                .toList();
    }

    private static void assertSame(List<List<Object>> given, Set<List<Object>> expected) {
        assertThat(given).hasSize(expected.size());
        assertThat(expected.equals(new HashSet<>(given))).isTrue();
    }
}
