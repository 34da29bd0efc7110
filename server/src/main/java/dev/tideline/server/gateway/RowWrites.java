package dev.tideline.server.gateway;

import java.util.function.Supplier;
import dev.tideline.sql.tree.QueryNode;
import java.util.Optional;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SpillSpace;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.plan.Plan;
import dev.tideline.server.copy.BatchFrames;
import dev.tideline.server.copy.ColumnMapping;
import dev.tideline.server.copy.CopyMemory;
import dev.tideline.server.copy.PacedRecords;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.system.PostgresCatalog;
import dev.tideline.server.system.SystemTables;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Runs INSERT and COPY FROM. Each method returns how many rows it added. */
final class RowWrites {
    /** @param rows empty unless binding has worked them all out */
    private record BoundInsert(TableSnapshot target, Plan plan, Optional<Batch> rows) {}

    private final Planner planner;
    private final Queries queries;
    private final CopyMemory copyMemory;

    RowWrites(Planner planner, Queries queries, SpillSpace disk) {
        this.copyMemory = new CopyMemory(Runtime.getRuntime().maxMemory() / 4, disk);
        this.planner = planner;
        this.queries = queries;
    }

    long insert(Statement.Insert insert, Request request, WriteStatement write) throws IOException {
        Supplier<BoundInsert> binding = () -> {
            TableSnapshot target = target(insert.table(), write.view().state());
            Plan plan = planner.plan(insert, write.view().context(request));
            return new BoundInsert(target, plan, ListedRows.of(plan));
        };
        BoundInsert bound = (insert.source().tree() instanceof QueryNode.ValuesList ? write.view().tryWithLocalCopy(binding) : Optional.<BoundInsert>empty()).filter(quick -> quick.rows().isPresent())
                .orElseGet(binding);
        if (bound.rows().isEmpty()) {
            return addResult(bound.target(), request, bound.plan(), write);
        }
        return write.addRows(bound.target(), out -> {
            out.accept(bound.rows().get());
            return WriteStatement.Stored.NONE;
        });
    }

    long copyText(Statement.CopyFrom copy, WriteStatement write) throws IOException {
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

    long copyBatches(String name, WriteStatement write) throws IOException {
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

    long addResult(TableSnapshot target, Request request, Plan plan, WriteStatement write) throws IOException {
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

    static TableSnapshot target(String name, CatalogState state) {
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
