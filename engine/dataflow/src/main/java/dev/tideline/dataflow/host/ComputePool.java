package dev.tideline.dataflow.host;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.columns.PassingValues;
import dev.tideline.columns.Threads;
import dev.tideline.columns.segment.DiskWaits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One thread for each core. Tasks should be short, but a many-to-many join cannot promise that. A thread
 * whose task runs long while others wait is relieved by a new one, and ends with that task. Urgent work, such as
 * a lookup's, and short queries do not wait that long: after a moment they get a thread that takes nothing else. Nor does any work
 * wait for a thread that is itself waiting for a disk.
 */
final class ComputePool {
    private static final long LOOK_INTERVAL = 4 * MILLISECOND;
    private static final int LOOKS_BEFORE_RELIEF = 25;
    private static final long LONGEST_DISK_WAIT = 2 * MILLISECOND;
    private static final long SHORTEST_TURN = MILLISECOND / 2;
    private static final long LONGEST_TURN = 40 * MILLISECOND;

    /** The usual length of a task follows about this many of the latest. */
    private static final int TASKS_REMEMBERED = 32;

    /** Beyond this the node is overloaded, and more threads would only take more memory. */
    private static final int MOST_RELIEVED_PER_CORE = 16;

    /** Every seated query may be making its first read at once, however few the cores. */
    private static final int MOST_MORE_AT_DISKS = 64;

    private final class Runner implements Runnable {
        final Thread thread = ComputeThreads.unstarted(this);

        /** Odd during a task. */
        volatile long turns;

        volatile boolean relieved;
        long turnsAtLastLook;

        @Override
        public void run() {
            try {
                while (!relieved && !closed) {
                    Runnable task = waiting.take();
                    turns++;
                    long startedAt = System.nanoTime();
                    task.run();
                    usualNanos += (System.nanoTime() - startedAt - usualNanos) / TASKS_REMEMBERED;
                    turns++;
                }
            } catch (InterruptedException closing) {
                thread.interrupt();
            }
            countSurplus(-1);
        }
    }

    private final ScheduledExecutorService timer;
    private final TaskLine waiting = new TaskLine();
    private final List<Runner> runners = new ArrayList<>();
    private final AtomicInteger surplusThreads = new AtomicInteger();
    private final AtomicBoolean lookPending = new AtomicBoolean();
    private volatile long looks;
    private volatile boolean closed;

    /** Only an estimate, so an update that is lost in a race does no harm. */
    private volatile long usualNanos;

    ComputePool(int cores, ScheduledExecutorService timer) {
        this.timer = timer;
        for (int core = 0; core < cores; core++) {
            runners.add(startRunner());
        }
    }

    void add(Runnable task, long sinceNanos) {
        waiting.add(task, sinceNanos);
        lookLater();
    }

    void addShort(Runnable task, long sinceNanos) {
        waiting.addShort(task, sinceNanos);
        lookLater();
    }

    int backlog() {
        return waiting.size();
    }

    /**
     * How long work that can stop at any time should keep a core. Beside tasks that take long, a short turn would be
     * far less than a fair share. It is half of the usual length, so that turns shrink again once those have gone.
     */
    long turnNanos() {
        return Math.clamp(usualNanos / 2, SHORTEST_TURN, LONGEST_TURN);
    }

    void addFirst(Runnable task) {
        waiting.addUrgent(task, looks);
        lookLater();
    }

    synchronized void close() {
        closed = true;
        runners.forEach(runner -> runner.thread.interrupt());
    }

    private void lookLater() {
        if (!closed && lookPending.compareAndSet(false, true)) {
            timer.schedule(this::look, LOOK_INTERVAL, TimeUnit.NANOSECONDS);
        }
    }

    private synchronized void look() {
        lookPending.set(false);
        if (closed || waiting.size() == 0) {
            return;
        }
        lookLater();
        for (int core = 0; core < runners.size(); core++) {
            if (DiskWaits.nanosOf(runners.get(core).thread) > LONGEST_DISK_WAIT
                    && surplusThreads.get() < MOST_RELIEVED_PER_CORE * runners.size() + MOST_MORE_AT_DISKS) {
                relieve(core);
            }
        }
        if ((waiting.isShortHeldUp() || waiting.hasUrgentFromBefore(looks))
                && hasThreadsToSpare()
                && Threads.tryExecute(work -> ComputeThreads.unstarted(work).start(), this::runUrgentAndShort)) {
            countSurplus(1);
        }
        if (++looks % LOOKS_BEFORE_RELIEF == 0) {
            relieve();
        }
    }

    private void runUrgentAndShort() {
        while (!closed && waiting.pollUrgentOrShort() instanceof Runnable task) {
            task.run();
        }
        countSurplus(-1);
    }

    private synchronized void countSurplus(int more) {
        PassingValues.shareAmong(surplusThreads.addAndGet(more));
    }

    private boolean hasThreadsToSpare() {
        return surplusThreads.get() < MOST_RELIEVED_PER_CORE * runners.size();
    }

    private void relieve() {
        for (int core = 0; core < runners.size(); core++) {
            Runner runner = runners.get(core);
            long turns = runner.turns;
            boolean sameTask = turns % 2 == 1 && turns == runner.turnsAtLastLook;
            runner.turnsAtLastLook = turns;
            if (sameTask && hasThreadsToSpare()) {
                relieve(core);
            }
        }
    }

    private void relieve(int core) {
        Runner runner = runners.set(core, startRunner());
        countSurplus(1);
        runner.relieved = true;
    }

    private Runner startRunner() {
        Runner runner = new Runner();
        runner.thread.start();
        return runner;
    }
}
