package dev.tideline.bench.scale;

import java.util.Locale;

/** What the driver can measure. It slows and kills nothing: the machines do that to themselves, or the operator does. */
enum Phase {
    LOAD,
    WARM,
    HEALTHY,
    /** Each query by itself, to show what it costs the nodes. */
    COSTS,
    /** In this and the next three, 1% of tasks fail too. */
    CPU,
    NETWORK,
    MOVING,
    KILLED,
    /** Forty clients while data loads, and machines lose power. */
    CROWD,
    /** Four hundred clients, or as many as are asked for. */
    THRONG,
    DISK,
    SLOW_DISK;

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
