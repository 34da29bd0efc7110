package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The rules for the indexes of one table. None touches a file: upkeep rewrites those that lack an index. */
record IndexRules(Directory directory, CatalogObject relation) {
    Directory create(Index index) {
        if (relation.kind() != CatalogObject.Kind.TABLE) {
            throw new Refusal(
                    SqlState.WRONG_OBJECT_TYPE, "cannot create index on relation \"" + relation.name() + "\"");
        }
        Table table = directory.definition(relation);
        Refusal.require(!index.columns().isEmpty(), "an index has no columns");
        index.columns().forEach(column -> ColumnRules.requireVisible(table, column));
        if (directory.hasName(relation.schema(), index.name())) {
            throw new Refusal(SqlState.DUPLICATE_TABLE, "relation \"" + index.name() + "\" already exists");
        }
        List<Index> all =
                Stream.concat(table.indexes().stream(), Stream.of(index)).toList();
        if (all.size() > Index.MOST_OF_A_TABLE
                || all.stream()
                                .flatMap(each -> each.columns().stream())
                                .distinct()
                                .count()
                        > Index.MOST_INDEXED_COLUMNS) {
            throw new Refusal(
                    SqlState.RESOURCE_LIMIT,
                    "A table may have at most %d indexes, on at most %d columns in all."
                            .formatted(Index.MOST_OF_A_TABLE, Index.MOST_INDEXED_COLUMNS));
        }
        if (!index.isKey()) {
            return directory.with(directory.tables.redefine(table.withIndexes(all)));
        }
        ConstraintRules constraints = new ConstraintRules(directory, relation);
        if (index.isConstraint()) {
            constraints.requireFree(index.name());
        }
        requireEnforceable(index, table);
        Directory keyed = constraints.withoutLapsed().with(directory.tables.redefine(table.withIndexes(all)));
        // Each key is then looked for in one partition. Rows that it once had may still be read, and lie anywhere.
        boolean repartitions = index.isPrimaryKey()
                && table.partitionKey().isEmpty()
                && Objects.requireNonNull(directory.tables.byId().get(table.id()))
                                .snapshot()
                                .arrivals()
                        == 0;
        return repartitions
                ? keyed.with(keyed.tables.redefine(table.withIndexes(all).withPartitionKey(index.columns())))
                        .withDetails(table.id(), Details::repartitioned)
                : keyed;
    }

    private static void requireEnforceable(Index key, Table table) {
        for (int ordinal : key.columns()) {
            Column column = table.column(ordinal);
            // In a key, a CHAR of no length takes no value with last spaces, and so is held as it is compared.
            // Logs have such keys, on arrays too, so refusing one here would undo it on replay.
            if (!column.type().isItsOwnKey()
                    && !PaddedTextType.holdsSpaces(column.type().element())) {
                throw new Refusal(
                        SqlState.NOT_SUPPORTED,
                        "A key on \"%s\", of type %s, is not supported".formatted(column.name(), column.type()));
            }
            Refusal.require(!key.isPrimaryKey() || !column.nullable(), "a primary key's column takes NULL");
        }
        if (key.isPrimaryKey() && table.keys().stream().anyMatch(Index::isPrimaryKey)) {
            throw new Refusal(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"" + table.name() + "\" are not allowed");
        }
        if (key.isPrimaryKey() && !key.columns().containsAll(table.partitionKey())) {
            throw new Refusal(
                    SqlState.NOT_SUPPORTED,
                    "The primary key of \"%s\" must include all columns of its partition key. Use UNIQUE, or make the table again."
                            .formatted(table.name()));
        }
    }

    Directory drop(String name) {
        if (directory.definition(relation).keys().stream()
                .anyMatch(key -> key.isConstraint() && key.name().equals(name))) {
            throw new Refusal(
                    SqlState.DEPENDENT_OBJECTS,
                    "cannot drop index %s because constraint %s on table %s requires it"
                            .formatted(name, name, relation.name()));
        }
        return without(name);
    }

    Directory without(String name) {
        Table table = directory.definition(relation);
        List<Index> left = table.indexes().stream()
                .filter(index -> !index.name().equals(name))
                .toList();
        if (left.size() == table.indexes().size()) {
            throw new Refusal(SqlState.UNDEFINED_OBJECT, "index \"" + name + "\" does not exist");
        }
        return directory.with(directory.tables.redefine(table.withIndexes(left)));
    }
}
