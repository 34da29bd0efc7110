package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.table.Index;
import dev.tideline.plan.Expression;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** As in PostgreSQL, a query that groups by a table's primary key may name its other columns. One statement's. */
final class KeyedColumns {
    /** The variables of the primary key, by that of each column of its table. */
    private final Map<Expression, List<Expression>> keys = new HashMap<>();

    /** For the marker of each side that an outer join pads, the keys that are NULL just where it is. */
    private final Map<Expression, List<List<Expression>>> markers = new HashMap<>();

    /** The rows have a field for each of the table's ordinals. */
    void noteTable(Namespace.Scanned scanned, Result rows) {
        for (Index index : scanned.table().keys()) {
            if (index.isPrimaryKey() && scanned.ordinals().containsAll(index.columns())) {
                List<Expression> values = rows.values();
                List<Expression> key = index.columns().stream()
                        .map(ordinal -> values.get(scanned.ordinals().indexOf(ordinal)))
                        .toList();
                values.stream().filter(Expression.Reference.class::isInstance).forEach(value -> keys.put(value, key));
            }
        }
    }

    /** A key that a join within the side has padded says nothing of the marker. */
    void noteMarker(Expression marker, Relation side) {
        List<Column> columns = side.plan().columns();
        Set<Expression> neverNull = IntStream.range(0, columns.size())
                .filter(position -> !columns.get(position).nullable())
                .mapToObj(side.variables()::get)
                .collect(Collectors.toSet());
        markers.put(
                marker,
                neverNull.stream()
                        .map(keys::get)
                        .filter(key -> key != null && neverNull.containsAll(key))
                        .distinct()
                        .toList());
    }

    /**
     * The columns that are no keys, but have one value in each group, and that the clauses may name outside their aggregates.
     *
     * @param grouped the keys that every grouping set has
     */
    List<Expression> following(
            Set<Expression> grouped,
            Scope scope,
            List<SelectBinder.Item> items,
            List<SyntaxNode> clauses,
            List<? extends SyntaxNode> aggregates) {
        if (keys.values().stream().noneMatch(grouped::containsAll)) {
            return List.of();
        }
        Set<String> named = namesIn(clauses, aggregates);
        Stream<TypedExpression> starred = items.stream().flatMap(item -> Stream.ofNullable(item.expanded()));
        Stream<TypedExpression> mentioned = scope.names().tables().entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .flatMap(table -> table.getValue().stream()
                        .filter(field -> named.contains(field.name()) || named.contains(table.getKey())))
                .map(Field::term);
        Stream<Expression> columns = Stream.concat(starred, mentioned)
                .filter(TypedExpression.Typed.class::isInstance)
                .map(TypedExpression::value)
                .filter(value -> keys.containsKey(value) && grouped.containsAll(keys.get(value)))
                .filter(value -> !grouped.contains(value));
        Stream<Expression> ofWholeRows = named.stream()
                .sorted()
                .flatMap(name -> Stream.ofNullable(scope.names().tables().get(name)))
                .flatMap(table -> Stream.ofNullable(scope.names().markers().get(table)))
                .filter(marker ->
                        markers.getOrDefault(marker, List.of()).stream().anyMatch(grouped::containsAll));
        return Stream.concat(columns, ofWholeRows).distinct().toList();
    }

    /** Of columns, and of tables whose whole rows are named. Subqueries count, since they may be correlated. */
    private static Set<String> namesIn(List<SyntaxNode> clauses, List<? extends SyntaxNode> aggregates) {
        Set<SyntaxNode> skipped = Collections.newSetFromMap(new IdentityHashMap<>());
        skipped.addAll(aggregates);
        Set<String> names = new HashSet<>();
        for (Deque<SyntaxNode> pending = new ArrayDeque<>(clauses); !pending.isEmpty(); ) {
            SyntaxNode node = pending.remove();
            if (node instanceof ExpressionNode.ColumnName column) {
                names.add(column.path().getLast());
            } else if (node instanceof ExpressionNode.Star star && !star.table().isEmpty()) {
                names.add(star.table().getLast());
            } else if (!skipped.contains(node)) {
                pending.addAll(node.children());
            }
        }
        return names;
    }
}
