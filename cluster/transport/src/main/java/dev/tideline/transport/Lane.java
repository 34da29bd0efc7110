package dev.tideline.transport;

/** Which of a peer's connections a message takes. It waits only behind others in the same lane. */
public enum Lane {
    /** Heartbeats, commits and other small messages, for which a long wait passes for a failure. */
    URGENT,
    /** Files. */
    BULK,
    /** Queries' messages, which must keep their order, and among which a shuffle may queue megabytes. */
    DATAFLOW,
    /** Rows on their way to another gateway's clients, which must not wait behind its files or its shuffles. */
    RESULTS,
    /** A shuffle's rows. They are written, read and handed to their listener by other threads than the network's own. */
    SHUFFLE,
    /** Tests of the link. One that is too large for it holds up its connection for good, and so has its own. */
    PROBE,
    /** Second opinions on a silent node. All its messages are small, so it still works where large ones are lost. */
    WITNESS,

    /**
     * Statements that a slow gateway passes on, and their results. They have a thread of their own, since a slow node's network
     * thread is always behind with what other nodes send it.
     */
    HANDOVER;

    /** Whether its listeners are called by another thread than the network's own. */
    boolean hasOwnThreads() {
        return this == SHUFFLE || this == HANDOVER;
    }

    /** Whether queries' rows take it, which may be dropped when the heap is full. */
    boolean isOfQueries() {
        return this == DATAFLOW || this == SHUFFLE;
    }

    /** Whether its senders keep to a window of their own, so that the transport need drop nothing to save memory. */
    boolean isPaced() {
        return this == BULK || this == RESULTS || this == HANDOVER;
    }
}
