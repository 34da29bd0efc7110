package dev.tideline.server.gateway;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Plan;
import dev.tideline.server.copy.BatchFrames;
import dev.tideline.server.copy.ColumnMapping;
import dev.tideline.server.copy.RecordBatches;
import dev.tideline.server.copy.RecordReader;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.system.PostgresCatalog;
import dev.tideline.server.system.SavedAggregate;
import dev.tideline.server.system.SystemTables;
import dev.tideline.solver.ProverProcess;
import dev.tideline.sql.ColumnLists;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.storage.Storage;
import dev.tideline.storage.Write;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The statements that change something. Each is one commit in the catalog, or none. */
final class Writes {
    private static final int KEYLESS_PARTITIONS_PER_NODE = 4;
    private static final Duration PROOF_LIMIT = Duration.ofSeconds(30);

    private interface Source {
        void writeTo(Consumer<Batch> out) throws IOException;
    }

    private final Catalog catalog;
    private final Storage storage;
    private final Planner planner;
    private final Queries queries;

    Writes(Catalog catalog, Storage storage, Planner planner, Queries queries) {
        this.catalog = catalog;
        this.storage = storage;
        this.planner = planner;
        this.queries = queries;
    }

    /** Returns the command tag. */
    String run(Request request, StatementSnapshot view, Optional<String> loadId, Caller caller) throws IOException {
        return switch (request.statement()) {
            case Statement.CreateTable create -> createTable(create);
            case Statement.CreateTableAs create -> createTableAs(create, request, view, loadId, caller);
            case Statement.DropTable(List<String> names, boolean ifExists, boolean cascade) -> {
                catalog.submit(new Command.DropTable(names, ifExists, cascade)).orThrow();
                yield "DROP TABLE";
            }
            case Statement.CreateView create -> createView(create, request, caller);
            case Statement.DropView(List<String> names, boolean ifExists, boolean cascade) -> {
                catalog.submit(new Command.DropView(names, ifExists, cascade)).orThrow();
                yield "DROP VIEW";
            }
            case Statement.CreateAggregate create -> createAggregate(create.definition(), request.text(), caller);
            case Statement.DropAggregate(String name, boolean ifExists) -> {
                catalog.submit(new Command.DropAggregate(name, ifExists)).orThrow();
                yield "DROP AGGREGATE";
            }
            case Statement.AlterNode alter -> new NodeChanges(catalog).run(alter);
            case Statement.Insert insert -> {
                Table table = target(insert.table(), view);
                Source rows = result(request, planner.plan(insert, view.context(request)), view, caller);
                yield "INSERT 0 " + save(storage.beginWrite(table, loadId), rows, caller);
            }
            case Statement.CopyFrom copy -> {
                Table table = target(copy.table(), view.unhurried());
                ColumnMapping mapping = ColumnMapping.of(table.name(), table.columns(), copy.columns());
                yield copy(table, loadId, caller, out -> {
                    InputStream data = caller.client().copyIn(mapping.given().size(), false, caller.interruption());
                    new RecordBatches(new RecordReader(data, copy.format()), mapping, "COPY " + table.name())
                            .readAll(copy.format().header(), out);
                });
            }
            case Statement.CopyBatches(String name) -> {
                Table table = target(name, view.unhurried());
                yield copy(table, loadId, caller, out -> {
                    InputStream data = caller.client().copyIn(table.columns().size(), true, caller.interruption());
                    BatchFrames.read(data, table.columns(), out);
                });
            }
            default -> throw SqlException.notSupported("This statement");
        };
    }

    private String createAggregate(Definition definition, String text, Caller caller) {
        Defined function = ProverProcess.prove(definition, PROOF_LIMIT, caller.interruption()::beforeWaiting);
        SavedAggregate saved = new SavedAggregate(text, function);
        caller.interruption().check();
        catalog.submit(new Command.CreateAggregate(definition.name(), saved.encode()))
                .orThrow();
        caller.client().notice(saved.verdict());
        return "CREATE AGGREGATE";
    }

