package dev.tideline.catalog.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads a running voter's files. Otherwise flipped bytes would pile up unseen, and three voters
 * might all find theirs at the next restart. The cure is a new snapshot from memory, which makes the
 * bad bytes unnecessary without taking the voter away.
 */
final class LogScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(LogScrubber.class);
    private static final Duration LEAST_REST = Duration.ofSeconds(4);
    private static final int REST_PER_WORK = 200;

    private final RaftRun run;
    private final RaftDisk disk;
    private long dueNanos = System.nanoTime();

    LogScrubber(RaftRun run, RaftDisk disk) {
        this.run = run;
        this.disk = disk;
    }

    /** Never fails: a voter that runs from its memory is worth more than one that starts again behind the fence. */
    void stepIfDue() {
        long began = System.nanoTime();
        if (began - dueNanos < 0) {
            return;
        }
        try {
            mend();
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Could not scrub the catalog's files, and will try again: {}", e.toString());
        }
        long now = System.nanoTime();
        dueNanos = now + Math.clamp(REST_PER_WORK * (now - began), LEAST_REST.toNanos(), 30 * LEAST_REST.toNanos());
    }

    private void mend() throws IOException {
        try {
            check();
        } catch (NoSuchFileException e) {
            LOG.debug("Ratis has just moved {}", e.getFile());
        } catch (IOException e) {
            if (!Failures.mayBeDamage(e)) {
                throw e;
            }
            LOG.warn("Taking a new snapshot, because {}", e.getMessage());
            run.machine.saveSnapshot();
        }
    }

    private void check() throws IOException {
        long replaced = -1;
        if (run.machine.getLatestSnapshot() instanceof SnapshotInfo snapshot) {
            SnapshotFiles.verify(snapshot.getFiles().getFirst().getPath());
            replaced = snapshot.getIndex();
        }
        disk.checkLog(replaced, run.division().getRaftLog().getFlushIndex());
    }
}
