package dev.tideline.server.queue;

/** A query is as large as its largest scan, and waits only behind others of its size. */
public enum QuerySize {
    /** The key narrows it to one partition of many. */
    LOOKUP,
    SMALL,
    /** Only these need a seat. */
    LARGE
}
