package dev.tideline.server.gateway;

import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Column;
import dev.tideline.server.session.Request;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Namespace;
import java.util.List;
import java.util.Optional;

/** A view records only its columns' types. Their lengths and precisions are those of what it reads today. */
final class ViewColumns {
    private static final Statement.CreateTableAs COPY =
            (Statement.CreateTableAs) Statements.parse("CREATE TABLE copied AS TABLE v");

    private ViewColumns() {}

    /** Those of a table that is made from it. */
    static List<Column> declared(StoredView view, Planner planner, Request request, StatementSnapshot snapshot) {
        Namespace.View query = snapshot.names().queryOf(view);
        return planner.columns(COPY, snapshot.context(request).within(_ -> Optional.of(query)));
    }
}
