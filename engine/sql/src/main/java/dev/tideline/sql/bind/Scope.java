package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.Expression;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.typing.TypedExpression;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What names mean at one place in a query.
 *
 * @param outer where names that are not found here are looked for; null at the top
 * @param commonTables each binds its query afresh
 */
record Scope(
        Binding binding,
        Namespace namespace,
        Scope outer,
        Block block,
        Names names,
        Map<String, Supplier<Result>> commonTables) {
    /** Names that PostgreSQL always knows. */
    private static final Set<String> BUILT_IN = Set.of("ctid", "tableoid");

    static Scope top(Binding binding, QueryNode query) {
        return top(binding, query, binding.lookups().names());
    }

    static Scope top(Binding binding, QueryNode query, Namespace namespace) {
        binding.prepareFor(query);
        return new Scope(binding, namespace, null, null, Names.NONE, Map.of());
    }

    Scope inside(Block inner, Names innerNames) {
        return new Scope(binding, namespace, this, inner, innerNames, commonTables);
    }

    Scope withTable(String name, Supplier<Result> table) {
        Map<String, Supplier<Result>> extended = new HashMap<>(commonTables);
        extended.put(name, table);
        return new Scope(binding, namespace, outer, block, names, extended);
    }

    TypedExpression column(List<String> path) {

        String name = path.getLast();
        List<String> table = meant(path.subList(0, path.size() - 1));
        for (Scope scope = this; scope != null; scope = scope.outer) {
            List<Field> candidates =
                    table.isEmpty() ? scope.names.columns() : scope.names.ofTable(TableNames.of(table));
            Optional<Field> field = candidates == null ? Optional.empty() : Names.find(candidates, name);
            if (field.isPresent()) {
                // A parameter is no column of the caller's rows, though it shares their block.
                if (!FunctionBody.isTopOfOne(scope)) {
                    scope.block.noteRead(read(field.get()));
                }
                return scope == this ? field.get().term() : field.get().term().map(scope.block::overGroups);
            }
            if (path.size() > 1 && candidates != null) {
                throw undefinedColumn(String.join(".", path));
            }
        }
        if (path.size() == 1 && (withTableNamed(path).isPresent() || BUILT_IN.contains(name))) {
            throw SqlException.notSupported(name + " as a value");
        }
        throw path.size() == 1 ? undefinedColumn(name) : missingTable(path.get(path.size() - 2));
    }

    /** How often the enclosing queries' columns have been named so far. */
    int outerReads() {
        return outer == null ? 0 : (outer.block == null ? 0 : outer.block.reads()) + outer.outerReads();
    }

    /** The columns that {@code *} or {@code table.*} stands for. */
    List<Field> star(List<String> path) {
        return read(fieldsOf(path, UnaryOperator.identity()));
    }

    /** The columns of a table that stands for a value. */
    List<Field> wholeRow(List<String> path) {
        return read(fieldsOf(path, binding.lookups()::wholeRow));
    }

    private List<Field> read(List<Field> fields) {
        List<Field> shown = fields.stream().filter(field -> !field.isHidden()).toList();
        shown.forEach(this::read);
        return shown;
    }

    TypedExpression read(Field field) {
        binding.lookups().noteRead(field);
        return field.term();
    }

    private List<Field> fieldsOf(List<String> path, UnaryOperator<List<Field>> meant) {
        if (path.isEmpty()) {
            return names.columns();
        }
        Scope owner = withTableNamed(path).orElseThrow(() -> missingTable(path.getLast()));
        List<Field> fields = meant.apply(owner.table(path));
        if (owner == this) {
            return fields;
        }
        fields.forEach(field -> owner.block.noteRead(read(field)));
        return fields.stream()
                .map(field -> new Field(field.name(), field.term().map(owner.block::overGroups)))
                .toList();
    }

    /** The nearest scope that has such a table. It hides those further out. */
    Optional<Scope> withTableNamed(List<String> path) {
        return withExactly(meant(path));
    }

    Optional<List<Field>> columnsOf(List<String> table) {
        return withTableNamed(table).map(owner -> owner.table(table));
    }

    private Optional<Scope> withExactly(List<String> path) {
        return Stream.iterate(this, Objects::nonNull, Scope::outer)
                .filter(scope -> scope.names.ofTable(TableNames.of(path)) != null)
                .findFirst();
    }

    /** A value that is NULL where an outer join found no row of the table. Empty if no join pads it. */
    Optional<Expression> marker(List<String> path) {
        return withTableNamed(path)
                .flatMap(owner -> Optional.ofNullable(owner.names.markers().get(owner.table(path)))
                        .map(marker -> owner == this ? marker : owner.block.overGroups(marker)));
    }

    /** Null if this scope has no such table. */
    private List<Field> table(List<String> path) {
        return names.ofTable(TableNames.of(meant(path)));
    }

    /** Earlier builds did not look at the schema, so a view of theirs may give one that no table in reach has. */
    private List<String> meant(List<String> table) {
        return table.size() > 1
                        && binding.lookups().isInView()
                        && withExactly(table).isEmpty()
                ? List.of(table.getLast())
                : table;
    }

    static SqlException undefinedColumn(String name) {
        return new SqlException(SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" does not exist");
    }

    private static SqlException missingTable(String name) {
        return new SqlException(SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + name + "\"");
    }
}
