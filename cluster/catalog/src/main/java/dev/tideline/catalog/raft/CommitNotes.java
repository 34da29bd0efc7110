package dev.tideline.catalog.raft;

import dev.tideline.columns.Threads;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Has the leader log how far the log is committed, by which a voter that restarts notices a fork. Ratis would do so after
 * every entry, which doubles the syncs and holds up the next entry. Here a few notes may follow each other at once, and then one
 * in each half second. See journal/decisions/catalog/one-round-for-a-commit.md. Thread-safe.
 */
final class CommitNotes implements AutoCloseable {
    private static final long REST_NANOS = Duration.ofMillis(500).toNanos();
    private static final int MAX_IN_A_BURST = 16;
    private static final long LAST_SYNC_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long POLL_NANOS = Duration.ofMillis(1).toNanos();

    private final RaftRun run;
    private final ScheduledExecutorService thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("raft-notes").daemon().factory());

    // Guarded by this.
    private boolean isDue;
    private int holds;

    /** When the notes so far will have had their rests. */
    private long restedNanos = System.nanoTime();

    CommitNotes(RaftRun run) {
        this.run = run;
    }

    /** Call once any entry but a note is committed. It does not block. */
    synchronized void noteSoon() {
        RaftServer.Division division = run.division();
        if (isDue || division == null || !division.getInfo().isLeader()) {
            return;
        }
        long now = System.nanoTime();
        long owed = Math.max(0, restedNanos - now);
        try {
            long delay = owed - (MAX_IN_A_BURST - 1) * REST_NANOS;
            isDue = Threads.tryExecute(
                    task -> {
                        var _ = thread.schedule(task, delay, TimeUnit.NANOSECONDS);
                    },
                    this::note);
            restedNanos = isDue ? now + owed + REST_NANOS : restedNanos;
        } catch (RejectedExecutionException _) {
            // The run has ended.
        }
    }

    /**
     * For a hand-over, in which Ratis stops only clients' entries. The heir stands with the log as it was, and a voter that had
     * one note more would refuse it. See journal/bugs/catalog/a-note-spoils-the-hand-over.md.
     */
    synchronized void hold() {
        holds++;
    }

    synchronized void release() {
        holds--;
        noteSoon();
    }

    private synchronized boolean isHeld() {
        return holds > 0;
    }

    private void note() {
        synchronized (this) {
            isDue = false;
        }
        RaftServer.Division division = run.division();
        try {
            // Ratis appends, begins a hand-over and changes its role under this lock.
            synchronized (division) {
                if (division.getInfo().isLeader() && !isHeld()) {
                    RaftLog log = division.getRaftLog();
                    log.appendMetadata(division.getInfo().getCurrentTerm(), log.getLastCommittedIndex());
                }
            }
            run.appenders.values().forEach(Appender::notifyLogAppender);
        } catch (RuntimeException | Error failure) {
            run.fail(failure);
        }
    }

    /** For a leader that is told to stop. Ratis drops what it has not written when it closes. */
    void logLast() {
        RaftServer.Division division = run.division();
        if (run.failure() != null || !division.getInfo().isLeader()) {
            return;
        }
        note();
        long index = division.getRaftLog().getNextIndex() - 1;
        long deadline = System.nanoTime() + LAST_SYNC_NANOS;
        while (run.failure() == null && !run.isSyncedThrough(index) && deadline - System.nanoTime() > 0) {
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    @Override
    public void close() {
        // An interrupt would close the log's file under Ratis.
        thread.shutdown();
    }
}
