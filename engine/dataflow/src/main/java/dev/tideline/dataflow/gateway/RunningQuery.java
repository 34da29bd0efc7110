package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.ProcessorMeter;
import dev.tideline.dataflow.measure.Analysis;
import dev.tideline.dataflow.outlook.Outlook;
import dev.tideline.dataflow.outlook.OutlookKeeper;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.physical.FileAccess;
import dev.tideline.plan.physical.PhysicalPlan;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** The client's end of a query: certain rows, then either "final" or an error. Thread-safe. */
public final class RunningQuery implements AutoCloseable {
    private static final Duration PLANNING_PATIENCE = Duration.ofSeconds(1);

    private final MemoryBudget budget;
    private final UnreadRows unread;
    private final OutlookKeeper outlookKeeper = new OutlookKeeper();
    // What the watchdogs of its runs have done, one after another.
    volatile int timesMadeWay;
    volatile boolean wasStuck;

    /** How often a run was stopped for a full heap, beside other queries. */
    final AtomicInteger excuses = new AtomicInteger();

    final CarriedDeadline deadline = new CarriedDeadline();

    private volatile boolean stranded;

    private long unreadRows;
    private volatile long batchesTaken;
    private volatile long aheadBytes;
    private Counts counts = Counts.NONE;
    private ProcessorMeter gatewayMeter;
    private final List<PassProgress> passes = new CopyOnWriteArrayList<>();
    private final Set<Tactic> tactics = new ConcurrentSkipListSet<>();
    private volatile Analysis analysis = Analysis.OFF;
    private volatile List<Segment> written = List.of();
    private volatile List<FileAccess.Unpublished> writtenFiles = List.of();
    private volatile RowChecksum writtenChecksum = RowChecksum.EMPTY;
    private volatile RowChanges.Totals changes = RowChanges.Totals.NONE;
    private PhysicalPlan plan;
    private volatile Certificate certificate;
    private Runnable stopWork;

    private boolean complete;
    private volatile SqlException error;

    /** @param budget for the whole query on this node */
    public RunningQuery(MemoryBudget budget) {
        this.budget = budget;
        this.unread = new UnreadRows(budget);
    }

    /** Waits for more rows. Empty means final. An error is thrown only after the rows that came before it. */
    public Optional<Batch> next() {
        return next(Long.MAX_VALUE);
    }

    /** Likewise, for a client that wants only so many now. */
    public Optional<Batch> next(long maxRows) {
        if (!awaitBatch()) {
            return Optional.empty();
        }
        // The disk is read without this object's lock, which the control thread needs.
        boolean beginsBatch = !unread.isInMidBatch();
        Batch batch = null;
        try {
            batch = unread.poll(maxRows);
        } catch (SqlException lost) {
            cancel(lost);
        }
        synchronized (this) {
            if (batch == null || unreadRows == 0) {
                throw error;
            }
            unreadRows -= batch.size();
            if (beginsBatch) {
                batchesTaken++;
                aheadBytes = 0;
            }
            return Optional.of(batch);
        }
    }

    /** What its operators draw on. */
    public MemoryBudget budget() {
        return budget;
    }

    public long batchesTaken() {
        return batchesTaken;
    }

    /** Whether it has ended, and all its rows have been taken or dropped. */
    public synchronized boolean isOver() {
        return unreadRows == 0 && (complete || error != null);
    }

    /** Moves the rows that wait for the client to disk. */
    public void spillUnread() {
        try {
            unread.spill();
        } catch (SqlException noRoom) {
            cancel(noRoom);
        }
    }

    /** What it holds on this node, besides unread rows. */
    public long stateBytes() {
        return budget.usedBytes() - unread.bytesInMemory();
    }

    /**
     * Until the client reads again, so many bytes of unread rows hold no work back, or fewer if the disk is short of room.
     * So the query can end, and let go of its state. Call after {@link #spillUnread}.
     */
    public void runAhead(long bytes) {
        aheadBytes = unread.invite(bytes);
    }

