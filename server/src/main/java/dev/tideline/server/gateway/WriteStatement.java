package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.LoadScope;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Transaction;
import dev.tideline.storage.Write;
import dev.tideline.storage.WriteSet;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * How one statement's changes reach its transaction. A statement that is the whole transaction is committed at once,
 * and if another has got there first, it fails as if it had run later, and not with 40001.
 *
 * @param alone see {@link Transaction#write}
 * @param rights what it needs. The catalog checks them as it commits, which may be long after a REVOKE.
 */
record WriteStatement(Catalog catalog, StatementSnapshot view, BooleanSupplier alone, Caller caller, Rights rights) {
    interface Source {
        /** Returns the segments of any rows that workers have stored instead. */
        List<Segment> writeTo(Consumer<Batch> out) throws IOException;
    }

    /** Whether the transaction's load id has been committed already, so that the statement has nothing to do. */
    boolean isRepeat() {
        return view.changes().hasLoadId() && view.changes().isRepeat(view.committed());
    }

    /**
     * Likewise, for one that adds rows. The table may have been dropped since the first attempt. A repeat does fill its
     * staging table, since its client may go by what it reads there.
     */
    boolean repeatsRowsFor(String table) {
        if (!view.changes().hasLoadId()) {
            return false;
        }
        return view.table(table).isEmpty()
                ? isRepeat() || view.changes().takeForRepeat(LoadScope.table(table))
                : isRepeat() && view.committed().table(table).isPresent();
    }

    /** Likewise, for one that creates a table which is there already. The first attempt may have left it empty. */
    boolean repeatsCreationOf(String table) {
        return view.changes().hasLoadId()
                && view.table(table).isPresent()
                && (isRepeat()
                        || LoadScope.signsOf(LoadScope.creationOf(table)).anyMatch(view.changes()::takeForRepeat));
    }

    /** Empty if this is a repeat and the step has a mistake: the first attempt may have dropped what it names. */
    <T> Optional<T> unlessGone(Supplier<T> step) {
        try {
            return Optional.of(step.get());
        } catch (SqlException e) {
            excuseInRepeat(e);
            return Optional.empty();
        }
    }

    /** Like {@link #addRows}. A repeat's query reads what the first attempt left, and adds nothing if it fails on that. */
    long addResult(TableSnapshot table, Source rows) throws IOException {
        if (!isRepeat() || alone.getAsBoolean()) {
            return addRows(table, rows);
        }
        WriteSet.Mark before = view.changes().mark();
        try {
            return addRows(table, rows);
        } catch (SqlException e) {
            excuseInRepeat(e);
            view.changes().rollBackTo(before);
            return 0;
        }
    }

    private void excuseInRepeat(SqlException e) {
        if (SqlState.isTrouble(e.state().code()) || e.state() == SqlState.CANCELLED || !isRepeat()) {
            throw e;
        }
    }

    void define(Command command) {
        if (!alone.getAsBoolean()) {
            unlessGone(() -> view.changes().define(command, view.committed()));
        } else if (command instanceof Command.CreateView create) {
            submitView(create);
        } else {
            submit(command);
        }
    }

    /**
     * The short command is refused if anything at all has been dropped or replaced since the view was checked, which on a
     * busy cluster is always. The view is then sent as a block would send it, which minds only what it names.
     */
    private void submitView(Command.CreateView create) {
        try {
            submit(create);
        } catch (SqlException e) {
            if (e.state() != SqlState.CONCURRENT_CHANGE) {
                throw e;
            }
            TransactionStep step = TransactionStep.Define.of(create, view.committed(), () -> 0);
            submit(new Command.CommitTransaction(0, List.of(step), null));
        }
    }

    /** For a statement that is the whole transaction. */
    void submit(Command command) {
        caller.interruption().check();
        catalog.submit(new Command.OnBehalf(rights, command)).orThrow();
    }

    /** Returns how many rows were added: none, if the load id turns out to have been committed. */
    long addRows(TableSnapshot table, Source rows) throws IOException {
        WriteSet changes = view.changes();
        Write write = changes.write(table);
        long before = write.rows();
        List<Segment> stored = rows.writeTo(write::add);
        if (!stored.isEmpty()) {
            changes.append(table.table(), stored);
        }
        long added =
                write.rows() - before + stored.stream().mapToLong(Segment::rows).sum();
        if (!alone.getAsBoolean()) {
            changes.spillIfMemoryIsFull();
            return added;
        }
        // From here on it stops only while it waits, and only until the commit may be in the log.
        caller.interruption().check();
        Outcome outcome = changes.commit();
        String name = table.table().name();
        if (outcome instanceof Outcome.Refused(SqlState state, String _)
                && state == SqlState.UNDEFINED_TABLE
                && catalog.local().table(name).isPresent()) {
            // Had it run later, it would have found the new table.
            throw WriteSet.conflict("\"" + name + "\" was dropped and made again");
        }
        return outcome.orThrow().repeat() ? 0 : added;
    }
}
