package dev.tideline.operators.samples;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.Projection;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.group.PartialGrouping;
import dev.tideline.operators.join.JoinTable;
import dev.tideline.operators.join.StreamingJoin;
import dev.tideline.operators.recursion.Fixpoint;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times the stateful operators on one thread. Not a test: run it with {@code java -XX:+UseSerialGC},
 * and optionally a pattern that chooses cases. Each input batch is copied just before it is timed, so
 * it is in cache as it would be after a scan.
 */
public final class OperatorBenchmark {
    private static final int NODE_ROWS = 6_000_000;
    private static final int MIN_RUNS = 5;
    private static final long MIN_NANOS = 1_500_000_000;
    private static final Column NUMBER = new Column("n", Type.BIGINT, true);
    private static final MemoryBudget BUDGET = new MemoryBudget(Long.MAX_VALUE);
    private static final SplittableRandom RANDOM = new SplittableRandom(1);

    private static long elapsedNanos;
    private static long emittedRows;

    private OperatorBenchmark() {}

    public static void main(String[] arguments) {
        Map<String, Supplier<Runnable>> cases = new LinkedHashMap<>();
        cases.put("group: 40 texts", () -> count(texts(NODE_ROWS, 40, "carrier-", true)));
        cases.put("group: 90 days in order", () -> count(longs(NODE_ROWS, row -> 20_000 + row * 90L / NODE_ROWS)));
        cases.put("group: 50k skewed", () -> count(longs(NODE_ROWS, _ -> skewed(50_000))));
        cases.put("group: 200k skewed", () -> count(longs(NODE_ROWS, _ -> skewed(200_000))));
        cases.put("group: 625 sparse", () -> count(longs(NODE_ROWS, _ -> RowHash.mix(RANDOM.nextInt(625)) >>> 45)));
        cases.put(
                "group: 750k drifting",
                () -> count(longs(NODE_ROWS, row -> 2L * (row + RANDOM.nextInt(200_000)) & -16)));
        cases.put(
                "group: text and integer",
                () -> count(texts(750_000, 40, "carrier-", true), longs(750_000, _ -> skewed(200_000))));
        cases.put("group: 3M 64-bit", () -> count(longs(NODE_ROWS, _ -> RowHash.mix(RANDOM.nextInt(4_000_000)))));
        cases.put(
                "group: 1M long texts",
                () -> count(texts(3_000_000, 1_000_000, "https://example.org/shipments/track?id=", false)));
        cases.put("group: 10,000 tiny ones", OperatorBenchmark::tinyGroupings);
        cases.put("join: 50k, grouped by text", OperatorBenchmark::joinThenGroup);
        cases.put(
                "join: 4k of 200k keys",
                () -> join(longs(NODE_ROWS, _ -> skewed(200_000)), longs(4000, row -> 50L * row + RANDOM.nextInt(50))));
        cases.put(
                "join: 2M 64-bit",
                () -> join(
                        longs(NODE_ROWS, _ -> RowHash.mix(RANDOM.nextInt(2_000_000))), longs(2_000_000, RowHash::mix)));
        cases.put("sort: top 20 of 200k", () -> sort(20, longs(200_000, _ -> RANDOM.nextLong(1L << 40))));
        cases.put("sort: 2M longs", () -> sort(Plan.Sort.ALL, longs(2_000_000, _ -> RANDOM.nextLong())));
        cases.put("sort: 1M texts", () -> sort(Plan.Sort.ALL, texts(1_000_000, 1_000_000, "customer-", false)));
        cases.put("reach: 130k edges", () -> reach(130_000));
        cases.put("reach: 340k edges", () -> reach(340_000));
        cases.forEach((name, prepare) -> {
            if (arguments.length == 0 || name.matches(".*(" + arguments[0] + ").*")) {
                report(name, prepare.get());
            }
        });
    }

