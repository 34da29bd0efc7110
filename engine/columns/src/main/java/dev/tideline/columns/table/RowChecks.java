package dev.tideline.columns.table;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Vector;

/** The last gate before rows are saved: queries trust that stored values fit their columns. */
public final class RowChecks {
    private RowChecks() {}

    /** The rows as they are to be stored. Throws {@link BadRowException} for a value that its column does not allow. */
    public static Batch admit(Table table, Batch batch) {
        Batch rounded = TimeDigits.fit(table, batch);
        check(table, rounded);
        return PlaceLimits.fit(table, TextLimits.fit(table, rounded));
    }

    /** Throws for the earliest bad row. */
    private static void check(Table table, Batch batch) {
        if (batch.columns().size() != table.columns().size()) {
            throw new IllegalArgumentException("The batch does not have the columns of " + table.name());
        }
        BadRowException earliest = null;
        for (int index = 0; index < table.columns().size(); index++) {
            Column column = table.columns().get(index);
            Vector values = batch.column(index);
            int limit = earliest == null ? batch.size() : earliest.row();
            int outOfRange = column.type().firstUnsound(values, limit);
            int missing = column.nullable() ? limit : firstNull(values, limit);
            if (missing < outOfRange) {
                String message = "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                        .formatted(column.name(), table.name());
                earliest = new BadRowException(SqlState.NOT_NULL_VIOLATION, message, missing, index);
            } else if (outOfRange < limit) {
                String message =
                        "value out of range for column \"%s\" of type %s".formatted(column.name(), column.type());
                earliest = new BadRowException(SqlState.OVERFLOW, message, outOfRange, index);
            }
        }
        if (earliest != null) {
            throw earliest;
        }
    }

    private static int firstNull(Vector values, int limit) {
        boolean[] nulls = values.nulls();
        for (int row = 0; nulls != null && row < limit; row++) {
            if (nulls[row]) {
                return row;
            }
        }
        return limit;
    }
}
