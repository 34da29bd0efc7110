package dev.tideline.columns.table;

/** What an AS OF names. */
public sealed interface PastPoint {
    /** By the number that clients are shown. */
    record AtCommit(long number) implements PastPoint {}

    /** The last commit before the catalog's leader first saw a later time, in microseconds since 1970. */
    record AtTime(long micros) implements PastPoint {}
}
