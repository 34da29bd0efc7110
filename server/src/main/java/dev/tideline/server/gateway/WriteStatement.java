package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.keys.KeyedInsert;
import dev.tideline.server.keys.KeyedWrites;
import dev.tideline.server.keys.ProposedRows;
import dev.tideline.server.keys.TableChecks;
import dev.tideline.server.locks.SessionLocks;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Transaction;
import dev.tideline.sql.bind.ConflictAction;
import dev.tideline.storage.Write;
import dev.tideline.storage.WriteSet;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * How one statement's changes reach its transaction. A statement that is the whole transaction is committed at once,
 * and if another has got there first, it fails as if it had run later, and not with 40001.
 *
 * @param alone see {@link Transaction#write}
 * @param rights what it needs. The catalog checks them as it commits, which may be long after a REVOKE.
 */
record WriteStatement(
        Catalog catalog,
        StatementSnapshot view,
        KeyedWrites keys,
        Identities identities,
        BooleanSupplier alone,
        Caller caller,
        Rights rights) {
    interface Source {
        /** Returns any rows that workers have stored instead. */
        Stored writeTo(Consumer<Batch> out) throws IOException;
    }

    record Stored(List<Segment> segments, RowChecksum checksum) {
        static final Stored NONE = new Stored(List.of(), RowChecksum.EMPTY);
    }

    /** Waits while another session has the table locked, so that the statement's snapshot has what that one wrote. */
    void awaitUnlocked(String table) {
        SessionLocks locks = caller.settings().locks();
        long startNanos = System.nanoTime();
        while (!view.mayBeOld()
                && !view.committed().locks().isEmpty()
                && view.names()
                        .relation(table, true)
                        .filter(found -> locks.isStoppedIn(view.committed(), found.id()))
                        .isPresent()) {
            view.renew();
            locks.awaitRelease(startNanos);
        }
    }

    void define(Command command) {
        if (!alone.getAsBoolean()) {
            step(command);
        } else if (command instanceof Command.CreateView create) {
            submitView(create);
        } else if (command instanceof Command.ChangeObjects) {
            // It goes by ids, so its lookups must be checked. The catalog itself looks up the names in the others.
            step(command);
            endSteps();
        } else {
            submit(command);
        }
    }

    /** Takes all or none. */
    void define(List<Command> commands) {
        if (commands.size() == 1) {
            define(commands.getFirst());
        } else {
            commands.forEach(this::step);
            endSteps();
        }
    }

    /** One of several definitions of a statement, each of which sees those before it. */
    void step(Command command) {
        view.define(command);
    }

    void step(ObjectChange change) {
        step(new Command.ChangeObjects(change));
    }

    void endSteps() {
        if (view.mayBeOld()) {
            // IF EXISTS may have found nothing to do only because the snapshot is old.
            view.changes().keepExpectations();
        }
        if (alone.getAsBoolean()) {
            caller.interruption().check();
            keys.commit().orThrow();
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
        view.traceDrop(command);
        Command audited = caller.trace()
                .current()
                .note()
                .<Command>map(event -> new Command.Audited(event, command))
                .orElse(command);
        catalog.submit(new Command.OnBehalf(rights, audited)).orThrow();
        caller.trace().current().markNoted();
        caller.untoldCommit().markSaved();
    }

    /** Returns how many rows were added: none, if it is the whole transaction and proves to be a repeat. */
    long addRows(TableSnapshot table, TableChecks checks, Source rows) throws IOException {
        if (!table.table().keys().isEmpty()) {
            return addRows(table, checks, ConflictAction.FAIL, rows, _ -> {});
        }
        Write write = view.changes().write(table);
        long before = write.rows();
        long added = append(table.table(), rows.writeTo(checks.before(write))) + write.rows() - before;
        return end(table.table()) ? 0 : added;
    }

    /** Likewise, counting the rows that were updated instead. */
    long addRows(TableSnapshot table, TableChecks checks, ConflictAction action, Source rows, Consumer<Batch> returned)
            throws IOException {
        view.changes().write(table);
        KeyedInsert insert =
                new KeyedInsert(keys, checks, action, () -> view.changes().write(table), returned);
        long stored = append(table.table(), rows.writeTo(insert::add));
        insert.finish(alone, caller.client());
        return end(table.table()) ? 0 : stored + insert.tell();
    }

    /** Rows that have been admitted, each of which is a later statement of the same block. Their action tells nothing of rows. */
    void addRepeats(TableSnapshot table, TableChecks checks, ConflictAction action, Batch rows) {
        Write write = view.changes().write(table);
        if (table.table().keys().isEmpty()) {
            write.add(rows);
        } else {
            keys.propose(ProposedRows.ofRepeats(rows, action, checks)).tell();
        }
        end(table.table());
    }

    /** For a transaction that commits next, and tells nobody what became of its rows. So their keys are looked up only then. */
    void addRowsUncounted(TableSnapshot table, TableChecks checks, ConflictAction action, Batch admitted) {
        Write write = view.changes().write(table);
        if (table.table().keys().isEmpty()) {
            write.add(admitted);
        } else {
            keys.propose(new ProposedRows(admitted, action, checks, List.of(), false));
        }
        caller.noteWrite(view.changes(), table.table());
    }

    private long append(Table table, Stored stored) {
        if (!stored.segments().isEmpty()) {
            view.changes().append(table, stored.segments(), stored.checksum());
            keys.noteManyRows(table);
        }
        caller.noteWrite(view.changes(), table);
        return stored.checksum().rows();
    }

    /** Commits, if the statement is the whole transaction. Returns whether it then proved to be a repeat. */
    boolean end(Table table) {
        WriteSet changes = view.changes();
        if (!alone.getAsBoolean()) {
            if (keys.isFull()) {
                keys.flush();
            }
            changes.spillIfMemoryIsFull();
            changes.rememberDeletedRows();
            return false;
        }
        // From here on it stops only while it waits, and only until the commit may be in the log.
        caller.interruption().check();
        changes.endOnlyStatement();
        Outcome outcome = keys.commit();
        String name = table.name();
        if (outcome instanceof Outcome.Refused(SqlState state, String _)
                && state == SqlState.UNDEFINED_TABLE
                && catalog.local().table(name).isPresent()) {
            // Had it run later, it would have found the new table.
            throw WriteSet.conflict("\"" + name + "\" was dropped and made again");
        }
        if (outcome instanceof Outcome.Refused(SqlState state, String why) && state == SqlState.CONCURRENT_CHANGE) {
            throw WriteSet.conflict(why);
        }
        return outcome.orThrow().repeat();
    }
}
