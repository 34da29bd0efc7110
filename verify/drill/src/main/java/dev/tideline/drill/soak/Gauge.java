package dev.tideline.drill.soak;

import java.util.List;

/** Something that a node must not use ever more of. */
public enum Gauge {
    HEAP("heap after a collection, KB", 3 << 10),
    RESIDENT("resident memory, KB", 32 << 10),
    DISK("disk beside the Raft log, KB", 3 << 10),
    FILES("files on disk", 60),
    OPEN_FILES("open files and sockets", 10),
    THREADS("threads", 8),
    RAFT_LOG("Raft log, KB", 1 << 10);

    final String label;

    /** How far the level may rise between the second and the last third of a run, and be only noise. */
    final long slack;

    Gauge(String label, long slack) {
        this.label = label;
        this.slack = slack;
    }

    /** The log fills and is cut, so its peaks are what must not rise. The others only jitter. */
    long level(List<Long> readings) {
        List<Long> sorted = readings.stream().sorted().toList();
        return this == RAFT_LOG ? sorted.getLast() : sorted.get(sorted.size() / 2);
    }
}
