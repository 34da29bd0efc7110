package dev.tideline.operators.scan;

import static dev.tideline.plan.Expressions.test;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Table;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.sort.RowOrder;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class ScannerTest {
    private static final List<Integer> ALL =
            IntStream.range(0, RandomTable.TYPES.size()).boxed().toList();
    private static final Plan.Scan SCAN = RandomTable.scan(RandomTable.TYPES, ALL);
    private static final List<Function> COMPARISONS = List.of(
            Function.EQUAL,
            Function.NOT_EQUAL,
            Function.LESS,
            Function.LESS_OR_EQUAL,
            Function.GREATER,
            Function.GREATER_OR_EQUAL,
            Function.NOT_DISTINCT);
    private static final Plan.Scan ONE_COLUMN = RandomTable.scan(List.of(Type.BIGINT), List.of(0));
    private static final Reference X = new Reference(0, Type.BIGINT);

    @Property(tries = 250, shrinking = ShrinkingMode.OFF)
    void agreesWithTestingEveryRow(@ForAll Random random) {
        int size = 1 + random.nextInt(random.nextInt(40) == 0 ? 140_000 : random.nextBoolean() ? 6000 : 200);
        RandomTable table = new RandomTable(random, size);
        List<List<Object>> rows =
                IntStream.range(0, size).mapToObj(table.rows::row).toList();
        for (int round = 0; round < 12; round++) {
            List<Expression> conjuncts = Stream.generate(() -> condition(table, random, random.nextInt(ALL.size()), 2))
                    .limit(1 + random.nextInt(3))
                    .toList();
            Expression condition = new Call(Function.AND, conjuncts, Type.BOOLEAN);
            int from = size > 65536 && random.nextBoolean() ? 65536 : 0;
            int to = random.nextInt(4) == 0 ? random.nextInt(from, size) : size;
            List<List<Object>> expected = rows.subList(from, to).stream()
                    .filter(row -> Objects.equals(1L, evaluate(condition, row)))
                    .toList();
            List<Batch> found = scan(new Scanner(SCAN, condition, ALL, List.of()), table.segment, from, to);
            assertThat(rows(found).equals(expected)).as("%s", condition).isTrue();
        }
    }

    @Property(tries = 150, shrinking = ShrinkingMode.OFF)
    void keyFiltersPassEveryKeyAndFewOthers(@ForAll Random random) {
        RandomTable table = new RandomTable(random, 1 + random.nextInt(6000));
        long[] keys = Stream.generate(() -> (Long) table.constant(1))
                .limit(random.nextInt(300))
                .filter(Objects::nonNull)
                .mapToLong(key -> key)
                .toArray();
        Set<Object> wanted = new HashSet<>(LongStream.of(keys).boxed().toList());
        Scanner scanner =
                new Scanner(SCAN, Expression.TRUE, List.of(1), List.of(RuntimeFilter.of(1, keys, keys.length)));
        List<Object> found = rows(scan(scanner, table.segment, 0, table.rows.size())).stream()
                .map(List::getFirst)
                .toList();
        List<Object> expected = IntStream.range(0, table.rows.size())
                .mapToObj(table.rows.column(1)::get)
                .filter(wanted::contains)
                .toList();

        assertThat(found.stream().filter(wanted::contains).toList()).isEqualTo(expected);
        assertThat(found).doesNotContainNull();
        assertThat(found.stream()
                        .filter(value -> !wanted.contains(value))
                        .distinct()
                        .count())
                .isLessThan(10 + table.rows.size() / 30);
    }

    @Property(tries = 60, shrinking = ShrinkingMode.OFF)
    void keepingOnlyTheBestChangesNoTopRows(@ForAll Random random) {
        RandomTable table = new RandomTable(random, 100 + random.nextInt(9000));
        int kept = 0;
        for (int column : ALL) {
            SortKey key = new SortKey(column, random.nextBoolean(), random.nextBoolean());
            int limit = 1 + random.nextInt(20);
            Scanner scanner = new Scanner(SCAN, Expression.TRUE, ALL, List.of());
            scanner.keepOnlyBest(key, RandomTable.TYPES.get(column), limit);
            Batch found = Batches.concatenate(scan(scanner, table.segment, 0, table.rows.size()));
            assertThat(top(found, key, limit)).isEqualTo(top(table.rows, key, limit));
            kept += found.size();
        }
        assertThat(kept).isLessThan(ALL.size() * table.rows.size());
    }

    private static List<List<Object>> top(Batch rows, SortKey key, int limit) {
        return rows(List.of(rows.gather(RowOrder.of(rows, List.of(key), rows.size()), limit)));
    }

    @Property(tries = 30, shrinking = ShrinkingMode.OFF)
    void groupingsKeepNothingThatIsRecycled(@ForAll Random random) {
        List<AggregateCall> calls = ALL.stream()
                .skip(4)
                .map(column -> new AggregateCall(
                        AggregateFunction.BuiltIn.MAX,
                        List.of(column),
                        SCAN.columns().get(column)))
                .toList();
        Plan.Aggregate plan = new Plan.Aggregate(SCAN, List.of(3, random.nextInt(4, ALL.size())), calls);
        List<Batch> expected = new ArrayList<>();
        List<Batch> found = new ArrayList<>();
        Grouping direct = new Grouping(plan, false, new MemoryBudget(1 << 30), Sink.of(expected::add, () -> {}));
        Grouping scanned = new Grouping(plan, false, new MemoryBudget(1 << 30), Sink.of(found::add, () -> {}));
        Scanner scanner = new Scanner(SCAN, Expression.TRUE, ALL, List.of());
        for (int segment = 0; segment < 3; segment++) {
            RandomTable table = new RandomTable(random, 300 + random.nextInt(9000));
            direct.addRows(table.rows);
            scanner.recycle();
            scan(scanner, table.segment, 0, table.rows.size()).forEach(scanned::addRows);
        }
        direct.finish();
        scanned.finish();
        assertThat(Set.copyOf(rows(found)).equals(Set.copyOf(rows(expected)))).isTrue();
    }

    @Test
    void remembersWhichColumnsAScanFetched() {
        RandomTable table = new RandomTable(new Random(1), 100);
        Scanner scanner = new Scanner(SCAN, Expression.TRUE, List.of(3, 1), List.of());
        scan(scanner, table.segment, 0, 100);
        assertThat(scanner.forecast().ordinals(table.segment, 0)).containsExactly(1, 3);
    }

    @Test
    void comparesPackedNumbersOfEveryWidth() {
        Random random = new Random(1);
        for (int width = 1; width <= Long.SIZE; width++) {
            int shift = Long.SIZE - width;
            long[] values = random.longs(1500).map(value -> value >> shift).toArray();
            long low = Math.min(values[0], values[1]);
            long high = Math.max(values[0], values[1]);
            Expression between = test(
                    Function.AND,
                    test(Function.GREATER_OR_EQUAL, X, literal(low)),
                    test(Function.LESS_OR_EQUAL, X, literal(high)));
            assertThat(rows(scan(between, values)))
                    .as("width %d", width)
                    .isEqualTo(LongStream.of(values)
                            .filter(value -> low <= value && value <= high)
                            .mapToObj(List::of)
                            .toList());
        }
    }

    @Test
    void aGuardProtectsTheConjunctsAfterIt() {
        long[] values = LongStream.range(0, 200_000).map(row -> row % 1000).toArray();
        Expression guard = test(Function.NOT_EQUAL, new Call(Function.NEGATE, List.of(X), Type.BIGINT), literal(0));
        Expression risky =
                test(Function.EQUAL, new Call(Function.DIVIDE, List.of(literal(1000), X), Type.BIGINT), literal(1000));

        assertThat(rows(scan(test(Function.AND, guard, risky), values))).hasSize(200);
        assertThatThrownBy(() -> scan(test(Function.AND, risky, guard), values))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.DIVISION_BY_ZERO));
    }

    @Test
    void aNarrowingCastStillFails() {
        Expression narrowed = new Call(Function.CAST, List.of(X), Type.INTEGER);
        Expression condition = test(Function.EQUAL, narrowed, new Literal(1L, Type.INTEGER));
        assertThatThrownBy(() -> scan(condition, new long[] {1, 1L << 40}))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.OVERFLOW));
    }

    @Test
    void sparseRowsLeaveTogether() {
        long[] values = LongStream.range(0, 65536).map(row -> row % 1000).toArray();
        assertThat(scan(test(Function.EQUAL, X, literal(7)), values))
                .extracting(Batch::size)
                .containsExactly(66);
    }

    @Test
    void columnsAreNumberedByTheScan() {
        RandomTable table = new RandomTable(new Random(2), 100);
        Expression condition = test(Function.EQUAL, new Reference(1, Type.BIGINT), literal(42));
        Scanner scanner =
                new Scanner(RandomTable.scan(RandomTable.TYPES, List.of(5, 0)), condition, List.of(1, 0), List.of());
        assertThat(rows(scan(scanner, table.segment, 0, 100)).getFirst())
                .containsExactly(42L, table.rows.column(5).get(42));
    }

    private static Expression condition(RandomTable table, Random random, int column, int depth) {
        Type type = RandomTable.TYPES.get(column);
        Expression reference = new Reference(column, type);
        Expression constant = new Literal(table.constant(column), type);
        if (type.equals(Type.INTEGER) && random.nextBoolean()) {
            reference = new Call(Function.CAST, List.of(reference), Type.BIGINT);
            constant = new Literal(table.constant(1), Type.BIGINT);
        }
        Function comparison = COMPARISONS.get(random.nextInt(COMPARISONS.size()));
        return switch (random.nextInt(depth == 0 ? 6 : 10)) {
            case 0 -> test(random.nextBoolean() ? Function.IS_NULL : Function.IS_NOT_NULL, reference);
            case 1 -> {
                List<Expression> arguments = new ArrayList<>(List.of(new Reference(column, type)));
                for (int left = random.nextInt(random.nextBoolean() ? 3 : 30); left >= 0; left--) {
                    arguments.add(new Literal(table.constant(column), type));
                }
                yield new Call(Function.IN, arguments, Type.BOOLEAN);
            }
            case 2 -> type.equals(Type.BOOLEAN) ? reference : test(comparison, constant, reference);
            case 3, 4, 5 -> test(comparison, reference, constant);
            case 6, 7 ->
                test(
                        random.nextBoolean() ? Function.NOT : Function.IS_TRUE,
                        condition(table, random, column, depth - 1));
            default ->
                test(
                        random.nextBoolean() ? Function.AND : Function.OR,
                        condition(table, random, column, depth - 1),
                        condition(
                                table,
                                random,
                                random.nextInt(4) == 0 ? random.nextInt(ALL.size()) : column,
                                depth - 1));
        };
    }

    /** The meaning of a condition, one boxed row at a time. */
    private static Object evaluate(Expression expression, List<Object> row) {
        if (!(expression instanceof Call call)) {
            return expression instanceof Literal literal ? literal.value() : row.get(((Reference) expression).column());
        }
        List<Object> values = new ArrayList<>();
        call.arguments().forEach(argument -> values.add(evaluate(argument, row)));
        Object first = values.getFirst();
        Object last = values.getLast();
        boolean anyNull = values.contains(null);
        Integer order = anyNull ? null : Values.compare(first, last);
        return switch (call.function()) {
            case CAST -> first;
            case AND -> truth(values.contains(0L) || !anyNull, !values.contains(0L));
            case OR -> truth(values.contains(1L) || !anyNull, values.contains(1L));
            case NOT -> truth(!anyNull, values.contains(0L));
            case IS_TRUE -> truth(true, values.contains(1L));
            case IS_NULL -> truth(true, anyNull);
            case IS_NOT_NULL -> truth(true, !anyNull);
            case NOT_DISTINCT -> truth(true, anyNull ? first == last : order == 0);
            case IN -> {
                boolean found = first != null
                        && values.stream()
                                .skip(1)
                                .anyMatch(value -> value != null && Values.compare(first, value) == 0);
                yield truth(found || !anyNull, found);
            }
            case EQUAL -> truth(!anyNull, !anyNull && order == 0);
            case NOT_EQUAL -> truth(!anyNull, !anyNull && order != 0);
            case LESS -> truth(!anyNull, !anyNull && order < 0);
            case LESS_OR_EQUAL -> truth(!anyNull, !anyNull && order <= 0);
            case GREATER -> truth(!anyNull, !anyNull && order > 0);
            case GREATER_OR_EQUAL -> truth(!anyNull, !anyNull && order >= 0);
            default -> throw new AssertionError(call);
        };
    }

    @Test
    void columnsAddedSinceASegmentWasWrittenAreNull() {
        long[] values = new long[Chunk.MAX_ROWS + 5];
        Batch written = new Batch(values.length, List.of(new LongVector(values, null, values.length)));
        EncodedSegment encoded = SegmentWriter.encode(List.of(Type.BIGINT), List.of(written));
        SegmentReader segment = SegmentReader.of(encoded.bytes(), encoded.checksum());
        for (Type type : List.of(Type.BIGINT, Type.DOUBLE, Type.TEXT, Type.decimal(30, 0))) {
            List<Column> columns = List.of(new Column("old", Type.BIGINT, true), new Column("added", type, true));
            var wider = new Plan.Scan(new Table(1, "t", columns, List.of(), 1), List.of(0, 1));
            var isNull =
                    new Expression.Call(Function.IS_NULL, List.of(new Expression.Reference(1, type)), Type.BOOLEAN);
            List<Batch> read = scan(new Scanner(wider, isNull, List.of(1), List.of()), segment, 0, values.length);
            assertThat(read.stream().mapToInt(Batch::size).sum()).isEqualTo(values.length);
            assertThat(read).allMatch(batch -> batch.column(0).layout() == type.layout());
        }
    }

    private static Long truth(boolean known, boolean value) {
        return known ? Long.valueOf(value ? 1 : 0) : null;
    }

    private static Literal literal(long value) {
        return new Literal(value, Type.BIGINT);
    }

    private static List<Batch> scan(Expression condition, long[] values) {
        Batch batch = new Batch(values.length, List.of(new LongVector(values, null, values.length)));
        EncodedSegment encoded = SegmentWriter.encode(List.of(Type.BIGINT), List.of(batch));
        return scan(
                new Scanner(ONE_COLUMN, condition, List.of(0), List.of()),
                SegmentReader.of(encoded.bytes(), encoded.checksum()),
                0,
                values.length);
    }

    private static List<Batch> scan(Scanner scanner, SegmentReader segment, int from, int to) {
        List<Batch> batches = new ArrayList<>();
        scanner.scan(1, segment, from, to, new Sink() {
            @Override
            public void accept(Batch batch) {
                assertThat(batch.size()).isPositive();
                batches.add(batch);
            }

            @Override
            public void finish() {
                throw new AssertionError("A scanner does not finish its sink");
            }
        });
        return batches;
    }

    private static List<List<Object>> rows(List<Batch> batches) {
        return batches.stream()
                .flatMap(batch -> IntStream.range(0, batch.size()).mapToObj(batch::row))
                .toList();
    }
}
