package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.List;

/** Work that only an administrator may ask for. It is part of no transaction, and its rows report what it did. */
public sealed interface OperatorTask {
    List<Column> columns();

    /** {@code SALVAGE TABLE t [ACCEPT LOSS]}. */
    record SalvageTable(String table, boolean acceptsLoss) implements OperatorTask {
        @Override
        public List<Column> columns() {
            return List.of(
                    number("segment"),
                    new Column("partition_id", Type.BIGINT, true),
                    number("rows_left"),
                    number("rows_lost"));
        }
    }

    private static Column number(String name) {
        return new Column(name, Type.BIGINT, false);
    }
}
