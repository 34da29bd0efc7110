package dev.tideline.dataflow.soundness;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Unoptimized plans with every kind of step. Each has exactly one right answer, and at least one column. */
final class RandomPlans {
    private static final int DAY = 1;
    private static final int COUNT = 2;
    private static final int AMOUNT = 3;

    private final Random random;
    private final RandomExpressions expressions;
    private final List<Table> tables;
    private int names;

    RandomPlans(Random random, RandomTables tables) {
        this.random = random;
        this.expressions = new RandomExpressions(random);
        this.tables = List.copyOf(tables.rows.keySet());
    }

    Plan plan(int depth) {
        return switch (depth == 0 ? -1 : random.nextInt(16)) {
            case 0, 1 -> filter(plan(depth - 1));
            case 2, 3 -> project(plan(depth - 1), 1 + random.nextInt(3));
            case 4, 5 -> grouping(plan(depth - 1), random.nextInt(3));
            case 6, 7 -> having(plan(depth - 1));
            case 8, 9, 10 -> join(plan(depth - 1), plan(random.nextInt(depth)));
            case 11 -> setOperation(project(plan(depth - 1), 2), project(plan(depth - 1), 2));
            case 12 -> top(plan(depth - 1));
            case 13 -> recursion(project(plan(depth - 1), 1), plan(random.nextInt(depth)));
            case 14 -> grouping(grouping(plan(depth - 1), 1), 1);
            default -> scan();
        };
    }

    /** Thresholds and seals straight over a table, where they have the most rows to go wrong on. */
    Plan groupedScan() {
        Plan input = random.nextInt(3) == 0 ? project(scan(), 3) : scan();
        return random.nextInt(4) == 0 ? grouping(input, 1) : having(input);
    }

    /** Steps whose rows are settled by the partition key or by segments' bounds, alone and on top of each other. */
    Plan settledScan() {
        Plan input = random.nextInt(3) == 0 ? filter(scan()) : scan();
        return switch (random.nextInt(9)) {
            case 7 -> totalByKey(Plans.distinct(Plans.select(input, List.of(DAY, AMOUNT))));
            case 0, 1 -> keysHaving(input, BuiltIn.SUM, AMOUNT);
            case 2 -> keysHaving(input, expressions.oneOf(BuiltIn.MIN, BuiltIn.MAX), DAY);
            case 3 -> window(input);
            case 4 -> window(window(input));
            case 5 -> window(grouping(input, random.nextInt(3)));
            case 6 -> totalByKey(window(input));
            default -> having(grouping(window(input), 1));
        };
    }

    /** Groups by the day, or by a function of it, sorted first by that key. */
    Plan sortedGroups() {
        Plan input = random.nextInt(3) == 0 ? filter(scan()) : scan();
        Expression day = new Reference(DAY, Type.BIGINT);
        Expression key = random.nextBoolean()
                ? day
                : new Call(
                        expressions.oneOf(Function.DIVIDE, Function.MODULO, Function.SUBTRACT),
                        List.of(day, new Literal(expressions.oneOf(2L, 3L, -2L), Type.BIGINT)),
                        Type.BIGINT);
        Plan groups = totalByKey(new Plan.Project(input, List.of(key, new Reference(AMOUNT, Type.BIGINT)), columns(2)));
        return top(random.nextInt(3) == 0 ? filter(groups) : groups);
    }

    /** Totals by the day, or truths by any column, over unions and joins. */
    Plan groupedCombination() {
        Plan input = combination(1 + random.nextInt(2));
        int width = Plans.width(input);
        if (random.nextBoolean()) {
            return totalByKey(Plans.select(input, List.of(random.nextInt(8) == 0 ? width - 3 : DAY, width - 1)));
        }
        Column truth = new Column("truth", Type.BOOLEAN, true);
        Plan tested = new Plan.Project(
                input,
                List.of(expressions.column(width), expressions.condition(width, 1)),
                List.of(columns(1).getFirst(), truth));
        AggregateCall call = new AggregateCall(expressions.oneOf(BuiltIn.BOOL_OR, BuiltIn.BOOL_AND), List.of(1), truth);
        return new Plan.Aggregate(tested, random.nextInt(4) == 0 ? List.of() : List.of(0), List.of(call));
    }

    Plan sortedCombination() {
        Plan input = combination(1 + random.nextInt(2));
        return top(totalByKey(Plans.select(input, List.of(DAY, Plans.width(input) - 1))));
    }

