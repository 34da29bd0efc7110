package dev.tideline.catalog.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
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
    private boolean sound = true;
    private String lastMissed;

    /** The last entry of the snapshot that this took last. */
    private long mendedThrough = Long.MAX_VALUE;

    LogScrubber(RaftRun run, RaftDisk disk) {
        this.run = run;
        this.disk = disk;
    }

    /** Never throws: a voter that runs from its memory is worth more than one that starts again behind the fence. */
    void stepIfDue() {
        long began = System.nanoTime();
        if (began - dueNanos < 0) {
            return;
        }
        boolean wasSound = sound;
        try {
            mend();
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Could not scrub the catalog's files, and will try again: {}", e.toString());
        }
        long now = System.nanoTime();
        // Some faults show only at the second look.
        long work = wasSound && !sound ? 0 : now - began;
        dueNanos = now + Math.clamp(REST_PER_WORK * work, LEAST_REST.toNanos(), 30 * LEAST_REST.toNanos());
    }

    void mend() throws IOException {
        String missedBefore = lastMissed;
        lastMissed = null;
        sound = false;
        try {
            check();
            sound = true;
        } catch (NoSuchFileException e) {
            // Once, Ratis may just have moved it.
            lastMissed = e.getFile();
            if (lastMissed.equals(missedBefore)) {
                replaceFiles(lastMissed + " is gone");
            }
        } catch (IOException e) {
            if (!Failures.mayBeDamage(e)) {
                throw e;
            }
            replaceFiles(e.getMessage());
        }
    }

    /** If the open file was deleted or replaced, Ratis writes on to one with no name. Only a new start mends that. */
    private void replaceFiles(String because) throws IOException {
        LOG.warn("Taking a new snapshot, because {}", because);
        long before = mendedThrough;
        RaftLog log = run.division().getRaftLog();
        TermIndex written = log.getFlushIndex() > before ? log.getTermIndex(before + 1) : null;
        mendedThrough = run.machine.saveSnapshot();
        // Ratis forgets an entry before it purges or truncates its file. So one that it still has must be in a file.
        if (written != null && !disk.logGoesBeyond(before) && written.equals(log.getTermIndex(before + 1))) {
            run.fail(new IOException("what it has logged since its last snapshot is in none of its files"));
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
