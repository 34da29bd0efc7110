package dev.tideline.server.session;

import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.locks.SessionLocks;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.sql.OperatorTask;
import dev.tideline.sql.Statement;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * A session's transaction, from its first statement to its end, by PostgreSQL's rules. It is implicit until a BEGIN:
 * then it ends with the statements that the client sent together.
 */
final class TransactionBlock {
    private static final int MOST_SAVEPOINTS = 100_000;

    /**
     * @param outer the scope in which it was made
     * @param bytesSoFar what it takes, with all those before it
     */
    private record Savepoint(
            String name,
            BlockScope outer,
            BlockScope scope,
            Settings.Saved settings,
            LoadIdSetting.Saved loadId,
            Runnable undo,
            long bytesSoFar) {}

    private final Database database;
    private final Instant now;
    private final Caller caller;
    private final Settings settings;
    private final Settings.Saved settingsBefore;
    private final LoadIdSetting loadId;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private final BlockScope whole = new BlockScope(null);
    private BlockScope scope = whole;
    private Transaction transaction;
    private boolean explicit;
    private boolean hasQueried;
    private boolean hasRead;
    private boolean hasWritten;
    private boolean hasFailed;

    TransactionBlock(Database database, Instant now, Caller caller) {
        this.database = database;
        this.now = now;
        this.transaction = database.begin(now);
        this.caller = caller;
        this.settings = caller.settings();
        settings.beginTransaction();
        this.settingsBefore = settings.save();
        this.loadId = settings.loadId();
    }

    BlockScope scope() {
        return scope;
    }

    boolean isExplicit() {
        return explicit;
    }

    void makeExplicit() {
        explicit = true;
        settings.locks().noteBlock();
    }

    boolean hasFailed() {
        return hasFailed;
    }

    boolean hasUnsavedChanges() {
        return transaction.hasUnsavedChanges();
    }

    void checkRows() {
        transaction.checkRows(() -> true);
    }

    Signature describe(Request request) {
        hasQueried = true;
        return transaction.describe(request, caller);
    }

    /** Empty if this node must say. */
    Optional<Signature> describeElsewhere(Request request) {
        Optional<Signature> signature = standIn().flatMap(other -> other.describe(request));
        hasQueried |= signature.isPresent();
        return signature;
    }

    /** Only this node knows what the transaction has changed, and its snapshot. */
    private Optional<StandIn> standIn() {
        return transaction.hasUnsavedChanges() || settings.repeatableRead()
                ? Optional.empty()
                : database.standIn(caller);
    }

    Rows read(Request request) {
        hasQueried = true;
        hasRead = true;
        return transaction.read(request, caller);
    }

    Rows operate(Request request) {
        if (explicit || hasWritten) {
            throw new SqlException(
                    SqlState.ACTIVE_TRANSACTION,
                    "This statement cannot run inside a transaction block. Send it by itself.");
        }
        if (settings.readOnly()) {
            throw new SqlException(
                    SqlState.READ_ONLY_TRANSACTION, "This statement cannot run in a read-only transaction.");
        }
        if (!(request.statement() instanceof Statement.Operate(OperatorTask task)
                && (task instanceof OperatorTask.ShowBackups || task instanceof OperatorTask.VerifyBackup))) {
            loadId.beforeChange(ChangeKind.OTHER, () -> true);
            settings.locks().requireHeld();
        }
        return read(request);
    }

    /** @param isLast whether the client sent no statement after this one */
    String write(Request request, BooleanSupplier isLast) throws IOException {
        hasQueried = true;
        if (request.statement() instanceof Statement.AboutUsers.CancelQuery) {
            return transaction.write(request, () -> false, caller);
        }
        if (settings.readOnly()) {
            throw new SqlException(SqlState.READ_ONLY_TRANSACTION, "cannot write in a read-only transaction");
        }
        boolean mayBeAlone = !explicit && !hasWritten;
        hasWritten = true;
        BooleanSupplier alone = () -> mayBeAlone && isLast.getAsBoolean();
        loadId.beforeChange(ChangeKind.of(request.statement()), alone);
        String tag = mayBeAlone ? writeFirst(request, alone) : transaction.write(request, alone, caller);
        // An implicit block's commit comes next, and checks them anyway.
        transaction.checkRows(() -> explicit && isLast.getAsBoolean());
        return tag;
    }

    /** A slow node passes on a write that may be the whole transaction, even if it has begun. */
    private String writeFirst(Request request, BooleanSupplier alone) throws IOException {
        StandIn.Here here = own -> transaction.write(own, alone, caller);
        if (hasRead || settings.repeatableRead() || transaction.hasUnsavedChanges()) {
            return writeAnywhere(request, alone, here);
        }
        if (database.standIn(caller).filter(each -> each.takesOver(request, 0)).orElse(null) instanceof StandIn other) {
            return other.write(request, alone, now, here);
        }
        long beganNanos = System.nanoTime();
        BooleanSupplier isWanted = () -> database.standIn(caller)
                .filter(other -> other.takesOver(request, System.nanoTime() - beganNanos))
                .isPresent();
        BooleanSupplier canRepeat = () ->
                !caller.untoldCommit().exists() && caller.client().repeats().taken() == 0;
        return switch (caller.interruption().departure().write(request, here, isWanted, canRepeat)) {
            case Departure.Written(String tag) -> tag;
            case Departure.Left(Request again) -> {
                transaction.close();
                transaction = database.begin(now);
                settings.locks().forgetWrites();
                caller.interruption().check();
                yield writeAnywhere(again, alone, here);
            }
        };
    }

    private String writeAnywhere(Request request, BooleanSupplier alone, StandIn.Here here) throws IOException {
        Optional<StandIn> other = standIn();
        return other.isPresent() ? other.get().write(request, alone, now, here) : here.write(request);
    }

