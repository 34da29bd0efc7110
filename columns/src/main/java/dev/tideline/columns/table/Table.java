package dev.tideline.columns.table;

import dev.tideline.columns.Column;
import java.util.List;

/**
 * A table's definition.
 *
 * @param id never reused, so a table dropped and created again is another table
 * @param partitionKey the columns whose hash picks a row's partition; empty if rows go anywhere
 */
public record Table(long id, String name, List<Column> columns, List<Integer> partitionKey, int partitions) {}
