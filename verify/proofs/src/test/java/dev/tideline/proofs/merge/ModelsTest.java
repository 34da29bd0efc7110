package dev.tideline.proofs.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.z3.Context;
import com.microsoft.z3.IntExpr;
import com.microsoft.z3.IntNum;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Aggregates;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.group.PartialGrouping;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Ties each proved model to the Java that runs: for every sequence of up to four rows from a small
 * domain, cut in two at every place, the real operator gives what Z3 computes from the model.
 */
class ModelsTest {
    private static final int MOST_ROWS = 4;
    private static final List<String> TEXTS = List.of("", "\uFFFD", "\uD83D\uDE9A"); // UTF-8's order, not Java's.

    @AutoClose
    private final Context z3 = new Context();

    private final Map<List<Object>, List<Long>> merges = new HashMap<>();

    @Test
    void distinctIsASet() {
        List<List<Object>> domain = List.of(row(0L, ""), row(0L, null), row(null, ""), row(1L, "a"));
        Plan.Grouped plan = new Plan.Aggregate(input(Type.BIGINT, Type.TEXT), List.of(0, 1), List.of());
        Subject<IntExpr> model = Models.AtMost.distinctSet(z3);
        forEveryInput(domain, (rows, cut) -> {
            List<List<Object>> result = grouped(plan, rows, cut);
            for (List<Object> key : domain) {
                assertThat(List.of((long) Collections.frequency(result, key)))
                        .isEqualTo(evaluate(model, rows, row -> List.of(row.equals(key) ? 1L : 0L)));
            }
        });
    }

    @Test
    void stringAggregateIsABag() {
        List<List<Object>> domain = List.of(row("b", "", "1"), row("1:", "", "2"), row("a", "", "3"));
        Plan.Grouped plan = aggregate(BuiltIn.STRING_AGG, List.of(), Type.TEXT, Type.TEXT, Type.TEXT);
        Subject<IntExpr> model = new Models.Bag(z3);
        forEveryInput(domain, (rows, cut) -> {
            StringBuilder expected = new StringBuilder();
            for (List<Object> key : domain) {
                long copies = evaluate(model, rows, row -> List.of(row.equals(key) ? 1L : 0L))
                        .getFirst();
                expected.repeat((String) key.getFirst(), (int) copies);
            }
            assertThat(grouped(plan, rows, cut)).containsExactly(row(rows.isEmpty() ? null : expected.toString()));
        });
    }

    @Test
    void groupByIsAMapOfSums() {
        List<List<Object>> domain = List.of(row(0L, 1L), row(0L, -1L), row(1L, 5L), row(null, 2L), row(null, 0L));
        Plan.Grouped plan = aggregate(BuiltIn.SUM, List.of(0), Type.BIGINT, Type.BIGINT);
        Subject<IntExpr> model = new Models.MapOfSums(z3);
        forEveryInput(domain, (rows, cut) -> {
            List<List<Object>> expected = new ArrayList<>();
            for (Object key : row(0L, 1L, null)) {
                List<Long> entry = evaluate(
                        model,
                        rows,
                        row -> row(key).contains(row.getFirst()) ? List.of(1L, (Long) row.getLast()) : List.of(0L, 0L));
                if (entry.getFirst() == 1) {
                    expected.add(row(key, entry.getLast()));
                }
            }
            assertThat(grouped(plan, rows, cut)).containsExactlyInAnyOrderElementsOf(expected);
        });
    }

    @Test
    void theBandsOfADoubleSumAreAMapOfSums() {
        // The sum is its highest band that has not cancelled, since the rest is lost in rounding.
        List<Double> bands = List.of(0x1p900, 0x1p300, 0x1p-1074);
        List<List<Object>> domain =
                bands.stream().flatMap(unit -> Stream.of(row(unit), row(-unit))).toList();
        Plan.Grouped plan = aggregate(BuiltIn.SUM, List.of(), Type.DOUBLE);
        Subject<IntExpr> model = new Models.MapOfSums(z3);
        forEveryInput(domain, (rows, cut) -> {
            Double expected = rows.isEmpty() ? null : 0.0;
            for (double unit : bands) {
                List<Long> entry = evaluate(model, rows, row -> {
                    double units = (Double) row.getFirst() / unit;
                    return Math.abs(units) == 1 ? List.of(1L, (long) units) : List.of(0L, 0L);
                });
                if (entry.getLast() != 0 && expected == 0) {
                    expected = entry.getLast() * unit;
                }
            }
            assertThat(grouped(plan, rows, cut)).containsExactly(row(expected));
        });
    }

    @Test
    void extremesOfTextAreTheBestRow() {
        List<List<Object>> texts = List.of(row(TEXTS.get(0)), row(TEXTS.get(1)), row(TEXTS.get(2)), row((Object) null));
        List<List<Object>> pairs = new ArrayList<>(List.of(row(null, TEXTS.get(2)), row(TEXTS.get(0), null)));
        TEXTS.subList(0, 2).forEach(value -> TEXTS.subList(1, 3).forEach(by -> pairs.add(row(value, by))));
        assertBestRow(aggregate(BuiltIn.MAX, List.of(), Type.TEXT), new Models.BestRow(z3, true, 1), texts);
        assertBestRow(aggregate(BuiltIn.MIN, List.of(), Type.TEXT), new Models.BestRow(z3, false, 1), texts);
        assertBestRow(
                aggregate(BuiltIn.ARG_MAX, List.of(), Type.TEXT, Type.TEXT), new Models.BestRow(z3, true, 2), pairs);
        assertBestRow(
                aggregate(BuiltIn.ARG_MIN, List.of(), Type.TEXT, Type.TEXT), new Models.BestRow(z3, false, 2), pairs);
    }

