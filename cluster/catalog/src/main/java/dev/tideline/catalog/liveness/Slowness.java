package dev.tideline.catalog.liveness;

/** A node's word on its own processors. */
public enum Slowness {
    NONE,

    /** It should be spared work. Machines that share their host are so now and then, so nobody is told or replaced. */
    BRIEF,

    /** The signs have gone on for seconds. */
    LASTING
}
