package dev.tideline.server.session;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.server.access.Account;
import dev.tideline.sql.Statement;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One client's settings, cursors and transaction block.
 *
 * <p>Every statement is a transaction of its own. BEGIN and COMMIT exist because drivers need them to
 * fetch rows a few at a time. A block that has written cannot be rolled back, and says so.
 */
public final class Session implements AutoCloseable {
    public enum Block {
        NONE,
        OPEN,
        FAILED
    }

    private static final int MAX_CURSORS = 100;

    private final Database database;
    private final Database.Caller caller;
    private final Map<String, Rows> cursors = new HashMap<>();
    private Block block = Block.NONE;
    private boolean blockHasWritten;

    public Session(Database database, Account account, Client client, Map<String, String> startup) {
        this.database = database;
        this.caller = new Database.Caller(account, new Settings(startup), new Interruption(client), client);
    }

    public Settings settings() {
        return caller.settings();
    }

    public Interruption interruption() {
        return caller.interruption();
    }

    public Block block() {
        return block;
    }

    public boolean hasCursor(String name) {
        return cursors.containsKey(name);
    }

    public Signature describe(Request request) {
        beginStatement(request.statement());
        return switch (request.statement()) {
            case Statement.Query _, Statement.Explain _, Statement.Insert _ -> database.describe(request, caller);
            case Statement.Declare declare ->
                describe(request.part(declare.query())).returning(Optional.empty());
            case Statement.CreateTableAs create ->
                describe(request.part(create.query())).returning(Optional.empty());
            default -> new Signature(List.of(), open(request).map(Rows::columns));
        };
    }

    /** Starts a statement that returns rows. Any other is left for {@link #execute}. */
    public Optional<Rows> open(Request request) {
        beginStatement(request.statement());
        return switch (request.statement()) {
            case Statement.Query _, Statement.Explain _ -> Optional.of(database.read(request, caller));
            case Statement.Fetch(String cursor, long count) ->
                Optional.of(cursor(cursor).take(count));
            case Statement.ShowSetting(String name) -> Optional.of(show(name));
            default -> Optional.empty();
        };
    }

    /** Runs a statement that returns no rows, and gives its command tag. */
    public String execute(Request request) throws IOException {
        beginStatement(request.statement());
        switch (request.statement()) {
            case Statement.SetSetting(String name, String value) -> {
                settings().set(name, value);
                return "SET";
            }
            case Statement.ResetSetting(String name) -> {
                settings().reset(name);
                return "RESET";
            }
            case Statement.Begin _ -> {
                block = Block.OPEN;
                return "BEGIN";
            }
            case Statement.Commit _ -> {
                return endBlock(block == Block.FAILED);
            }
            case Statement.Rollback _ -> {
                return endBlock(true);
            }
            case Statement.Declare(String name, Statement.Query query) -> {
                declare(name, request.part(query));
                return "DECLARE CURSOR";
            }
            case Statement.Close(Optional<String> name) -> {
                name.ifPresentOrElse(this::closeCursor, this::close);
                return "CLOSE CURSOR";
            }
            case Statement.Deallocate(Optional<String> name) -> {
                return name.isPresent() ? "DEALLOCATE" : "DEALLOCATE ALL";
            }
            case Statement.DiscardAll _ -> {
                close();
                settings().reset("all");
                return "DISCARD ALL";
            }
            case Statement.CopyTo(Statement.Query query, Statement.CopyFormat format) -> {
                try (Rows rows = database.read(request.part(query), caller)) {
                    return "COPY " + caller.client().copyOut(rows, format);
                }
            }
            case Statement.AboutUsers _,
                    Statement.CreateTable _,
                    Statement.DropTable _,
                    Statement.CreateView _,
                    Statement.DropView _,
                    Statement.CreateAggregate _,
                    Statement.DropAggregate _,
                    Statement.AlterNode _ -> {
                return write(request, Optional.empty(), caller);
            }
            default -> {
                return writeOnce(request);
            }
        }
    }

    /** Starts the statement's clock, unless it is running. A failed block takes nothing but its own end. */
    public void beginStatement(Statement statement) {
        if (block == Block.FAILED
                && !(statement instanceof Statement.Commit || statement instanceof Statement.Rollback)) {
            throw new SqlException(
                    SqlState.IN_FAILED_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
        interruption().startClock(settings().statementTimeout());
    }

    public void statementFailed() {
        if (block == Block.OPEN) {
            block = Block.FAILED;
            close();
        }
    }

    /** Closes all cursors, which cancels their queries. */
    @Override
    public void close() {
        cursors.values().forEach(Rows::close);
        cursors.clear();
    }

    /** The load id lasts until a write under it succeeds, so a client may simply repeat one that failed. */
    private String writeOnce(Request request) throws IOException {
        List<Object> write = List.of(request.text(), request.parameters());
        String id = settings().get(Setting.LOAD_ID);
        LoadId loadId = settings().loadId();
        if (id.isEmpty() || !loadId.serves(write)) {
            return write(request, Optional.empty(), caller);
        }
        Client client = new ChecksummedClient(caller.client(), loadId::dataEnded);
        try {
            String tag = write(
                    request,
                    Optional.of(id),
                    new Database.Caller(caller.account(), settings(), interruption(), client));
            settings().reset(Setting.LOAD_ID.label);
            return tag;
        } catch (SqlException e) {
            loadId.failed(write, e.state());
            throw e;
        }
    }

    private String write(Request request, Optional<String> loadId, Database.Caller writer) throws IOException {
        try {
            String tag = database.write(request, loadId, writer);
            blockHasWritten |= block == Block.OPEN;
            return tag;
        } catch (SqlException e) {
            blockHasWritten |= block == Block.OPEN && e.state() == SqlState.OUTCOME_UNKNOWN;
            throw e;
        }
    }

    private String endBlock(boolean rollBack) {
        boolean hasWritten = blockHasWritten;
        block = Block.NONE;
        blockHasWritten = false;
        close();
        if (rollBack && hasWritten) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "Writes cannot be rolled back: each was saved when it completed. The transaction block has ended.");
        }
        return rollBack ? "ROLLBACK" : "COMMIT";
    }

    private void declare(String name, Request query) {
        if (cursors.containsKey(name)) {
            throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
        }
        if (cursors.size() == MAX_CURSORS) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "Too many cursors are open. Close some.");
        }
        cursors.put(name, database.read(query, caller));
    }

    private void closeCursor(String name) {
        cursor(name).close();
        cursors.remove(name);
    }

    private Rows cursor(String name) {
        Rows rows = cursors.get(name);
        if (rows == null) {
            throw new SqlException(SqlState.UNKNOWN_CURSOR, "cursor \"" + name + "\" does not exist");
        }
        return rows;
    }

    private Rows show(String name) {
        if (name.equals("all")) {
            return Rows.of(
                    List.of(textColumn("name"), textColumn("setting")),
                    Arrays.stream(Setting.values())
                            .map(setting -> List.of(setting.label, settings().get(setting)))
                            .toList());
        }
        Setting setting = Setting.named(name);
        return Rows.of(
                List.of(textColumn(setting.label)), List.of(List.of(settings().get(setting))));
    }

    private static Column textColumn(String name) {
        return new Column(name, Type.TEXT, false);
    }
}
