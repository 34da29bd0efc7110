package dev.tideline.server.gateway;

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
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Interruption;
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
            WriteTarget target,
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
        boolean isListed = insert.source().tree() instanceof QueryNode.ValuesList;
        Supplier<BoundInsert> binding =
                () -> bind(insert, open(insert.table(), !isListed, request, write), request, write);
        BoundInsert first = (isListed && !insert.returnsRows()
                        ? write.view()
                                .tryWithLocalCopy(() -> write.inTheWay(insert.table(), Privilege.INSERT, false)
                                                .isPresent()
                                        ? Optional.empty()
                                        : Optional.of(binding.get())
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
        write.noteSource(bound.plan());
        long added = add(insert, bound, request, write);
        addRepeats(bound, write);
        return added;
    }

    private WriteTarget open(String table, boolean mayRead, Request request, WriteStatement write) {
        return WriteTarget.open(table, Privilege.INSERT, mayRead, new TableProbes(planner, queries), request, write);
    }

    private BoundInsert bind(Statement.Insert insert, WriteTarget target, Request request, WriteStatement write) {
        Planner.Context context = write.view().context(request);
        Table table = target.table();
        Optional<IdentityColumn> declared = target.identity();
        long open = declared.isEmpty()
                ? 0
                : Identities.leftOpenBy(
                        insert,
                        () -> planner.planUpsert(insert.onlyRows(), context).givenColumns(),
                        table,
                        declared.get());
        Optional<IdentityColumn> identity = declared.filter(_ -> open > 0);
        // The gateway settles conflicts and draws identities, in the rows' order, and only then works out a RETURNING.
        Optional<UpsertBinder.Upsert> settled = insert.onConflict().isPresent() || identity.isPresent()
                ? Optional.of(planner.planUpsert(insert, context))
                : Optional.empty();
        Optional<UpsertBinder.Upsert> upsert =
                settled.filter(_ -> insert.onConflict().isPresent() || insert.returnsRows());
        Plan plan = settled.map(UpsertBinder.Upsert::rows).orElseGet(() -> planner.plan(insert, context));
        ConstantErrors.raise(insert.source(), context);
        insert.onConflict()
                .ifPresent(clause -> Identities.checkAssignments(
                        clause.assignments(), false, table, write.view().state()));
        identity.ifPresent(column -> write.view().names().requireUntested(table, column.column()));
        Optional<Batch> listed = ListedRows.of(plan);
        Optional<ConflictAction> action = upsert.map(UpsertBinder.Upsert::action);
        boolean tellsOfRows = insert.returnsRows()
                || action.filter(ConflictAction::tellsOfRows).isPresent();
        Iterable<List<Planner.Parameter>> repeats =
                write.caller().client().repeats().values();
        return new BoundInsert(
                target,
                plan,
                listed,
                action,
                identity.map(column -> target.numbering(column, open, upsert.isEmpty())),
                listed.isPresent() && !tellsOfRows && repeats.iterator().hasNext()
                        ? planner.rowsOfRepeats(insert, context, repeats)
                        : Optional.empty());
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
                ? addResult(bound.target(), request, bound.plan(), write)
                : bound.target().addRows(throughGateway(bound, request, write));
    }

    private static void addRepeats(BoundInsert bound, WriteStatement write) {
        Batch rows = bound.repeats()
                .map(bound.numbering().orElse(UnaryOperator.identity()))
                .flatMap(bound.target().checks()::admittedStart)
                .orElse(null);
        if (rows != null) {
            bound.target().addRepeats(bound.onConflict().orElse(ConflictAction.FAIL), rows);
            write.caller().client().repeats().take(rows.size());
        }
    }

    private long upsert(BoundInsert bound, ConflictAction action, Request request, WriteStatement write)
            throws IOException {
        if (action.returned().isEmpty()) {
            return bound.target().addRows(action, throughGateway(bound, request, write), _ -> {});
        }
        try (ReturnedRows returned =
                new ReturnedRows(action.returned(), memory, write.caller().client())) {
            long count = bound.target().addRows(action, throughGateway(bound, request, write), returned::takeFrom);
            return handOver(returned, count, write);
        }
    }

    private WriteTarget.Source throughGateway(BoundInsert bound, Request request, WriteStatement write) {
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
            return WriteTarget.Stored.NONE;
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

    private long addAndReturn(BoundInsert bound, Request request, WriteStatement write) throws IOException {
        List<Column> columns = bound.plan().columns();
        int width = bound.target().table().columns().size();
        try (ReturnedRows returned = new ReturnedRows(
                columns.subList(width, columns.size()), memory, write.caller().client())) {
            WriteTarget.Source rows = throughGateway(bound, request, write);
            long added = bound.target().addRows(out -> rows.writeTo(batch -> out.accept(returned.takeFrom(batch))));
            return handOver(returned, added, write);
        }
    }

    long copyText(Statement.CopyFrom copy, Request request, WriteStatement write) throws IOException {
        write.view().takeUnhurried();
        WriteTarget target = open(copy.table(), false, request, write);
        Table table = target.table();
        List<Integer> given = ColumnLists.ordinals(copy.columns(), table);
        UnaryOperator<Batch> complete =
                completing(copy.table(), given, copy.condition().isEmpty(), request, write);
        Consumer<Batch> discount = target.identity()
                .filter(identity -> !given.contains(identity.column()))
                .map(identity -> Identities.discounting(table, identity, write))
                .orElse(_ -> {});
        ColumnMapping mapping = ColumnMapping.of(
                table.name(),
                given.stream()
                        .map(table::column)
                        .map(column -> copy.condition().isPresent() ? column.orNull() : column)
                        .toList(),
                List.of());
        Optional<Expression> condition = copy.condition()
                .map(text -> planner.filterOf(
                        new Namespace.Default(text, write.caller().settings().timeZone()),
                        table,
                        write.view().context(request)));
        return target.addRows(all -> {
            Consumer<Batch> out = condition
                    .<Consumer<Batch>>map(wanted -> new CopyFilter(wanted, table, discount.andThen(all)))
                    .orElse(all);
            InputStream data = request.data()
                    .orElseGet(() -> data(mapping.given().size(), copy.format().binary(), write));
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
            return WriteTarget.Stored.NONE;
        });
    }

    long copyBatches(String name, Request request, WriteStatement write) throws IOException {
        write.view().takeUnhurried();
        WriteTarget target = open(name, false, request, write);
        List<Column> columns = target.table().visibleColumns();
        UnaryOperator<Batch> complete = completing(name, target.table().visibleOrdinals(), true, request, write);
        UnaryOperator<Batch> number = target.identity()
                .map(identity -> target.numbering(identity, Identities.ANY_NUMBER, true))
                .orElse(UnaryOperator.identity());
        return target.addRows(out -> {
            BatchFrames.read(
                    data(columns.size(), true, write),
                    columns,
                    grantFor(write.caller()),
                    rows -> out.accept(number.apply(complete.apply(rows))));
            return WriteTarget.Stored.NONE;
        });
    }

    private UnaryOperator<Batch> completing(
            String table, List<Integer> given, boolean areAllAdded, Request request, WriteStatement write) {
        return new ColumnChanges(planner, request, write)
                .completing(write.view().names().targetOfCopy(table, given), given, areAllAdded);
    }

    private CopyMemory.Grant grantFor(Caller caller) {
        return copyMemory.grantFor(caller.login().id(), caller.interruption()::check);
    }

    private static InputStream data(int columns, boolean binary, WriteStatement write) {
        Caller caller = write.caller();
        Interruption interruption = caller.interruption();
        return interruption.departure().keeping(caller.client().copyIn(columns, binary, interruption));
    }

    /** For a table that the statement has just made. */
    long addResult(TableSnapshot target, Request request, Plan plan, WriteStatement write) throws IOException {
        return addResult(WriteTarget.ofDefinition(target, write), request, plan, write);
    }

    private long addResult(WriteTarget target, Request request, Plan unchecked, WriteStatement write)
            throws IOException {
        Plan plan = target.checks().guarding(unchecked, Expression.TRUE);
        return target.addRows(out -> {
            try (Rows rows = queries.startInto(target.table(), request.text(), plan, write.view(), write.caller())
                    .rows()) {
                for (Batch batch; (batch = rows.next(Long.MAX_VALUE)) != null; ) {
                    out.accept(batch);
                }
                RunningQuery query = rows.running().orElseThrow().query();
                return new WriteTarget.Stored(query.written(), query.writtenChecksum());
            }
        });
    }
}
