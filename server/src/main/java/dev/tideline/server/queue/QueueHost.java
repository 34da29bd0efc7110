package dev.tideline.server.queue;

import dev.tideline.catalog.state.Users;
import java.util.List;

/** All that admission needs from its node, so that a simulation can supply it. No method blocks. */
interface QueueHost {
    int CONTROLLER_COUNT = 3;

    int self();

    long nanos();

    /** How late this node's network thread runs. */
    long lagNanos();

    /** How late it has run for seconds now. */
    default long usualLagNanos() {
        return lagNanos();
    }

    /**
     * The lag that tells of overload. A gateway reports just after it has planned a query, when it lags most. So only what it has
     * had for seconds, and still has, says how the other nodes are.
     */
    default long lastingLagNanos() {
        return Math.min(lagNanos(), usualLagNanos());
    }

    Users limits();

    int nodeCount();

    default int seats() {
        return limits().seats(nodeCount());
    }

    /** On the thread that notes arrive on. */
    void after(long nanos, Runnable task);

    /** The nodes that may admit this one's queries. */
    List<Integer> controllers();

    /** Those of them that are enough to ask, so long as one answers. */
    default List<Integer> promptControllers() {
        return controllers();
    }

    GatewayReports.Presence presence(int node);

    /** Whether a gateway cannot reach several nodes that others can, so that its queries may keep their seats for long. */
    default boolean isCutOff(int node) {
        return false;
    }

    /** It arrives later, if at all. */
    void send(int node, Note note);
}
