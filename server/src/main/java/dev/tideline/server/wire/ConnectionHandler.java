package dev.tideline.server.wire;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Zone;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.SessionActivity;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Repeats;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Session;
import dev.tideline.sql.Planner.Parameter;
import dev.tideline.sql.Statement;
import dev.tideline.sql.tree.QueryNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client after its handshake: the simple and the extended query protocol. */
final class ConnectionHandler implements StalledClients.Reader, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);

    private final MessageReader in;
    private final MessageWriter out;
    private final Replies replies;
    private final Optional<Mementos> mementos;
    private final boolean isPulse;
    private final Session session;
    private final StatementsAndPortals named;
    private final PortalExecutor executor;
    private final Map<String, String> reportedSettings = new HashMap<>();
    private int pid;
    private boolean showsEarlierPid;
    private boolean idle;
    private boolean skippingToSync;

    /** The statement whose repeats were last taken. */
    private Prepared batched;

    /** So many repeats were decoded and not taken. They run one by one, or each would decode the rest again. */
    private int declinedRepeats;

    ConnectionHandler(
            MessageReader in,
            MessageWriter out,
            Database database,
            Account account,
            Map<String, String> startup,
            ConnectionMemory memory) {
        this.in = in;
        this.out = out;
        this.isPulse = Memento.PULSE.equals(startup.get(Memento.EXTENSION));
        boolean resumes = startup.remove(Memento.EXTENSION) != null;
        this.mementos = resumes ? Optional.of(new Mementos(out, database)) : Optional.empty();
        this.replies = new Replies(in, out, this::timeZone, this::shownPid, resumes);
        this.session = new Session(database, account, replies, startup);
        this.named = new StatementsAndPortals(session, memory);
        this.executor = new PortalExecutor(session, named, replies, out);
    }

    private Zone timeZone() {
        return session.settings().timeZone();
    }

    private int shownPid() {
        return session.settings().backendPid();
    }

    /** Before the first statement. */
    void identify(int backendPid) {
        pid = backendPid;
        session.settings().identify(pid);
    }

    boolean isPulse() {
        return isPulse;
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
            if (isPulse && message.type() != 'S') {
                throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a pulse may send only Sync");
            }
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
        if (message.length() > Mementos.MOST_BYTES) {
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
                state.takenLoadId().ifPresent(session.settings()::adoptTakenLoadId);
                session.settings().identify(pid);
                reportedSettings.clear();
            }
            case Memento.ReadBegun read -> {
                replies.bring(read.ticket());
                // The read must end as it began.
                session.settings().showPid(read.backendPid());
                showsEarlierPid = true;
            }
            case Memento.StatementKept kept -> {
                named.chargeForTree(kept.text());
                List<WireType> types =
                        kept.declared().stream().map(WireType::ofOid).toList();
                Prepared prepared = named.prepare(kept.name(), Excerpt.ours(kept.text()), types, messageBytes);
                prepared.restore(kept);
                mementos.ifPresent(told -> told.brought(kept.name(), prepared));
            }
            case Memento.NodeNews _, Memento.StatementGone _ ->
                throw new SqlException(SqlState.PROTOCOL_VIOLATION, "only a node sends such a memento");
        }
    }

    private WireMessage nextMessage() throws IOException {
        named.releaseMessage();
        if (idle && session.status() != Session.Status.IDLE) {
            awaitMessageInBlock();
        }
        return in.next(named::tryChargeForMessage);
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
        named.closePortals(_ -> true);
        session.close();
        named.releaseAll();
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
        replies.lateCounts().abandon();
        error = session.untoldCommit().tell(error);
        named.markCurrentFailed();
        session.statementFailed();
        named.closePortals(Portal::hasExpired);
        // The rows before the error are still in the buffer, so they reach the client first.
        ErrorResponse.write(out, "ERROR", error, named.current().positionOf(error))
                .flush();
        return false;
    }

    private void handle(WireMessage message) throws IOException {
        if ("PBDE".indexOf(message.type()) < 0 || replies.lateCounts().isFull()) {
            replies.lateCounts().settle(session::checkRows);
        }
        switch (message.type()) {
            case 'Q' -> simpleQuery(message.string());
            case 'P' -> parse(message);
            case 'B' -> bind(message);
            case 'D' -> describe(message.character(), message.string());
            case 'E' -> execute(message.string(), message.int32());
            case 'C' -> {
                named.forget(message.character(), message.string());
                out.begin('3').end();
            }
            case 'S' -> {
                executor.endImplicitBlock();
                session.checkRows();
            }
            case 'H' -> replies.flush();
            case 'd', 'c', 'f' -> {
                // The rest of a COPY that has already failed.
            }
            default -> throw new ProtocolException("unknown message type " + (int) message.type());
        }
    }

    private void execute(String name, int mostRows) throws IOException {
        Portal portal = named.opened(name);
        showRunning(portal.request());
        boolean isOfBatch = portal.request().statement() instanceof Statement.Insert insert
                && !insert.returnsRows()
                && insert.source().tree() instanceof QueryNode.ValuesList;
        if (!isOfBatch) {
            replies.lateCounts().settle(session::checkRows);
        }
        replies.lateCounts().welcome(isOfBatch);
        if (isOfBatch && declinedRepeats == 0) {
            executeWithRepeats(portal, mostRows);
        } else {
            declinedRepeats = Math.max(0, declinedRepeats - 1);
            executor.execute(portal, mostRows, this::syncIsNext);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void executeWithRepeats(Portal portal, int mostRows) throws IOException {
        Prepared prepared = portal.prepared();
        // All that has arrived by now can share one snapshot.
        if (prepared == batched && (in.waitingBytes() == 0 || in.peekType(0) == 'B') && named.tryChargeForReadAhead()) {
            in.readAhead();
        }
        Zone zone = timeZone();
        BatchedRuns repeats = new BatchedRuns(
                in,
                bind -> named.statements().get(bind.string()) == prepared
                        ? repeatedValues(bind, prepared, zone)
                        : null);
        replies.offer(repeats);
        try {
            executor.execute(portal, mostRows, this::syncIsNext);
        } finally {
            replies.offer(Repeats.NONE);
        }
        repeats.answer(out, replies);
        declinedRepeats = repeats.declined();
        batched = repeats.taken() > 0 ? prepared : declinedRepeats > 0 ? null : batched;
    }

    /** Null if the statement would first have to be described. */
    private List<Parameter> repeatedValues(WireMessage bind, Prepared prepared, Zone zone) {
        boolean[] binary = FormatCodes.read(bind).forEach(bind.int16());
        for (int i = 0; i < binary.length; i++) {
            if (prepared.lacksTypeOf(i, binary[i])) {
                return null;
            }
        }
        List<Parameter> values = values(bind, prepared, binary, zone);
        FormatCodes.read(bind);
        return values;
    }

    private List<Parameter> values(WireMessage bind, Prepared prepared, boolean[] binary, Zone zone) {
        prepared.checkParameterCount(binary.length);
        List<Parameter> parameters = new ArrayList<>();
        for (int i = 0; i < binary.length; i++) {
            Cancellation.check();
            Parameter read =
                    ParameterDecoder.decode(prepared.typeOf(i, binary[i], session), binary[i], bind.value(), zone);
            parameters.add(prepared.leaveOpen(i, read, session));
        }
        return parameters;
    }

    private void showRunning(Request request) {
        session.showRunning(request.text(), SessionActivity.mayHoldSecrets(request.statement()));
    }

    private void simpleQuery(String text) throws IOException {
        named.forget('S', StatementsAndPortals.UNNAMED);
        // As in PostgreSQL, a syntax error anywhere means that nothing runs.
        List<Prepared> all = new ArrayList<>();
        boolean mayHoldSecrets = false;
        for (Excerpt.Lexed part : named.split(text)) {
            named.pointErrorsAt(part.source());
            all.add(new Prepared(part));
            mayHoldSecrets |=
                    SessionActivity.mayHoldSecrets(all.getLast().with(List.of()).statement());
        }
        session.showRunning(text, mayHoldSecrets);
        if (all.isEmpty()) {
            executor.endImplicitBlock();
            out.begin('I').end();
        }
        for (Prepared prepared : all) {
            named.pointErrorsAt(prepared.source());
            Portal portal = named.portalFor(prepared, List.of(), FormatCodes.TEXT);
            named.replace(StatementsAndPortals.UNNAMED, portal);
            executor.describeAndExecute(portal, prepared == all.getLast());
            // A later Execute must not take this portal for the one that the client bound.
            named.forget('P', StatementsAndPortals.UNNAMED);
        }
    }

    private void parse(WireMessage message) {
        String name = StatementsAndPortals.UNNAMED;
        try {
            name = message.string();
        } finally {
            // However this fails, even for want of room to read it, a later Bind must not find the statement before it.
            if (name.equals(StatementsAndPortals.UNNAMED)) {
                named.forget('S', name);
            }
        }
        List<Excerpt.Lexed> parts = named.split(message.string());
        if (parts.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        List<WireType> types = new ArrayList<>();
        for (int left = message.int16(); left > 0; left--) {
            types.add(WireType.ofOid(message.int32()));
        }
        named.requireFree(name);
        Excerpt.Lexed lexed = parts.isEmpty() ? Excerpt.ours("") : parts.getFirst();
        named.pointErrorsAt(lexed.source());
        named.prepare(name, lexed, types, message.length());
        out.begin('1').end();
    }

    private void bind(WireMessage message) {
        String name = message.string();
        Prepared prepared = named.prepared(message.string());
        named.beforeBinding(name, prepared, message.length());
        FormatCodes formats = FormatCodes.read(message);
        boolean[] binary = formats.forEach(message.int16());
        List<Parameter> parameters = values(message, prepared, binary, timeZone());

        Portal portal = named.portalFor(prepared, parameters, FormatCodes.read(message));
        named.replace(name, portal);
        showRunning(portal.request());
        if (portal.request().statement() instanceof Statement.Read) {
            // As in PostgreSQL, a query reads the snapshot of its Bind.
            named.opened(name);
        }
        out.begin('2').end();
    }

    private void describe(char kind, String name) {
        if (kind == 'S') {
            Prepared prepared = named.prepared(name);
            named.beforeParsing(prepared.source().text());
            Prepared.Description description = prepared.with(List.of()).statement() instanceof Statement.Execute execute
                    ? new Prepared.Description(
                            List.of(),
                            named.prepared(execute.name()).describe(session).columns())
                    : prepared.describe(session);
            out.begin('t').int16(description.parameters().size());
            description.parameters().forEach(type -> out.int32(type.oid));
            out.end();
            description
                    .columns()
                    .ifPresentOrElse(columns -> replies.describe(columns, FormatCodes.TEXT), replies::noData);
        } else {
            Portal portal = named.opened(name);
            portal.describe(session)
                    .ifPresentOrElse(columns -> replies.describe(columns, portal.formats()), replies::noData);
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

    private void sendReady() {
        session.interruption().stopClock();
        session.showWaiting();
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
        if (showsEarlierPid) {
            showsEarlierPid = false;
            session.settings().identify(pid);
        }
        mementos.ifPresent(kept -> kept.sendChanges(session.settings(), named.statements(), in.takeRequestEnds()));
        out.begin('Z').int8(status).end();
        replies.flush();
        session.untoldCommit().markTold();
        named.endRequest();
        in.endReadAhead();
        declinedRepeats = 0;
        idle = true;
    }
}
