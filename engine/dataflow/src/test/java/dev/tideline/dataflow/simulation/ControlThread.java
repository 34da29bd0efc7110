package dev.tideline.dataflow.simulation;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.ArrayDeque;
import java.util.function.BiConsumer;

/** A node's control thread under {@link Overheads}: one decision at a time, each taking as long as it costs. */
final class ControlThread {
    /** As a real node measures its lag. */
    private static final long LAG_INTERVAL = 25 * MILLISECOND;

    private static final int LAG_SAMPLES = 8;

    private record Due(Runnable decision, long since) {}

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final BiConsumer<Long, Runnable> whenAwake;
    private final ArrayDeque<Due> line = new ArrayDeque<>();
    private long freeAt;
    private long busyNanos;
    private double lagNanos;
    private long sampledAt;

    /** @param whenAwake runs something after so long, once the node is not paused, and never if it has died */
    ControlThread(SimulatedCluster cluster, SimulatedNode node, BiConsumer<Long, Runnable> whenAwake) {
        this.cluster = cluster;
        this.node = node;
        this.whenAwake = whenAwake;
    }

    void submit(Runnable decision) {
        line.add(new Due(decision, cluster.now()));
        if (line.size() == 1) {
            decideWhenFree();
        }
    }

    /** Returns how long it will be until that is paid. */
    long pay(long nanos) {
        freeAt = Math.max(freeAt, cluster.now()) + nanos;
        busyNanos += nanos;
        node.traffic().countControl(nanos);
        return freeAt - cluster.now();
    }

    long busyNanos() {
        return busyNanos;
    }

    long lagNanos() {
        return (long) lagNanos;
    }

    private void decideWhenFree() {
        whenAwake.accept(Math.max(0, freeAt - cluster.now()), () -> {
            Due due = line.element();
            noteLag(due.since());
            long steps = Steps.of(due.decision(), node.traffic().profile());
            node.traffic().countDecision(steps);
            pay(cluster.overheads.nanosPerDecision() + steps * cluster.overheads.nanosPerStep());
            line.remove();
            if (!line.isEmpty()) {
                decideWhenFree();
            }
        });
    }

    private void noteLag(long dueAt) {
        long intervals = (dueAt - sampledAt) / LAG_INTERVAL;
        if (intervals > 0) {
            lagNanos *= Math.pow(1 - 1.0 / LAG_SAMPLES, (double) intervals);
            lagNanos += (double) (cluster.now() - dueAt) / LAG_SAMPLES;
            sampledAt = cluster.now();
        }
    }
}
