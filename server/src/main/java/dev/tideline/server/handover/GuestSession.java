package dev.tideline.server.handover;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Backends;
import dev.tideline.server.handover.HandoverMessage.RunDeclined;
import dev.tideline.server.handover.HandoverMessage.RunDescribed;
import dev.tideline.server.handover.HandoverMessage.RunEvent;
import dev.tideline.server.handover.HandoverMessage.RunFailed;
import dev.tideline.server.handover.HandoverMessage.RunNews;
import dev.tideline.server.handover.HandoverMessage.RunNotice;
import dev.tideline.server.handover.HandoverMessage.RunPrepared;
import dev.tideline.server.handover.HandoverMessage.RunWantsData;
import dev.tideline.server.handover.HandoverMessage.RunWritten;
import dev.tideline.server.handover.HandoverMessage.StartSession;
import dev.tideline.server.locks.NodeLocks;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Session;
import dev.tideline.server.session.Transaction;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A helper's end of a {@link PassedStatement}: a session of one statement, whose client is the gateway. */
final class GuestSession implements Guest, Client {
    /** Its transaction began when the gateway's did, and it passes nothing on. */
    private record Hosting(Database database, Instant began) implements Database {
        @Override
        public Transaction begin(Instant now) {
            return database.begin(began);
        }

        @Override
        public Backends backends() {
            return database.backends();
        }

        @Override
        public NodeLocks locks() {
            return database.locks();
        }
    }

    private final int gateway;
    private final StartSession start;
    private final HandoverNode node;
    private final Database database;
    private final AtomicInteger ticksUnheard = new AtomicInteger();

    /** These two are completed by a cancel too. */
    private final CompletableFuture<byte[]> data = new CompletableFuture<>();

    private final CompletableFuture<Boolean> mayCommit = new CompletableFuture<>();
    private volatile boolean stopped;
    private volatile boolean cancelled;
    private volatile @Nullable Interruption interruption;

    // Its own thread's.
    private RunEvent verdict = new RunDeclined(true);
    private boolean isPrepared;
    private long events;

    GuestSession(int gateway, StartSession start, HandoverNode node, Database database) {
        this.gateway = gateway;
        this.start = start;
        this.node = node;
        this.database = database;
    }

    @Override
    public int gateway() {
        return gateway;
    }

    @Override
    public void run() {
        PortableStatement statement = start.statement();
        Account account = Account.named(statement.user(), statement.userId(), node.catalog())
                .from(start.address());
        Session session = new Session(new Hosting(database, start.began().now()), account, this, Map.of());
        interruption = session.interruption();
        try (session) {
            if (adoptsSettings(session) && !cancelled) {
                session.interruption().run(() -> serve(session));
            }
        } catch (IOException | RuntimeException | AssertionError | OutOfMemoryError | StackOverflowError failure) {
            verdict = RunFailed.of(
                    session.untoldCommit().tell(Errors.forClient("A statement of node " + gateway, failure)));
        }
        send(verdict);
    }

    private boolean adoptsSettings(Session session) {
        try {
            session.standInFor(
                    start.connection(),
                    start.statement().settings(),
                    start.statement().loadId());
            return hasGatewaysSettings(session);
        } catch (SqlException _) {
            // The gateway's build knows a setting that this one does not.
            return false;
        }
    }

    private boolean hasGatewaysSettings(Session session) {
        return session.settings().carried().equals(start.statement().settings());
    }

    private void serve(Session session) throws IOException {
        Request request =
                start.statement().request(Statements.parse(start.statement().text()));
        if (start.onlyDescribes()) {
            verdict = new RunDescribed(session.describe(request));
            return;
        }
        // Nothing is saved until a statement has asked whether it is the last, or its block is ended.
        String tag = session.execute(request, () -> awaitLeaveToCommit(session));
        awaitLeaveToCommit(session);
        session.endImplicitBlock();
        verdict = new RunWritten(tag, session.loadIdStage());
    }

    private boolean awaitLeaveToCommit(Session session) {
        if (!isPrepared) {
            // Only the client's own session can take a set_config, or keep a temporary table.
            if (!hasGatewaysSettings(session)) {
                throw new SqlException(SqlState.UNREACHABLE, "The statement has changed a setting.");
            }
            if (session.settings().temporarySchema().name().isPresent()) {
                throw new SqlException(SqlState.UNREACHABLE, "The statement has made a temporary table.");
            }
            isPrepared = true;
            send(new RunPrepared());
        }
        if (!mayCommit.join()) {
            throw givenUp();
        }
        return true;
    }

    private static SqlException givenUp() {
        return new SqlException(SqlState.CANCELLED, "The gateway has given up the write.");
    }

    void take(byte[] copied) {
        data.complete(copied);
    }

    void allowCommit() {
        mayCommit.complete(true);
    }

    void cancel() {
        cancelled = true;
        mayCommit.complete(false);
        data.complete(new byte[0]);
        Interruption known = interruption;
        if (known != null) {
            known.cancel();
        }
    }

    @Override
    public void allow(long bytes) {
        ticksUnheard.set(0);
    }

    @Override
    public void stop() {
        stopped = true;
        cancel();
    }

    @Override
    public void tick() {
        if (ticksUnheard.incrementAndGet() > TICKS_WITHOUT_GATEWAY) {
            stop();
        }
    }

    private void send(RunEvent event) {
        if (!stopped && !node.post().send(gateway, new RunNews(start.run(), events++, event))) {
            stop();
        }
    }

    @Override
    public void flushRows() {}

    @Override
    public boolean hasGone() {
        return stopped;
    }

    @Override
    public void notice(String message) {
        send(new RunNotice(message));
    }

    @Override
    public InputStream copyIn(int columns, boolean binary, Interruption watched) {
        send(new RunWantsData(columns, binary));
        byte[] copied = data.join();
        if (cancelled) {
            throw givenUp();
        }
        return new ByteArrayInputStream(copied);
    }

    @Override
    public long copyOut(Rows rows, Statement.CopyFormat format) {
        throw new IllegalStateException("A write copies nothing out");
    }
}
