package dev.tideline.server.rehearsal;

import java.util.concurrent.TimeUnit;

/** Gives a rehearsal short turns while no query runs here, and nothing else wants the processor. For one thread. */
final class SpareTime {
    interface Machine {
        long nanos();

        /** Of the whole process, with its compilers. */
        long processorNanos();

        /** Changes whenever the node does anything for a query. */
        long queryActivity();

        void sleep(long nanos);
    }

    static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The process's clock ticks only every ten milliseconds. */
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long REST_IF_CROWDED_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Machine machine;
    private final int cores;
    private long activitySeen;
    private boolean hasTurn;
    private long turnBeganAt;
    private long usedBeforeTurn;

    SpareTime(Machine machine, int cores) {
        this.machine = machine;
        this.cores = cores;
        this.activitySeen = machine.queryActivity();
    }

    /** Call it between small steps. */
    void await() {
        if (hasTurn) {
            long elapsed = machine.nanos() - turnBeganAt;
            if (elapsed < TURN_NANOS && machine.queryActivity() == activitySeen) {
                return;
            }
            boolean sharedItsCore = 3 * (machine.processorNanos() - usedBeforeTurn) < 2 * elapsed;
            if (sharedItsCore) {
                machine.sleep(REST_IF_CROWDED_NANOS);
            }
        }
        for (hasTurn = false; !hasTurn; ) {
            hasTurn = staysIdleFor(machine.queryActivity() == activitySeen ? LOOK_NANOS : QUIET_NANOS);
        }
        turnBeganAt = machine.nanos();
        usedBeforeTurn = machine.processorNanos();
    }

    /** The compilers count, so they are never far behind when a real query needs them. */
    private boolean staysIdleFor(long nanos) {
        activitySeen = machine.queryActivity();
        long before = machine.processorNanos();
        machine.sleep(nanos);
        return machine.queryActivity() == activitySeen && 2 * (machine.processorNanos() - before) < nanos * cores;
    }
}
