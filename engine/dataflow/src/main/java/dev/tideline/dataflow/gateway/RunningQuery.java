package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.measure.Analysis;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.plan.physical.PhysicalPlan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** The client's end of a query: certain rows, then either "final" or an error. Thread-safe. */
public final class RunningQuery implements AutoCloseable {

    private final MemoryBudget budget;
    private final ArrayDeque<Batch> waiting = new ArrayDeque<>();
    private volatile long waitingBytes;
    private volatile Counts counts = Counts.NONE;
    private final List<PassProgress> passes = new CopyOnWriteArrayList<>();
    private final Set<Tactic> tactics = new ConcurrentSkipListSet<>();
    private volatile Analysis analysis = Analysis.OFF;
    private volatile PhysicalPlan plan;
    private Runnable stopWork;

    private boolean complete;
    private volatile SqlException error;

    /** Rows that wait are charged to the budget: holding work back cannot stop one join from multiplying its input. */
    public RunningQuery(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Waits for more rows. Empty means final. An error is thrown only after the rows that came before it. */
    public synchronized Optional<Batch> next() {
        while (!isReady()) {
            awaitReady(Duration.ofMinutes(1));
        }
        Batch batch = waiting.poll();
        if (batch != null) {
            charge(-Batches.bytes(batch));
        } else if (error != null) {
            throw error;
        }
        return Optional.ofNullable(batch);
    }

    /** Whether {@link #next} would return at once. */
    public synchronized boolean isReady() {
        return !waiting.isEmpty() || complete || error != null;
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

    public Counts counts() {
        return counts;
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

    /** How it runs, or ran. Null until it has been planned, and another if it has started over. */
    public PhysicalPlan plan() {
        return plan;
    }

    public void follow(PhysicalPlan latest) {
        plan = latest;
    }

    /** Knows nothing unless the query is measured. */
    public Analysis analysis() {
        return analysis;
    }

    /** Drops the rows not yet taken, frees the work on all nodes, and has {@link #next} throw the reason. */
    public synchronized void cancel(SqlException reason) {
        if (complete && waiting.isEmpty()) {
            return;
        }
        waiting.clear();
        charge(-waitingBytes);
        complete = false;
        fail(reason);
        stopWork.run();
    }

    @Override
    public synchronized void close() {
        if (!complete || !waiting.isEmpty()) {
            cancel(new SqlException(SqlState.CANCELLED, "The query was cancelled."));
        }
    }

    /** Says how to stop the work, which changes if the query starts over. */
    synchronized void onCancel(Runnable stop) {
        stopWork = stop;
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
        return waitingBytes;
    }

    /** Only the control thread counts. */
    void count(Counts more) {
        counts = counts.plus(more);
    }

    synchronized void add(Batch batch) {
        if (error == null && batch.size() > 0) {
            charge(Batches.bytes(batch));
            waiting.add(batch);

            notifyAll();
        }
    }

    synchronized void complete() {
        complete = error == null;
        notifyAll();
    }

    synchronized void fail(SqlException failure) {
        if (error == null && !complete) {
            error = failure;
            notifyAll();
        }
    }

    private void charge(long bytes) {
        budget.reserve(bytes);
        waitingBytes += bytes;
    }
}
