package dev.tideline.server.session;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.function.CatalogFunctions;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.SessionActivity;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.OperatorTask;
import dev.tideline.sql.Statement;
import dev.tideline.sql.syntax.TableNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's settings, cursors and transactions. Every statement runs in a {@link TransactionBlock}. */
public final class Session implements AutoCloseable {
    /** Whether a BEGIN is in force. */
    public enum Status {
        IDLE,
        IN_BLOCK,
        FAILED
    }

    private static final int MAX_CURSORS = 1000;

    private final Database database;
    private final Database.Caller caller;
    private final Map<String, Cursor> cursors = new HashMap<>();

    /** Null between transactions. */
    private TransactionBlock block;

    /** Only the session's thread writes it. */
    private volatile SessionActivity activity = SessionActivity.ofNewConnection();

    /** Whether the error that is on its way to the client is that of a commit, whose transaction is over. */
    private boolean commitHasFailed;

    public Session(Database database, Account account, Client client, Map<String, String> startup) {
        this.database = database;
        this.caller = new Database.Caller(account, new Settings(account.defaultSettings(), startup), client);
        caller.settings().locks().attach(database.locks(), account.id());
    }

    /** Begins its only transaction, with the settings that another node's session has {@linkplain Settings#carried carried}. */
    public void standInFor(int connection, List<String> carried, String loadId) {
        settings().identify(connection);
        settings().adopt(carried);
        settings().loadId().set(loadId, false);
        block();
    }

    public LoadIdStage loadIdStage() {
        return settings().loadId().stage();
    }

    public Settings settings() {
        return caller.settings();
    }

    /** Any thread may ask: a setting's text is only ever replaced. Another than the session's may get the one before. */
    public String applicationName() {
        return settings().get(Setting.APPLICATION_NAME);
    }

    /** Any thread may ask. */
    public SessionActivity activity() {
        return activity;
    }

    /** Lists it as at work on this text, until {@link #showWaiting}. */
    public void showRunning(String text, boolean mayHoldSecrets) {
        SessionActivity before = activity;
        activity = before.running(text, mayHoldSecrets);
        settings().locks().noteWork(true);
    }

    public void showWaiting() {
        settings().locks().noteWork(false);
        SessionActivity before = activity;
        activity = before.waiting(
                switch (status()) {
                    case IDLE -> "idle";
                    case IN_BLOCK -> "idle in transaction";
                    case FAILED -> "idle in transaction (aborted)";
                });
    }

    public Interruption interruption() {
        return caller.interruption();
    }

    public UntoldCommit untoldCommit() {
        return caller.untoldCommit();
    }

    public Status status() {
        return block == null || !block.isExplicit() ? Status.IDLE : block.hasFailed() ? Status.FAILED : Status.IN_BLOCK;
    }

    public boolean hasUnsavedChanges() {
        return block != null && block.hasUnsavedChanges();
    }

    /** Looks up the keys of any INSERTs that have put that off, and throws any error that they have coming. */
    public void checkRows() {
        if (block != null && !block.hasFailed()) {
            block.checkRows();
        }
    }

    /** For a portal that begins now. */
    public BlockScope scope() {
        return block().scope();
    }

    /** Roughly what its transaction's definitions, its savepoints and its cursors' plans take. */
    public long heldBytes() {
        return (block == null ? 0 : block.heldBytes())
                + cursors.values().stream()
                        .mapToLong(cursor -> cursor.rows().keptBytes())
                        .sum();
    }

    public boolean hasCursor(String name) {
        return cursors.containsKey(name);
    }

    /** A cursor as the protocol sees it: a portal, with the rows that it has left. */
    public Rows restOf(String cursor) {
        beginStatement(new Statement.Fetch(cursor, Long.MAX_VALUE));
        return cursor(cursor).rest();
    }

    public Stream<Rows> cursorsRows() {
        return cursors.values().stream().map(Cursor::rows);
    }

    /** As {@link #describe}, for a statement that is all of its text, so that another node could parse it again. */
    public Signature describeWhole(Request request) {
        beginStatement(request.statement());
        boolean needsCatalog =
                request.statement() instanceof Statement.Query || request.statement() instanceof Statement.MayReturn;
        return (needsCatalog ? block.describeElsewhere(request) : Optional.<Signature>empty())
                .orElseGet(() -> describe(request));
    }

