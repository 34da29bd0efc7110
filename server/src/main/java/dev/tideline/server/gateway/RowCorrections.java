package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.WholeSegments;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.bind.CorrectionBinder;
import dev.tideline.sql.tree.Correction;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs DELETE, UPDATE, MERGE and TRUNCATE. Each method returns the command tag. */
record RowCorrections(Planner planner, Queries queries, MemoryBudget memory) {
    String truncate(Statement.Truncate truncate, WriteStatement write) {
        StatementSnapshot view = write.view();
        // A wait for one of them renews the snapshot, in which another may be locked again.
        for (String locked; (locked = firstLocked(truncate.tables(), write)) != null; ) {
            write.awaitUnlocked(locked, Privilege.TRUNCATE, true);
        }
        List<Table> tables = truncate.tables().stream()
                .map(name -> view.names().content(name, Privilege.TRUNCATE).table())
                .toList();
        for (Table table : tables) {
            view.stageRowsOf(Set.of(table.name()));
            view.changes().noteTruncation(contentOf(table, view), view.mayBeOld());
            strikeOff(table, contentOf(table, view).pages().flatMap(page -> page.segments().stream()), view);
        }
        if (truncate.restartsIdentity()) {
            tables.forEach(table -> new IdentityChanges(write).restart(CatalogObject.of(table)));
        }
        write.end(tables.getFirst());
        return "TRUNCATE TABLE";
    }

    private static @Nullable String firstLocked(List<String> tables, WriteStatement write) {
        return tables.stream()
                .filter(name -> write.inTheWay(name, Privilege.TRUNCATE, true).isPresent())
                .findFirst()
                .orElse(null);
    }

    String correct(Statement.Correct statement, Request request, WriteStatement write) {
        StatementSnapshot view = write.view();
        Correction correction = statement.correction();
        WriteTarget target = WriteTarget.open(
                statement.table(),
                correction.privileges().iterator().next(),
                true,
                new TableProbes(planner, queries),
                request,
                write);
        correction.privileges().forEach(needed -> view.names().content(statement.table(), needed));
        Table table = target.table();
        Plan plan = planner.plan(statement, view.context(request));
        if (correction.addsRows()) {
            plan = target.checks()
                    .guarding(
                            plan,
                            new Expression.Reference(
                                    RowChanges.of(table).columns().size() - 1, Type.BOOLEAN));
            correction
                    .actions()
                    .forEach(action -> Identities.checkAssignments(
                            action.assignments(), action.effect() == Correction.Effect.INSERT, table, view.state()));
        }
        // The query gives the view up as it ends.
        CatalogState committed = view.committed();
        long count = 0;
        if (!correction.addsRows() && correction.returning().isEmpty()) {
            view.stageRowsOf(Set.of(table.name()));
            count += strikeOff(table, WholeSegments.passing(plan, contentOf(table, view)), view);
        }
        try (ReturnedRows returned = new ReturnedRows(
                CorrectionBinder.returned(plan, correction),
                memory,
                write.caller().client())) {
            RowChanges.Totals totals = run(correction, target, plan, returned, request, write);
            requireEachOnce(correction.verb(), totals);
            view.changes().delete(table, totals.deleted(), committed);
            write.caller().noteWrite(view.changes(), table);
            count += totals.deletedRows() + totals.inserted();
            if (write.end(table)) {
                count = 0;
                returned.clear();
            }
            if (!correction.returning().isEmpty()) {
                write.keys().check();
                write.caller().client().returned(returned.handOver());
            }
            return correction.verb() + " " + count;
        }
    }

    /** For a change of type: replaces every row with one that has the same keys. The statement keeps its snapshot. */
    void rewrite(Table table, Plan plan, Request request, WriteStatement write) {
        StatementSnapshot view = write.view();
        RowChanges changes = new RowChanges();
        WriteTarget.ofDefinition(contentOf(table, view), write)
                .addVersions(
                        out -> drain(
                                queries.startInto(
                                        RowChanges.of(table),
                                        request.text(),
                                        plan,
                                        view.again(write.caller()),
                                        write.caller()),
                                changes,
                                batch -> out.accept(changes.split(batch, table))),
                        false);
        view.changes().delete(table, changes.totals().deleted(), view.committed());
        view.changes().rememberDeletedRows();
    }

    /** The workers store any new rows and name the old ones, unless they are few, or are to be returned. */
    private RowChanges.Totals run(
            Correction correction,
            WriteTarget target,
            Plan plan,
            ReturnedRows returned,
            Request request,
            WriteStatement write) {
        Table table = target.table();
        RowChanges changes = new RowChanges();
        Function<Consumer<Batch>, WriteTarget.Stored> source = out -> {
            Execution execution = correction.addsRows()
                            && correction.returning().isEmpty()
                    ? queries.startInto(RowChanges.of(table), request.text(), plan, write.view(), write.caller())
                    : queries.start(request.text(), () -> plan, write.view(), write.caller());
            return drain(execution, changes, batch -> out.accept(returned.takeFrom(batch)));
        };
        if (correction.addsRows()) {
            target.addVersions(
                    out -> source.apply(changed -> out.accept(changes.split(changed, table))),
                    addsKeys(correction, table));
        } else {
            var _ = source.apply(changed -> changes.delete(changed, 0));
        }
        return changes.totals();
    }

    private static WriteTarget.Stored drain(Execution execution, RowChanges changes, Consumer<Batch> out) {
        try (Rows rows = execution.rows()) {
            for (Batch batch; (batch = rows.next(Long.MAX_VALUE)) != null; ) {
                out.accept(batch);
            }
            RunningQuery query = rows.running().orElseThrow().query();
            changes.add(query.changes());
            return new WriteTarget.Stored(query.written(), query.writtenChecksum());
        }
    }

    /** Otherwise each new row has the keys of the one that it replaces. */
    private static boolean addsKeys(Correction correction, Table table) {
        Set<String> names = table.keys().stream()
                .flatMap(key -> key.columns().stream())
                .map(column -> table.column(column).name())
                .collect(Collectors.toSet());
        return correction.has(Correction.Effect.INSERT)
                || correction.actions().stream()
                        .flatMap(action -> action.assignments().stream())
                        .flatMap(assignment -> assignment.columns().stream())
                        .anyMatch(names::contains);
    }

    /** Deletes whole segments, unread. Returns how many rows they had. */
    private static long strikeOff(Table table, Stream<Segment> segments, StatementSnapshot view) {
        List<DeletedRows> rows = segments.map(DeletedRows::allOf).toList();
        view.changes().delete(table, rows, view.committed());
        return rows.stream().mapToLong(some -> some.rows().count()).sum();
    }

    private static TableSnapshot contentOf(Table table, StatementSnapshot view) {
        return view.state().table(table.id()).orElseThrow();
    }

    private static void requireEachOnce(Correction.Verb verb, RowChanges.Totals totals) {
        if (verb != Correction.Verb.DELETE && totals.named() > totals.deletedRows()) {
            throw new SqlException(
                    SqlState.CARDINALITY_VIOLATION,
                    verb == Correction.Verb.MERGE
                            ? "MERGE command cannot affect row a second time. Ensure that not more than one source row matches any one target row."
                            : "more than one row returned by a subquery used as an expression");
        }
    }
}
