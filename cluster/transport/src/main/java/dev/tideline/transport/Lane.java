package dev.tideline.transport;

/** Which of a peer's connections a message takes. It waits only behind others in the same lane. */
public enum Lane {
    /** Heartbeats, commits and other small messages, for which a long wait passes for a failure. */
    URGENT,
    /** Files. */
    BULK,
    /** Queries' messages, which must keep their order, and among which a shuffle may queue megabytes. */
    DATAFLOW
}
