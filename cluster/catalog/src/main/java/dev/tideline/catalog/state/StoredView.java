package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import java.util.List;

/**
 * A named query. The catalog keeps its text without reading it.
 *
 * @param relations the tables and views that the text names, which may not be dropped from under it
 * @param aggregates likewise, the aggregates from CREATE AGGREGATE
 */
public record StoredView(
        String name, String query, List<Column> columns, List<String> relations, List<String> aggregates) {}
