package dev.tideline.operators.witness;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a plan does with each stored column: the constants that it meets, and the columns that it is compared with. */
final class ColumnUses {
    /** Of a long IN list or VALUES, the first few will do. */
    private static final int MOST_CONSTANTS = 32;

    private static final long NO_TABLE = Long.MIN_VALUE;

    record Origin(long table, int ordinal) {}

    /** Shared by columns that are compared with each other. */
    private record Use(Set<Origin> columns, Set<Literal> constants) {}

    private final Map<Long, Table> tables = new LinkedHashMap<>();
    private final Map<Origin, Use> uses = new HashMap<>();
    private final Map<Integer, List<Set<Origin>>> seeds = new HashMap<>();
    private final Set<Literal> allConstants = new LinkedHashSet<>();

    ColumnUses(Plan plan) {
        trace(plan);
    }

    List<Table> tables() {
        return List.copyOf(tables.values());
    }

    /** The columns that the plan reads, and the partition key, which decides whether a row can be late. */
    List<Integer> relevant(Table table) {
        return IntStream.range(0, table.columns().size())
                .boxed()
                .filter(ordinal -> uses.containsKey(new Origin(table.id(), ordinal))
                        || table.partitionKey().contains(ordinal))
                .toList();
    }

    Set<Literal> constants(Table table, int ordinal) {
        Use use = uses.get(new Origin(table.id(), ordinal));
        return use == null ? Set.of() : use.constants();
    }

    /** The column itself is among them. */
    Set<Origin> comparedWith(Table table, int ordinal) {
        Origin origin = new Origin(table.id(), ordinal);
        return uses.containsKey(origin) ? uses.get(origin).columns() : Set.of(origin);
    }

    Set<Literal> allConstants() {
        return allConstants;
    }

    /** For each column of the step, the stored columns that it is computed from. */
    private List<Set<Origin>> trace(Plan step) {
        if (step instanceof Plan.Recursion recursion) {
            List<Set<Origin>> seed = trace(recursion.seed());
            seeds.put(recursion.id(), seed);
            return aligned(List.of(seed, trace(recursion.step())));
        }
        List<List<Set<Origin>>> inputs = step.inputs().stream().map(this::trace).toList();
        List<Set<Origin>> all = inputs.stream().flatMap(List::stream).toList();
        return switch (step) {
            case Plan.Scan scan -> {
                tables.put(scan.table().id(), scan.table());
                yield scan.ordinals().stream()
                        .map(ordinal -> ordinal >= scan.table().placeOrdinal()
                                ? Set.<Origin>of()
                                : track(new Origin(scan.table().id(), ordinal)))
                        .toList();
            }
            case Plan.Rows rows ->
                IntStream.range(0, rows.columns().size())
                        .mapToObj(column -> ofConstants(rows.rows().stream()
                                .map(row -> new Literal(
                                        row.get(column),
                                        rows.columns().get(column).type()))))
                        .toList();
            case Plan.WorkTable found -> seeds.get(found.id());
            case Plan.RemoteSource _ -> throw new IllegalArgumentException("Only fragments receive rows");
            case Plan.Filter filter -> {
                note(filter.condition(), all);
                yield all;
            }
            case Plan.Project project ->
                project.expressions().stream()
                        .map(value ->
                                value instanceof Literal constant ? ofConstants(Stream.of(constant)) : note(value, all))
                        .toList();
            case Plan.Grouped grouped -> {
                List<Set<Origin>> groups = new ArrayList<>();
                grouped.keys().forEach(key -> groups.add(all.get(key)));
                grouped.calls().forEach(call -> groups.add(arguments(call, all)));
                if (grouped instanceof Plan.Having having) {
                    note(having.condition(), groups);
                }
                yield groups.subList(0, step.columns().size());
            }
            case Plan.Window window ->
                Stream.concat(all.stream(), window.calls().stream().map(call -> arguments(call, all)))
                        .toList();
            case Plan.Join join -> {
                join.keys()
                        .forEach(key -> link(union(Stream.of(
                                inputs.get(0).get(key.left()), inputs.get(1).get(key.right())))));
                note(join.residual(), all);
                yield all.subList(0, step.columns().size());
            }
            case Plan.Unnest unnest ->
                Stream.of(all.stream(), unnest.arrays().stream().map(all::get), Stream.of(Set.<Origin>of()))
                        .flatMap(columns -> columns)
                        .toList();
            case Plan.Sort _, Plan.Limit _ -> all;
            case Plan.Union _, Plan.SetOperation _, Plan.Recursion _ -> aligned(inputs);
        };
    }