    private void assertBestRow(Plan.Grouped plan, Subject<IntExpr> model, List<List<Object>> domain) {
        forEveryInput(domain, (rows, cut) -> {
            List<Long> best = evaluate(
                    model,
                    rows,
                    row -> row.stream()
                            .map(text -> row.contains(null) ? 0L : TEXTS.indexOf(text) + 1L)
                            .toList());
            int rank = best.getFirst().intValue();
            assertThat(grouped(plan, rows, cut)).containsExactly(row(rank == 0 ? null : TEXTS.get(rank - 1)));
        });
    }

    @Test
    void aLimitedSortIsTopK() {
        List<List<Object>> order = List.of(row((Object) null), row(7L), row(0L), row(-7L));
        for (int k = 1; k <= MOST_ROWS; k++) {
            Plan.Sort plan = new Plan.Sort(input(Type.BIGINT), List.of(new SortKey(0, true, true)), k);
            Subject<IntExpr> model = Models.AtMost.topK(z3, z3.mkInt(k));
            forEveryInput(order, (rows, cut) -> {
                List<List<Object>> expected = new ArrayList<>();
                for (List<Object> bound : order) {
                    List<Long> atOrBefore =
                            evaluate(model, rows, row -> List.of(order.indexOf(row) <= order.indexOf(bound) ? 1L : 0L));
                    expected.addAll(Collections.nCopies(atOrBefore.getFirst().intValue() - expected.size(), bound));
                }
                List<List<Object>> tops = sorted(plan, rows.subList(0, cut));
                tops.addAll(sorted(plan, rows.subList(cut, rows.size())));
                assertThat(sorted(plan, tops)).isEqualTo(expected);
            });
        }
    }

    private List<Long> evaluate(
            Subject<IntExpr> model, List<List<Object>> rows, Function<List<Object>, List<Long>> lift) {
        List<Long> state = numbers(model.identity());
        for (List<Object> row : rows) {
            List<Long> left = state;
            List<Long> right = lift.apply(row);
            state = merges.computeIfAbsent(
                    List.of(model, left, right), _ -> numbers(model.merge(constants(left), constants(right))));
        }
        return state;
    }

    private List<IntExpr> constants(List<Long> numbers) {
        return numbers.stream().<IntExpr>map(z3::mkInt).toList();
    }

    private static List<Long> numbers(List<IntExpr> state) {
        return state.stream().map(part -> ((IntNum) part.simplify()).getInt64()).toList();
    }

    private static void forEveryInput(List<List<Object>> domain, BiConsumer<List<List<Object>>, Integer> check) {
        extend(new ArrayList<>(), domain, check);
    }

    private static void extend(
            List<List<Object>> rows, List<List<Object>> domain, BiConsumer<List<List<Object>>, Integer> check) {
        IntStream.rangeClosed(0, rows.size()).forEach(cut -> check.accept(rows, cut));
        for (int next = 0; rows.size() < MOST_ROWS && next < domain.size(); next++) {
            rows.add(domain.get(next));
            extend(rows, domain, check);
            rows.removeLast();
        }
    }

    /** Groups the first part directly, and merges in the partial states of the second. */
    private static List<List<Object>> grouped(Plan.Grouped plan, List<List<Object>> rows, int cut) {
        PartialGrouping partial = new PartialGrouping(plan, new MemoryBudget(Long.MAX_VALUE));
        partial.addRows(Batch.ofRows(plan.input().types(), rows.subList(cut, rows.size())));
        Collector out = new Collector(new ArrayList<>());
        Grouping grouping = new Grouping(plan, false, new MemoryBudget(Long.MAX_VALUE), out);
        grouping.addRows(Batch.ofRows(plan.input().types(), rows.subList(0, cut)));
        partial.drain().forEach(grouping::addPartials);
        grouping.finish();
        return out.rows();
    }

    private static List<List<Object>> sorted(Plan.Sort plan, List<List<Object>> rows) {
        Collector out = new Collector(new ArrayList<>());
        Sorter sorter = new Sorter(plan, new MemoryBudget(Long.MAX_VALUE), out);
        rows.forEach(row -> sorter.accept(Batch.ofRows(plan.types(), List.of(row))));
        sorter.finish();
        return out.rows();
    }

    /** Calls the function on every column that is not a key. */
    private static Plan.Grouped aggregate(BuiltIn function, List<Integer> keys, Type... types) {
        Type result = function == BuiltIn.SUM
                ? types[keys.size()]
                : Aggregates.resultType(function, List.of(types).subList(keys.size(), types.length));
        List<Integer> arguments =
                IntStream.range(keys.size(), types.length).boxed().toList();
        return new Plan.Aggregate(
                input(types),
                keys,
                List.of(new AggregateCall(function, arguments, new Column("result", result, true))));
    }

    private static Plan input(Type... types) {
        return new Plan.RemoteSource(
                0, Stream.of(types).map(type -> new Column("value", type, true)).toList());
    }

    private static List<Object> row(Object... values) {
        return Arrays.asList(values);
    }

    private record Collector(List<List<Object>> rows) implements Sink {
        @Override
        public void accept(Batch batch) {
            IntStream.range(0, batch.size()).mapToObj(batch::row).forEach(rows::add);
        }

        @Override
        public void finish() {}
    }
}
