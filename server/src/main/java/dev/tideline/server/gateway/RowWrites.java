package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.IdentityColumn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillSpace;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.server.copy.BatchFrames;
import dev.tideline.server.copy.ColumnMapping;
import dev.tideline.server.copy.CopyMemory;
import dev.tideline.server.copy.PacedRecords;
import dev.tideline.server.keys.TableChecks;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Repeats;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.bind.ColumnLists;
import dev.tideline.sql.bind.ConflictAction;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.bind.UpsertBinder;
import dev.tideline.sql.tree.QueryNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Runs INSERT and COPY FROM. Each method returns how many rows it added. */
final class RowWrites {
    /**
     * An INSERT, ready to run.
     *
     * @param rows empty unless binding has worked them all out
     * @param repeats a row for each of the first of its {@link Repeats}
     */
    private record BoundInsert(
            TableSnapshot target,
            TableChecks checks,
            Plan plan,
            Optional<Batch> rows,
            Optional<ConflictAction> onConflict,
            Optional<UnaryOperator<Batch>> numbering,
            Optional<Batch> repeats) {}

    private final Planner planner;
    private final Queries queries;
    private final CopyMemory copyMemory;
    private final MemoryBudget memory;

    RowWrites(Planner planner, Queries queries, SpillSpace disk, MemoryBudget memory) {
        this.memory = memory;
        this.copyMemory = new CopyMemory(Runtime.getRuntime().maxMemory() / 4, disk);
        this.planner = planner;
        this.queries = queries;
    }

    long insert(Statement.Insert insert, Request request, WriteStatement write) throws IOException {
        Supplier<BoundInsert> binding = () -> {
            TableSnapshot target = write.view().names().content(insert.table(), Privilege.INSERT);
            Planner.Context context = write.view().context(request);
            Optional<UpsertBinder.Upsert> upsert = insert.onConflict().map(_ -> planner.planUpsert(insert, context));
            Plan plan = upsert.map(UpsertBinder.Upsert::rows).orElseGet(() -> planner.plan(insert, context));
            ConstantErrors.raise(insert.source(), context);
            CatalogState state = write.view().state();
            insert.onConflict()
                    .ifPresent(
                            clause -> Identities.checkAssignments(clause.assignments(), false, target.table(), state));
            Optional<IdentityColumn> declared = Identities.of(target.table(), state);
            long open = declared.isEmpty() ? 0 : Identities.leftOpenBy(insert, plan, target.table(), declared.get());
            Optional<IdentityColumn> identity = declared.filter(_ -> open > 0);
            identity.ifPresent(column -> write.view().names().requireUntested(target.table(), column.column()));
            if (identity.isPresent() && insert.returnsRows() && upsert.isEmpty()) {
                // Its RETURNING must wait for the values.
                upsert = Optional.of(planner.planUpsert(insert, context));
                plan = upsert.get().rows();
            }
            Optional<Batch> listed = ListedRows.of(plan);
            Optional<ConflictAction> action = upsert.map(UpsertBinder.Upsert::action);
            boolean tellsOfRows = insert.returnsRows()
                    || action.filter(ConflictAction::tellsOfRows).isPresent();
            Iterable<List<Planner.Parameter>> repeats =
                    write.caller().client().repeats().values();
            return new BoundInsert(
                    target,
                    checksOf(target, request, write),
                    plan,
                    listed,
                    action,
                    identity.map(column -> write.identities().filling(target.table(), column, open, write.view())),
                    listed.isPresent() && !tellsOfRows && repeats.iterator().hasNext()
                            ? planner.rowsOfRepeats(insert, context, repeats)
                            : Optional.empty());
        };

        BoundInsert first = (insert.source().tree() instanceof QueryNode.ValuesList && !insert.returnsRows()
                        ? write.view()
                                .tryWithLocalCopy(() -> Optional.of(binding.get())
                                        .filter(quick -> quick.rows().isPresent()))
                        : Optional.<BoundInsert>empty())
                .orElseGet(binding);
        BoundInsert bound = first;
        if (first.rows().isEmpty()
                && write.keys().hasWaitingRows()
                && !Queries.tablesOf(first.plan()).isEmpty()) {
            write.keys().flush();
            write.view().renew();
            bound = binding.get();
        }
        long added = add(insert, bound, request, write);
        addRepeats(bound, write);
        return added;
    }

    private long add(Statement.Insert insert, BoundInsert bound, Request request, WriteStatement write)
            throws IOException {
        if (bound.onConflict().isPresent()) {
            return upsert(bound, bound.onConflict().get(), request, write);
        }
        if (insert.returnsRows()) {
            return addAndReturn(bound, request, write);
        }
        return bound.rows().isEmpty() && bound.numbering().isEmpty()
                ? addResult(bound.target(), bound.checks(), request, bound.plan(), write)
                : write.addRows(bound.target(), bound.checks(), throughGateway(bound, request, write));
    }

    private static void addRepeats(BoundInsert bound, WriteStatement write) {
        Batch rows = bound.repeats()
                .map(bound.numbering().orElse(UnaryOperator.identity()))
                .flatMap(bound.checks()::admittedStart)
                .orElse(null);
        if (rows != null) {
            write.addRepeats(bound.target(), bound.checks(), bound.onConflict().orElse(ConflictAction.FAIL), rows);
            write.caller().client().repeats().take(rows.size());
        }
    }

