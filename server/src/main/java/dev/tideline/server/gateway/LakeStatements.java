package dev.tideline.server.gateway;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.FileLocation;
import dev.tideline.catalog.state.ForeignFiles;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.lake.FolderExport;
import dev.tideline.lake.Lake;
import dev.tideline.objects.StoreAddress;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.FileAccess;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.system.Viewer;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.bind.ColumnLists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Runs CREATE FOREIGN TABLE, and COPY to a location. */
record LakeStatements(Planner planner, Queries queries, TableChanges tables, MemoryBudget memory) {
    private record Place(FileLocation location, String path) {}

    String create(Statement.CreateForeignTable create, WriteStatement write) {
        StatementSnapshot view = write.view();
        Viewer viewer = view.names().viewer();
        String name = tables.keyFor(view.names().placeFor(create.name()), write);
        if (!create.ifNotExists() || viewer.directory().relation(name).isEmpty()) {
            Place place = create.location()
                    .map(location -> new Place(viewer.directory().location(location), create.source()))
                    .orElseGet(() -> placeOf(create.source(), Privilege.SELECT, viewer));
            view.names().require(viewer.account().id(), Privilege.SELECT, place.location());
            ForeignFiles.Kind kind = create.location().isPresent()
                    ? ForeignFiles.Kind.ICEBERG_CATALOG
                    : create.isIceberg() ? ForeignFiles.Kind.ICEBERG_FOLDER : ForeignFiles.Kind.PARQUET;
            Lake.Definition found = queries.lake()
                    .define(
                            place.location(),
                            kind,
                            place.path(),
                            kind == ForeignFiles.Kind.PARQUET ? asInFiles(create) : create.columns(),
                            write.caller().settings().partitionDeadline());
            if (!create.fields().isEmpty()
                    && !create.fields().equals(found.files().fields())) {
                throw new SqlException(
                        SqlState.WRONG_STATE,
                        "The names of the columns of \"" + name
                                + "\" mean other fields than they did in the dump. Create it anew.");
            }
            List<Column> columns = create.columns().isEmpty() ? found.columns() : create.columns();
            checkColumns(columns, name);
            write.step(new Command.CreateTable(name, columns, List.of(), 1));
            write.step(new ObjectChange.AttachFiles(
                    view.state().table(name).orElseThrow().table().id(), found.files()));
            write.endSteps();
        }
        return "CREATE FOREIGN TABLE";
    }

    String copy(Statement.CopyToLocation copy, Request request, WriteStatement write) {
        if (!write.alone().getAsBoolean()) {
            throw new SqlException(
                    SqlState.ACTIVE_TRANSACTION,
                    "COPY to a location cannot be rolled back, so it cannot run inside a transaction block. Send it by itself.");
        }
        StatementSnapshot view = write.view();
        Place place = placeOf(copy.url(), Privilege.INSERT, view.names().viewer());
        Plan plan = planner.plan(copy.query(), view.context(request));
        List<Column> columns = plan.columns().stream()
                .map(column -> new Column(column.name(), column.type(), true))
                .toList();
        checkColumns(columns, copy.url());
        FileAccess.Folder folder = new FileAccess.Folder(place.location().id(), place.path());
        try (FolderExport export = queries.lake().export(place.location(), place.path());
                MemoryBudget budget = memory.forQuery(new Object());
                FileAccess.Writing own = queries.lake().create(folder, columns, budget);
                Rows rows = queries.startInto(
                                () -> new QueryOptions.Target(
                                        new Table(0, copy.url(), columns, List.of(), 1), 0, Optional.of(folder)),
                                request.text(),
                                plan,
                                view,
                                write.caller())
                        .rows()) {
            for (Batch batch = rows.next(Long.MAX_VALUE); batch != null; batch = rows.next(Long.MAX_VALUE)) {
                own.write(batch);
            }
            List<FileAccess.Unpublished> files =
                    new ArrayList<>(rows.running().orElseThrow().query().writtenFiles());
            if (files.isEmpty()) {
                // Even a result without rows leaves a file that has its columns.
                own.write(Batch.ofRows(columns.stream().map(Column::type).toList(), List.of()));
            }
            files.addAll(own.finish());
            export.publish(files);
            return "COPY "
                    + files.stream().mapToLong(FileAccess.Unpublished::rows).sum();
        } catch (SegmentUnavailableException e) {
            throw new SqlException(SqlState.UNREACHABLE, String.valueOf(e.getMessage()), e);
        }
    }

    /** A dumped table's columns may have been renamed. */
    private static List<Column> asInFiles(Statement.CreateForeignTable create) {
        List<Column> columns = new ArrayList<>(create.columns());
        for (int index = 0; index < create.fields().size(); index++) {
            columns.set(
                    index,
                    new Column(create.fields().get(index), columns.get(index).type(), true));
        }
        return columns;
    }

    private static void checkColumns(List<Column> columns, String name) {
        ColumnLists.checkWidth(columns);
        ColumnLists.positions(columns.stream().map(Column::name).toList(), columns, name);
    }

    /** Of locations that lie one within another, the innermost that the user may use. */
    private static Place placeOf(String url, Privilege needed, Viewer viewer) {
        try {
            String plain = StoreAddress.normalize(url);
            return viewer.directory().locations().stream()
                    .filter(location -> viewer.permissions().has(needed, location))
                    .flatMap(location -> location.address().keyOf(plain).map(key -> new Place(location, key)).stream())
                    .min(Comparator.comparingInt(place -> place.path().length()))
                    .orElseThrow(() -> new SqlException(
                            SqlState.NO_PRIVILEGE,
                            "permission denied: %s is in no location on which you have %s. See system.locations."
                                    .formatted(plain, needed)));
        } catch (IllegalArgumentException e) {
            throw new SqlException(SqlState.INVALID_PARAMETER, String.valueOf(e.getMessage()), e);
        }
    }
}