    /** If something was dropped between the check and the commit, the view is checked again. */
    private String createView(Statement.CreateView create, Request request, Caller caller) {
        checkUnreserved(create.name());
        while (true) {
            try (StatementSnapshot view = new StatementSnapshot(catalog, storage, caller)) {
                long version = view.take().version();
                Planner.ViewDescription checked = planner.describe(create, view.context(request));
                StoredView stored = new StoredView(
                        create.name(),
                        create.queryText(),
                        checked.columns(),
                        checked.relations(),
                        checked.aggregates());
                caller.interruption().check();
                Outcome outcome = catalog.submit(new Command.CreateView(stored, create.replace(), version));
                if (!(outcome instanceof Outcome.Refused refused && refused.state() == SqlState.CONCURRENT_CHANGE)) {
                    outcome.orThrow();
                    return "CREATE VIEW";
                }
            }
        }
    }

    private String createTable(Statement.CreateTable create) {
        Outcome outcome =
                catalog.submit(definition(create.name(), create.columns(), create.partitionKey(), create.partitions()));
        boolean existed = outcome instanceof Outcome.Refused refused && refused.state() == SqlState.DUPLICATE_TABLE;
        if (!(existed && create.ifNotExists())) {
            outcome.orThrow();
        }
        return "CREATE TABLE";
    }

    private String createTableAs(
            Statement.CreateTableAs create,
            Request request,
            StatementSnapshot view,
            Optional<String> loadId,
            Caller caller)
            throws IOException {
        try {
            // Under a load id, the table may be this very statement's work. The commit can tell.
            if (view.table(create.name()).isPresent() && loadId.isEmpty()) {
                throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + create.name() + "\" already exists");
            }
            Plan plan = planner.plan(create.query(), view.context(request));
            List<Column> columns = plan.columns().stream().map(Column::orNull).toList();
            if (new HashSet<>(columns.stream().map(Column::name).toList()).size() < columns.size()) {
                throw new SqlException(SqlState.DUPLICATE_COLUMN, "the query has two columns of the same name");
            }
            List<Integer> key = ColumnLists.positions(create.partitionKey(), columns, create.name());
            Command.CreateTable table = definition(create.name(), columns, key, create.partitions());
            return "SELECT " + save(storage.beginCreate(table, loadId), result(request, plan, view, caller), caller);
        } catch (SqlException e) {
            if (e.state() == SqlState.DUPLICATE_TABLE && create.ifNotExists()) {
                return "CREATE TABLE AS";
            }
            throw e;
        }
    }

    /** A query would find the catalog's relation, and never this one. */
    private static void checkUnreserved(String name) {
        if (PostgresCatalog.view(name).isPresent()) {
            throw SqlException.notSupported("A relation named like the catalog's \"" + name + "\"");
        }
    }

    private Command.CreateTable definition(String name, List<Column> columns, List<Integer> key, int partitions) {
        checkUnreserved(name);
        if (name.contains(".")) {
            throw SqlException.notSupported("A table outside the schema public, or with a dot in its name,");
        }
        int nodes = (int)
                catalog.local().members().stream().filter(Member::isActive).count();
        int spread = KEYLESS_PARTITIONS_PER_NODE * nodes;
        return new Command.CreateTable(name, columns, key, key.isEmpty() ? spread : partitions);
    }

    private String copy(Table table, Optional<String> loadId, Caller caller, Source rows) throws IOException {

        return "COPY " + save(storage.beginWrite(table, loadId), rows, caller);
    }

    private Source result(Request request, Plan plan, StatementSnapshot view, Caller caller) {
        return out -> {
            try (Rows rows =
                    queries.start(request.text(), () -> plan, view, caller).rows()) {
                for (Batch batch; (batch = rows.next(Long.MAX_VALUE)) != null; ) {
                    out.accept(batch);
                }
            }
        };
    }

    private static long save(Write write, Source rows, Caller caller) throws IOException {
        try (write) {
            rows.writeTo(write::add);
            // The last chance to cancel. From here on, the client must hear the true outcome.
            caller.interruption().check();
            return write.commit();
        }
    }

    private static Table target(String name, StatementSnapshot view) {
        return target(name, view.storedView(name).isPresent(), view.table(name));
    }

    private static Table target(String name, CatalogState state) {
        return target(name, state.views().containsKey(name), state.table(name).map(TableSnapshot::table));
    }

    private static Table target(String name, boolean isView, Optional<Table> table) {
        if (SystemTables.find(name).isPresent() || PostgresCatalog.view(name).isPresent() || isView) {
            throw SqlException.notSupported("Writing to a system table or a view");
        }
        return table.orElseThrow(
                () -> new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
    }
}
