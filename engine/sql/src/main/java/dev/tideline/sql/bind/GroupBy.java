package dev.tideline.sql.bind;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zeros;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.Cast;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Over;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.GroupingNode;
import dev.tideline.sql.tree.GroupingNode.Cube;
import dev.tideline.sql.tree.GroupingNode.GroupingSets;
import dev.tideline.sql.tree.GroupingNode.Keys;
import dev.tideline.sql.tree.GroupingNode.Rollup;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Binds GROUP BY and the aggregate calls of one SELECT.  */
final class GroupBy {
    private static final int MOST_SETS = 4096;

    private final Scope scope;
    private final List<SelectBinder.Item> items;
    private final List<Expression> keys = new ArrayList<>();
    /** Outputs that are keys by their position or alias. They are bound only once, as they may hold subqueries. */
    private final Map<ExpressionNode, Integer> keyOfOutput = new IdentityHashMap<>();

    private final Map<ExpressionNode, Expression> valueOfOutput = new IdentityHashMap<>();
    /** The key that an expression stands for. An output that repeats an earlier one is a key of its own, and not here. */
    private final Map<Expression, Integer> keyOfValue = new HashMap<>();

    /** The column that each key such as {@code +x} was copied from. */
    private final Map<Expression, Expression> originals = new HashMap<>();

    private boolean manySets;

    GroupBy(Scope scope, List<SelectBinder.Item> items) {
        this.scope = scope;
        this.items = items;
    }

    /** @param later the clauses that are about the groups */
    void apply(List<GroupingNode> clause, List<FunctionCall> aggregates, List<SyntaxNode> later) {
        manySets = clause.stream().anyMatch(element -> !(element instanceof Keys));
        List<Set<Integer>> sets = List.of(Set.of());
        for (GroupingNode element : clause) {
            sets = product(sets, sets(element));
        }
        Plans.positions(0, keys.size()).forEach(key -> keyOfValue.putIfAbsent(keys.get(key), key));
        Plans.positions(0, keys.size())
                .forEach(key -> keyOfValue.putIfAbsent(originals.getOrDefault(keys.get(key), keys.get(key)), key));
        List<Measure> measures = new ArrayList<>();
        List<List<Integer>> groupingCalls = new ArrayList<>();
        Map<ExpressionNode, Compound> compounds = new IdentityHashMap<>();
        // Equal calls get one column. Windows that sort by them are then equal too, and so settle their ties alike.
        Map<ExpressionNode, Integer> groupingIndexes = new IdentityHashMap<>();
        aggregates.stream()
                .filter(AggregateCalls::isGrouping)
                .forEach(call -> groupingIndexes.put(call, indexOf(groupingCalls, groupingArguments(call))));
        for (FunctionCall call : aggregates) {
            if (!AggregateCalls.isGrouping(call) && !compounds.containsKey(call)) {
                Compound compound = OuterAggregates.refusing(scope, () -> AggregateCalls.read(call, scope, List.of()));
                compound.parts().forEach(part -> indexOf(measures, part));
                compounds.put(call, compound);
            }
        }

        int written = keys.size();
        List<Expression> following =
                scope.binding().lookups().keyedColumns().following(keysOfAll(sets), scope, items, later, aggregates);
        following.forEach(column -> keys.add(asSpelled(column)));
        sets = product(sets, List.of(Set.copyOf(Plans.positions(written, keys.size()))));

        Relation rows = scope.block().relation();
        List<Measure> linedUp = measures.stream()
                .map(measure -> SharedTies.settle(measure, measures))
                .toList();
        Relation.With groups = sets.size() == 1
                ? grouping(rows, sets.getFirst(), linedUp, groupingCalls)
                : union(rows.repeatable(), sets, linedUp, groupingCalls);

        List<Expression> values = groups.values();
        Map<Expression, Expression> keyValues = new HashMap<>();
        keyOfValue.forEach((value, key) -> keyValues.put(value, values.get(key)));
        Map<ExpressionNode, Expression> bound = new IdentityHashMap<>();
        keyOfOutput.forEach((node, key) -> bound.put(
                node, Coercions.markedAs(values.get(key), valueOfOutput.getOrDefault(node, values.get(key)))));
        compounds.forEach((node, compound) ->
                bound.put(node, compound.value(part -> values.get(keys.size() + measures.indexOf(part)))));
        groupingIndexes.forEach((node, index) -> bound.put(node, values.get(keys.size() + measures.size() + index)));
        scope.block().group(groups.relation(), keyValues, bound, manySets);
        scope.block()
                .setFollowingColumns(IntStream.range(0, following.size())
                        .boxed()
                        .collect(Collectors.toMap(
                                following::get,
                                at -> Coercions.cast(
                                        values.get(written + at),
                                        following.get(at).type()))));
    }

    private Set<Expression> keysOfAll(List<Set<Integer>> sets) {
        return sets.getFirst().stream()
                .filter(key -> sets.stream().allMatch(set -> set.contains(key)))
                .map(keys::get)
                .collect(Collectors.toSet());
    }

