package dev.tideline.server.keys;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Table;

/** Its message has no values, since not everyone who may write to a table may see them. */
final class DuplicateKey extends SqlException {
    final transient Table table;
    final transient Index index;
    final transient Object key;
    final String detail;

    DuplicateKey(Table table, Index index, Object key) {
        super(
                SqlState.UNIQUE_VIOLATION,
                "duplicate key value violates unique constraint \"%s\".".formatted(index.name()));
        this.table = table;
        this.index = index;
        this.key = key;
        this.detail = " Key %s already exists.".formatted(KeyValues.print(table, index.columns(), key));
    }
}
