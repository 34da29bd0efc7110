package dev.tideline.catalog.raft;

import dev.tideline.columns.Heap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a voter's log with a snapshot once in each period, however little was logged. Entries and old snapshots hold
 * values of tables that have since been dropped, as statistics. See journal/erasing-the-catalogs-past.md. For one thread only.
 */
final class LogCutter {
    private static final Logger LOG = LoggerFactory.getLogger(LogCutter.class);

    /** A cut follows its plan by this part of the period, so that a follower which lags a little needs no snapshot. */
    private static final int DELAYS_PER_PERIOD = 10;

    private record Plan(long through, List<Path> leftovers) {}

    private final RaftRun run;
    private final RaftDisk disk;
    private final Duration period;
    private long dueNanos;
    private @Nullable Plan plan;

    LogCutter(RaftRun run, RaftDisk disk, Duration period) {
        this.run = run;
        this.disk = disk;
        this.period = period;
        this.dueNanos = System.nanoTime() + period.toNanos();
    }

    /** Call only once the voter has caught up. A full disk or heap puts the cut off, and does not stop the voter. */
    void stepIfDue() {
        long now = System.nanoTime();
        if (now - dueNanos < 0) {
            return;
        }
        Duration delay = period.dividedBy(DELAYS_PER_PERIOD);
        dueNanos = now + delay.toNanos();
        RaftLog log = run.division().getRaftLog();
        try {
            if (plan == null) {
                plan = new Plan(new LogSegments(log).closeOpenFile(), disk.leftovers());
            } else if (cut(log, plan)) {
                plan = null;
                dueNanos = now + period.minus(delay).toNanos();
            }
        } catch (IOException e) {
            LOG.warn("Could not cut the catalog's log, and will try again: {}", e.toString());
        } catch (OutOfMemoryError e) {
            Heap.survive(e);
            LOG.warn("Could not cut the catalog's log for lack of memory, and will try again");
        }
    }

    /** False while some of the planned entries have yet to be applied. */
    private boolean cut(RaftLog log, Plan planned) throws IOException {
        if (log.getLastEntryTermIndex() != null) {
            long through = Math.min(planned.through(), log.getNextIndex() - 1);
            if (run.machine.getLastAppliedTermIndex().getIndex() < through || run.machine.saveSnapshot() < through) {
                return false;
            }
            run.machine.getStateMachineStorage().deleteOld();
            new LogSegments(log).purgeThrough(through);
        }
        for (Path leftover : planned.leftovers()) {
            FileUtils.deleteFully(leftover);
        }
        return true;
    }
}
