package dev.tideline.dataflow.host;

import dev.tideline.columns.table.Snapshot;

/**
 * All that dataflow needs from the world, so that a simulation can supply it. Decisions are made on
 * one control thread, which never blocks; rows are handled on compute threads. Any thread may call.
 */
public interface Host {
    int self();

    /** Nodes are numbered from zero up to this. */
    int nodeCount();

    int cores();

    Sizes sizes();

    long nanos();

    long random();

    /** The message may be lost, delayed, reordered or repeated. */
    void send(int node, byte[] message);

    void control(Runnable task);

    void controlAfter(long delayNanos, Runnable task);

    /** Runs a short piece of work after those already waiting. */
    void compute(Runnable task);

    /** Runs a short piece of work ahead of those already waiting. */
    void computeFirst(Runnable task);

    /** This node's newest view of the catalog. Used only to find copies that have moved. */
    Snapshot latestSnapshot();
}