    /** Likewise as far as it can, but then it fails, since others cannot do without its memory. */
    public void runAheadOrFail() {
        runAhead(Long.MAX_VALUE);
        if (waitingBytes() > 0) {
            cancel(new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "Queries whose clients have stopped reading hold half of this node's memory, and its disk has no room "
                            + "for the rest of this one's rows. Close some cursors."));
        }
    }

    /** Whether it has done all that it can until some partition comes back. */
    public boolean isStranded() {
        return stranded;
    }

    void markStranded(boolean now) {
        stranded = now;
    }

    /** Whether {@link #next} would return at once. */
    public synchronized boolean isReady() {
        return unreadRows > 0 || complete || error != null;
    }

    /** Waits at most so long until {@link #isReady}. An interrupt cancels the query. */
    public synchronized boolean awaitReady(Duration patience) {
        try {
            if (!isReady()) {
                TimeUnit.NANOSECONDS.timedWait(this, patience.toNanos());
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            close();
        }
        return isReady();
    }

    /** Once it is final: the segments in which workers have stored its rows, for the caller to commit. */
    public List<Segment> written() {
        return written;
    }

    /** Of the rows in those segments. */
    public RowChecksum writtenChecksum() {
        return writtenChecksum;
    }

    /** The stored rows that those replace. */
    public RowChanges.Totals changes() {
        return changes;
    }

    /** As {@link #written}, for a COPY to a location. */
    public List<FileAccess.Unpublished> writtenFiles() {
        return writtenFiles;
    }

    void wrote(
            List<Segment> segments,
            RowChecksum checksum,
            RowChanges.Totals replaced,
            List<FileAccess.Unpublished> files) {
        writtenFiles = files;
        changes = replaced;
        writtenChecksum = checksum;
        written = segments;
    }

    public synchronized Counts counts() {
        if (gatewayMeter != null) {
            count(Counts.ofProcessor(gatewayMeter.takeNanos()));
        }
        return counts;
    }

    /** For the operators on this node, in all the query's runs. */
    synchronized ProcessorMeter gatewayMeter(Host host) {
        gatewayMeter = gatewayMeter == null ? new ProcessorMeter(host) : gatewayMeter;
        return gatewayMeter;
    }

    public List<Tactic> tactics() {
        return List.copyOf(tactics);
    }

    void note(Tactic tactic) {
        tactics.add(tactic);
    }

    /** Worked out when asked, so a query that nobody watches pays nothing for it. */
    public Progress progress() {
        return new Progress(passes.stream().map(PassProgress::read).toList());
    }

    /** If it is watched: bounds on the rows that wait, as of the last time that someone asked. */
    public Outlook outlook() {
        return outlookKeeper.latest();
    }

    OutlookKeeper outlookKeeper() {
        return outlookKeeper;
    }

    /** How it runs, or last ran if it has started over. Waits a moment for it to be planned, and is empty if that failed. */
    public synchronized Optional<PhysicalPlan> plan() {
        if (plan == null) {
            awaitReady(PLANNING_PATIENCE);
        }
        return Optional.ofNullable(plan);
    }

    public synchronized void follow(PhysicalPlan latest) {
        plan = latest;
        notifyAll();
    }

    /** What it runs, or last ran if it has started over on other steps. */
    public Certificate certificate() {
        return certificate;
    }

    public void follow(Certificate latest) {
        certificate = latest;
    }

    /** Knows nothing unless the query is measured. */
    public Analysis analysis() {
        return analysis;
    }

    /** Drops the rows not yet taken, frees the work on all nodes, and has {@link #next} throw the reason. */
    public synchronized void cancel(SqlException reason) {
        if (complete && unreadRows == 0) {
            return;
        }
        unreadRows = 0;
        unread.close();
        complete = false;
        fail(reason);
        stopWork.run();
    }

    @Override
    public synchronized void close() {
        if (!complete || unreadRows > 0) {
            cancel(new SqlException(SqlState.CANCELLED, "The query was cancelled."));
        }
    }

    /** Says how to stop the work, which changes if the query starts over. */
    synchronized void onCancel(Runnable stop) {
        stopWork = stop;
        stranded = false;
        passes.clear();
        if (error != null) {
            stop.run();
        }
    }

    /** Stops operators whose rows nobody will read. */
    void throwIfFailed() {
        if (error != null) {
            throw error;
        }
    }

    void follow(Analysis latest) {
        analysis = latest;
    }

    void follow(PassProgress pass) {
        passes.add(pass);
    }

    long waitingBytes() {
        return Math.max(0, unread.bytes() - aheadBytes);
    }

    synchronized void count(Counts more) {
        counts = counts.plus(more);
    }

    void add(Batch batch) {
        if (error == null && batch.size() > 0) {
            unread.add(batch);
            synchronized (this) {
                unreadRows += error == null ? batch.size() : 0;
                notifyAll();
            }
        }
    }

    synchronized void complete() {
        complete = error == null;
        // A cursor may keep this for hours, and must not keep the finished operators with it.
        stopWork = complete ? () -> {} : stopWork;
        notifyAll();
    }

    synchronized void fail(SqlException failure) {
        if (error == null && !complete) {
            error = failure;
            notifyAll();
        }
    }

    private synchronized boolean awaitBatch() {
        while (!isReady()) {
            awaitReady(Duration.ofMinutes(1));
        }
        if (unreadRows == 0 && error != null) {
            unread.close();
            throw error;
        }
        return unreadRows > 0;
    }
}
