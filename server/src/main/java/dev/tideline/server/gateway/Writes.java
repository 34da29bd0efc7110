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
import dev.tideline.columns.SpillSpace;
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

/** The statements that change something. Each adds to its transaction. */
final class Writes {
    private static final int KEYLESS_PARTITIONS_PER_NODE = 4;
    private static final Duration PROOF_LIMIT = Duration.ofSeconds(30);

    private final Catalog catalog;
    private final Planner planner;
    private final Queries queries;
    private final QueryLog log;
    private final CopyMemory copyMemory;

    Writes(Catalog catalog, Planner planner, Queries queries, QueryLog log, SpillSpace disk) {
        this.copyMemory = new CopyMemory(Runtime.getRuntime().maxMemory() / 4, disk);
        this.catalog = catalog;
        this.planner = planner;
        this.queries = queries;
        this.log = log;
    }

    /** Returns the command tag. */
    String run(Request request, Snapshots snapshots, BooleanSupplier alone, Caller caller) throws IOException {
        Rights rights = AccessControl.toWrite(request.statement(), caller);
        while (true) {
            try (StatementSnapshot view = snapshots.next(caller, rights)) {
                return run(request, new WriteStatement(catalog, view, alone, caller, rights));
            } catch (SqlException e) {
                // If what a lone view names has changed between its check and its commit, it is checked again.
                boolean again = request.statement() instanceof Statement.CreateView
                        && e.state() == SqlState.CONCURRENT_CHANGE
                        && !caller.settings().repeatableRead()
                        && alone.getAsBoolean();
                if (!again) {
                    throw e;
                }
            }
        }
    }

    /** For EXPLAIN: the table in which a statement would store this plan's rows. It changes nothing. */
    Optional<Table> targetOf(Statement statement, Plan plan, StatementSnapshot view) {
        if (statement instanceof Statement.CreateTableAs create) {
            Command.CreateTable made = definition(
                    create, plan.columns().stream().map(Column::orNull).toList());
            return Optional.of(new Table(0, made.name(), made.columns(), made.partitionKey(), made.partitions()));
        }
        return statement instanceof Statement.Insert insert
                ? Optional.of(target(insert.table(), view.state()).table())
                : Optional.empty();
    }

    private String run(Request request, WriteStatement write) throws IOException {
        return switch (request.statement()) {
            case Statement.CreateTable create -> createTable(create, write);
            case Statement.CreateTableAs create -> createTableAs(create, request, write);
            case Statement.DropTable(List<String> names, boolean ifExists, boolean cascade) -> {
                write.define(new Command.DropTable(names, ifExists, cascade));
                yield "DROP TABLE";
            }
            case Statement.AlterColumnType(String table, String column, Type type) -> {
                write.define(new Command.DeclareScale(table, column, type));
                yield "ALTER TABLE";
            }
            case Statement.CreateView create -> createView(create, request, write);
            case Statement.DropView(List<String> names, boolean ifExists, boolean cascade) -> {
                write.define(new Command.DropView(names, ifExists, cascade));
                yield "DROP VIEW";
            }
            case Statement.CreateAggregate create -> createAggregate(create.definition(), request.text(), write);
            case Statement.DropAggregate(String name, boolean ifExists) -> {
                write.define(new Command.DropAggregate(name, ifExists));
                yield "DROP AGGREGATE";
            }
            case AboutUsers statement ->
                run(statement, new UserChanges(write::define), write.caller().account());
            case Statement.AlterNode alter -> {
                if (!write.alone().getAsBoolean()) {
                    throw new SqlException(
                            SqlState.ACTIVE_TRANSACTION,
                            "ALTER NODE cannot run inside a transaction block. Send it by itself.");
                }
                yield new NodeChanges(catalog, write::submit).run(alter);
            }
            case Statement.Insert insert -> "INSERT 0 " + insert(insert, request, write);
            case Statement.CopyFrom copy -> "COPY " + copyText(copy, write);
            case Statement.CopyBatches(String name) -> "COPY " + copyBatches(name, write);
            default -> throw SqlException.notSupported("This statement");
        };
    }

    private String run(AboutUsers statement, UserChanges users, Account by) {
        return switch (statement) {
            case AboutUsers.Create create -> {
                users.create(create);
                yield "CREATE ROLE";
            }
            case AboutUsers.SetPassword change -> {
                users.setPassword(change, by);
                yield "ALTER ROLE";
            }
            case AboutUsers.Drop drop -> {
                users.drop(drop);
                yield "DROP ROLE";
            }
            case AboutUsers.Grant grant -> {
                users.grant(grant);
                yield grant.granted() ? "GRANT ROLE" : "REVOKE ROLE";
            }
            case AboutUsers.SetLimit change -> {
                users.setLimit(change);
                yield change.limit().equals("seats") ? "ALTER SYSTEM" : "ALTER ROLE";
            }
            case AboutUsers.CancelQuery(int query, int node) -> {
                log.cancel(node, query, by);
                yield "CANCEL QUERY";
            }
        };
    }

