package dev.tideline.columns;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;

/** The system may refuse a new thread at any time, as when clients have taken all that it allows. Work must go on. */
public final class Threads {
    private Threads() {}

    /**
     * One of its threads starts now, so that no task depends on getting one later. The others last only while there is
     * work, since a process that is stopped and continued pays for every thread, idle or not.
     */
    public static ExecutorService pool(int most, ThreadFactory threads) {
        var pool = new ElasticPool(most, threads);
        pool.prestartAllCoreThreads();
        return pool;
    }

    /** Returns false if no thread could be started for the task. The executor must not have queued it by then. */
    public static boolean tryExecute(Executor threads, Runnable task) {
        try {
            threads.execute(task);
            return true;
        } catch (OutOfMemoryError failure) {
            if (Heap.isForWantOfThread(failure)) {
                return false;
            }
            throw failure;
        }
    }

    /** For a task that gets a thread of its own only in case it stalls. If there is none, the caller takes that risk. */
    public static void executeOrRun(Executor threads, Runnable task) {
        if (!tryExecute(threads, task)) {
            task.run();
        }
    }
}
