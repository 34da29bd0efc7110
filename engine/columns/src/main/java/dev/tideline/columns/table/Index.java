package dev.tideline.columns.table;

import java.util.List;

/**
 * What CREATE INDEX made. Each segment indexes each of these columns by itself.
 *
 * @param name without a schema, since it is in its table's
 */
public record Index(String name, List<Integer> columns) {
    /** Each takes a writer 8 MB, and about two bytes a row. */
    public static final int MOST_INDEXED_COLUMNS = 16;

    public static final int MOST_OF_A_TABLE = 64;
}
