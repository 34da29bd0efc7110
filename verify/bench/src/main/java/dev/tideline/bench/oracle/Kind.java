package dev.tideline.bench.oracle;

/** The kinds of query in the main job. */
public enum Kind {
    FILTER,
    SUM,
    MAXIMUM,
    DISTINCT,
    REACHABILITY,
    CHAINED
}