    private static void report(String name, Runnable run) {
        List<Double> millis = new ArrayList<>();
        for (long start = System.nanoTime(); millis.size() < MIN_RUNS || System.nanoTime() - start < MIN_NANOS; ) {
            elapsedNanos = 0;
            emittedRows = 0;
            run.run();
            millis.add(elapsedNanos / 1e6);
        }
        List<Double> sorted = millis.stream().sorted().toList();
        System.out.printf(
                "%-28s first %7.1f  median %7.2f  best %7.2f ms  %,d rows out%n",
                name, millis.getFirst(), sorted.get(sorted.size() / 2), sorted.getFirst(), emittedRows);
    }

    @SafeVarargs
    private static Runnable count(List<Vector>... keys) {
        List<Batch> input = batches(keys);
        Plan.Aggregate plan =
                counting(input(input), IntStream.range(0, keys.length).boxed().toList());
        return () -> {
            PartialGrouping grouping = new PartialGrouping(plan, BUDGET);
            push(input, grouping::addRows);
            timed(() -> grouping.drain().forEach(batch -> emittedRows += batch.size()));
        };
    }

    private static Runnable tinyGroupings() {
        List<Batch> input = batches(longs(100, _ -> RANDOM.nextInt(500_000)));
        Plan.Aggregate plan = counting(input(input), List.of(0));
        return () -> timed(() -> {
            for (int i = 0; i < 10_000; i++) {
                Grouping grouping = new Grouping(plan, false, BUDGET, to(batch -> emittedRows += batch.size()));
                grouping.addRows(input.getFirst());
                grouping.finish();
            }
        });
    }

    private static Runnable joinThenGroup() {
        List<Batch> events = batches(longs(750_000, _ -> skewed(50_000)));
        List<Batch> depots = batches(longs(50_000, row -> row), texts(50_000, 24, "region-", true));
        Plan.Join join = onFirstColumns(input(events), input(depots));
        return () -> {
            PartialGrouping grouping = new PartialGrouping(counting(join, List.of(2)), BUDGET);
            probe(join, events, depots, grouping::addRows);
            emittedRows = grouping.size();
        };
    }

    private static Runnable join(List<Vector> leftKeys, List<Vector> rightKeys) {
        List<Batch> left = batches(leftKeys);
        List<Batch> right = batches(rightKeys, rightKeys);
        return () ->
                probe(onFirstColumns(input(left), input(right)), left, right, batch -> emittedRows += batch.size());
    }

    private static void probe(Plan.Join join, List<Batch> left, List<Batch> right, Consumer<Batch> out) {
        long start = System.nanoTime();
        Sink probe = new JoinTable(join, right, BUDGET).probe(to(out));
        elapsedNanos += System.nanoTime() - start;
        push(left, probe::accept);
    }

    private static Runnable sort(long limit, List<Vector> key) {
        List<Batch> input = batches(key);
        Plan.Sort sort = new Plan.Sort(input(input), List.of(new SortKey(0, true, false)), limit);
        return () -> {
            Sorter sorter = new Sorter(sort, BUDGET, to(batch -> emittedRows += batch.size()));
            push(input, sorter::accept);
            timed(sorter::finish);
        };
    }

    /** Edges lead mostly to neighbours, and arrive as 800 partitions would send them. */
    private static Runnable reach(int edgeCount) {
        List<Batch> edges = new ArrayList<>();
        for (int partition = 0; partition < 800; partition++) {
            long[] sources = new long[edgeCount / 800];
            long[] targets = new long[sources.length];
            for (int i = 0; i < sources.length; i++) {
                sources[i] = (RANDOM.nextInt(63) * 800L + partition) * 7919 % 50_400;
                targets[i] = RANDOM.nextInt(100) == 0
                        ? skewed(50_400)
                        : (sources[i] + 50_100 + RANDOM.nextInt(601)) % 50_400;
            }
            edges.add(new Batch(
                    sources.length,
                    List.of(
                            new LongVector(sources, null, sources.length),
                            new LongVector(targets, null, sources.length))));
        }
        Plan nodes = RandomRows.input(List.of(Type.BIGINT));
        return () -> {
            Fixpoint fixpoint = new Fixpoint(
                    new Plan.Recursion(0, nodes, nodes, true, nodes.columns()),
                    BUDGET,
                    to(batch -> emittedRows += batch.size()));
            Sink targets = new Projection(List.of(new Expression.Reference(2, Type.BIGINT)), fixpoint.derived());
            StreamingJoin join = new StreamingJoin(onFirstColumns(nodes, input(edges)), BUDGET, targets);
            fixpoint.feed(join.left());
            fixpoint.seed()
                    .accept(new Batch(1, List.of(edges.getFirst().column(0).gather(new int[1], 1))));
            push(edges, batch -> {
                join.right().accept(batch);
                while (fixpoint.advance()) {
                    // Rows leave as early as they can.
                }
            });
            timed(join.right()::finish);
            timed(fixpoint::finish);
        };
    }

