package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Rights;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillSpace;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.UserChanges;
import dev.tideline.server.keys.KeyedWrites;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.DefaultChecks;
import dev.tideline.server.session.Request;
import dev.tideline.server.system.IdentitySequence;
import dev.tideline.server.system.QueryLog;
import dev.tideline.sql.LocationStatement;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statement.AboutUsers;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Hands each statement that changes something to its handler, which adds to the transaction. */
final class Writes {
    private static final int MOST_ATTEMPTS = 200;
    private static final int MOST_RACES_FOR_A_NAME = 5;
    private static final long LONGEST_PAUSE_MILLIS = 250;

    /** A statement that has lost twice and taken this long locks its table. Small ones seldom do, since that holds up all writers. */
    private static final long LOSING_NANOS = 500_000_000;

    private static final Set<SqlState> NAME_IS_TAKEN =
            Set.of(SqlState.DUPLICATE_TABLE, SqlState.DUPLICATE_COLUMN, SqlState.DUPLICATE_SCHEMA);

    private final Catalog catalog;
    private final Planner planner;
    private final QueryLog log;
    private final RowWrites rows;
    private final RowCorrections corrections;
    private final TableChanges tables;
    private final ViewChanges views;
    private final MaterializedViewChanges materialized;
    private final LakeStatements lake;
    private final TableProbes probes;

    Writes(
            Catalog catalog,
            TemporarySchemas temporary,
            Planner planner,
            Queries queries,
            QueryLog log,
            MemoryBudget memory,
            SpillSpace disk) {
        this.catalog = catalog;
        this.planner = planner;
        this.log = log;
        this.rows = new RowWrites(planner, queries, disk, memory);
        this.corrections = new RowCorrections(planner, queries, memory);
        this.probes = new TableProbes(planner, queries);
        temporary.start();
        this.tables = new TableChanges(catalog, planner, rows, probes, temporary);
        this.lake = new LakeStatements(planner, queries, tables, memory);
        this.views = new ViewChanges(planner, tables);
        this.materialized = new MaterializedViewChanges(planner, views, tables, rows);
    }

    /** Returns the command tag. */
    String run(
            Request request,
            Snapshots snapshots,
            KeyedWrites keys,
            Identities identities,
            BooleanSupplier alone,
            Caller caller)
            throws IOException {
        Rights rights = AccessControl.toWrite(request.statement(), caller);
        boolean deletes = request.statement() instanceof Statement.DeletesRows
                || request.statement() instanceof MessageStatement.DeleteKeys;
        // The rows of a COPY cannot be read twice.
        boolean repeatsRows = deletes
                || request.statement() instanceof Statement.Insert
                || request.statement() instanceof Statement.CreateTableAs;
        boolean defines = request.statement() instanceof Statement.Defines
                || request.statement() instanceof Statement.ChangeLocations
                || request.statement() instanceof Statement.ChangeConnections;
        // An INSERT decides for itself, once it knows whether it reads a table.
        if (!(request.statement() instanceof Statement.Insert
                || request.statement() instanceof MessageStatement.AddRows)) {
            keys.flush();
        }
        caller.settings().locks().requireHeld();
        caller.settings().locks().noteStatement();
        long startNanos = System.nanoTime();
        for (int attempt = 1; ; attempt++) {
            if (deletes) {
                snapshots.changes().prepareToDelete();
            }
            Runnable forgetLookups = snapshots.changes().markExpectations();
            try (StatementSnapshot view = snapshots.next(caller, rights)) {
                view.recordLookups();
                if (repeatsRows || MaterializedViewChanges.storesRows(request.statement())) {
                    view.heedLocks();
                }
                return run(request, new WriteStatement(catalog, view, keys, identities, alone, caller, rights));
            } catch (LockedSource locked) {
                forgetLookups.run();
                caller.settings().locks().awaitSource(locked.table);
                // It has lost to nobody.
                attempt--;
                startNanos = System.nanoTime();
            } catch (SqlException e) {
                // A lone statement that lost its rows to another, or whose names have changed their meaning, runs again
                // after that one, as it would have waited in PostgreSQL.
                boolean conflicted = (defines || (repeatsRows && attempt < MOST_ATTEMPTS))
                        && e.state() == SqlState.CONCURRENT_CHANGE;
                boolean lostItsName = NAME_IS_TAKEN.contains(e.state())
                        && attempt < MOST_RACES_FOR_A_NAME
                        && yieldsItsName(request.statement());
                boolean again = (conflicted || lostItsName)
                        && !caller.settings().repeatableRead()
                        && alone.getAsBoolean()
                        && !caller.settings().locks().hasLostAny();
                if (!again) {
                    throw e;
                }
                snapshots.changes().close();
                keys.close();
                caller.settings().locks().forgetWrites();
                if (conflicted && attempt >= 2 && System.nanoTime() - startNanos > LOSING_NANOS) {
                    lockTablesOf(request.statement(), snapshots, caller, rights);
                }
                if (repeatsRows || MaterializedViewChanges.storesRows(request.statement())) {
                    pauseAtRandom(attempt, caller);
                }
            }
        }
    }

    private static void lockTablesOf(Statement statement, Snapshots snapshots, Caller caller, Rights rights) {
        List<Long> tables;
        try (StatementSnapshot view = snapshots.next(caller, rights)) {
            tables = tablesOf(statement, view).stream()
                    .flatMap(name -> view.names().relation(name, true).stream())
                    .map(CatalogObject::id)
                    .sorted()
                    .toList();
        }
        tables.forEach(caller.settings().locks()::lockTable);
    }

