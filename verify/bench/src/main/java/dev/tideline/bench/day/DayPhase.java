package dev.tideline.bench.day;

import java.util.Locale;

/** The parts of the day, in the order in which they run. Events arrive in the last four. */
enum DayPhase {
    WARM,
    /** One query at a time. */
    UNLOADED,
    SETTLED,
    /** The search for the highest rate of queries. */
    RATE,
    /** The settled queries again, with kept states off. It runs only if asked for, since earlier builds lack the setting. */
    NO_REUSE,
    EVENTS,
    SLOW,
    LEADER_DIES,
    /** A node that was killed before stays down. */
    NODE_DIES;

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean kills() {
        return this == LEADER_DIES || this == NODE_DIES;
    }
}
