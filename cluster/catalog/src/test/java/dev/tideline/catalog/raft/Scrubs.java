package dev.tideline.catalog.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;

/** Scrubs a running voter at moments that a test could not wait for. */
public final class Scrubs {
    private final RaftRun run;
    private final LogScrubber scrubber;

    public Scrubs(Object catalog, Path disk) throws ReflectiveOperationException {
        run = RatisLock.runOf(catalog);
        scrubber = new LogScrubber(run, new RaftDisk(disk));
    }

    /** Gives what has ended the run, or null. */
    public Throwable look() throws IOException {
        scrubber.mend();
        return run.failure();
    }

    public boolean hasAppliedItsLog() {
        return run.machine.getLastAppliedTermIndex().getIndex() == run.last().index();
    }

    /** What Ratis does when a leader's snapshot has arrived, before it has that loaded. */
    public void dropLog() throws InterruptedException, ExecutionException {
        run.division()
                .getRaftLog()
                .onSnapshotInstalled(run.machine.getLastAppliedTermIndex().getIndex())
                .get();
    }
}
