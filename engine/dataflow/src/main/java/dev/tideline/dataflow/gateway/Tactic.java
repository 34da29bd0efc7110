package dev.tideline.dataflow.gateway;

import java.util.Locale;

/** The ways of running a query that depend on the size and the place of its data, which {@code system.queries} lists. */
public enum Tactic {
    BROADCAST,
    SHUFFLE,
    CO_PARTITIONED_JOIN,
    /** Rows may leave once the partitions or segments that could affect them are in. */
    SEAL,
    /** A recursion went to its edges. */
    LOOKUP,
    /** The gateway wrote to its disk. */
    SPILL,
    START_OVER;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
