package dev.tideline.dataflow.worker;

import dev.tideline.columns.MemoryBudget;
import java.util.concurrent.CompletableFuture;

/**
 * The memory for a driver's next task. A large task waits in line for a grant, so that a few run with room enough and
 * not many with little. It waits on no thread, and its driver still counts as busy when the scheduler asks. A task
 * that holds a grant waits for no other, so the line always moves.
 */
final class TaskGrant {
    /** Half the pool is for grants, so at most two large tasks run on each core. */
    private static final int GRANTS_IN_POOL_PER_CORE = 4;

    private final MemoryBudget job;
    private final long bytes;

    /** Null unless a grant has been asked for, and not yet taken. */
    private CompletableFuture<MemoryBudget> asked;

    TaskGrant(MemoryBudget job, int cores) {
        this.job = job;
        this.bytes = job.limitBytes() / GRANTS_IN_POOL_PER_CORE / cores;
    }

    /** Whether the task may start. If not, it has joined the line. */
    boolean isGranted(boolean isLarge) {
        if (isLarge && asked == null) {
            asked = new CompletableFuture<>();
            job.grant(bytes, asked::complete);
        }
        return asked == null || asked.isDone();
    }

    void whenGranted(Runnable schedule) {
        asked.thenRun(schedule);
    }

    /** The task's own budget. Closing it lets the next in line start. */
    MemoryBudget take() {
        MemoryBudget budget = asked == null ? job.child() : asked.join();
        asked = null;
        return budget;
    }
}