    /** A column of constants, such as a recursion's seed, lends them to the stored columns that it is compared with. */
    private Set<Origin> ofConstants(Stream<Literal> constants) {
        Origin origin = new Origin(NO_TABLE, uses.size());
        Set<Origin> column = track(origin);
        constants.limit(MOST_CONSTANTS).forEach(uses.get(origin).constants()::add);
        return column;
    }

    private Set<Origin> track(Origin origin) {
        uses.computeIfAbsent(origin, _ -> new Use(new LinkedHashSet<>(List.of(origin)), new LinkedHashSet<>()));
        return Set.of(origin);
    }

    private static Set<Origin> arguments(AggregateCall call, List<Set<Origin>> input) {
        return union(call.arguments().stream().map(input::get));
    }

    private static Set<Origin> arguments(WindowCall call, List<Set<Origin>> input) {
        return switch (call) {
            case WindowCall.Position _ -> Set.of();
            case WindowCall.Pick pick -> input.get(pick.column());
            case WindowCall.Total total -> arguments(total.call(), input);
        };
    }

    private List<Set<Origin>> aligned(List<List<Set<Origin>>> inputs) {
        List<Set<Origin>> columns = new ArrayList<>();
        while (columns.size() < inputs.getFirst().size()) {
            columns.add(union(inputs.stream().map(input -> input.get(columns.size()))));
            link(columns.getLast());
        }
        return columns;
    }

    /** Returns the stored columns that the expression reads. */
    private Set<Origin> note(Expression expression, List<Set<Origin>> input) {
        if (expression instanceof Call call && (call.function() == Function.AND || call.function() == Function.OR)) {
            return union(call.arguments().stream().map(argument -> note(argument, input)));
        }
        Set<Origin> read = union(Expressions.columnsUsed(expression).stream().mapToObj(input::get));
        if (expression instanceof Call && expression.type().equals(Type.BOOLEAN)) {
            link(read);
        }
        literals(expression).limit(MOST_CONSTANTS).forEach(constant -> {
            remember(constant, allConstants);
            read.forEach(origin -> remember(constant, uses.get(origin).constants()));
        });
        return read;
    }

    private void link(Set<Origin> columns) {
        Use shared = new Use(new LinkedHashSet<>(), new LinkedHashSet<>());
        for (Origin column : columns) {
            shared.columns().addAll(uses.get(column).columns());
            uses.get(column).constants().forEach(constant -> remember(constant, shared.constants()));
        }
        shared.columns().forEach(column -> uses.put(column, shared));
    }

    private static void remember(Literal constant, Set<Literal> constants) {
        if (constants.size() < MOST_CONSTANTS) {
            constants.add(constant);
        }
    }

    private static Stream<Literal> literals(Expression expression) {
        return switch (expression) {
            case Literal literal -> Stream.of(literal);
            case Expression.Reference _ -> Stream.empty();
            case Call call -> call.arguments().stream().flatMap(ColumnUses::literals);
        };
    }

    private static Set<Origin> union(Stream<Set<Origin>> sets) {
        Set<Origin> all = new LinkedHashSet<>();
        sets.forEachOrdered(all::addAll);
        return all;
    }
}