    private static String createAggregate(Definition definition, String text, WriteStatement write) {
        Caller caller = write.caller();
        Defined function = ProverProcess.prove(definition, PROOF_LIMIT, caller.interruption()::beforeWaiting);
        SavedAggregate saved = new SavedAggregate(text, function);
        write.define(new Command.CreateAggregate(definition.name(), saved.encode()));
        caller.client().notice(saved.verdict());
        return "CREATE AGGREGATE";
    }

    private String createView(Statement.CreateView create, Request request, WriteStatement write) {
        checkUnreserved(create.name());
        write.define(definition(create, request, write.view()));
        return "CREATE VIEW";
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

    private String createTable(Statement.CreateTable create, WriteStatement write) {
        try {
            write.define(definition(create.name(), create.columns(), create.partitionKey(), create.partitions()));
        } catch (SqlException e) {
            if (e.state() != SqlState.DUPLICATE_TABLE || !create.ifNotExists()) {
                throw e;
            }
        }
        return "CREATE TABLE";
    }

    private String createTableAs(Statement.CreateTableAs create, Request request, WriteStatement write)
            throws IOException {
        StatementSnapshot view = write.view();
        try {
            if (view.table(create.name()).isPresent()) {
                throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + create.name() + "\" already exists");
            }
            Plan plan = planner.plan(create.query(), view.context(request));
            view.changes().define(definition(create, planner.columns(create, view.context(request))), view.committed());
            return "SELECT " + addResult(view.state().table(create.name()).orElseThrow(), request, plan, write);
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

    private Command.CreateTable definition(Statement.CreateTableAs create, List<Column> columns) {
        if (new HashSet<>(columns.stream().map(Column::name).toList()).size() < columns.size()) {
            throw new SqlException(SqlState.DUPLICATE_COLUMN, "the query has two columns of the same name");
        }
        List<Integer> key = ColumnLists.positions(create.partitionKey(), columns, create.name());
        return definition(create.name(), columns, key, create.partitions());
    }

    private Command.CreateTable definition(String name, List<Column> columns, List<Integer> key, int partitions) {
        checkUnreserved(name);
        if (name.contains(".")) {
            throw SqlException.notSupported("A table outside the schema public, or with a dot in its name,");
        }
        ColumnLists.checkWidth(columns);
        int nodes = (int)
                catalog.local().members().stream().filter(Member::isActive).count();
        int spread = KEYLESS_PARTITIONS_PER_NODE * nodes;
        return new Command.CreateTable(name, columns, key, key.isEmpty() ? spread : partitions);
    }

    private long insert(Statement.Insert insert, Request request, WriteStatement write) throws IOException {
        TableSnapshot target = target(insert.table(), write.view().state());
        return addResult(target, request, planner.plan(insert, write.view().context(request)), write);
    }

    private long copyText(Statement.CopyFrom copy, WriteStatement write) throws IOException {
        write.view().takeUnhurried();
        TableSnapshot target = target(copy.table(), write.view().state());
        Table table = target.table();
        ColumnMapping mapping = ColumnMapping.of(table.name(), table.columns(), copy.columns());
        return write.addRows(target, out -> {
            InputStream data = data(mapping.given().size(), false, write);
            try (CopyMemory.Grant grant = grantFor(write.caller())) {
                new PacedRecords(
                                data,
                                copy.format(),
                                mapping,
                                "COPY " + table.name(),
                                write.caller().settings().timeZone(),
                                grant,
                                out)
                        .readAll();
            }
            return WriteStatement.Stored.NONE;
        });
    }

    private long copyBatches(String name, WriteStatement write) throws IOException {
        write.view().takeUnhurried();
        TableSnapshot target = target(name, write.view().state());
        List<Column> columns = target.table().columns();
        return write.addRows(target, out -> {
            BatchFrames.read(data(columns.size(), true, write), columns, grantFor(write.caller()), out);
            return WriteStatement.Stored.NONE;
        });
    }

    private CopyMemory.Grant grantFor(Caller caller) {
        return copyMemory.grantFor(caller.account().id(), caller.interruption()::check);
    }

    private static InputStream data(int columns, boolean binary, WriteStatement write) {
        return write.caller().client().copyIn(columns, binary, write.caller().interruption());
    }

    private long addResult(TableSnapshot target, Request request, Plan plan, WriteStatement write) throws IOException {
        return write.addRows(target, out -> {
            try (Rows rows = queries.startInto(target.table(), request.text(), plan, write.view(), write.caller())
                    .rows()) {
                for (Batch batch; (batch = rows.next(Long.MAX_VALUE)) != null; ) {
                    out.accept(batch);
                }
                RunningQuery query = rows.running().orElseThrow().query();
                return new WriteStatement.Stored(query.written(), query.writtenChecksum());
            }
        });
    }

    private static TableSnapshot target(String name, CatalogState state) {
        if (SystemTables.find(name).isPresent()
                || PostgresCatalog.view(name).isPresent()
                || state.views().containsKey(name)) {
            throw SqlException.notSupported("Writing to a system table or a view");
        }
        return state.table(name)
                .orElseThrow(
                        () -> new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
    }
}
