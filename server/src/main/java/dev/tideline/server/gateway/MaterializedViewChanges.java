package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Materialization;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Column;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.plan.Plan;
import dev.tideline.plan.subscribe.Rollup;
import dev.tideline.plan.subscribe.SubscriptionPlan;
import dev.tideline.server.session.Request;
import dev.tideline.server.system.StoredFunctions;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Runs CREATE and REFRESH MATERIALIZED VIEW. A refresh fills a new table, so two at once cannot mix their rows. */
record MaterializedViewChanges(Planner planner, ViewChanges views, TableChanges tables, RowWrites rows) {
    private static final String CREATED = "CREATE MATERIALIZED VIEW";

    static boolean storesRows(Statement statement) {
        return statement instanceof Statement.CreateMaterializedView
                || statement instanceof Statement.RefreshMaterializedView;
    }

    /** For EXPLAIN. */
    static String describe(StoredView view) {
        return view.materialization().orElseThrow().isFresh()
                ? "The materialized view %s is always fresh: its kept states are merged with those of any new rows."
                        .formatted(view.name())
                : "The materialized view %s is stored: it has the rows of its last REFRESH.".formatted(view.name());
    }

    String create(Statement.CreateMaterializedView create, Request request, WriteStatement write) throws IOException {
        StatementSnapshot snapshot = write.view();
        Command.CreateView plain = views.definition(create.view(), request, write);
        String name = plain.view().name();
        if (RelationName.of(name).isTemporary()) {
            throw SqlException.notSupported("A materialized view that is temporary, or reads what is,");
        }
        if (snapshot.state().directory().relation(name).isPresent()) {
            if (create.ifNotExists()) {
                return CREATED;
            }
            throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
        }
        boolean isFresh = snapshot.names()
                        .defining(() -> canBeFresh(create.view(), snapshot.context(request), snapshot.state()))
                && !StoredFunctions.hasOthersQuery(
                        plain.view(), snapshot.names().viewer().permissions().user(), snapshot.state());
        Command definition = new Command.CreateView(
                plain.view().materialized(new Materialization(isFresh, Optional.empty())), false, plain.checkedAt());
        if (isFresh || !create.withData()) {
            write.define(definition);
            return CREATED;
        }
        write.step(definition);
        return "SELECT " + store(Objects.requireNonNull(snapshot.state().views().get(name)), request, write);
    }

    String refresh(String name, Request request, WriteStatement write) throws IOException {
        CatalogObject relation = write.view().names().existing(name);
        StoredView view = write.view().state().views().get(relation.name());
        if (view == null || view.materialization().isEmpty()) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a materialized view");
        }
        write.view().names().viewer().permissions().requireOwner(relation);
        if (!view.materialization().get().isFresh()) {
            write.view()
                    .readAs(write.view().state().directory().details(relation).owner());
            store(view, request, write);
        }
        return "REFRESH MATERIALIZED VIEW";
    }

    /** A scan has a view's name if that is stored, and has no rows yet. */
    private boolean canBeFresh(Statement.CreateView view, Planner.Context context, CatalogState state) {
        Plan plan = planner.plan(view.query(), context);
        return DeepStack.call(() -> Rollup.in(plan)).isPresent()
                && SubscriptionPlan.scans(plan)
                        .allMatch(scan -> state.table(scan.table().name()).isPresent()
                                || state.views().containsKey(scan.table().name()))
                && planner.isTimeless(view.query(), context)
                && !planner.describe(view, context).asksOfSession();
    }

    private long store(StoredView view, Request request, WriteStatement write) throws IOException {
        StatementSnapshot snapshot = write.view();
        Plan plan = planner.plan(snapshot.names().queryOf(view), snapshot.context(request));
        String suffix = "_%08x".formatted(ThreadLocalRandom.current().nextInt());
        String table = new RelationName(
                        RelationName.MATERIALIZED, RelationName.of(view.name()).name() + suffix)
                .key();
        List<Column> declared = ViewColumns.declared(view, planner, request, snapshot);
        List<Column> columns = IntStream.range(0, declared.size())
                .mapToObj(index -> declared.get(index).longest() == 0
                                || declared.get(index).refusesRounding()
                        ? plan.columns().get(index).orNull()
                        : declared.get(index))
                .toList();
        write.step(tables.definition(table, columns, List.of(), 0));
        write.step(new ObjectChange.SetViewRows(view.id(), table));
        return rows.addResult(snapshot.state().table(table).orElseThrow(), request, plan, write);
    }
}