    private static List<String> tablesOf(Statement statement, StatementSnapshot view) {
        return switch (statement) {
            case Statement.Correct correct -> List.of(correct.table());
            case Statement.Insert insert -> List.of(insert.table());
            case Statement.Truncate truncate -> truncate.tables();
            case Statement.ChangeObjects(ObjectStatement.Alter alter) -> List.of(alter.name());
            case Statement.ChangeObjects(ObjectStatement.CreateIndex index) -> List.of(index.table());
            case Statement.ChangeObjects(ObjectStatement.SetSequence set) ->
                IdentitySequence.find(set.name(), view.names().viewer()).stream()
                        .map(sequence ->
                                RelationName.of(sequence.table().name()).qualified())
                        .toList();
            default -> List.of();
        };
    }

    /** These look for the name before they read anything, so if they run again they do nothing, or are refused at once. */
    private static boolean yieldsItsName(Statement statement) {
        return (statement instanceof Statement.CreateTableAs table && table.ifNotExists())
                || (statement instanceof Statement.CreateForeignTable foreign && foreign.ifNotExists())
                || (statement instanceof Statement.CreateMaterializedView view && view.ifNotExists())
                || statement instanceof Statement.ChangeObjects;
    }

    /** So that statements which want the same rows stop meeting. */
    private static void pauseAtRandom(int attempt, Caller caller) {
        long mostMillis = Math.min(1L << Math.min(attempt, Integer.SIZE), LONGEST_PAUSE_MILLIS);
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(TimeUnit.MILLISECONDS.toNanos(mostMillis)));
        caller.interruption().check();
    }

    TableProbes probes() {
        return probes;
    }

    TableChanges tables() {
        return tables;
    }

    private String run(Request request, WriteStatement write) throws IOException {
        return switch ((Statement.Change) request.statement()) {
            case Statement.CreateTable create -> tables.create(create, request, write);
            case Statement.CreateTableLike create -> tables.create(create, request, write);
            case Statement.CreateTableAs create -> tables.create(create, request, write);
            case Statement.ChangeObjects(ObjectStatement change) ->
                new ObjectChanges(
                                new ColumnChanges(planner, request, write),
                                new PolicyChanges(planner, request, write),
                                new FunctionChanges(planner, request, write),
                                new ConstraintChanges(planner, probes, request, write),
                                corrections,
                                write)
                        .run(change);
            case Statement.UndropTable undrop -> tables.undrop(undrop, write);
            case Statement.DropTable drop -> tables.drop(drop, write);
            case Statement.CreateView create -> views.create(create, request, write);
            case Statement.DropView drop -> views.drop(drop, false, write);
            case Statement.CreateMaterializedView create -> materialized.create(create, request, write);
            case Statement.RefreshMaterializedView(String name) -> materialized.refresh(name, request, write);
            case Statement.DropMaterializedView(Statement.DropView drop) -> views.drop(drop, true, write);
            case Statement.CreateAggregate create ->
                AggregateChanges.create(create.definition(), create.dumped().orElse(request.text()), write);
            case Statement.DropAggregate drop -> AggregateChanges.drop(drop, write);
            case Statement.Insert insert -> "INSERT 0 " + rows.insert(insert, request, write);
            case Statement.Correct correct -> corrections.correct(correct, request, write);
            case Statement.Truncate truncate -> corrections.truncate(new ForeignKeys(write).followed(truncate), write);
            case Statement.CopyFrom copy -> "COPY " + rows.copyText(copy, request, write);
            case Statement.CopyBatches copy -> "COPY " + rows.copyBatches(copy.table(), request, write);
            case Statement.ChangeLocations(LocationStatement change) -> new LocationChanges(write).run(change);
            case Statement.ChangeConnections connections -> new ConnectionChanges(write).run(connections.change());
            case Statement.ChangeSource source ->
                new SourceChanges(planner, probes, request, write).run(source.name(), source.change());
            case Statement.Internal own ->
                new MessageWrites(planner, probes, corrections).run((MessageStatement) own, request, write);
            case Statement.CreateForeignTable create -> lake.create(create, write);
            case Statement.CopyToLocation copy -> lake.copy(copy, request, write);
            case Statement.AlterNode alter -> new NodeChanges(catalog).run(alter, write);
            case AboutUsers statement -> run(statement, new UserChanges(write::define), write);
        };
    }

    private String run(AboutUsers statement, UserChanges users, WriteStatement write) {
        Caller caller = write.caller();
        Account by = caller.account();
        return switch (statement) {
            case AboutUsers.Create create -> {
                users.create(create, caller.settings().timeZone());
                yield "CREATE ROLE";
            }
            case AboutUsers.SetPassword change -> {
                users.setPassword(change, by);
                yield "ALTER ROLE";
            }
            case AboutUsers.Alter alter -> {
                users.alter(alter, by, caller.settings().timeZone());
                yield "ALTER ROLE";
            }
            case AboutUsers.SetDefault change -> {
                users.setDefault(change, by, new DefaultChecks());
                yield change.user().isEmpty() ? "ALTER SYSTEM" : "ALTER ROLE";
            }
            case AboutUsers.SetDirectory change -> {
                users.setDirectory(change, write.view().state().users().directory());
                yield change.isNew() ? "CREATE DIRECTORY" : "ALTER DIRECTORY";
            }
            case AboutUsers.DropDirectory drop -> {
                users.dropDirectory(drop, write.view().state().users().directory());
                yield "DROP DIRECTORY";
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
                if (change.limit().equals("keep_audit")) {
                    AuditTrail.keepFor(change.value(), write);
                } else {
                    users.setLimit(change, by);
                }
                yield change.user().isEmpty() ? "ALTER SYSTEM" : "ALTER ROLE";
            }
            case AboutUsers.CancelQuery(int query, int node) -> {
                log.cancel(node, query, by);
                yield "CANCEL QUERY";
            }
        };
    }
}
