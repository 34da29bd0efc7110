package dev.tideline.server.wire;

import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Session;
import dev.tideline.sql.Statement;
import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Runs a portal, and sends its rows and its command tag. */
final class PortalExecutor {
    private final Session session;
    private final StatementsAndPortals named;
    private final Replies replies;
    private final MessageWriter out;

    PortalExecutor(Session session, StatementsAndPortals named, Replies replies, MessageWriter out) {
        this.session = session;
        this.named = named;
        this.replies = replies;
        this.out = out;
    }

    /** For an Execute. */
    void execute(Portal portal, int maxRows, BooleanSupplier isLast) throws IOException {
        execute(portal, maxRows, isLast, false, () -> {});
    }

    /** For a statement of a simple query. Its rows are described only once they are there, so a write may wait for an ALTER. */
    void describeAndExecute(Portal portal, boolean isLast) throws IOException {
        execute(
                portal,
                0,
                () -> isLast,
                isLast,
                () -> portal.describe(session).ifPresent(columns -> replies.describe(columns, FormatCodes.TEXT)));
    }

    /** @param endsQuery it is the last of a simple query, whose CommandComplete says that all of that is saved */
    private void execute(Portal portal, int maxRows, BooleanSupplier isLast, boolean endsQuery, Runnable beforeRows)
            throws IOException {
        Statement statement = portal.request().statement();
        Optional<Rows> rows = portal.start(session, isLast);
        if (portal.tagOfWrite().isPresent()) {
            session.beginStatement(statement);
            sendReturned(portal, maxRows, isLast, endsQuery);
        } else if (rows.isPresent()) {
            session.beginStatement(statement);
            beforeRows.run();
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
                named.chargeForCursor(declare.cursor());
            }
            if (statement instanceof Statement.Savepoint(String name)) {
                named.chargeForSession(2L * name.length());
            }
            replies.checkReturnedBy(portal::checkReturned);
            String tag = statement instanceof Statement.Prepare prepare
                    ? named.prepare(prepare)
                    : session.execute(portal.request(), isLast);
            replies.takeReturned().ifPresent(returned -> portal.wrote(tag, returned));
            if (statement instanceof Statement.Declare || session.hasUnsavedChanges()) {
                // If it does not fit, the block fails, and it goes with the rollback that must follow.
                named.chargeForSession(0);
            }
            named.followUp(statement);
            if (portal.tagOfWrite().isPresent()) {
                beforeRows.run();
                sendReturned(portal, maxRows, isLast, endsQuery);
            } else {
                complete(tag, endsQuery || (session.status() == Session.Status.IDLE && isLast.getAsBoolean()));
            }
        }
        session.interruption().stopClock();
    }

    private void sendReturned(Portal portal, int maxRows, BooleanSupplier isLast, boolean endsQuery) {
        long limit = maxRows > 0 ? maxRows : Long.MAX_VALUE;
        long sent = replies.sendRows(portal.rows().orElseThrow(), portal.formats(), limit);
        if (sent == limit) {
            out.begin('s').end();
        } else {
            complete(
                    portal.tagOfWrite().orElseThrow(),
                    endsQuery || (session.status() == Session.Status.IDLE && isLast.getAsBoolean()));
        }
    }

    private void complete(String tag, boolean endsImplicitBlock) {
        if (endsImplicitBlock) {
            endImplicitBlock();
        }
        replies.complete(tag);
        session.untoldCommit().markTold();
    }

    void endImplicitBlock() {
        if (session.status() == Session.Status.IDLE) {
            named.closePortals(_ -> true);
            session.endImplicitBlock();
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
}