    private static void push(List<Batch> input, Consumer<Batch> operator) {
        for (Batch batch : input) {
            Batch fresh = new Batch(
                    batch.size(),
                    batch.columns().stream()
                            .map(column -> Batches.slice(column, 0, batch.size()))
                            .toList());
            timed(() -> operator.accept(fresh));
        }
    }

    private static void timed(Runnable work) {
        long start = System.nanoTime();
        work.run();
        elapsedNanos += System.nanoTime() - start;
    }

    private static long skewed(int values) {
        return (long) Math.pow(values + 1.0, RANDOM.nextDouble()) - 1;
    }

    private static List<Vector> longs(int rows, IntToLongFunction value) {
        List<Vector> vectors = new ArrayList<>();
        for (int from = 0; from < rows; from += Batch.USUAL_ROWS) {
            long[] values = IntStream.range(from, Math.min(rows, from + Batch.USUAL_ROWS))
                    .mapToLong(value)
                    .toArray();
            vectors.add(new LongVector(values, null, values.length));
        }
        return vectors;
    }

    /** Either skewed, with a small dictionary for every 32 batches, or uniform, with an entry for every row. */
    private static List<Vector> texts(int rows, int distinct, String prefix, boolean skewed) {
        List<Vector> vectors = new ArrayList<>();
        Vector dictionary = null;
        for (Vector numbers : longs(rows, _ -> skewed ? skewed(distinct) : RANDOM.nextInt(distinct))) {
            int[] codes = LongStream.of(((LongVector) numbers).values())
                    .mapToInt(number -> (int) number)
                    .toArray();
            if (!skewed || vectors.size() % 32 == 0) {
                IntStream entries = skewed ? IntStream.range(0, distinct) : IntStream.of(codes);
                dictionary = Vector.of(
                        Type.TEXT, entries.mapToObj(number -> prefix + number).toList());
            }
            vectors.add(skewed ? dictionary.gather(codes, codes.length) : dictionary);
        }
        return vectors;
    }

    @SafeVarargs
    private static List<Batch> batches(List<Vector>... columns) {
        return IntStream.range(0, columns[0].size())
                .mapToObj(i -> new Batch(
                        columns[0].get(i).size(),
                        Stream.of(columns).map(column -> column.get(i)).toList()))
                .toList();
    }

    private static Plan input(List<Batch> batches) {
        return RandomRows.input(batches.getFirst().columns().stream()
                .map(column -> column instanceof TextVector ? Type.TEXT : Type.BIGINT)
                .toList());
    }

    private static Plan.Aggregate counting(Plan input, List<Integer> keys) {
        return new Plan.Aggregate(input, keys, List.of(new AggregateCall(BuiltIn.COUNT, List.of(), NUMBER)));
    }

    private static Plan.Join onFirstColumns(Plan left, Plan right) {
        return new Plan.Join(JoinKind.INNER, left, right, List.of(new Plan.Join.Key(0, 0, false)), Expression.TRUE);
    }

    private static Sink to(Consumer<Batch> consumer) {
        return Sink.of(consumer, () -> {});
    }
}