    /** It takes no snapshot, so under REPEATABLE READ the block's first query sees all that came before the lock. */
    void lock(Statement.LockTables lock, Request request) {
        transaction.run(request, caller, () -> lock(lock));
    }

    private void lock(Statement.LockTables lock) {
        if (settings.readOnly()) {
            throw new SqlException(
                    SqlState.READ_ONLY_TRANSACTION, "cannot execute LOCK TABLE in a read-only transaction");
        }
        CatalogLock.Mode mode = switch (lock.mode()) {
            case ROW_SHARE, ROW_EXCLUSIVE, SHARE_UPDATE_EXCLUSIVE -> CatalogLock.Mode.WRITE;
            case SHARE -> CatalogLock.Mode.SHARE;
            case SHARE_ROW_EXCLUSIVE, EXCLUSIVE -> CatalogLock.Mode.EXCLUSIVE;
            case ACCESS_EXCLUSIVE -> CatalogLock.Mode.ACCESS_EXCLUSIVE;
        };
        for (String name : lock.tables()) {
            // Whoever had the lock may have replaced the table.
            for (long locked = 0, table;
                    (table = transaction.tableToLock(name, mode, caller)) != locked;
                    locked = table) {
                if (!settings.locks()
                        .take(new SessionLocks.Name(CatalogLock.Kind.TABLE, table, mode), true, lock.waits())) {
                    throw new SqlException(
                            SqlState.LOCK_NOT_AVAILABLE, "could not obtain lock on relation \"" + name + "\"");
                }
            }
        }
    }

    /** A mode can no longer be set once it might have made a difference. */
    void set(Setting setting, String value, boolean local) {
        if (setting == Setting.ROLE && !value.equals(setting.initial)) {
            transaction.checkRole(value, caller);
        }
        String before = settings.get(setting);
        settings.set(setting, value, local);
        boolean changed = !settings.get(setting).equals(before);
        boolean needsFreshBlock = switch (setting) {
            case TRANSACTION_ISOLATION -> changed;
            case TRANSACTION_READ_ONLY -> changed && !settings.readOnly();
            case TRANSACTION_DEFERRABLE -> true;
            default -> false;
        };
        if (needsFreshBlock && (hasQueried || !savepoints.isEmpty())) {
            settings.set(setting, before, local);
            throw new SqlException(
                    SqlState.ACTIVE_TRANSACTION, setting.label + " must be set before any query or savepoint");
        }
    }

    long heldBytes() {
        return transaction.heldBytes() + savepointBytes();
    }

    private long savepointBytes() {
        return savepoints.isEmpty() ? 0 : savepoints.getLast().bytesSoFar();
    }

    void savepoint(String name) {
        if (savepoints.size() == MOST_SAVEPOINTS) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "Too many savepoints are open. RELEASE some.");
        }
        Runnable undoChanges = transaction.savepoint();
        Runnable unlock = settings.locks().savepoint();
        Runnable undo = () -> {
            undoChanges.run();
            unlock.run();
        };
        Settings.Saved saved = settings.save();
        long bytes = savepointBytes() + 2L * name.length() + saved.bytes();
        savepoints.add(new Savepoint(name, scope, new BlockScope(scope), saved, loadId.save(), undo, bytes));
        scope = savepoints.getLast().scope();
    }

    void release(String name) {
        int index = find(name);
        transaction.checkRows(() -> true);
        Savepoint released = savepoints.get(index);
        savepoints.subList(index, savepoints.size()).clear();
        scope = released.outer();
        // As in PostgreSQL, a READ ONLY that was set after a savepoint ends with it.
        Setting readOnly = Setting.TRANSACTION_READ_ONLY;
        settings.set(readOnly, released.settings().values().get(readOnly), false);
    }

    void rollBackTo(String name) {
        int index = find(name);
        Savepoint point = savepoints.get(index);
        savepoints.subList(index, savepoints.size()).clear();
        undo(point);
        loadId.restore(point.loadId());
        hasFailed = false;
        scope = new BlockScope(point.outer());
        savepoints.add(new Savepoint(
                name, point.outer(), scope, point.settings(), point.loadId(), point.undo(), point.bytesSoFar()));
    }

    /** Lets go at once of all that no ROLLBACK TO could bring back, since the client may take its time over ending it. */
    void fail() {
        hasFailed = true;
        if (savepoints.isEmpty()) {
            abandon();
        } else {
            undo(savepoints.getLast());
        }
    }

    /** Ends the block, whatever the outcome. */
    void commit() {
        try {
            transaction.commit(caller);
        } catch (RuntimeException | Error e) {
            hasFailed = true;
            rollBack();
            throw e;
        }
        whole.end();
        transaction.close();
        settings.locks().endTransaction();
        settings.commit();
        loadId.endTransaction(true, false);
    }

    void rollBack() {
        abandon();
        loadId.endTransaction(false, hasFailed);
    }

    private void abandon() {
        whole.end();
        transaction.close();
        settings.locks().endTransaction();
        // The modes stay, for an AND CHAIN.
        Settings.Saved ending = settings.save();
        settings.restore(settingsBefore);
        settings.restoreModes(ending);
    }

    private void undo(Savepoint point) {
        point.scope().end();
        point.undo().run();
        settings.restore(point.settings());
    }

    private int find(String name) {
        for (int index = savepoints.size() - 1; index >= 0; index--) {
            if (savepoints.get(index).name().equals(name)) {
                return index;
            }
        }
        throw new SqlException(SqlState.UNKNOWN_SAVEPOINT, "savepoint \"" + name + "\" does not exist");
    }
}
