package dev.tideline.columns.table;

/** What an AS OF names. */
public sealed interface PastPoint {
    /** A {@link Snapshot#version}. */
    record AtCommit(long version) implements PastPoint {}

    /** The last commit before the catalog's leader first saw a later time, in microseconds since 1970. */
    record AtTime(long micros) implements PastPoint {}
}
