package dev.tideline.server.wire;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.session.BlockScope;
import dev.tideline.server.session.EffectCalls;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Session;
import dev.tideline.sql.Planner.Parameter;
import dev.tideline.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** A statement with its values, and how far its rows have been read. */
final class Portal implements AutoCloseable {
    private final Prepared prepared;
    private final Request request;
    private final FormatCodes formats;
    private final BlockScope scope;
    private Optional<Rows> rows = Optional.empty();
    private boolean hasRun;

    /** Of a write whose RETURNING is being sent. */
    private Optional<String> tag = Optional.empty();

    Portal(Prepared prepared, List<Parameter> parameters, FormatCodes formats, BlockScope scope) {
        this.scope = scope;
        this.prepared = prepared;
        this.request = prepared.with(parameters).inFormats(formats.toList());
        this.formats = formats;
    }

    /** In PostgreSQL a cursor is a portal, and some drivers describe or execute it as one. */
    static Portal ofCursor(String name, Session session) {
        String fetch = "FETCH ALL FROM " + QuotingFunctions.delimited(name);
        Portal portal = new Portal(new Prepared(Excerpt.ours(fetch)), List.of(), FormatCodes.TEXT, session.scope());
        portal.rows = Optional.of(session.restOf(name));
        return portal;
    }

    Prepared prepared() {
        return prepared;
    }

    Excerpt source() {
        return prepared.source();
    }

    /** Whether its transaction has ended, or been rolled back to before it. */
    boolean hasExpired() {
        return scope.hasEnded();
    }

    Request request() {
        return request;
    }

    FormatCodes formats() {
        return formats;
    }

    /** The statement's rows, if it has them without doing anything but read. The first call starts the query. */
    Optional<Rows> open(Session session) {
        return hasEffects() ? rows : start(session, () -> false);
    }

    /** Likewise for an Execute, before which nothing may take effect. */
    Optional<Rows> start(Session session, BooleanSupplier isLast) {
        if (rows.isEmpty()) {
            if (hasEffects() && prepared.isDescribed()) {
                describe(session);
            }
            rows = session.open(request, isLast);
            try {
                rows.ifPresent(opened -> prepared.checkResult(opened.columns()));
            } catch (SqlException changed) {
                close();
                throw changed;
            }
        }
        return rows;
    }

    /** What a RowDescription says of its rows. It may open them. */
    Optional<List<Column>> describe(Session session) {
        if (rows.isEmpty()
                && (hasEffects()
                        || (request.statement() instanceof Statement.MayReturn write && write.returnsRows()))) {
            Optional<List<Column>> columns = session.describe(request).columns();
            columns.ifPresent(prepared::checkResult);
            return columns.map(prepared::asDescribed);
        }
        return open(session).map(opened -> prepared.asDescribed(opened.columns()));
    }

    /** A write is bound anew after a wait or a conflict, perhaps to an altered table. */
    void checkReturned(List<Column> columns) {
        if (prepared.isDescribed()) {
            prepared.checkResult(columns);
        }
    }

    private boolean hasEffects() {
        return request.statement() instanceof Statement.Operate
                || EffectCalls.in(request.statement()).isPresent();
    }

    /** Empty until it is opened. */
    Optional<Rows> rows() {
        return rows;
    }

    /** From here on it is read like a query. */
    void wrote(String commandTag, Rows returned) {
        tag = Optional.of(commandTag);
        rows = Optional.of(returned);
        prepared.checkResult(returned.columns());
    }

    Optional<String> tagOfWrite() {
        return tag;
    }

    /** A second Execute must not write a second time. */
    void runOnce() {
        if (hasRun) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "this portal has already run");
        }
        hasRun = true;
    }

    @Override
    public void close() {
        rows.ifPresent(Rows::close);
    }
}
