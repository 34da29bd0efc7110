package dev.tideline.bench.day;

import java.util.List;
import java.util.Locale;

/** The parts of the day, in the order in which they run.  */
enum DayPhase {
    WARM,
    /** Scans of all days, one at a time. */
    LONE_SCANS,
    /** Eight scans of one column at once. */
    LIKE_SCANS,
    /** One query at a time. */
    UNLOADED,
    SETTLED,
    /** The search for the highest rate of queries. */
    RATE,
    /** The settled queries again, with kept states off. It runs only if asked for, since earlier builds lack the setting. */
    NO_REUSE,
    EVENTS,
    /** Dashboards, lookups and events. */
    IDLE_DISKS,
    /** The same, beside {@link Scanners}. */
    BUSY_DISKS,
    /** The same, with a slow disk. */
    SLOW_DISK,
    /** Lone scans, with a slow disk. */
    SLOW_DISK_SCANS,
    /** As with a slow disk, while another node's lost files are copied again. It runs only if asked for. */
    SLOW_DISK_REPAIR,
    SLOW,
    LEADER_DIES,
    /** A node that was killed before stays down. */
    NODE_DIES;

    static final List<DayPhase> IN_MEMORY =
            List.of(WARM, UNLOADED, SETTLED, RATE, EVENTS, SLOW, LEADER_DIES, NODE_DIES);
    static final List<DayPhase> ON_DISK =
            List.of(WARM, LONE_SCANS, LIKE_SCANS, IDLE_DISKS, BUSY_DISKS, SLOW_DISK, SLOW_DISK_SCANS);

    boolean needsDisks() {
        return this == SLOW_DISK_REPAIR || (this != WARM && ON_DISK.contains(this));
    }

    boolean slowsDisks() {
        return this == SLOW_DISK || this == SLOW_DISK_SCANS || this == SLOW_DISK_REPAIR;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean kills() {
        return this == LEADER_DIES || this == NODE_DIES;
    }
}
