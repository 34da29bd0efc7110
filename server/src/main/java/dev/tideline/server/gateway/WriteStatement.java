package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plan;
import dev.tideline.server.keys.KeyedWrites;
import dev.tideline.server.locks.SessionLocks;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Transaction;
import dev.tideline.storage.WriteSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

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
    /**
     * Waits while another session has the table locked, so that the statement's snapshot has what that one wrote. Call before
     * anything is bound.
     *
     * @param mayRead false if the statement only lists its rows
     */
    void awaitUnlocked(String table, Privilege needed, boolean mayRead) {
        long startNanos = System.nanoTime();
        while (inTheWay(table, needed, mayRead).orElse(null) instanceof Table locked) {
            view.renew();
            caller.settings().locks().awaitTable(locked.id(), startNanos);
        }
    }

    /** Empty if the statement may write to it now, in this snapshot. */
    Optional<Table> inTheWay(String name, Privilege needed, boolean mayRead) {
        SessionLocks locks = caller.settings().locks();
        return view.peek(name, needed)
                .filter(table -> !RelationName.of(table.name()).isTemporary()
                        && !locks.tryToWrite(
                                table, Optional.of(view.committed()).filter(_ -> !view.mayBeOld()), mayRead));
    }

    /** For an INSERT. Its plan shows whether it reads, where its syntax only suggests that. */
    void noteSource(Plan plan) {
        caller.settings().locks().noteSource(!Queries.tablesOf(plan).isEmpty());
    }

    void define(Command command) {
        if (!alone.getAsBoolean()) {
            step(command);
        } else if (command instanceof Command.CreateView create && !view.hasNamedAType()) {
            submitView(create);
        } else if (command instanceof Command.ChangeObjects || command instanceof Command.CreateView) {
            // It goes by ids or types, so its lookups must be checked. The catalog itself looks up the names in the
            // others.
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
        view.traceDrop(command);
        caller.submit(command, rights, catalog);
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
