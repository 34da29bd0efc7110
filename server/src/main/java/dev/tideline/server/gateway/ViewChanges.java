package dev.tideline.server.gateway;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.plan.Plan;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.UserChanges;
import dev.tideline.server.copy.BatchFrames;
import dev.tideline.server.copy.ColumnMapping;
import dev.tideline.server.copy.CopyMemory;
import dev.tideline.server.copy.PacedRecords;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.system.PostgresCatalog;
import dev.tideline.server.system.QueryLog;
import dev.tideline.server.system.SavedAggregate;
import dev.tideline.server.system.SystemTables;
import dev.tideline.solver.ProverProcess;
import dev.tideline.sql.ColumnLists;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statement.AboutUsers;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Runs CREATE VIEW and DROP VIEW. */
record ViewChanges(Planner planner) {
    String create(Statement.CreateView create, Request request, WriteStatement write) {
        TableChanges.checkUnreserved(create.name());
        write.define(definition(create, request, write.view()));
        return "CREATE VIEW";
    }

 String drop(Statement.DropView drop, WriteStatement write) { write.define(new Command.DropView(drop.names(), drop.ifExists(), drop.cascade())); return "DROP VIEW"; }

    private Command.CreateView definition(Statement.CreateView create, Request request, StatementSnapshot view) {
        long version = view.committed().version();
        Planner.ViewDescription checked = planner.describe(create, view.context(request));
        StoredView stored = new StoredView(
                create.name(),
                create.queryText(),
                asRecorded(checked.columns(), view.storedView(create.name())),
                checked.relations(),
                checked.aggregates(),
                Dialects.CURRENT);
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
