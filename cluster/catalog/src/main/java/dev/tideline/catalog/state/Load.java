package dev.tideline.catalog.state;

import dev.tideline.columns.table.RowChecksum;
import java.util.Map;

/**
 * What a transaction commits under a load id.
 *
 * @param user whose share of the {@link Budget} the id takes. It has no part in what counts as a repeat.
 * @param rows for each table whose rows it changes. They go by name, since a repeat may make its table again. A table is
 *     changed if it is listed, whatever its checksum.
 */
public record Load(String id, long user, Map<String, RowChecksum> rows) {}
