package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.host.Host;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * A query's place in line for this node's cores. Queries that share them all end late, so the one that came first goes
 * first, but only after those that have had little: most need no more, and each waits for its slowest node. Once a query has proved long, it takes turns with the rest. One that waits far longer than is usual here may hand
 * its work back, and is then let through to deliver what it has done. Thread-safe.
 */
final class Seniority {
    private static final long SHORT_NANOS_PER_CORE = 25 * MILLISECOND;
    private static final long MOST_NANOS_PER_CORE = 600 * MILLISECOND;

    /** In a crowd, short queries never stop coming. They no longer pass one that has waited so many times its own work. */
    private static final int MOST_WAIT_PER_USE = 8;

    /** Enough to finish what is not worth handing back. */
    private static final int HURRIED_TURNS = 4;

    /** It may be put in line twice, and runs once. */
    private final class Turn implements Runnable {
        final Runnable task;
        final long since = host.nanos();

        Turn(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            if (waiting.remove(this)) {
                waitedNanos.addAndGet(host.nanos() - since);
                task.run();
            }
        }
    }

    private final Host host;
    private final BusyShare busy;
    private final long cameAt;
    private final AtomicLong usedNanos = new AtomicLong();
    private final AtomicLong waitedNanos = new AtomicLong();
    private final Queue<Turn> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isWatched = new AtomicBoolean();
    private final AtomicInteger hurriedTurns = new AtomicInteger();
    private final UsualWait usual;
    private final BooleanSupplier handBack;

    /**
     * A place at the end of the line.
     *
     * @param handBack runs on the control thread, and says whether next to nothing is left
     */
    Seniority(Host host, BusyShare busy, UsualWait usual, BooleanSupplier handBack) {
        this.usual = usual;
        this.handBack = handBack;
        this.busy = busy;
        this.host = host;
        this.cameAt = host.nanos();
    }

    void compute(Runnable task) {
        if (hurriedTurns.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
            computeFirst(task);
            return;
        }
        Turn turn = new Turn(busy.counting(task));
        waiting.add(turn);
        if (host.computeBacklog() > 0 && Cells.count(host.nodeCount()) > 1 && isWatched.compareAndSet(false, true)) {
            host.controlAfter(usual.patienceNanos(), this::look);
        }
        long used = usedNanos();
        if (used < SHORT_NANOS_PER_CORE || (used < MOST_NANOS_PER_CORE && waitedNanos() >= dev.tideline.dataflow.host.Lab.knob("wait", 8) * used)) {
            host.computeShort(turn, cameAt);
        } else {
            host.compute(turn, used < MOST_NANOS_PER_CORE ? cameAt : host.nanos());
        }
    }

    /** For a job's first turn, which may be all that it needs. */
    void computeFirst(Runnable task) {
        host.computeFirst(busy.counting(task));
    }

    void used(long nanos) {
        usedNanos.addAndGet(nanos);
    }

    /** On the mean core. */
    long usedNanos() {
        return usedNanos.get() / host.cores();
    }

    /** Likewise. */
    long waitedNanos() {
        long now = host.nanos();
        return (waitedNanos.get()
                        + waiting.stream().mapToLong(turn -> now - turn.since).sum())
                / host.cores();
    }

    private void look() {
        Turn first = waiting.peek();
        long early = first == null ? 0 : first.since + usual.patienceNanos() - host.nanos();
        if (first == null || host.computeBacklog() == 0) {
            isWatched.set(false);
        } else if (early > 0) {
            host.controlAfter(Math.max(early, MILLISECOND), this::look);
        } else if (handBack.getAsBoolean()) {
            hurriedTurns.set(HURRIED_TURNS);
            List.copyOf(waiting).forEach(host::computeFirst);
        }
    }
}
