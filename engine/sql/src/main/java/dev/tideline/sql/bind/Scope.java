package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.typing.TypedExpression;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What names mean at one place in a query.
 *
 * @param outer where names that are not found here are looked for; null at the top
 * @param commonTables each binds its query afresh
 */
record Scope(Binding binding, Scope outer, Block block, Names names, Map<String, Supplier<Result>> commonTables) {
    /** Names that PostgreSQL always knows. */
    private static final Set<String> BUILT_IN = Set.of("ctid", "tableoid");

    static Scope top(Binding binding, QueryNode query) {
        binding.draws().prepareFor(query);
        return new Scope(binding, null, null, Names.NONE, Map.of());
    }

    Scope inside(Block inner, Names innerNames) {
        return new Scope(binding, this, inner, innerNames, commonTables);
    }

    Scope withTable(String name, Supplier<Result> table) {
        Map<String, Supplier<Result>> extended = new HashMap<>(commonTables);
        extended.put(name, table);
        return new Scope(binding, outer, block, names, extended);
    }

    TypedExpression column(List<String> path) {
        checkSchema(path.subList(0, path.size() - 1));
        String name = path.getLast();
        for (Scope scope = this; scope != null; scope = scope.outer) {
            List<Field> candidates = path.size() == 1
                    ? scope.names.columns()
                    : scope.names.tables().get(path.get(path.size() - 2));
            Optional<Field> field = candidates == null ? Optional.empty() : Names.find(candidates, name);
            if (field.isPresent()) {
                scope.block.noteRead(field.get().term());
                return scope == this ? field.get().term() : field.get().term().map(scope.block::overGroups);
            }
            if (path.size() > 1 && candidates != null) {
                throw undefinedColumn(String.join(".", path));
            }
        }
        if (path.size() == 1 && (names.tables().containsKey(name) || BUILT_IN.contains(name))) {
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
        if (path.isEmpty()) {
            return names.columns();
        }
        checkSchema(path);
        String table = path.getLast();
        if (names.tables().containsKey(table)) {
            return names.tables().get(table);
        }
        for (Scope scope = outer; scope != null; scope = scope.outer) {
            Block owner = scope.block;
            if (scope.names.tables().get(table) instanceof List<Field> fields) {
                fields.forEach(field -> owner.noteRead(field.term()));
                return fields.stream()
                        .map(field -> new Field(field.name(), field.term().map(owner::overGroups)))
                        .toList();
            }
        }
        throw missingTable(table);
    }

    /** Earlier builds did not look, and their views must go on working. */
    private void checkSchema(List<String> table) {
        if (table.size() > 1
                && !TableNames.isSchema(table.subList(0, table.size() - 1))
                && !binding.lookups().isInView()) {
            throw missingTable(String.join(".", table));
        }
    }

    static SqlException undefinedColumn(String name) {
        return new SqlException(SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" does not exist");
    }

    private static SqlException missingTable(String name) {
        return new SqlException(SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + name + "\"");
    }
}
