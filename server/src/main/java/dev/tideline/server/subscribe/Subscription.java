package dev.tideline.server.subscribe;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.dataflow.gateway.UnreadRows;
import dev.tideline.plan.Plan;
import dev.tideline.plan.subscribe.SubscriptionPlan;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Rows;
import dev.tideline.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of a SUBSCRIBE. It works only when it is asked for rows, on the session's thread, so one that is not read
 * costs nothing but the files that it keeps. The {@link CommitFeed} ends it once that has gone on for too long.
 */
public final class Subscription {
    private static final Column COMMIT = new Column("commit", Type.BIGINT, true);

    /** Commits that add no row are reported no more often than this. */
    private static final Duration BETWEEN_IDLE_REPORTS = Duration.ofSeconds(1);

    private final SubscriptionNode node;
    private final SubscriptionHost host;
    private final Caller caller;
    private final boolean reportsProgress;
    private final long resumesAfter;
    private final List<Column> columns;
    private final List<Plan.Scan> scans;
    private final Duration unreadDeadline;
    private final Duration partitionDeadline;
    private final MemoryBudget budget;

    /** It guards all that follows. The session holds it while it works or waits for a commit. */
    private final ReentrantLock lock = new ReentrantLock();

    private final CommitReader reader;
    private final UnreadRows ready;
    private Optional<CatalogState> replayTo;
    private boolean isReplaying;
    private long rowsLeft;
    private long rowsGiven;
    private long reportedCommit = -1;
    private long reportedRows;
    private long reportedNanos;
    private long readNanos = System.nanoTime();
    private boolean hasWaited;
    private boolean isOver;
    private @Nullable SqlException expiry;

    /**
     * Begins at a commit whose files the caller keeps until this returns.
     *
     * @param replayTo a later one, if the client has the rows up to it but they must be worked out again
     */
    public Subscription(
            SubscriptionNode node,
            SubscriptionHost host,
            Caller caller,
            Statement.Subscribe statement,
            SubscriptionPlan plan,
            CatalogState start,
            Optional<CatalogState> replayTo) {
        this.node = node;
        this.host = host;
        this.caller = caller;
        this.replayTo = replayTo;
        reportsProgress = statement.progress();
        resumesAfter = replayTo.map(CatalogState::version).orElse(0L);
        columns = columns(statement, plan.plan().columns());
        scans = SubscriptionPlan.scans(plan.plan()).toList();
        rowsLeft = plan.limit().orElse(Long.MAX_VALUE);
        unreadDeadline = caller.settings().unreadDeadline();
        partitionDeadline = caller.settings().partitionDeadline();
        budget = node.memory().child();
        ready = new UnreadRows(node.results());
        reader = new CommitReader(
                node, host, caller.interruption(), plan.plan(), statement.onlyInserts(), start, budget, this::take);
        if (statement.after().isEmpty()) {
            reader.beginWithAnswer();
        }
    }

    public static List<Column> columns(Statement.Subscribe statement, List<Column> ofQuery) {
        return statement.progress()
                ? Stream.concat(Stream.of(COMMIT), ofQuery.stream().map(Column::orNull))
                        .toList()
                : ofQuery;
    }

    /** Call it once. */
    public Rows rows() {
        node.feed().add(this);
        return new Rows(columns, _ -> next(), this::close, null).pausingWhen(() -> !locked(this::catchUp));
    }

    boolean reportsProgress() {
        return reportsProgress;
    }

    List<Plan.Scan> scans() {
        return scans;
    }

    /** From any thread. One that has missed no commit holds nothing back. */
    void endIfUnread() {
        if (lock.tryLock()) {
            try {
                if (!isOver
                        && System.nanoTime() - readNanos > unreadDeadline.toNanos()
                        && node.catalog().local().version() > reader.commit()) {
                    expiry = new SqlException(
                            SqlState.SNAPSHOT_TOO_OLD,
                            "the subscription was ended, since it was not read within tideline.unread_deadline. Resume it, or subscribe again.");
                    end(Optional.of(expiry));
                }
            } finally {
                lock.unlock();
            }
        }
    }

    private @Nullable Batch next() {
        return locked(this::awaitRows).orElse(null);
    }

    private Optional<Batch> awaitRows() {
        while (!catchUp()) {
            if (rowsLeft == 0) {
                end(Optional.empty());
                return Optional.empty();
            }
            caller.client().flushRows();
            reader.prepare();
            isReplaying = replayTo.isPresent();
            reader.setOutFor(replayTo.orElseGet(this::awaitCommit));
            replayTo = Optional.empty();
        }
        return Optional.of(ready.poll(Long.MAX_VALUE));
    }

    /** Works until it has rows, or has none left without a later commit. Returns whether it has rows. */
    private boolean catchUp() {
        if (expiry != null) {
            throw expiry;
        }
        caller.interruption().check();
        while (ready.isEmpty() && rowsLeft > 0) {
            Cancellation.checkBetweenBatches();
            if (!reader.work()) {
                reportProgress();
                break;
            }
        }
        host.report(reader.commit(), rowsGiven);
        return !ready.isEmpty();
    }

    private CatalogState awaitCommit() {
        if (!hasWaited) {
            hasWaited = true;
            caller.client().flush();
        }
        for (Duration patience = Duration.ZERO;
                ;
                patience = caller.interruption().beforeWaiting()) {
            CatalogState later = node.feed().after(reader.commit(), patience).orElse(null);
            if (later != null) {
                return later;
            }
            if (isReportDue()) {
                return reader.state();
            }
            host.report(reader.commit(), rowsGiven);
            node.feed().requireNews(partitionDeadline);
        }
    }

    private void take(Batch all) {
        int count = (int) Math.min(all.size(), rowsLeft);
        if (isReplaying || count == 0) {
            return;
        }
        rowsLeft -= count;
        rowsGiven += count;
        List<Vector> values = new ArrayList<>(Batches.slice(all, 0, count).columns());
        if (reportsProgress) {
            values.addFirst(Batches.nulls(COMMIT.type(), count));
        }
        ready.add(new Batch(count, values));
    }

    private boolean isReportDue() {
        return reportsProgress
                && reader.commit() > reportedCommit
                && reader.commit() >= resumesAfter
                && (reportedCommit < 0
                        || rowsGiven > reportedRows
                        || System.nanoTime() - reportedNanos >= BETWEEN_IDLE_REPORTS.toNanos());
    }

    private void reportProgress() {
        if (isReportDue()) {
            reportedCommit = reader.commit();
            reportedRows = rowsGiven;
            reportedNanos = System.nanoTime();
            List<Vector> values = new ArrayList<>(
                    List.of(Batches.constant(COMMIT.type(), node.catalog().commitNumber(reportedCommit), 1)));
            columns.stream().skip(1).forEach(column -> values.add(Batches.nulls(column.type(), 1)));
            ready.add(new Batch(1, values));
        }
    }

    private <T> T locked(Supplier<T> work) {
        lock.lock();
        try {
            return work.get();
        } catch (RuntimeException | Error failure) {
            end(Optional.of(failure));
            throw failure;
        } finally {
            readNanos = System.nanoTime();
            lock.unlock();
        }
    }

    private void close() {
        lock.lock();
        try {
            end(Optional.of(new SqlException(SqlState.CANCELLED, "the client closed the subscription")));
        } finally {
            lock.unlock();
        }
    }

    private void end(Optional<Throwable> failure) {
        if (!isOver) {
            isOver = true;
            node.feed().remove(this);
            ready.close();
            replayTo = Optional.empty();
            reader.close();
            budget.close();
            host.ended(failure);
        }
    }
}