    /** As a key, a zero would lose its sign, and some types can be none. */
    private static Expression asSpelled(Expression column) {
        return column.type().isItsOwnKey() && !Zeros.mayBeSignedIn(column.type())
                ? column
                : Coercions.cast(column, Type.TEXT);
    }

    /** One set's groups, with values for all keys (NULL for those left out), all measures and all GROUPING calls. */
    private Relation.With grouping(
            Relation rows, Set<Integer> set, List<Measure> measures, List<List<Integer>> groupingCalls) {
        List<Integer> present = set.stream().sorted().toList();
        List<Measure> computed = present.isEmpty() && measures.isEmpty() ? List.of(Measure.ROW_COUNT) : measures;
        Relation.With groups =
                Aggregation.byValue(rows, present.stream().map(keys::get).toList(), computed);
        List<Expression> values = new ArrayList<>();
        for (int key = 0; key < keys.size(); key++) {
            values.add(
                    set.contains(key)
                            ? groups.values().get(present.indexOf(key))
                            : scope.binding().library().absent(keys.get(key).type()));
        }
        values.addAll(groups.values().subList(present.size(), present.size() + measures.size()));
        groupingCalls.forEach(arguments -> values.add(new Literal(absent(arguments, set), Type.INTEGER)));
        return new Relation.With(groups.relation(), values);
    }

    /** An empty set has its row even if there is no input, so it is a branch of its own. */
    private Relation.With union(
            Relation rows, List<Set<Integer>> sets, List<Measure> measures, List<List<Integer>> groupingCalls) {
        List<Set<Integer>> keyed = sets.stream().filter(set -> !set.isEmpty()).toList();
        List<Relation.With> parts = new ArrayList<>();
        if (!keyed.isEmpty()) {
            parts.add(together(rows, keyed, measures, groupingCalls));
        }
        for (int empty = keyed.size(); empty < sets.size(); empty++) {
            parts.add(grouping(rows, Set.of(), measures, groupingCalls));
        }
        List<String> names = IntStream.rangeClosed(1, parts.getFirst().values().size())
                .mapToObj(number -> "column" + number)
                .toList();
        Relation all = Relation.of(
                scope.binding(),
                SetOperations.unionAll(parts.stream()
                        .map(part -> part.relation().project(part.values(), names, "grouping sets"))
                        .toList()));

        return new Relation.With(all, List.copyOf(all.variables()));
    }

    /** Many sets in one reading: each row is paired with each set, and loses the keys that the set leaves out. */
    private Relation.With together(
            Relation rows, List<Set<Integer>> sets, List<Measure> measures, List<List<Integer>> groupingCalls) {
        List<Column> columns =
                new ArrayList<>(Collections.nCopies(keys.size(), new Column("in set", Type.BOOLEAN, false)));
        columns.addAll(Collections.nCopies(groupingCalls.size() + 1, new Column("set", Type.INTEGER, false)));
        List<List<Object>> descriptions = new ArrayList<>();
        for (Set<Integer> set : sets) {
            Cancellation.check();
            List<Object> description = new ArrayList<>();
            Plans.positions(0, keys.size()).forEach(key -> description.add(set.contains(key) ? 1L : 0L));
            groupingCalls.forEach(arguments -> description.add(absent(arguments, set)));
            description.add((long) descriptions.size());
            descriptions.add(description);
        }
        Relation described = Relation.of(scope.binding(), new Plan.Rows(columns, descriptions));
        Relation.With keyed = rows.compute(keys);
        List<Expression> masked = new ArrayList<>(described.variables());
        for (int key = 0; key < keys.size(); key++) {
            masked.set(
                    key,
                    Conditions.choose(
                            masked.get(key),
                            keyed.values().get(key),
                            scope.binding().library().absent(keys.get(key).type())));
        }
        Relation.With groups = Aggregation.byValue(
                keyed.relation().join(JoinKind.INNER, described, Expression.TRUE), masked, measures);
        List<Expression> values = new ArrayList<>(groups.values().subList(0, keys.size()));
        values.addAll(groups.values().subList(masked.size(), groups.values().size()));
        values.addAll(groups.values().subList(keys.size(), masked.size() - 1));
        return new Relation.With(groups.relation(), values);
    }

    /** The value of GROUPING: a bit for each argument, set if that key is left out. */
    private static long absent(List<Integer> arguments, Set<Integer> set) {
        long bits = 0;
        for (int key : arguments) {
            bits = bits << 1 | (set.contains(key) ? 0 : 1);
        }
        return bits;
    }

    private List<Integer> groupingArguments(FunctionCall call) {
        List<Integer> arguments = OuterAggregates.refusing(
                scope,
                () -> call.arguments().stream()
                        .map(argument -> firstKey(
                                new ExpressionBinder(scope).term(argument).value()))
                        .toList());
        if (arguments.contains(-1) || arguments.size() >= Integer.SIZE) {
            throw new SqlException(SqlState.GROUPING_ERROR, "arguments to GROUPING must be grouping expressions");
        }
        return arguments;
    }