    /** Steps that hold rows back, on top of each other and of anything else, so that each must trust the last one's frontier. */
    Plan holdersOnHolders() {
        Plan plan = random.nextBoolean() ? combination(random.nextInt(2)) : plan(1);
        for (int steps = 1 + random.nextInt(3); steps > 0; steps--) {
            plan = switch (random.nextInt(7)) {
                case 0, 1 -> runningWindow(plan);
                case 2 -> grouping(plan, 1);
                case 3 -> project(plan, 3);
                case 4 -> random.nextBoolean() ? join(plan, scan()) : join(scan(), plan);
                case 5 -> setOperation(project(plan, 2), project(scan(), 2));
                default -> having(plan);
            };
        }
        return random.nextBoolean() ? top(plan) : plan;
    }

    private Plan runningWindow(Plan input) {
        int width = Plans.width(input);
        List<SortKey> order = IntStream.of(Math.min(DAY, width - 1), random.nextInt(width))
                .skip(random.nextInt(4) / 3)
                .limit(1 + random.nextInt(2))
                .distinct()
                .mapToObj(column -> new SortKey(column, random.nextBoolean(), random.nextInt(4) == 0))
                .toList();
        Column result = columns(1).getFirst();
        WindowCall call = random.nextBoolean()
                ? new WindowCall.Position(WindowCall.Position.Kind.RANK, result)
                : new WindowCall.Total(
                        new AggregateCall(
                                expressions.oneOf(BuiltIn.COUNT, BuiltIn.MAX), List.of(random.nextInt(width)), result),
                        random.nextInt(5) == 0 ? Frame.WHOLE : Frame.THROUGH_PEERS);
        return new Plan.Window(
                input,
                random.nextBoolean() ? List.of() : List.of(random.nextInt(width)),
                order,
                List.of(),
                List.of(call));
    }

    private Plan combination(int depth) {
        if (depth == 0) {
            return random.nextInt(3) == 0 ? filter(scan()) : scan();
        }
        Plan left = combination(depth - 1);
        if (random.nextBoolean()) {
            return new Plan.Union(List.of(combination(0), Plans.select(left, Plans.positions(0, 4))), columns(4));
        }
        Plan.Join.Key key = new Plan.Join.Key(random.nextInt(4), random.nextInt(4), false);
        // A table is whole only once every node has woken, so many right sides are constants.
        Plan right = random.nextBoolean()
                ? combination(0)
                : new Plan.Rows(
                        columns(4),
                        Stream.generate(() -> random.longs(4, 0, 4)
                                        .<Object>mapToObj(Long::valueOf)
                                        .toList())
                                .limit(4)
                                .toList());
        return new Plan.Join(expressions.oneOf(JoinKind.values()), left, right, List.of(key), Expression.TRUE);
    }

    /** By the first column, and of the last. */
    private Plan totalByKey(Plan input) {
        return new Plan.Aggregate(
                input,
                List.of(0),
                List.of(new AggregateCall(
                        BuiltIn.SUM, List.of(Plans.width(input) - 1), columns(1).getFirst())));
    }

    /** Its key is a remainder, which has no range for a seal to use instead. */
    private Plan keysHaving(Plan input, BuiltIn function, int argument) {
        Expression two = new Literal(2L, Type.BIGINT);
        Expression key = new Call(Function.MODULO, List.of(new Reference(COUNT, Type.BIGINT), two), Type.BIGINT);
        Plan keyed = new Plan.Project(input, List.of(key, new Reference(argument, Type.BIGINT)), columns(2));
        AggregateCall call = new AggregateCall(function, List.of(1), columns(1).getFirst());
        return new Plan.Having(keyed, List.of(0), List.of(call), expressions.threshold(1));
    }

    /** Mostly partitioned by the first two columns, which in a table are the partition key and the day. */
    private Plan window(Plan input) {
        int width = Plans.width(input);
        List<Integer> partition = IntStream.of(random.nextInt(Math.min(2, width)), random.nextInt(width))
                .limit(1 + random.nextInt(2))
                .distinct()
                .boxed()
                .toList();
        AggregateCall total = new AggregateCall(
                expressions.oneOf(BuiltIn.COUNT, BuiltIn.SUM, BuiltIn.MAX),
                List.of(random.nextInt(width)),
                columns(1).getFirst());
        return new Plan.Window(
                input, partition, List.of(), List.of(), List.of(new WindowCall.Total(total, Frame.WHOLE)));
    }

    private Plan scan() {
        return new Plan.Scan(tables.get(random.nextInt(tables.size())), List.of(0, 1, 2, 3));
    }

    private Plan filter(Plan input) {
        return new Plan.Filter(input, expressions.condition(Plans.width(input), 2));
    }

    private Plan project(Plan input, int width) {
        return new Plan.Project(
                input,
                Stream.generate(() -> expressions.number(Plans.width(input), 2))
                        .limit(width)
                        .toList(),
                columns(width));
    }

