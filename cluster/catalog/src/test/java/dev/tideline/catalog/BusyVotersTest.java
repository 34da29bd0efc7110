package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.votersBut;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Overload may slow the catalog, but must leave it a leader. */
class BusyVotersTest {
    /** Longer than the longest election timeout of a cluster that is well. */
    private static final Duration LAG = Duration.ofMillis(1700);

    @TempDir
    Path directory;

    @Test
    void votersThatAllAnswerLateStillElectALeaderAndCommit() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            int leader = cluster.leader(0);
            int[] others = votersBut(leader);
            for (int voter : others) {
                Object inbox = Internals.get(cluster.node(voter), "voter", "run", "inbox");
                for (String thread : List.of("voteThread", "logThread")) {
                    ((ExecutorService) Internals.get(inbox, thread)).shutdown();
                    Internals.set(inbox, thread, new Late());
                }
            }
            cluster.stop(leader);
            await(() -> cluster.node(others[0]).submit(new Command.Nothing()) instanceof Outcome.Saved);
        }
    }

    /** Runs each task in its turn, but late. */
    private static final class Late extends ScheduledThreadPoolExecutor {
        Late() {
            super(1, Thread.ofPlatform().daemon().factory());
        }

        @Override
        public void execute(Runnable task) {
            schedule(task, LAG.toMillis(), TimeUnit.MILLISECONDS);
        }
    }
}
