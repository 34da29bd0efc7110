package dev.tideline.server.wire;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Zone;
import dev.tideline.server.access.Account;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Session;
import dev.tideline.sql.Planner.Parameter;
import dev.tideline.sql.Statement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client after its handshake: the simple and the extended query protocol. */
final class ConnectionHandler implements StalledClients.Reader, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);
    private static final String UNNAMED = "";
    private static final int MAX_NAMED = 10_000;
    private static final int MOST_MEMENTO_BYTES = 1 << 20;

    /** A message, the text decoded from it, and the copy in between. */
    private static final long COPIES_OF_A_MESSAGE = 4;

    /** What even an empty statement or portal takes, with its entries in the maps. */
    private static final long BYTES_PER_OBJECT = 512;

    /** What {@link ConnectionMemory} is charged for. */
    private enum Kind {
        MESSAGE,
        SYNTAX_TREE,
        STATEMENT,
        PORTAL,
        PORTAL_PLAN,
        CURSOR,
        SESSION
    }

    private record Held(Kind kind, String name) implements ConnectionMemory.Holder {
        @Override
        public boolean isPassing() {
            return name.equals(UNNAMED) && kind != Kind.SESSION;
        }
    }

    private final MessageReader in;
    private final MessageWriter out;
    private final Replies replies;
    private final Optional<Mementos> mementos;
    private final Session session;
    private final ConnectionMemory memory;
    private final Map<String, Prepared> statements = new HashMap<>();
    private final Map<String, Portal> portals = new HashMap<>();
    private final Map<String, String> reportedSettings = new HashMap<>();
    /** The statement that an error's position would refer to. */
    private Excerpt current = Excerpt.NONE;

    private boolean idle;
    private boolean skippingToSync;

    ConnectionHandler(
            MessageReader in,
            MessageWriter out,
            Database database,
            Account account,
            Map<String, String> startup,
            ConnectionMemory memory) {
        this.memory = memory;
        this.in = in;
        this.out = out;
        boolean resumes = startup.remove(Memento.EXTENSION) != null;
        this.mementos = resumes ? Optional.of(new Mementos(out, database)) : Optional.empty();
        this.replies = new Replies(in, out, this::timeZone, resumes);
        this.session = new Session(database, account, replies, startup);
    }

    private Zone timeZone() {
        return session.settings().timeZone();
    }

    Session session() {
        return session;
    }

    @Override
    public long bytesInHand() {
        return replies.bufferBytes()
                + replies.sending().map(rows -> rows.whole().bytesInHand()).orElse(0L);
    }

    @Override
    public long batchesSent() {
        return replies.batchesSent();
    }

    @Override
    public boolean isToStopSending() {
        return replies.sending()
                .filter(rows ->
                        rows.whole().isCancelled() || session.interruption().isDue())
                .isPresent();
    }

    void run(BusyClients turnstile) throws IOException {
        try {
            answerAll(turnstile);
        } finally {
            turnstile.leave(this);
        }
    }

    private void answerAll(BusyClients turnstile) throws IOException {
        sendReady();
        for (WireMessage message = nextMessage(); message.type() != 'X'; message = nextMessage()) {
            if (message.type() == Memento.TYPE
                    && idle
                    && session.status() == Session.Status.IDLE
                    && mementos.isPresent()) {
                restore(message);
                continue;
            }
            if (idle) {
                turnstile.enter(this);
                // A cancel that came while nothing ran was meant for something that is over.
                session.interruption().forgetCancel();
                idle = false;
            }
            if (message.type() == 'S') {
                skippingToSync = false;
                attempt(message);
                sendReady();
            } else if (!skippingToSync) {
                boolean succeeded = attempt(message);
                if (message.type() == 'Q') {
                    sendReady();
                } else {
                    skippingToSync = !succeeded;
                }
            }
            if (idle && !session.hasUnsavedChanges()) {
                turnstile.leave(this);
            }
        }
    }

    /** A session that lacks any of what its client relies on must not go on, so an error here ends the connection. */
    private void restore(WireMessage message) {
        if (message.length() > MOST_MEMENTO_BYTES) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "A prepared statement is too long to be carried over.");
        }
        try {
            restore(Memento.read(message), message.length());
        } catch (NullPointerException | StackOverflowError _) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a memento is not one that a node has sent");
        }
    }

    private void restore(Memento memento, int messageBytes) {
        switch (memento) {
            case Memento.SessionState state -> {
                session.settings().adopt(state.settings());
                reportedSettings.clear();
            }
            case Memento.ReadBegun read -> replies.bring(read.ticket());
            case Memento.StatementKept kept -> {
                memory.charge(new Held(Kind.SYNTAX_TREE, UNNAMED), ConnectionMemory.parsedBytes(kept.text()));
                List<WireType> types =
                        kept.declared().stream().map(WireType::ofOid).toList();
                Prepared prepared = prepare(kept.name(), Excerpt.ours(kept.text()), types, messageBytes);
                prepared.restore(kept);
                mementos.ifPresent(told -> told.brought(kept.name(), prepared));
            }
            case Memento.NodeNews _, Memento.StatementGone _ ->
                throw new SqlException(SqlState.PROTOCOL_VIOLATION, "only a node sends such a memento");
        }
    }

    private WireMessage nextMessage() throws IOException {
        Held message = new Held(Kind.MESSAGE, UNNAMED);
        memory.release(message);
        memory.release(new Held(Kind.SYNTAX_TREE, UNNAMED));
        if (idle && session.status() != Session.Status.IDLE) {
            awaitMessageInBlock();
        }
        return in.next(length -> memory.tryCharge(message, COPIES_OF_A_MESSAGE * length));
    }

    private void awaitMessageInBlock() throws IOException {
        int millis = (int) session.settings().idleInTransactionTimeout().toMillis();
        if (millis > 0 && !in.awaitMessage(millis)) {
            throw new SqlException(
                    SqlState.IDLE_IN_TRANSACTION, "terminating connection due to idle-in-transaction timeout");
        }
    }

    @Override
    public void close() {
        closePortals(_ -> true);
        session.close();
        memory.close();
    }

    private boolean attempt(WireMessage message) throws IOException {
        SqlException error;
        try {
            session.interruption().run(() -> handle(message));
            return true;
        } catch (SqlException e) {
            error = e;
        } catch (OutOfMemoryError e) {
            error = Heap.survive(e);
        } catch (StackOverflowError e) {
            error = new SqlException(SqlState.RESOURCE_LIMIT, "The statement is nested too deeply.");
        } catch (RuntimeException | AssertionError e) {
            if (e instanceof UncheckedIOException io
                    && (io.getCause() instanceof SocketException || in.isDisconnected())) {
                throw e;
            }
            error = new SqlException(SqlState.INTERNAL, "Internal error: " + e, e);
        }
        if (error.state() == SqlState.INTERNAL) {
            LOG.error("A statement failed", error);
        }
        statements.values().stream()
                .filter(prepared -> prepared.source() == current)
                .forEach(Prepared::markFailed);
        session.statementFailed();
        closePortals(Portal::hasExpired);
        // The rows before the error are still in the buffer, so they reach the client first.
        ErrorResponse.write(out, "ERROR", error, current.positionOf(error)).flush();
        return false;
    }

    private void handle(WireMessage message) throws IOException {
        switch (message.type()) {
            case 'Q' -> simpleQuery(message.string());
            case 'P' -> parse(message);
            case 'B' -> bind(message);
            case 'D' -> describe(message.character(), message.string());
            case 'E' -> execute(opened(message.string()), message.int32(), this::syncIsNext, false);
            case 'C' -> forget(message.character(), message.string());
            case 'S' -> endImplicitBlock();
            case 'H' -> replies.flush();
            case 'd', 'c', 'f' -> {
                // The rest of a COPY that has already failed.
            }
            default -> throw new ProtocolException("unknown message type " + (int) message.type());
        }
    }

    private void simpleQuery(String text) throws IOException {
        // As in PostgreSQL, a syntax error anywhere means that nothing runs.
        List<Prepared> all = new ArrayList<>();
        for (Excerpt.Lexed part : split(text)) {
            current = part.source();
            all.add(new Prepared(part));
        }
        if (all.isEmpty()) {
            endImplicitBlock();
            out.begin('I').end();
        }
        for (Prepared prepared : all) {
            current = prepared.source();
            Portal portal = portalFor(prepared, List.of(), FormatCodes.TEXT);
            replace(UNNAMED, portal);
            portal.describe(session).ifPresent(columns -> replies.describe(columns, FormatCodes.TEXT));
            boolean isLast = prepared == all.getLast();
            execute(portal, 0, () -> isLast, isLast);
        }
    }

    private List<Excerpt.Lexed> split(String text) {
        current = new Excerpt(text, 0);
        beforeParsing(text);
        return Excerpt.split(text);
    }

    private void beforeParsing(String text) {
        session.interruption().startClock(session.settings().statementTimeout());
        memory.charge(new Held(Kind.SYNTAX_TREE, UNNAMED), ConnectionMemory.parsedBytes(text));
    }

    private void parse(WireMessage message) {
        String name = message.string();
        List<Excerpt.Lexed> parts = split(message.string());
        if (parts.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        List<WireType> types = new ArrayList<>();
        for (int left = message.int16(); left > 0; left--) {
            types.add(WireType.ofOid(message.int32()));
        }
        requireFree(name);
        Excerpt.Lexed lexed = parts.isEmpty() ? Excerpt.ours("") : parts.getFirst();
        current = lexed.source();
        prepare(name, lexed, types, message.length());
        out.begin('1').end();
    }

    private Prepared prepare(String name, Excerpt.Lexed lexed, List<WireType> types, int messageBytes) {
        checkRoom(statements);
        Held held = new Held(Kind.STATEMENT, name);
        Prepared prepared = new Prepared(lexed, types, bytes -> memory.chargeMore(held, bytes));
        memory.charge(held, 2L * messageBytes + BYTES_PER_OBJECT);
        statements.put(name, prepared);
        return prepared;
    }

    private void bind(WireMessage message) {
        String name = message.string();
        Prepared prepared = prepared(message.string());
        if (!name.equals(UNNAMED) && (portals.containsKey(name) || session.hasCursor(name))) {
            throw new SqlException(SqlState.DUPLICATE_CURSOR, "portal \"" + name + "\" already exists");
        }
        // Decoded, the shortest value takes far more than its four bytes.
        memory.charge(
                new Held(Kind.PORTAL, name),
                BYTES_PER_OBJECT
                        + ConnectionMemory.parsedBytes(prepared.source().text())
                        + 2L * message.length()
                        + 16L * Math.min(message.length(), 1 << 18));
        FormatCodes formats = FormatCodes.read(message);
        boolean[] binary = formats.forEach(message.int16());
        prepared.checkParameterCount(binary.length);
        List<Parameter> parameters = new ArrayList<>();
        for (int i = 0; i < binary.length; i++) {
            Cancellation.check();
            parameters.add(ParameterDecoder.decode(
                    prepared.typeOf(i, binary[i], session), binary[i], message.value(), timeZone()));
        }
        checkRoom(portals);
        Portal portal = portalFor(prepared, parameters, FormatCodes.read(message));
        replace(name, portal);
        if (portal.request().statement() instanceof Statement.Read) {
            // As in PostgreSQL, a query reads the snapshot of its Bind.
            opened(name);
        }
        out.begin('2').end();
    }

    private Portal portalFor(Prepared prepared, List<Parameter> parameters, FormatCodes formats) {
        Portal portal = new Portal(prepared, parameters, formats, session.scope());
        if (!(portal.request().statement() instanceof Statement.Execute execute)) {
            return portal;
        }
        Prepared named = prepared(execute.name());
        current = Excerpt.NONE;
        beforeParsing(named.source().text());
        return new Portal(
                named,
                ExecuteArguments.of(execute, named.parameterTypes(session), portal.request(), session),
                formats,
                session.scope());
    }

    /** PREPARE, which shares its names with the protocol's statements. */
    private String prepare(Statement.Prepare prepare) {
        requireFree(prepare.name());
        Prepared prepared = prepare(
                prepare.name(),
                Excerpt.ours(prepare.text()),
                prepare.parameterTypes().stream().map(WireType::of).toList(),
                prepare.text().length());
        // It has no name unless it can be bound.
        statements.remove(prepare.name());
        prepared.describe(session);
        statements.put(prepare.name(), prepared);
        return "PREPARE";
    }

    private void requireFree(String name) {
        if (!name.equals(UNNAMED) && statements.get(name) instanceof Prepared taken && taken.holdsItsName()) {
            throw new SqlException(SqlState.DUPLICATE_STATEMENT, "prepared statement \"" + name + "\" already exists");
        }
    }

    private void describe(char kind, String name) {
        if (kind == 'S') {
            Prepared prepared = prepared(name);
            beforeParsing(prepared.source().text());
            Prepared.Description description = prepared.with(List.of()).statement() instanceof Statement.Execute execute
                    ? new Prepared.Description(
                            List.of(),
                            prepared(execute.name()).describe(session).columns())
                    : prepared.describe(session);
            out.begin('t').int16(description.parameters().size());
            description.parameters().forEach(type -> out.int32(type.oid));
            out.end();
            description
                    .columns()
                    .ifPresentOrElse(columns -> replies.describe(columns, FormatCodes.TEXT), replies::noData);
        } else {
            Portal portal = opened(name);
            portal.describe(session)
                    .ifPresentOrElse(columns -> replies.describe(columns, portal.formats()), replies::noData);
        }
    }

    /** @param endsQuery it is the last of a simple query, whose CommandComplete says that all of that is saved */
    private void execute(Portal portal, int maxRows, BooleanSupplier isLast, boolean endsQuery) throws IOException {
        Statement statement = portal.request().statement();
        Optional<Rows> rows = portal.open(session);
        if (portal.tagOfWrite().isPresent()) {
            session.beginStatement(statement);
            sendReturned(portal, maxRows, isLast, endsQuery);
        } else if (rows.isPresent()) {
            session.beginStatement(statement);
            long limit = maxRows > 0 ? maxRows : Long.MAX_VALUE;
            long sent = replies.sendRows(rows.get(), portal.formats(), limit);
            if (!rows.get().isFinal()) {
                out.begin('s').end();
            } else {
                complete(rowsTag((Statement.ReturnsRows) statement, sent), endsQuery);
            }
        } else if (statement instanceof Statement.Empty) {
            out.begin('I').end();
        } else {
            portal.runOnce();
            if (statement instanceof Statement.Declare declare && !session.hasCursor(declare.cursor())) {
                memory.charge(new Held(Kind.CURSOR, declare.cursor()), ConnectionMemory.parsedBytes(current.text()));
            }
            if (statement instanceof Statement.Savepoint(String name)) {
                memory.charge(new Held(Kind.SESSION, UNNAMED), session.heldBytes() + 2L * name.length());
            }
            if (statement instanceof Statement.Correct) {
                // The columns that the client was told of must still be right before anything is written.
                portal.describe(session);
            }
            String tag = statement instanceof Statement.Prepare prepare
                    ? prepare(prepare)
                    : session.execute(portal.request(), isLast);
            replies.takeReturned().ifPresent(returned -> portal.wrote(tag, returned));
            if (statement instanceof Statement.Declare || session.hasUnsavedChanges()) {
                // If it does not fit, the block fails, and it goes with the rollback that must follow.
                memory.charge(new Held(Kind.SESSION, UNNAMED), session.heldBytes());
            }
            followUp(statement);
            if (portal.tagOfWrite().isPresent()) {
                sendReturned(portal, maxRows, isLast, endsQuery);
            } else {
                complete(tag, endsQuery || session.status() == Session.Status.IDLE && isLast.getAsBoolean());
            }
        }
        session.interruption().stopClock();
    }

    private void sendReturned(Portal portal, int maxRows, BooleanSupplier isLast, boolean endsQuery) {
        long limit = maxRows > 0 ? maxRows : Long.MAX_VALUE;
        boolean isSaved = !session.hasUnsavedChanges();
        long sent;
        try {
            sent = replies.sendRows(portal.rows().orElseThrow(), portal.formats(), limit);
        } catch (SqlException e) {
            // Any other error would say that nothing is saved.
            throw isSaved
                    ? new SqlException(
                            SqlState.OUTCOME_UNKNOWN,
                            "The statement is saved, but not all of its rows were sent: " + e.getMessage(),
                            e)
                    : e;
        }
        if (sent == limit) {
            out.begin('s').end();
        } else {
            complete(
                    portal.tagOfWrite().orElseThrow(),
                    endsQuery || session.status() == Session.Status.IDLE && isLast.getAsBoolean());
        }
    }

    private void complete(String tag, boolean endsImplicitBlock) {
        if (endsImplicitBlock) {
            endImplicitBlock();
        }
        replies.complete(tag);
    }

    private void endImplicitBlock() {
        if (session.status() == Session.Status.IDLE) {
            closePortals(_ -> true);
            session.endImplicitBlock();
        }
    }

    /**
     * PostgreSQL commits at the Sync, after it has sent CommandComplete. Here that message means saved, so it waits to see
     * whether a Sync follows. A client that wants an answer must send something more in any case.
     */
    private boolean syncIsNext() {
        try {
            return in.isSyncNext();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String rowsTag(Statement.ReturnsRows statement, long rows) {
        return switch (statement) {
            case Statement.Fetch _ -> "FETCH " + rows;
            case Statement.Explain _ -> "EXPLAIN";
            case Statement.ShowSetting _ -> "SHOW";
            case Statement.Read _, Statement.Operate _ -> "SELECT " + rows;
        };
    }

    /** What a command means for the statements and portals, which only the protocol knows about. */
    private void followUp(Statement statement) {
        switch (statement) {
            case Statement.Commit _, Statement.Rollback _, Statement.RollbackTo _ -> closePortals(Portal::hasExpired);
            case Statement.Deallocate(Optional<String> name) ->
                name.ifPresentOrElse(statements::remove, statements::clear);
            case Statement.DiscardAll _ -> statements.clear();
            default -> {}
        }
    }

    private void forget(char kind, String name) {
        if (kind == 'S') {
            statements.remove(name);
        } else if (portals.containsKey(name)) {
            portals.remove(name).close();
        }
        out.begin('3').end();
    }

    private void sendReady() {
        session.interruption().stopClock();
        char status = switch (session.status()) {
            case IDLE -> 'I';
            case IN_BLOCK -> 'T';
            case FAILED -> 'E';
        };
        session.settings().reported().forEach((name, value) -> {
            if (!value.equals(reportedSettings.put(name, value))) {
                out.begin('S').string(name).string(value).end();
            }
        });
        replies.takeTicket();
        mementos.ifPresent(kept -> kept.sendChanges(session.settings(), statements, in.takeRequestEnds()));
        out.begin('Z').int8(status).end();
        replies.flush();
        memory.releaseIf(holder -> !isKept((Held) holder));
        current = Excerpt.NONE;
        idle = true;
    }

    private boolean isKept(Held held) {
        return switch (held.kind()) {
            case MESSAGE, SYNTAX_TREE -> false;
            case STATEMENT -> statements.containsKey(held.name());
            case SESSION -> session.status() != Session.Status.IDLE;
            case PORTAL, PORTAL_PLAN -> portals.containsKey(held.name());
            case CURSOR -> session.hasCursor(held.name());
        };
    }

    private Prepared prepared(String name) {
        Prepared prepared = statements.get(name);
        if (prepared == null) {
            throw new SqlException(SqlState.UNKNOWN_STATEMENT, "prepared statement \"" + name + "\" does not exist");
        }
        current = prepared.source();
        return prepared;
    }

    /** A short text can have a large plan, and a portal may be kept for long. */
    private Portal opened(String name) {
        Portal portal = portal(name);
        portal.open(session).ifPresent(rows -> memory.charge(new Held(Kind.PORTAL_PLAN, name), rows.keptBytes()));
        return portal;
    }

    private Portal portal(String name) {
        Portal portal = portals.get(name);
        if (portal == null && session.hasCursor(name)) {
            return Portal.ofCursor(name, session);
        }
        if (portal == null) {
            throw new SqlException(SqlState.UNKNOWN_CURSOR, "portal \"" + name + "\" does not exist");
        }
        current = portal.source();
        return portal;
    }

    private void replace(String name, Portal portal) {
        Optional.ofNullable(portals.put(name, portal)).ifPresent(Portal::close);
    }

    private void closePortals(Predicate<Portal> which) {
        portals.values().stream().filter(which).forEach(Portal::close);
        portals.values().removeIf(which);
    }

    private static void checkRoom(Map<String, ?> named) {
        if (named.size() >= MAX_NAMED) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "Too many statements or portals are open. Close some.");
        }
    }
}
