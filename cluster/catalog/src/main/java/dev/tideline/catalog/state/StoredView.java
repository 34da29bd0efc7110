package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.Since;
import java.util.List;
import java.util.Optional;

/**
 * A named query. The catalog keeps its text without reading it.
 *
 * @param relations the tables and views that the text names, which may not be dropped from under it
 * @param aggregates likewise, the aggregates from CREATE AGGREGATE
 * @param dialect says what the text meant when it was saved. A release that changes a type or a meaning adds one.
 * @param timeZone the setting under which its quoted times were written. Empty for a view from before TIMESTAMPTZ.
 */
public record StoredView(
        String name,
        String query,
        List<Column> columns,
        List<String> relations,
        List<String> aggregates,
        @Since(5) int dialect,
        @Since(5) Optional<String> timeZone) {

    StoredView withDialect(int known) {
        return new StoredView(name, query, columns, relations, aggregates, known, timeZone);
    }
}
