package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.session.Session;
import dev.tideline.sql.Planner.Parameter;
import dev.tideline.sql.Statement;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** One connection's prepared statements and portals, and what its {@link ConnectionMemory} is charged. Its thread owns them. */
final class StatementsAndPortals {
    static final String UNNAMED = "";
    private static final int MAX_NAMED = 10_000;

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

    private final Session session;
    private final ConnectionMemory memory;
    private final Map<String, Prepared> statements = new HashMap<>();
    private final Map<String, Portal> portals = new HashMap<>();
    private Excerpt current = Excerpt.NONE;

    StatementsAndPortals(Session session, ConnectionMemory memory) {
        this.session = session;
        this.memory = memory;
    }

    /** The statement that an error's position would refer to. */
    Excerpt current() {
        return current;
    }

    Map<String, Prepared> statements() {
        return Collections.unmodifiableMap(statements);
    }

    void pointErrorsAt(Excerpt statement) {
        current = statement;
    }

    @SuppressWarnings("ReferenceEquality") // Another statement may have the same text.
    void markCurrentFailed() {
        statements.values().stream()
                .filter(prepared -> prepared.source() == current)
                .forEach(Prepared::markFailed);
    }

    boolean tryChargeForMessage(int bytes) {
        return memory.tryCharge(new Held(Kind.MESSAGE, UNNAMED), COPIES_OF_A_MESSAGE * bytes);
    }

    boolean tryChargeForReadAhead() {
        return memory.tryCharge(new Held(Kind.MESSAGE, "ahead"), MessageReader.READ_AHEAD_BYTES);
    }

    void chargeForTree(String text) {
        memory.charge(new Held(Kind.SYNTAX_TREE, UNNAMED), ConnectionMemory.parsedBytes(text));
    }

    void chargeForCursor(String name) {
        memory.charge(new Held(Kind.CURSOR, name), ConnectionMemory.parsedBytes(current.text()));
    }

    void chargeForSession(long comingBytes) {
        memory.charge(new Held(Kind.SESSION, UNNAMED), session.heldBytes() + comingBytes);
    }

    void releaseMessage() {
        memory.release(new Held(Kind.MESSAGE, UNNAMED));
        memory.release(new Held(Kind.SYNTAX_TREE, UNNAMED));
    }

    void endRequest() {
        memory.releaseIf(holder -> !isKept((Held) holder));
        current = Excerpt.NONE;
    }

    void releaseAll() {
        memory.close();
    }

    void beforeBinding(String name, Prepared prepared, int messageBytes) {
        if (!name.equals(UNNAMED) && (portals.containsKey(name) || session.hasCursor(name))) {
            throw new SqlException(SqlState.DUPLICATE_CURSOR, "portal \"" + name + "\" already exists");
        }
        checkRoom(portals);
        // Decoded, the shortest value takes far more than its four bytes.
        memory.charge(
                new Held(Kind.PORTAL, name),
                BYTES_PER_OBJECT
                        + ConnectionMemory.parsedBytes(prepared.source().text())
                        + 2L * messageBytes
                        + 16L * Math.min(messageBytes, 1 << 18));
    }

    List<Excerpt.Lexed> split(String text) {
        current = new Excerpt(text, 0);
        beforeParsing(text);
        return Excerpt.split(text);
    }

    void beforeParsing(String text) {
        session.startClock();
        chargeForTree(text);
    }

    Prepared prepare(String name, Excerpt.Lexed lexed, List<WireType> types, int messageBytes) {
        checkRoom(statements);
        Held held = new Held(Kind.STATEMENT, name);
        Prepared prepared = new Prepared(
                lexed, types, Optional.of(session.settings().timeZone()), bytes -> memory.chargeMore(held, bytes));
        memory.charge(held, 2L * messageBytes + BYTES_PER_OBJECT);
        statements.put(name, prepared);
        return prepared;
    }

    Portal portalFor(Prepared prepared, List<Parameter> parameters, FormatCodes formats) {
        Portal portal = new Portal(prepared, parameters, formats, session.scope());
        if (!(portal.request().statement() instanceof Statement.Execute execute)) {
            return portal;
        }
        Prepared named = prepared(execute.name());
        current = Excerpt.NONE;
        beforeParsing(named.source().text());
        return new Portal(
                named, ExecuteArguments.of(execute, named, portal.request(), session), formats, session.scope());
    }

    /** PREPARE, which shares its names with the protocol's statements. */
    String prepare(Statement.Prepare prepare) {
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

    void requireFree(String name) {
        Prepared taken = statements.get(name);
        if (!name.equals(UNNAMED) && taken != null && taken.holdsItsName()) {
            throw new SqlException(SqlState.DUPLICATE_STATEMENT, "prepared statement \"" + name + "\" already exists");
        }
    }

    /** What a command means for the statements and portals, which only the protocol knows about. */
    void followUp(Statement statement) {
        switch (statement) {
            case Statement.Commit _, Statement.Rollback _, Statement.RollbackTo _ -> closePortals(Portal::hasExpired);
            case Statement.Deallocate(Optional<String> name) ->
                name.ifPresentOrElse(statements::remove, statements::clear);
            case Statement.DiscardAll _ -> statements.clear();
            default -> {}
        }
    }

    void forget(char kind, String name) {
        if (kind == 'S') {
            statements.remove(name);
        } else if (portals.containsKey(name)) {
            portals.remove(name).close();
        }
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

    Prepared prepared(String name) {
        Prepared prepared = statements.get(name);
        if (prepared == null) {
            throw new SqlException(SqlState.UNKNOWN_STATEMENT, "prepared statement \"" + name + "\" does not exist");
        }
        current = prepared.source();
        return prepared;
    }

    /** A short text can have a large plan, and a portal may be kept for long. */
    Portal opened(String name) {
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

    void replace(String name, Portal portal) {
        Optional.ofNullable(portals.put(name, portal)).ifPresent(Portal::close);
    }

    void closePortals(Predicate<Portal> which) {
        portals.values().stream().filter(which).forEach(Portal::close);
        portals.values().removeIf(which);
    }

    private static void checkRoom(Map<String, ?> named) {
        if (named.size() >= MAX_NAMED) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "Too many statements or portals are open. Close some.");
        }
    }
}
