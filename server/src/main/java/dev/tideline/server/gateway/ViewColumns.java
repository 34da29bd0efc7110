package dev.tideline.server.gateway;

import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Column;
import dev.tideline.columns.table.RelationName;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.session.Request;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Namespace;
import java.util.List;
import java.util.Optional;

/** A view records only its columns' types. Their lengths and precisions are those of what it reads today. */
final class ViewColumns {
    private ViewColumns() {}

    /** Those of a table that is made from it. */
    static List<Column> declared(StoredView view, Planner planner, Request request, StatementSnapshot snapshot) {
        RelationName name = RelationName.of(view.name());
        var copy = (Statement.CreateTableAs) Statements.parse("CREATE TABLE copied AS TABLE %s.%s"
                .formatted(QuotingFunctions.delimited(name.schema()), QuotingFunctions.delimited(name.name())));
        Planner.Context context = snapshot.context(request);
        if (view.materialization().isEmpty()) {
            return planner.columns(copy, context);
        }
        // It may have no stored rows yet.
        Namespace.View query = snapshot.names().queryOf(view);
        return planner.columns(copy, context.within(_ -> Optional.of(query)));
    }
}
