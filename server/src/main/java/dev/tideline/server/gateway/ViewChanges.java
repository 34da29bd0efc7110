package dev.tideline.server.gateway;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.server.session.Request;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Runs CREATE VIEW and DROP VIEW. */
record ViewChanges(Planner planner) {
    String create(Statement.CreateView create, Request request, WriteStatement write) {
        TableChanges.checkUnreserved(create.name());
        write.define(definition(create, request, write.view()));
        return "CREATE VIEW";
    }

    String drop(Statement.DropView drop, WriteStatement write) {
        write.define(new Command.DropView(drop.names(), drop.ifExists(), drop.cascade()));
        return "DROP VIEW";
    }

    private Command.CreateView definition(Statement.CreateView create, Request request, StatementSnapshot view) {
        long version = view.committed().version();
        Planner.ViewDescription checked = planner.describe(create, view.context(request));
        StoredView stored = new StoredView(
                create.name(),
                create.queryText(),
                asRecorded(checked.columns(), view.storedView(create.name())),
                checked.relations(),
                checked.aggregates(),
                Dialects.CURRENT,
                Optional.of(view.context(request).timeZone().name()));
        return new Command.CreateView(stored, create.replace(), version);
    }

    /** A view that is replaced must keep its types, but the zeros that a NUMERIC is printed with do not count. */
    private static List<Column> asRecorded(List<Column> columns, Optional<StoredView> old) {
        List<Column> recorded = old.map(StoredView::columns).orElse(List.of());
        List<Column> kept = new ArrayList<>(columns);
        for (int index = 0; index < Math.min(kept.size(), recorded.size()); index++) {

            Type before = recorded.get(index).type();
            if (before.isNumeric() && kept.get(index).type().isNumeric()) {
                kept.set(index, new Column(kept.get(index).name(), before, true));
            }
        }
        return kept;
    }
}
