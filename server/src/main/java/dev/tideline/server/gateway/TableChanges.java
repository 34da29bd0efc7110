package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plan;
import dev.tideline.server.session.Request;
import dev.tideline.server.system.PostgresCatalog;
import dev.tideline.sql.ColumnLists;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/** Runs CREATE TABLE, ALTER TABLE and DROP TABLE. */
record TableChanges(Catalog catalog, Planner planner, RowWrites rows) {
    private static final int KEYLESS_PARTITIONS_PER_NODE = 4;

    String create(Statement.CreateTable create, WriteStatement write) {
        try {
            write.define(definition(create.name(), create.columns(), create.partitionKey(), create.partitions()));
        } catch (SqlException e) {
            if (e.state() != SqlState.DUPLICATE_TABLE || !create.ifNotExists()) {
                throw e;
            }
        }
        return "CREATE TABLE";
    }

    String create(Statement.CreateTableAs create, Request request, WriteStatement write) throws IOException {
        StatementSnapshot view = write.view();
        try {
            if (view.table(create.name()).isPresent()) {
                throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + create.name() + "\" already exists");
            }
            Plan plan = planner.plan(create.query(), view.context(request));
            view.changes().define(definition(create, planner.columns(create, view.context(request))), view.committed());
            return "SELECT " + rows.addResult(view.state().table(create.name()).orElseThrow(), request, plan, write);
        } catch (SqlException e) {
            if (e.state() == SqlState.DUPLICATE_TABLE && create.ifNotExists()) {
                // A first try may have made it, so the commit must look for any load id there.
                view.state()
                        .table(create.name())
                        .ifPresent(made -> view.changes().append(made.table(), List.of(), RowChecksum.EMPTY));
                return "CREATE TABLE AS";
            }
            throw e;
        }
    }

    String alter(Statement.AlterColumnType alter, WriteStatement write) {
        write.define(new Command.DeclareScale(alter.table(), alter.column(), alter.type()));
        return "ALTER TABLE";
    }

    String drop(Statement.DropTable drop, WriteStatement write) {
        write.define(new Command.DropTable(drop.names(), drop.ifExists(), drop.cascade()));
        return "DROP TABLE";
    }

    /** For EXPLAIN: the table in which a statement would store this plan's rows. It changes nothing. */
    Optional<Table> targetOf(Statement statement, Plan plan, StatementSnapshot view) {
        if (statement instanceof Statement.CreateTableAs create) {
            Command.CreateTable made = definition(
                    create, plan.columns().stream().map(Column::orNull).toList());
            return Optional.of(new Table(0, made.name(), made.columns(), made.partitionKey(), made.partitions()));
        }
        if (statement instanceof Statement.Correct correct
                && correct.correction().addsRows()
                && correct.correction().returning().isEmpty()) {
            return Optional.of(RowChanges.of(
                    RowWrites.target(correct.table(), view.state()).table()));
        }
        return statement instanceof Statement.Insert insert
                ? Optional.of(RowWrites.target(insert.table(), view.state()).table())
                : Optional.empty();
    }

    /** A query would find the catalog's relation, and never this one. */
    static void checkUnreserved(String name) {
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
}
