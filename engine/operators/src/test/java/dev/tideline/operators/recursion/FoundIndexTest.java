package dev.tideline.operators.recursion;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FoundIndexTest {
    private static final int ROUNDS = 6;

    /** Wide values and NULLs begin at random rounds, so that the index changes its form halfway through one. */
    @Property(tries = 200)
    void eachRoundGivesWhatIsNewHoweverOftenItIsTried(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Plan.Recursion recursion = anyRecursion(random);
        int wideFrom = random.nextInt(2 * ROUNDS);
        int nullsFrom = random.nextInt(2 * ROUNDS);
        FoundIndex index = new FoundIndex(recursion, seed);
        Map<List<Object>, List<Object>> best = new HashMap<>();
        for (int round = 0; round < ROUNDS; round++) {
            List<List<Object>> plain = rows(random, recursion, false, false);
            List<List<Object>> odd = rows(random, recursion, round >= wideFrom, round >= nullsFrom);
            Set<List<Object>> before = new HashSet<>(best.values());
            Stream.concat(plain.stream(), odd.stream()).forEach(row -> keep(recursion, best, row));
            List<Batch> batches = Stream.of(plain, odd, plain)
                    .map(rows -> Batch.ofRows(recursion.types(), rows))
                    .toList();
            index.startRound();
            if (random.nextInt(4) == 0) {
                // This round was done elsewhere, perhaps after an attempt here.
                batches.subList(0, random.nextInt(2)).forEach(index::addDerived);
                batches.forEach(index::addFound);
                continue;
            }
            batches.forEach(index::addDerived);

            List<List<Object>> given = new ArrayList<>();
            index.forEachNew(batch -> IntStream.range(0, batch.size()).forEach(row -> given.add(batch.row(row))));
            Set<List<Object>> expected = new HashSet<>(best.values());
            expected.removeAll(before);
            assertThat(given).hasSize(expected.size());
            assertThat(expected.equals(new HashSet<>(given))).isTrue();
        }
    }

    private static Plan.Recursion anyRecursion(SplittableRandom random) {
        List<Column> columns = IntStream.range(0, 1 + random.nextInt(4))
                .mapToObj(column -> new Column("c" + column, Type.BIGINT, true))
                .toList();
        Plan input = new Plan.RemoteSource(0, columns);
        Plan.Recursion.Best best = new Plan.Recursion.Best(random.nextInt(columns.size()), random.nextBoolean());
        return new Plan.Recursion(
                1, input, input, true, columns, Optional.of(best).filter(_ -> random.nextBoolean()));
    }

    private static List<List<Object>> rows(
            SplittableRandom random, Plan.Recursion recursion, boolean wide, boolean nulls) {
        int width = recursion.columns().size();
        long span = (long) Math.pow(3000, 1.0 / Math.max(1, recursion.keys().size())) / 2;
        List<List<Object>> rows = new ArrayList<>();
        for (int row = random.nextInt(1200); row >= 0; row--) {
            List<Object> values = new ArrayList<>();
            while (values.size() < width) {
                long value = random.nextLong(-span, span);
                values.add(
                        switch (random.nextInt(30)) {
                            case 0 -> nulls ? null : value;
                            case 1 -> wide ? value + (1L << 32) : value;
                            case 2 -> wide ? Long.MAX_VALUE + random.nextInt(2) : value;
                            default -> value;
                        });
            }
            rows.add(values);
        }
        return rows;
    }

    private static void keep(Plan.Recursion recursion, Map<List<Object>, List<Object>> best, List<Object> row) {
        Comparator<List<Object>> bestFirst = recursion
                .best()
                .map(it -> Comparator.comparing(
                        (List<Object> each) -> (Long) each.get(it.column()),
                        Comparator.nullsLast(
                                it.least() ? Comparator.<Long>naturalOrder() : Comparator.<Long>reverseOrder())))
                .orElse((_, _) -> 0);
        best.merge(recursion.keys().stream().map(row::get).toList(), row, BinaryOperator.minBy(bestFirst));
    }
}