    private int firstKey(Expression value) {
        return keys.contains(value) ? keys.indexOf(value) : keyOfValue.getOrDefault(value, -1);
    }

    /** The sets of keys that one element of the clause stands for. */
    private List<Set<Integer>> sets(GroupingNode element) {
        List<Set<Integer>> sets = new ArrayList<>();
        switch (element) {
            case GroupingSets listed -> listed.members().forEach(member -> sets.addAll(sets(member)));
            case Rollup rollup -> {
                sets.add(Set.of());
                for (Keys member : rollup.members()) {
                    sets.addAll(product(List.of(sets.getLast()), sets(member)));
                }
            }
            case Cube cube -> {
                List<Set<Integer>> subsets = List.of(Set.of());
                for (Keys member : cube.members()) {
                    subsets = product(subsets, List.of(sets(member).getFirst(), Set.of()));
                }
                sets.addAll(subsets);
            }
            case Keys one -> sets.add(one.keys().stream().map(this::key).collect(Collectors.toSet()));
        }
        return sets;
    }

    private static List<Set<Integer>> product(List<Set<Integer>> left, List<Set<Integer>> right) {
        if (left.size() * right.size() > MOST_SETS) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "A query may have at most " + MOST_SETS + " grouping sets");
        }
        List<Set<Integer>> product = new ArrayList<>();
        for (Set<Integer> first : left) {
            for (Set<Integer> second : right) {
                Cancellation.check();
                product.add(new HashSet<>(first));
                product.getLast().addAll(second);
            }
        }
        return product;
    }

    /** A number is an output's position. A bare name is an input column if there is one, and else an output. */
    private int key(ExpressionNode node) {
        OptionalInt position = Syntax.outputPosition(node, items.size());
        Optional<String> name = Syntax.bareName(node);
        if (name.isPresent() && Names.find(scope.names().columns(), name.get()).isEmpty()) {
            position = IntStream.range(0, items.size())
                    .filter(index -> items.get(index).name().equals(name.get()))
                    .findFirst();
        }
        if (position.isEmpty()) {
            Expression value =
                    asKey(node, new ExpressionBinder(scope).term(node).value());
            return keyOfValue.computeIfAbsent(value, this::newKey);
        }
        SelectBinder.Item item = items.get(position.getAsInt());
        List<SelectBinder.Item> earlier = items.subList(0, position.getAsInt());
        return keyOfOutput.computeIfAbsent(item.node(), _ -> {
            Expression value = asKey(item.node(), item.bind(scope).value());
            valueOfOutput.put(item.node(), value);
            return manySets && earlier.stream().anyMatch(other -> gives(other, value))
                    ? newKey(value)
                    : keyOfValue.computeIfAbsent(value, this::newKey);
        });
    }

    private Expression asKey(ExpressionNode node, Expression value) {
        if (manySets && scope.block().relation().covers(value) && isOnlySpelledApart(node, value)) {
            Expression copy = scope.block().copyAsKey(node, scope.block().compute(value));
            originals.put(copy, value);
            scope.block().keySpellings.add(node, copy, scope);
            return copy;
        }
        if (manySets) {
            scope.block().keySpellings.add(node, value, scope);
        }
        scope.block().rememberKey(node, value);
        return value;
    }

    /** Whether PostgreSQL sees another key in it than in the plainest text that is bound to the same value. */
    private boolean isOnlySpelledApart(ExpressionNode node, Expression value) {
        if (node instanceof ColumnName
                || node instanceof Star
                || scope.block().alreadyBound(node).isPresent()) {
            return false;
        }
        if (KeySpellings.ignoresAColumn(node, value, scope)) {
            return true;
        }
        return value instanceof Reference
                ? !(node instanceof Cast cast) || cast.type().name().toString().matches("numeric|varchar")
                : value instanceof Expression.Call
                        && !Syntax.find(
                                        node,
                                        part -> part instanceof ExpressionNode.Case choice && choice.operand() != null)
                                .isEmpty();
    }

    private int newKey(Expression value) {
        keys.add(value);
        return keys.size() - 1;
    }

    /** An output that is not a key yet is tried only if binding it leaves no trace. */
    private boolean gives(SelectBinder.Item output, Expression value) {
        if (keyOfOutput.containsKey(output.node())) {
            return keys.get(keyOfOutput.get(output.node())).equals(value);
        }
        boolean plain = !RandomDraws.occursIn(output.node())
                && Syntax.find(
                                output.node(),
                                node -> node instanceof QueryNode
                                        || node instanceof Over
                                        || AggregateCalls.isAggregate(node, scope.binding()))
                        .isEmpty();
        return plain && output.bind(scope).value().equals(value);
    }

    private static <T> int indexOf(List<T> known, T wanted) {
        if (!known.contains(wanted)) {
            known.add(wanted);
        }
        return known.indexOf(wanted);
    }
}