    public Signature describe(Request request) {
        beginStatement(request.statement());
        if (EffectCalls.in(request.statement()).orElse(null) instanceof EffectCalls calls) {
            Signature plain = describe(request.part(calls.query()));
            return plain.returning(plain.columns().map(calls::columns));
        }
        return switch (request.statement()) {
            case Statement.Read _, Statement.Explain _, Statement.Insert _, Statement.Correct _ ->
                block.describe(request);
            case Statement.Declare declare ->
                describe(request.part(declare.query())).returning(Optional.empty());
            case Statement.CreateTableAs create ->
                describe(request.part(create.query())).returning(Optional.empty());
            case Statement.CopyToLocation copy ->
                describe(request.part(copy.query())).returning(Optional.empty());
            case Statement.Operate(OperatorTask task) -> new Signature(List.of(), Optional.of(task.columns()));
            case Statement.Fetch _, Statement.ShowSetting _ ->
                new Signature(List.of(), open(request).map(Rows::columns));
            case Statement.CopyFrom _,
                    Statement.CopyBatches _,
                    Statement.Truncate _,
                    Statement.Internal _,
                    Statement.Defines _,
                    Statement.Administers _,
                    Statement.SessionCommand _ -> new Signature(List.of(), Optional.empty());
        };
    }

    /** Starts a statement that returns rows. Any other is left for {@link #execute}. */
    public Optional<Rows> open(Request request) {
        return open(request, () -> false);
    }

    /** Likewise. Only a query that writes, by setval, asks whether it is the last: see {@link #execute}. */
    public Optional<Rows> open(Request request, BooleanSupplier isLast) {
        beginStatement(request.statement());
        if (!mayOvertakeInserts(request.statement())) {
            checkRows();
        }
        if (EffectCalls.in(request.statement()).orElse(null) instanceof EffectCalls calls) {
            return Optional.of(calls.make(
                    block.read(request.partHere(calls.query())),
                    (effect, arguments, isOnlyCall) ->
                            bringAbout(effect, arguments, request, isOnlyCall ? isLast : () -> false)));
        }
        return switch (request.statement()) {
            case Statement.Read _, Statement.Explain _ -> Optional.of(block.read(request));
            case Statement.Fetch(String cursor, long count) ->
                Optional.of(cursor(cursor).fetch(count));
            case Statement.ShowSetting(String name) -> Optional.of(show(name));
            case Statement.Operate _ -> Optional.of(block.operate(request));
            case Statement.SessionCommand _, Statement.Change _ -> Optional.empty();
        };
    }

    /** Any other must wait for the errors that earlier INSERTs have coming. A load id decides what those are. */
    private static boolean mayOvertakeInserts(Statement statement) {
        return statement instanceof Statement.Insert
                || statement instanceof Statement.Commit
                || (statement instanceof Statement.SetSetting set && set.name().equals(Setting.LOAD_ID.label));
    }

    /**
     * Runs a statement that returns no rows, and gives its command tag.
     *
     * @param isLast whether it is the last of those that the client sent together. Finding out may wait for the client.
     */
    public String execute(Request request, BooleanSupplier isLast) throws IOException {
        beginStatement(request.statement());
        return switch (request.statement()) {
            case Statement.TransactionControl control -> control(control);
            case Statement.SetSetting(String name, String value, boolean local) -> {
                set(name, Optional.of(value), local, isLast);
                yield "SET";
            }
            case Statement.SetModes(List<Statement.SetSetting> modes) -> {
                modes.forEach(mode -> set(mode.name(), Optional.of(mode.value()), false, isLast));
                yield "SET";
            }
            case Statement.ResetSetting(String name, boolean _)
            when name.equals("all") -> {
                settings().resetAll();
                yield "RESET";
            }
            case Statement.ResetSetting(String name, boolean local) -> {
                set(name, Optional.empty(), local, isLast);
                yield "RESET";
            }
            case Statement.Declare(String name, Statement.Read query) -> {
                if (!block.isExplicit() && isLast.getAsBoolean()) {
                    throw onlyInBlocks("DECLARE CURSOR");
                }
                declare(name, request.part(query));
                yield "DECLARE CURSOR";
            }
            case Statement.Close(Optional<String> name) -> {
                name.ifPresentOrElse(this::closeCursor, () -> closeCursors(_ -> true));
                yield "CLOSE CURSOR";
            }
            case Statement.Deallocate(Optional<String> name) -> name.isPresent() ? "DEALLOCATE" : "DEALLOCATE ALL";
            // The connection keeps prepared statements, and runs an EXECUTE as the statement that it names.
            case Statement.Prepare _, Statement.Execute _ ->
                throw SqlException.notSupported("PREPARE or EXECUTE in the console");
            case Statement.KeepTables(List<Statement.Query> readings) -> {
                explicitBlock("LOCK TABLE");
                if (!settings().repeatableRead()) {
                    throw SqlException.notSupported(
                            "LOCK TABLE outside REPEATABLE READ, whose snapshot is what keeps the tables,");
                }
                readings.forEach(reading -> block.describe(request.partHere(reading)));
                yield "LOCK TABLE";
            }
            case Statement.LockTables lock -> {
                if (!block.isExplicit() && isLast.getAsBoolean()) {
                    throw onlyInBlocks("LOCK TABLE");
                }
                block.lock(lock, request);
                yield "LOCK TABLE";
            }
            case Statement.Analyze(List<Statement.Query> readings) -> {
                readings.forEach(reading -> block.describe(request.partHere(reading)));
                yield "ANALYZE";
            }
            case Statement.Unlisten _ -> "UNLISTEN";
            case Statement.DiscardAll _ -> discardAll();
            case Statement.DiscardTemporary _ -> {
                discardTemporary("DISCARD TEMP");
                yield "DISCARD TEMP";
            }
            case Statement.CopyTo(Statement.Read query, Statement.CopyFormat format) -> {
                try (Rows rows = block.read(format.binary() ? request.partHere(query) : request.part(query))) {
                    yield "COPY " + caller.client().copyOut(rows, format);
                }
            }
            case Statement.Empty _ -> "";
            case Statement.Change _ -> block.write(request, isLast);
            case Statement.ReturnsRows _ ->
                throw new IllegalArgumentException("A statement that returns rows must be opened");
        };
    }

