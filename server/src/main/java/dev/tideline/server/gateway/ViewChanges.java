package dev.tideline.server.gateway;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.NameConstant;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.server.session.Request;
import dev.tideline.server.system.NameConstants;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Runs CREATE VIEW and DROP VIEW. */
record ViewChanges(Planner planner, TableChanges tables) {
    String create(Statement.CreateView create, Request request, WriteStatement write) {
        write.define(definition(create, request, write));
        return "CREATE VIEW";
    }

    String drop(Statement.DropView drop, boolean materialized, WriteStatement write) {
        List<String> keys = write.view().names().keys(drop.names(), drop.ifExists());
        for (String key : keys) {
            StoredView view = write.view().state().views().get(key);
            if (view != null && view.materialization().isPresent() != materialized) {
                throw new SqlException(
                        SqlState.WRONG_OBJECT_TYPE,
                        materialized
                                ? "\"%s\" is not a materialized view. Use DROP VIEW.".formatted(key)
                                : "\"%s\" is not a view. Use DROP MATERIALIZED VIEW.".formatted(key));
            }
        }
        write.define(new Command.DropView(keys, drop.ifExists(), drop.cascade()));
        return materialized ? "DROP MATERIALIZED VIEW" : "DROP VIEW";
    }

    Command.CreateView definition(Statement.CreateView create, Request request, WriteStatement write) {
        StatementSnapshot view = write.view();
        long version = view.committed().version();
        Planner.ViewDescription checked = view.names().defining(() -> planner.describe(create, view.context(request)));
        List<ViewSource> sources = view.names().sources(checked);
        String name = tables.keyFor(placeFor(create, sources, write), write);
        List<NameConstant> constants =
                NameConstants.inQuery(create.queryText(), view.names().viewer());
        StoredView stored = new StoredView(
                name,
                create.queryText(),
                asRecorded(
                        checked.columns(),
                        Optional.ofNullable(view.state().views().get(name))),
                sources.stream().map(ViewSource::name).distinct().toList(),
                checked.aggregates(),
                Dialects.CURRENT,
                Optional.of(view.context(request).timeZone().saved()));
        return new Command.CreateView(
                stored.withSources(sources).tiedTo(constants, view.state().directory()), create.replace(), version);
    }

    /** As in PostgreSQL, a view of something temporary is temporary too. */
    private static RelationName placeFor(Statement.CreateView create, List<ViewSource> sources, WriteStatement write) {
        RelationName place = write.view().names().placeFor(create.name());
        if (place.isTemporary()
                || sources.stream()
                        .noneMatch(source -> RelationName.of(source.name()).isTemporary())) {
            return place;
        }
        if (create.name().contains(".")) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION, "cannot create temporary relation in non-temporary schema");
        }
        write.caller().client().notice("view \"" + create.name() + "\" will be a temporary view");
        return new RelationName(RelationName.TEMPORARY, place.name());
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
