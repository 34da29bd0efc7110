package dev.tideline.server.handover;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.server.access.Account;
import dev.tideline.server.handover.HandoverMessage.RunBounds;
import dev.tideline.server.handover.HandoverMessage.RunDeclined;
import dev.tideline.server.handover.HandoverMessage.RunEvent;
import dev.tideline.server.handover.HandoverMessage.RunFailed;
import dev.tideline.server.handover.HandoverMessage.RunFinal;
import dev.tideline.server.handover.HandoverMessage.RunNews;
import dev.tideline.server.handover.HandoverMessage.RunNotice;
import dev.tideline.server.handover.HandoverMessage.RunOpened;
import dev.tideline.server.handover.HandoverMessage.RunProgress;
import dev.tideline.server.handover.HandoverMessage.RunRows;
import dev.tideline.server.handover.HandoverMessage.StartRun;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.session.BoundsReport;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.wire.RowPages;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's end of a read that another node's client asked for. It runs on a thread of its own, as a session would,
 * and its gateway is to it a client that reads no faster than it allows.
 */
final class GuestRun implements Guest, Client {
    private final int gateway;
    private final StartRun start;
    private final HandoverNode node;
    private final OwnRun.OnBasis runs;
    private final AtomicInteger ticksUnheard = new AtomicInteger();
    private volatile @Nullable Interruption interruption;
    private volatile boolean stopped;
    private @Nullable OwnRun run;
    private @Nullable RowPages pages;
    private long events;
    private long sentBytes;

    /** Guarded by this. */
    private long allowedBytes;

    GuestRun(int gateway, StartRun start, HandoverNode node, OwnRun.OnBasis runs) {
        this.gateway = gateway;
        this.start = start;
        this.node = node;
        this.runs = runs;
        this.allowedBytes = start.windowBytes();
    }

    @Override
    public int gateway() {
        return gateway;
    }

    @Override
    public synchronized void allow(long bytes) {
        ticksUnheard.set(0);
        allowedBytes = Math.max(allowedBytes, bytes);
        notifyAll();
    }

    @Override
    public void stop() {
        stopped = true;
        Interruption known = interruption;
        if (known != null) {
            known.cancel();
        }
    }

    @Override
    public void tick() {
        if (ticksUnheard.incrementAndGet() > TICKS_WITHOUT_GATEWAY) {
            stop();
        }
    }

    @Override
    public void run() {
        PortableStatement read = start.read();
        Caller caller;
        try {
            caller = Caller.standingIn(
                    Account.named(read.user(), read.userId(), node.catalog()), read.settings(), read.loadId(), this);
        } catch (SqlException _) {
            // The gateway's build knows a setting that this one does not.
            send(new RunDeclined(false));
            return;
        }
        interruption = caller.interruption();
        try {
            if (!stopped) {
                caller.interruption().run(() -> send(serve(caller)));
            }
        } catch (IOException | RuntimeException | AssertionError | OutOfMemoryError | StackOverflowError failure) {
            send(RunFailed.of(Errors.forClient("A query of node " + gateway, failure)));
        }
    }

    /** Returns the last event. */
    private RunEvent serve(Caller caller) {
        ReadBasis basis = start.ticket().basis();
        if (basis.version() == ReadBasis.LATEST && !start.ticket().isSigned()) {
            return serve(caller, Optional.empty());
        }
        // An old snapshot would still grant what has been revoked since.
        CatalogState latest = caller.interruption().whileWatching(node.catalog()::read);
        caller.account().rights(Optional.of(Role.READER)).check(latest);
        History history = node.kept().at(basis.version()).orElse(null);
        if (history == null) {
            return new RunDeclined(false);
        }
        if (start.ticket().isSigned()) {
            new TicketSeal(latest.identity(), history.tip())
                    .check(start.ticket(), start.read(), caller.interruption().statementStart());
        }
        Runnable unpin = node.pin().apply(basis.version());
        try {
            return serve(caller, Optional.of(history.state()));
        } finally {
            unpin.run();
        }
    }

    private RunEvent serve(Caller caller, Optional<CatalogState> snapshot) {
        PortableStatement read = start.read();
        Statement statement = Statements.parse(read.text());
        Request request = read.request(queryOf(statement));
        OwnRun own = runs.start(request, caller, start.ticket().basis(), snapshot);
        run = own;
        try {
            if (gateway != node.self()
                    && (own.mustStay() || !caller.settings().carried().equals(read.settings()))) {
                own.decline();
                return new RunDeclined(true);
            }
            send(new RunOpened(own.columns(), ticket(own), own.recurrence()));
            sendRows(own, new RowPages(own.columns(), read.encoding(), statement, this::sendPage));
            return new RunFinal();
        } finally {
            own.close();
        }
    }

    private static Statement queryOf(Statement statement) {
        return switch (statement) {
            case Statement.Declare declare -> declare.query();
            case Statement.CopyTo copy -> copy.query();
            default -> statement;
        };
    }

    private QueryTicket ticket(OwnRun own) {
        QueryTicket given = start.ticket();
        if (given.basis().version() != ReadBasis.LATEST && (given.isSigned() || !start.sign())) {
            return given;
        }
        QueryTicket taken = new QueryTicket(given.basis().at(own.version()), given.standbys(), "");
        return start.sign() ? node.sign(taken, start.read()).orElse(taken) : taken;
    }

    private void sendRows(OwnRun own, RowPages out) {
        pages = out;
        try {
            for (Batch batch = own.next(Long.MAX_VALUE); batch != null; batch = own.next(Long.MAX_VALUE)) {
                out.write(batch);
            }
        } finally {
            // The rows before an error are true too.
            out.flush();
        }
    }

    private void sendPage(byte[] messages) {
        awaitRoom();

        send(new RunRows(messages));
    }

    private synchronized void awaitRoom() {
        try {
            while (sentBytes >= allowedBytes) {
                Cancellation.checkBeforeWaiting();
                Rows.Running running = run == null ? null : run.running();
                if (running != null && running.isCancelled().getAsBoolean()) {
                    throw new SqlException(SqlState.CANCELLED, "canceling statement due to CANCEL QUERY");
                }
                TimeUnit.MILLISECONDS.timedWait(this, Interruption.CHECK_MILLIS);
            }
        } catch (InterruptedException _) {
            stop();
            throw new SqlException(SqlState.CANCELLED, "The query was cancelled.");
        }
    }

    /** A later report will replace it, so it is dropped if the client is not reading. */
    private synchronized void report(RunEvent event) {
        if (sentBytes < allowedBytes) {
            send(event);
        }
    }

    private void send(RunEvent event) {
        sentBytes += event.bytes();
        if (!stopped && !node.post().send(gateway, new RunNews(start.run(), events++, event))) {
            stop();
        }
    }

    @Override
    public void flushRows() {
        if (pages != null) {
            pages.flush();
        }
    }

    @Override
    public void progress(String sentence) {
        report(new RunProgress(sentence));
    }

    @Override
    public void bounds(BoundsReport report) {
        report(new RunBounds(report.json()));
    }

    @Override
    public boolean hasGone() {
        return stopped;
    }

    @Override
    public void notice(String message) {
        send(new RunNotice(message));
    }

    @Override
    public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
        throw new IllegalStateException("Only reads are handed over");
    }

    @Override
    public long copyOut(Rows rows, Statement.CopyFormat format) {
        throw new IllegalStateException("The gateway frames a COPY");
    }
}
