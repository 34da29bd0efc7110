package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Table;
import java.util.List;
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
        return directory.with(directory.tables.redefine(table.withIndexes(all)));
    }

    Directory drop(String name) {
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