    /** Starts the statement's clock, unless it is running. A failed block takes nothing but a way out. */
    public void beginStatement(Statement statement) {
        boolean isWayOut = statement instanceof Statement.Commit
                || statement instanceof Statement.Rollback
                || statement instanceof Statement.RollbackTo;
        if (block().hasFailed() && !isWayOut && !(statement instanceof Statement.Empty)) {
            throw new SqlException(
                    SqlState.IN_FAILED_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
        startClock();
    }

    /** Starts the statement's clock, unless it is running. */
    public void startClock() {
        Duration asked = settings().statementTimeout();
        interruption().startClock(() -> caller.login().timeoutFor(asked));
    }

    /** The statements that the client sent together are over. Unless there was a BEGIN, their changes are committed. */
    public void endImplicitBlock() {
        if (block != null && !block.isExplicit()) {
            end(TransactionBlock::commit);
        }
    }

    public void statementFailed() {
        if (block == null) {
            if (!commitHasFailed) {
                // It failed before its transaction began, as in parsing.
                settings().loadId().endTransaction(false, true);
            }
            commitHasFailed = false;
            return;
        }
        block.fail();
        closeCursors(cursor -> cursor.scope().hasEnded());
        if (!block.isExplicit()) {
            end(TransactionBlock::rollBack);
        }
    }

    /** Rolls back, and cancels the queries of all cursors. */
    @Override
    public void close() {
        settings().temporarySchema().discard();
        settings().locks().releaseThoseOfSession();
        if (block != null) {
            end(TransactionBlock::rollBack);
        }
    }

    private @Nullable Object bringAbout(
            EffectCalls.Effect effect, List<@Nullable Object> arguments, Request request, BooleanSupplier isLast) {
        if (effect == EffectCalls.Effect.SETVAL) {
            return setSequence(arguments, request, isLast);
        }
        if (effect.name().contains("ADVISORY")) {
            return AdvisoryCalls.make(effect, arguments, settings().locks(), caller.client());
        }
        Object first = arguments.getFirst();
        if (effect != EffectCalls.Effect.SET_CONFIG) {
            boolean terminates = effect == EffectCalls.Effect.PG_TERMINATE_BACKEND;
            return first instanceof Long pid
                    ? Long.valueOf(database.backends().signal(pid.intValue(), terminates, caller.account()) ? 1 : 0)
                    : null;
        }
        if (first == null) {
            throw new SqlException(SqlState.NULL_NOT_ALLOWED, "SET requires parameter name");
        }
        set(
                (String) first,
                Optional.ofNullable((String) arguments.get(1)),
                Long.valueOf(1).equals(arguments.get(2)),
                () -> false);
        return settings().get((String) first);
    }

    private @Nullable Long setSequence(List<@Nullable Object> arguments, Request request, BooleanSupplier isLast) {
        if (!(arguments.getFirst() instanceof String name
                && arguments.get(1) instanceof Long value
                && arguments.getLast() instanceof Long last)) {
            return null;
        }
        ObjectStatement change = new ObjectStatement.SetSequence(
                TableNames.of(CatalogFunctions.nameParts(name)), value, arguments.size() == 2 || last == 1);
        try {
            block.write(request.partHere(new Statement.ChangeObjects(change)), isLast);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return value;
    }

    private TransactionBlock block() {
        if (block == null) {
            startClock();
            block = new TransactionBlock(database, interruption().statementStart(), caller);
            SessionActivity before = activity;
            activity = before.inTransaction(interruption().statementStart());
        }
        return block;
    }

    private String control(Statement.TransactionControl statement) {
        return switch (statement) {
            case Statement.Begin(String tag, List<Statement.SetSetting> modes) -> {
                if (block.isExplicit()) {
                    caller.client().warn(SqlState.ACTIVE_TRANSACTION, "there is already a transaction in progress");
                }
                modes.forEach(mode -> block.set(Setting.named(mode.name()), mode.value(), false));
                block.makeExplicit();
                yield tag;
            }
            case Statement.Commit(boolean chain) -> end(!block.hasFailed(), chain);
            case Statement.Rollback(boolean chain) -> end(false, chain);
            case Statement.Savepoint(String name) -> {
                explicitBlock("SAVEPOINT").savepoint(name);
                yield "SAVEPOINT";
            }
            case Statement.Release(String name) -> {
                explicitBlock("RELEASE SAVEPOINT").release(name);
                yield "RELEASE";
            }
            case Statement.RollbackTo(String name) -> {
                explicitBlock("ROLLBACK TO SAVEPOINT").rollBackTo(name);
                closeCursors(cursor -> cursor.scope().hasEnded());
                yield "ROLLBACK";
            }
        };
    }

    private String end(boolean commit, boolean chain) {
        if (chain) {
            explicitBlock("AND CHAIN");
        } else if (!block.isExplicit()) {
            caller.client().warn(SqlState.NO_ACTIVE_TRANSACTION, "there is no transaction in progress");
        }
        Settings.Saved ending = settings().save();
        end(commit ? TransactionBlock::commit : TransactionBlock::rollBack);
        if (chain) {
            block().makeExplicit();
            settings().restoreModes(ending);
        }
        return commit ? "COMMIT" : "ROLLBACK";
    }

    private void end(Consumer<TransactionBlock> how) {
        TransactionBlock ending = block;
        block = null;
        SessionActivity before = activity;
        activity = before.outOfTransaction();
        closeCursors(_ -> true);
        commitHasFailed = true;
        how.accept(ending);
        commitHasFailed = false;
    }

    private TransactionBlock explicitBlock(String statement) {
        if (!block.isExplicit()) {
            throw onlyInBlocks(statement);
        }
        return block;
    }

    private static SqlException onlyInBlocks(String statement) {
        return new SqlException(SqlState.NO_ACTIVE_TRANSACTION, statement + " can only be used in transaction blocks");
    }

    /** Without a value it is reset. */
    private void set(String name, Optional<String> value, boolean local, BooleanSupplier isLast) {
        boolean isBrief = local;
        if (CustomSettings.isCustom(name)) {
            settings().setCustom(name, value, local);
        } else {
            Setting setting = Setting.named(name);
            block.set(setting, value.orElseGet(() -> settings().initial(setting)), local);
            isBrief |= Setting.MODES.containsKey(setting);
        }
        if (isBrief && !block.isExplicit() && isLast.getAsBoolean()) {
            caller.client()
                    .warn(
                            SqlState.NO_ACTIVE_TRANSACTION,
                            "This sets " + name + " for one transaction, and can only be used in a block.");
        }
    }

    private void discardTemporary(String statement) {
        if (block.isExplicit() || block.hasUnsavedChanges()) {
            throw new SqlException(SqlState.ACTIVE_TRANSACTION, statement + " cannot run inside a transaction block");
        }
        settings().temporarySchema().discard();
    }

    private String discardAll() {
        discardTemporary("DISCARD ALL");
        settings().locks().releaseThoseOfSession();
        settings().set(Setting.ROLE, settings().initial(Setting.ROLE), false);
        settings().resetAll();
        endImplicitBlock();
        return "DISCARD ALL";
    }

    private void closeCursors(Predicate<Cursor> which) {
        List.copyOf(cursors.keySet()).stream()
                .filter(name -> which.test(cursors.get(name)))
                .forEach(this::closeCursor);
    }

    private void declare(String name, Request query) {
        if (cursors.containsKey(name)) {
            throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
        }
        if (cursors.size() == MAX_CURSORS) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "Too many cursors are open. Close some.");
        }
        cursors.put(name, new Cursor(block.read(query), block.scope()));
    }

    private void closeCursor(String name) {
        cursor(name).rows().close();
        cursors.remove(name);
    }

    private Cursor cursor(String name) {
        Cursor cursor = cursors.get(name);
        if (cursor == null) {
            throw new SqlException(SqlState.UNKNOWN_CURSOR, "cursor \"" + name + "\" does not exist");
        }
        return cursor;
    }

    private Rows show(String name) {
        if (name.equals("all")) {
            return Rows.of(
                    List.of(textColumn("name"), textColumn("setting")),
                    Arrays.stream(Setting.values())
                            .map(setting -> List.of(setting.label, settings().get(setting)))
                            .toList());
        }
        return Rows.of(
                List.of(textColumn(CustomSettings.isCustom(name) ? name : Setting.named(name).label)),
                List.of(List.of(settings().get(name))));
    }

    private static Column textColumn(String name) {
        return new Column(name, Type.TEXT, false);
    }
}
