package dev.tideline.columns;

import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** See {@link Threads#pool}. */
final class ElasticPool extends ThreadPoolExecutor {
    private static final long IDLE_MILLIS = 1000;

    /** It takes a task only for an idle thread, so that the pool starts another before anything waits. */
    @SuppressWarnings("serial")
    private static final class HandOff extends LinkedTransferQueue<Runnable> {
        @Override
        public boolean offer(Runnable task) {
            return tryTransfer(task);
        }
    }

    ElasticPool(int most, ThreadFactory threads) {
        super(1, most, IDLE_MILLIS, TimeUnit.MILLISECONDS, new HandOff(), threads, ElasticPool::enqueue);
    }

    @Override
    public void execute(Runnable task) {
        if (!Threads.tryExecute(super::execute, task)) {
            enqueue(task, this);
        }
    }

    private static void enqueue(Runnable task, ThreadPoolExecutor pool) {
        if (pool.isShutdown()) {
            throw new RejectedExecutionException("The pool has been shut down");
        }
        pool.getQueue().add(task);
    }
}