    private long upsert(BoundInsert bound, ConflictAction action, Request request, WriteStatement write)
            throws IOException {
        if (action.returned().isEmpty()) {
            return write.addRows(
                    bound.target(), bound.checks(), action, throughGateway(bound, request, write), _ -> {});
        }
        try (ReturnedRows returned = new ReturnedRows(action.returned(), memory)) {
            long count = write.addRows(
                    bound.target(), bound.checks(), action, throughGateway(bound, request, write), returned::takeFrom);
            return handOver(returned, count, write);
        }
    }

    private WriteStatement.Source throughGateway(BoundInsert bound, Request request, WriteStatement write) {
        return sink -> {
            Consumer<Batch> out = bound.numbering()
                    .<Consumer<Batch>>map(fill -> rows -> sink.accept(fill.apply(rows)))
                    .orElse(sink);
            bound.rows().ifPresentOrElse(out, () -> {
                try (Rows rows = queries.start(request.text(), bound::plan, write.view(), write.caller())
                        .rows()) {
                    for (Batch batch; (batch = rows.next(Long.MAX_VALUE)) != null; ) {
                        out.accept(batch);
                    }
                }
            });
            return WriteStatement.Stored.NONE;
        };
    }

    private static long handOver(ReturnedRows returned, long count, WriteStatement write) {
        write.keys().check();
        if (count == 0) {
            returned.clear();
        }
        write.caller().client().returned(returned.handOver());
        return count;
    }

    private TableChecks checksOf(TableSnapshot target, Request request, WriteStatement write) {
        return new ConstraintChanges(planner, new TableProbes(planner, queries), request, write)
                .checksOf(target.table());
    }

    private long addAndReturn(BoundInsert bound, Request request, WriteStatement write) throws IOException {
        List<Column> columns = bound.plan().columns();
        int width = bound.target().table().columns().size();
        try (ReturnedRows returned = new ReturnedRows(columns.subList(width, columns.size()), memory)) {
            WriteStatement.Source rows = throughGateway(bound, request, write);
            long added = write.addRows(
                    bound.target(), bound.checks(), out -> rows.writeTo(batch -> out.accept(returned.takeFrom(batch))));
            return handOver(returned, added, write);
        }
    }

    long copyText(Statement.CopyFrom copy, Request request, WriteStatement write) throws IOException {
        write.view().takeUnhurried();
        TableSnapshot target = write.view().names().content(copy.table(), Privilege.INSERT);
        Table table = target.table();
        List<Integer> given = ColumnLists.ordinals(copy.columns(), table);
        UnaryOperator<Batch> complete = completing(copy.table(), given, request, write);
        ColumnMapping mapping = ColumnMapping.of(
                table.name(),
                given.stream()
                        .map(table::column)
                        .map(column -> copy.condition().isPresent() ? column.orNull() : column)
                        .toList(),
                List.of());
        Optional<Expression> condition = copy.condition()
                .map(text -> planner.conditionOf(
                        new Namespace.Default(text, write.caller().settings().timeZone()),
                        table,
                        write.view().context(request)));
        return write.addRows(target, checksOf(target, request, write), all -> {
            Consumer<Batch> out = condition
                    .<Consumer<Batch>>map(wanted -> new CopyFilter(wanted, table, all))
                    .orElse(all);
            InputStream data = data(mapping.given().size(), copy.format().binary(), write);
            try (CopyMemory.Grant grant = grantFor(write.caller())) {
                new PacedRecords(
                                data,
                                copy.format(),
                                mapping,
                                "COPY " + table.name(),
                                write.caller().settings().timeZone(),
                                grant,
                                rows -> out.accept(complete.apply(rows)))
                        .readAll();
            }
            return WriteStatement.Stored.NONE;
        });
    }

    long copyBatches(String name, Request request, WriteStatement write) throws IOException {
        write.view().takeUnhurried();
        TableSnapshot target = write.view().names().content(name, Privilege.INSERT);
        List<Column> columns = target.table().visibleColumns();
        UnaryOperator<Batch> complete = completing(name, target.table().visibleOrdinals(), request, write);
        UnaryOperator<Batch> number = Identities.of(target.table(), write.view().state())
                .map(identity ->
                        write.identities().filling(target.table(), identity, Identities.ANY_NUMBER, write.view()))
                .orElse(UnaryOperator.identity());
        return write.addRows(target, checksOf(target, request, write), out -> {
            BatchFrames.read(
                    data(columns.size(), true, write),
                    columns,
                    grantFor(write.caller()),
                    rows -> out.accept(number.apply(complete.apply(rows))));
            return WriteStatement.Stored.NONE;
        });
    }

    private UnaryOperator<Batch> completing(String table, List<Integer> given, Request request, WriteStatement write) {
        return new ColumnChanges(planner, request, write)
                .completing(write.view().names().targetOfCopy(table, given), given);
    }

    private CopyMemory.Grant grantFor(Caller caller) {
        return copyMemory.grantFor(caller.login().id(), caller.interruption()::check);
    }

    private static InputStream data(int columns, boolean binary, WriteStatement write) {
        Caller caller = write.caller();
        return caller.client().copyIn(columns, binary, caller.interruption());
    }

    /** For a table that the statement has just made. */
    long addResult(TableSnapshot target, Request request, Plan plan, WriteStatement write) throws IOException {
        return addResult(target, new TableChecks(target.table(), List.of()), request, plan, write);
    }

    private long addResult(
            TableSnapshot target, TableChecks checks, Request request, Plan unchecked, WriteStatement write)
            throws IOException {
        Plan plan = checks.guarding(unchecked, Expression.TRUE);
        return write.addRows(target, checks, out -> {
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
}
