package dev.tideline.operators.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.samples.FakeDisk;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.operators.sort.RowOrder;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class WindowingTest {
    private static final int PARTITION = 0;
    private static final int KEY = 1;
    private static final int ID = 2;
    private static final int BOUND = 3;
    private static final int OTHER_BOUND = 4;
    private static final List<Type> TYPES = Collections.nCopies(5, Type.BIGINT);
    private static final Column RESULT = new Column("r", Type.BIGINT, true);

    @Property(tries = 250)
    void everyCallAndFrameMeansTheSameInAnyMemory(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        SortKey key = new SortKey(KEY, random.coin(), random.coin());
        List<WindowCall> calls = List.of(
                new WindowCall.Position(random.oneOf(List.of(WindowCall.Position.Kind.values())), RESULT),
                new WindowCall.Pick(
                        ID, random.oneOf(List.of(0L, 1L, 40L, WindowCall.Pick.LAST)), anyFrame(random), RESULT),
                anyTotal(random));
        Plan.Window window = new Plan.Window(
                RandomRows.input(TYPES),
                List.of(PARTITION),
                List.of(key),
                List.of(new SortKey(ID, false, false)),
                calls);
        List<List<Object>> rows = anyRows(random);
        Map<List<Object>, Integer> expected = RandomRows.bag(byDefinition(rows, key, calls));

        FakeDisk disk = new FakeDisk();
        for (MemoryBudget budget : List.of(new MemoryBudget(1L << 30), disk.anyBudget(random))) {
            Recording out = new Recording();
            Windowing windowing = new Windowing(window, budget, out);
            random.batches(TYPES, rows).forEach(windowing::accept);
            windowing.finish();
            assertThat(out.bag()).isEqualTo(expected);
            assertThat(budget.usedBytes()).isZero();
        }
        assertThat(disk.openFiles).isZero();
    }

    @Property(tries = 50)
    void withNoOrderRowsAreNumberedAsTheyComeInAnyMemory(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        Plan.Window window = new Plan.Window(
                RandomRows.input(List.of(Type.BIGINT)),
                List.of(),
                List.of(),
                List.of(),
                List.of(new WindowCall.Position(WindowCall.Position.Kind.ROW_NUMBER, RESULT)));
        List<List<Object>> rows =
                LongStream.rangeClosed(1, 3000).mapToObj(List::<Object>of).toList();
        Recording out = new Recording();

        Windowing windowing = new Windowing(window, new FakeDisk().anyBudget(random), out);
        random.batches(List.of(Type.BIGINT), rows).forEach(windowing::accept);
        windowing.finish();

        assertThat(out.bag().keySet())
                .hasSize(3000)
                .allMatch(row -> row.getFirst().equals(row.getLast()));
    }

    @Property(tries = 600)
    void andTheSameInRanges(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        SortKey key = new SortKey(KEY, random.coin(), random.coin());
        List<WindowCall> calls = List.of(
                new WindowCall.Position(random.oneOf(List.of(WindowCall.Position.Kind.values())), RESULT),
                random.coin()
                        ? new WindowCall.Pick(
                                ID,
                                random.oneOf(List.of(0L, 1L, 9L, 40L, WindowCall.Pick.LAST)),
                                anyFrame(random),
                                RESULT)
                        : anyTotal(random));
        Plan.Window window = new Plan.Window(
                RandomRows.input(TYPES),
                List.of(PARTITION),
                List.of(key),
                List.of(new SortKey(ID, false, false)),
                calls);
        List<List<Object>> rows = anyRows(random);
        Batch all = Batch.ofRows(TYPES, rows);
        Batch sorted = all.gather(RowOrder.of(all, window.sortKeys(), all.size()), all.size());
        int[] starts = IntStream.concat(
                        IntStream.of(0, all.size()),
                        IntStream.range(0, random.below(40)).map(_ -> random.below(all.size() + 1)))
                .sorted()
                .distinct()
                .toArray();
        Outlines outlines = new Outlines(window);
        Reach reach = new Reach(window);
        List<Batch> each = IntStream.range(1, starts.length)
                .mapToObj(end -> outlines.of(Batches.slice(sorted, starts[end - 1], starts[end] - starts[end - 1])))
                .toList();
        // One at a time, as outlines of outlines.
        UnaryOperator<List<Batch>> joined =
                some -> some.stream().reduce((left, right) -> outlines.join(List.of(left, right))).stream()
                        .toList();

        MemoryBudget budget = random.coin() ? new MemoryBudget(1L << 30) : new FakeDisk().anyBudget(random);
        Recording out = new Recording();
        for (int own = 0; own < each.size(); own++) {
            int first = own;
            while (first > 0 && reach.needs(each.get(own), each.get(first - 1), -1, starts[own] - starts[first])) {
                first--;
            }
            int end = own + 1;
            while (end < each.size() && reach.needs(each.get(own), each.get(end), 1, starts[end] - starts[own + 1])) {
                end++;
            }
            int count = starts[end] - starts[first];
            Sink range = new RangeWindowing(
                    window,
                    joined.apply(each.subList(0, first)),
                    joined.apply(each.subList(end, each.size())),
                    count,
                    starts[own] - starts[first],
                    starts[own + 1] - starts[own],
                    budget,
                    Sink.of(out::accept, () -> {}));
            range.accept(Batches.slice(sorted, starts[first], count));
            range.finish();
        }
        assertThat(out.bag()).isEqualTo(RandomRows.bag(byDefinition(rows, key, calls)));
        assertThat(budget.usedBytes()).isZero();
    }

    @Property(tries = 100)
    void droppingLaterRowsEarlyChangesNoFirstRow(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        SortKey key = new SortKey(KEY, random.coin(), random.coin());
        List<WindowCall> calls =
                List.of(new WindowCall.Position(random.oneOf(List.of(WindowCall.Position.Kind.values())), RESULT));
        Plan.Window window = new Plan.Window(
                RandomRows.input(TYPES),
                List.of(PARTITION),
                List.of(key),
                List.of(new SortKey(ID, false, false)),
                calls);
        long limit = random.oneOf(List.of(1L, 2L, 20L));
        List<Batch> batches = Stream.generate(() -> anyRows(random))
                .limit(30)
                .map(rows -> Batch.ofRows(TYPES, rows))
                .toList();
        TopPerKey top = new TopPerKey(window, limit, new MemoryBudget(1L << 30));
        batches.forEach(top::add);

        // Rows that differ only in their bounds are not told apart.
        List<Map<List<Object>, Integer>> firstRows = Stream.of(batches, top.drain())
                .map(input -> {
                    Recording out = new Recording();
                    Windowing windowing = new Windowing(window, new MemoryBudget(1L << 30), out);
                    input.forEach(windowing::accept);
                    windowing.finish();
                    return RandomRows.bag(out.rows().stream()
                            .filter(row -> (long) row.getLast() <= limit)
                            .map(row -> Arrays.asList(row.get(PARTITION), row.get(KEY), row.get(ID), row.getLast()))
                            .toList());
                })
                .toList();
        assertThat(firstRows.getLast()).isEqualTo(firstRows.getFirst());
    }

    @Example
    void rowsThatAreNoLongerLookedUpAreAllKept() {
        List<WindowCall> calls = List.of(new WindowCall.Position(WindowCall.Position.Kind.ROW_NUMBER, RESULT));
        Plan.Window window =
                new Plan.Window(RandomRows.input(List.of(Type.BIGINT)), List.of(0), List.of(), List.of(), calls);
        TopPerKey top = new TopPerKey(window, 1, new MemoryBudget(1L << 30));
        for (int from = 0; from < 400_000; from += 1000) {
            top.add(new Batch(
                    1000,
                    List.of(new LongVector(LongStream.range(from, from + 1000).toArray(), null, 1000))));
        }
        assertThat(((LongVector) Batches.concatenate(top.drain()).column(0)).values())
                .hasSize(400_000)
                .satisfies(keys ->
                        assertThat(LongStream.of(keys).distinct().count()).isEqualTo(400_000));
    }

    /** Prefix sums must agree with the segment tree, and must leave to it the totals that would wrap. */
    @Property(tries = 300)
    void prefixSumsAreTheSegmentTrees(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = List.of(Type.BIGINT);
        Batch rows = Batch.ofRows(types, random.coin() ? random.awkward(types, 50) : random.varied(types, 50));
        AggregateCall call = random.coin()
                ? new AggregateCall(BuiltIn.SUM, List.of(0), new Column("r", Type.decimal(38, 0), true))
                : new AggregateCall(BuiltIn.COUNT, random.coin() ? List.of() : List.of(0), RESULT);
        long[] starts = LongStream.generate(() -> random.below(51)).limit(100).toArray();
        long[] ends = LongStream.generate(() -> random.below(51)).limit(100).toArray();

        PrefixSums.totals(call, types, rows, List.of(), starts, ends).ifPresent(totals -> {
            Vector expected = new SegmentTree(call, types, PagedRows.of(rows), List.of(), _ -> {}).totals(starts, ends);
            IntStream.range(0, 100)
                    .forEach(frame -> assertThat(totals.get(frame)).isEqualTo(expected.get(frame)));
        });
    }

    /** One partition has half the rows. Bounds waver, as they do when months are added to times. */
    private static List<List<Object>> anyRows(RandomRows random) {
        int partitions = random.oneOf(List.of(1, 3, 100));
        int keys = random.oneOf(List.of(2, 30, 1000));
        long reach = random.below(keys) - keys / 2;
        List<List<Object>> rows = new ArrayList<>();
        for (long id = random.below(900); id > 0; id--) {
            Long key = random.below(10) == 0 ? null : (long) random.below(keys);
            rows.add(Arrays.asList(
                    random.coin() ? null : (Object) (long) random.below(partitions),
                    key,
                    id,
                    key == null ? null : (Object) (key + reach + random.below(3)),
                    key == null ? null : (Object) (key - 2)));
        }
        return rows;
    }

    /** In memory, the one is found by prefix sums and the other by a segment tree. */
    private static AggregateCall anyAggregate(RandomRows random) {
        return new AggregateCall(random.coin() ? BuiltIn.SUM : BuiltIn.MAX, List.of(ID), RESULT);
    }

    private static WindowCall anyTotal(RandomRows random) {
        Frame.Exclusion exclusion =
                random.coin() ? Frame.Exclusion.NO_OTHERS : random.oneOf(List.of(Frame.Exclusion.values()));
        return new WindowCall.Total(anyAggregate(random), new Frame(anyEdge(random), anyEdge(random), exclusion));
    }

    private static Frame anyFrame(RandomRows random) {
        return new Frame(anyEdge(random), anyEdge(random));
    }

    private static Frame.Edge anyEdge(RandomRows random) {
        return switch (random.below(4)) {
            case 0 -> new Frame.Edge.Unbounded();
            case 1 -> new Frame.Edge.Peers();
            case 2 ->
                new Frame.Edge.Rows(random.oneOf(List.of(0L, -1L, 1L, -70L, 70L, Long.MIN_VALUE, Long.MAX_VALUE)));
            default -> new Frame.Edge.Value(random.coin() ? BOUND : OTHER_BOUND);
        };
    }

    private static List<List<Object>> byDefinition(List<List<Object>> rows, SortKey key, List<WindowCall> calls) {
        Comparator<Long> values = key.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
        Comparator<Long> order = key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values);
        Map<Object, List<List<Object>>> partitions = new HashMap<>();
        rows.forEach(row -> partitions
                .computeIfAbsent(row.get(PARTITION), _ -> new ArrayList<>())
                .add(row));
        List<List<Object>> results = new ArrayList<>();
        for (List<List<Object>> partition : partitions.values()) {
            partition.sort(Comparator.comparing((List<Object> row) -> (Long) row.get(KEY), order)
                    .thenComparing(row -> (Long) row.get(ID)));
            for (int row = 0; row < partition.size(); row++) {
                List<Object> result = new ArrayList<>(partition.get(row));
                for (WindowCall call : calls) {
                    result.add(new Place(partition, row, order).value(call));
                }
                results.add(result);
            }
        }
        return results;
    }

    private record Place(List<List<Object>> partition, int row, Comparator<Long> order) {
        Object value(WindowCall call) {
            return switch (call) {
                case WindowCall.Position position -> {
                    IntStream before = IntStream.range(0, row).filter(other -> side(other, new Frame.Edge.Peers()) < 0);
                    yield 1
                            + switch (position.kind()) {
                                case ROW_NUMBER -> row;
                                case RANK -> before.count();
                                case DENSE_RANK ->
                                    before.mapToObj(other -> get(other, KEY))
                                            .distinct()
                                            .count();
                            };
                }
                case WindowCall.Pick pick -> {
                    List<Long> ids = ids(pick.frame());
                    int index = pick.index() == WindowCall.Pick.LAST ? ids.size() - 1 : (int) pick.index();
                    yield index >= 0 && index < ids.size() ? ids.get(index) : null;
                }
                case WindowCall.Total total ->
                    ids(total.frame()).stream()
                            .reduce(total.call().function() == BuiltIn.SUM ? Long::sum : Long::max)
                            .orElse(null);
            };
        }

        private List<Long> ids(Frame frame) {
            return IntStream.range(0, partition.size())
                    .filter(other -> side(other, frame.start()) >= 0 && side(other, frame.end()) <= 0)
                    .filter(other -> switch (frame.exclusion()) {
                        case NO_OTHERS -> true;
                        case CURRENT_ROW -> other != row;
                        case GROUP -> side(other, new Frame.Edge.Peers()) != 0;
                        case TIES -> other == row || side(other, new Frame.Edge.Peers()) != 0;
                    })
                    .mapToObj(other -> get(other, ID))
                    .toList();
        }

        private int side(int other, Frame.Edge edge) {
            return switch (edge) {
                case Frame.Edge.Unbounded _ -> 0;
                case Frame.Edge.Peers _ -> order.compare(get(other, KEY), get(row, KEY));
                case Frame.Edge.Rows(long offset) -> Long.compare(other - row, offset);
                case Frame.Edge.Value(int column) -> order.compare(get(other, KEY), get(row, column));
            };
        }

        private Long get(int index, int column) {
            return (Long) partition.get(index).get(column);
        }
    }
}
