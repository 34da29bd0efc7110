package dev.tideline.dataflow.host;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.physical.FileAccess;
import java.io.IOException;

/**
 * All that dataflow needs from the world, so that a simulation can supply it. Decisions are made on
 * one control thread, which never blocks; rows are handled on compute threads. Any thread may call.
 */
public interface Host {
    int LEAST_CORES_OF_LARGE = 4;

    int self();

    /** Nodes are numbered from zero up to this. */
    int nodeCount();

    /** Whether a node is draining or drained, or is a large cluster's voter. It should get no work that another can do. */
    default boolean takesNoWork(int node) {
        return false;
    }

    /** Whether a node is known to be cut from some that work, so that it could not gather their rows. */
    default boolean hasCutLinks(int node) {
        return false;
    }

    /** Whether a node has told the cluster that it is slow, or is known to be hard to reach. Nobody need then find that out. */
    default boolean saysItIsSlow(int node) {
        return false;
    }

    /** Whether gossip has a node up. One that is still starting is not. */
    default boolean isListedAsUp(int node) {
        return true;
    }

    /** Whether messages for a node are waiting for a connection to open, while others take it to be up. */
    default boolean isConnecting(int node) {
        return false;
    }

    int cores();

    Sizes sizes();

    long nanos();

    /** The processor time that this whole process has used. If that is not known, it is taken never to rest. */
    default long processorNanos() {
        return nanos();
    }

    /** The processor time that a compute thread has used, or zero if that is not known. */
    default long processorNanos(Thread thread) {
        return 0;
    }

    /** How late the control thread has lately run. */
    default long lagNanos() {
        return 0;
    }

    /** Likewise, over several seconds. */
    default long usualLagNanos() {
        return 0;
    }

    long random();

    /** Whether it has so many cores that its messages and decisions take little from its tasks. */
    default boolean isLarge() {
        return cores() >= LEAST_CORES_OF_LARGE;
    }

    /** The message may be lost, delayed, reordered or repeated. */
    void send(int node, byte[] message);

    /** Likewise for a shuffle's rows, which need not pass through the control thread at either end. */
    default void sendRows(int node, byte[] message) {
        send(node, message);
    }

    /** Likewise, but it may wait so long for another message to that node, beside which it costs next to nothing. */
    default void sendWithin(long waitNanos, int node, byte[] message) {
        send(node, message);
    }

    void control(Runnable task);

    void controlAfter(long delayNanos, Runnable task);

    /** Runs a short piece of work after those already waiting. */
    void compute(Runnable task);

    /** Likewise, with the place in line that it would have if it had come at that time. */
    default void compute(Runnable task, long sinceNanos) {
        compute(task);
    }

    /** Likewise for a query that has had little of this node, and so goes ahead of those that have had more. */
    default void computeShort(Runnable task, long sinceNanos) {
        compute(task, sinceNanos);
    }

    /** Runs work that mostly waits for the disk, on a thread that no rows are waiting for. */
    void read(Runnable task);

    /** Likewise for a scan's next rows. Those wait their turn at the disk, so each needs a thread that nothing else waits for. */
    default void readAhead(Runnable task) {
        read(task);
    }

    /** How many pieces of work are waiting for a core. */
    int computeBacklog();

    /** Whether work that got its core at this time has had its turn. */
    boolean isTurnOver(long startedAt);

    /** Runs a short piece of work ahead of those already waiting. */
    void computeFirst(Runnable task);

    /**
     * This node's newest view of the catalog. What a query reads never depends on it: it serves to look up pages by
     * their digests, and to find copies that have moved.
     */
    Snapshot latestSnapshot();

    default FileAccess files() {
        throw SqlException.notSupported("Reaching files from this engine");
    }

    /** Call on a compute thread. */
    SpillFile newSpillFile() throws IOException;

    /** Likewise, with a second copy if one can be had. A gateway may be unable to make its rows again, once some have left. */
    default SpillFile newMirroredSpillFile() throws IOException {
        return newSpillFile();
    }

    /** What stops a piece of work at its checks. A full heap may stop it at any of them, so a simulation adds that. */
    default Cancellation.Signal stopping(Cancellation.Signal signal) {
        return signal;
    }

    /** A task's fetched rows, as it is to see them. No task may count on their order, so a simulation jumbles it. */
    default Iterable<Batch> asArrived(Iterable<Batch> rows) {
        return rows;
    }
}