    private Plan.Aggregate grouping(Plan input, int callCount) {
        int width = Plans.width(input);
        List<Integer> keys = random.ints(callCount > 0 && random.nextInt(6) == 0 ? 0 : 1 + random.nextInt(2), 0, width)
                .distinct()
                .boxed()
                .toList();
        List<AggregateCall> calls = new ArrayList<>();
        for (Column result : columns(callCount)) {
            BuiltIn function = expressions.oneOf(
                    BuiltIn.COUNT, BuiltIn.SUM, BuiltIn.SUM, BuiltIn.MIN, BuiltIn.MAX, BuiltIn.MAX, BuiltIn.BIT_OR);
            boolean countsRows = function == BuiltIn.COUNT && random.nextBoolean();
            calls.add(new AggregateCall(function, countsRows ? List.of() : List.of(random.nextInt(width)), result));
        }
        return new Plan.Aggregate(input, keys, calls);
    }

    private Plan having(Plan input) {
        Plan.Aggregate grouping = grouping(input, 1 + random.nextInt(2));
        int keys = grouping.keys().size();
        Plan filtered =
                random.nextInt(4) == 0 ? filter(grouping) : new Plan.Filter(grouping, expressions.threshold(keys));
        return keys == 0 || random.nextInt(4) == 0 ? filtered : Plans.select(filtered, Plans.positions(0, keys));
    }

    private Plan join(Plan left, Plan right) {
        JoinKind kind = random.nextBoolean() ? JoinKind.INNER : expressions.oneOf(JoinKind.values());
        int leftWidth = Plans.width(left);
        int rightWidth = Plans.width(right);
        if (kind == JoinKind.NOT_IN) {
            return new Plan.Join(
                    kind,
                    left,
                    right,
                    List.of(new Plan.Join.Key(random.nextInt(leftWidth), random.nextInt(rightWidth), false)),
                    Expression.TRUE);
        }
        List<Expression> conjuncts = new ArrayList<>();
        if (random.nextInt(8) > 0) {
            conjuncts.add(Expressions.test(
                    random.nextInt(5) == 0 ? Function.NOT_DISTINCT : Function.EQUAL,
                    expressions.number(leftWidth, random.nextInt(2)),
                    Expressions.remap(expressions.column(rightWidth), column -> leftWidth + column)));
        }
        if (!conjuncts.isEmpty() && random.nextInt(8) == 0) {
            Expression key = conjuncts.removeFirst();
            Supplier<Expression> branch =
                    () -> Expressions.test(Function.AND, expressions.condition(leftWidth + rightWidth, 1), key);
            conjuncts.add(Expressions.test(Function.OR, branch.get(), branch.get()));
        }
        if (random.nextInt(3) == 0) {
            conjuncts.add(random.nextInt(conjuncts.size() + 1), expressions.condition(leftWidth + rightWidth, 1));
        }
        Plan join = new Plan.Join(kind, left, right, List.of(), Expressions.and(conjuncts));
        // Crossing crosses would soon be too many rows for nested loops.
        return conjuncts.isEmpty() && kind.keepsRightColumns() ? top(join) : join;
    }

    private Plan setOperation(Plan left, Plan right) {
        return random.nextBoolean()
                ? new Plan.Union(List.of(left, right), columns(2))
                : new Plan.SetOperation(expressions.oneOf(Plan.SetOperation.Kind.values()), left, right);
    }

    /** Sorted on every column, so that the rows kept are not a matter of choice. */
    private Plan top(Plan input) {
        List<SortKey> keys = IntStream.range(0, Plans.width(input))
                .mapToObj(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
                .toList();
        return new Plan.Limit(new Plan.Sort(input, keys, Plan.Sort.ALL), random.nextInt(3), random.nextInt(12));
    }

    /** The step only copies values from the edges, so it must end. */
    private Plan recursion(Plan seed, Plan edges) {
        int id = names++;
        int width = Plans.width(edges);
        Plan found = new Plan.WorkTable(id, columns(1));
        Expression match =
                Expressions.test(Function.EQUAL, expressions.column(width), new Reference(width, Type.BIGINT));
        Plan joined = new Plan.Join(JoinKind.INNER, edges, found, List.of(), match);
        Plan step = Plans.select(random.nextBoolean() ? joined : filter(joined), List.of(random.nextInt(width)));
        return new Plan.Recursion(id, seed, step, true, columns(1));
    }

    private List<Column> columns(int count) {
        return Stream.generate(() -> new Column("c" + names++, Type.BIGINT, true))
                .limit(count)
                .toList();
    }
}
