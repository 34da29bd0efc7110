package dev.tideline.bench.where;

import java.util.EnumMap;
import java.util.Map;

/** What a machine's time goes to, as far as one query is concerned. */
enum Use {
    AWAITING_WORK("work has not come"),
    COMPUTING("computing"),
    DISPLACED("other threads have the core"),
    IN_LINE("behind other queries"),
    ON_DISK("on disk"),
    AWAITING_MORE("awaiting splits, rows or memory"),
    DONE("done");

    final String label;

    Use(String label) {
        this.label = label;
    }

    /** From the query's start to the job's end. */
    static Map<Use, Long> of(JobLine job, long queryStart) {
        return new EnumMap<>(Map.of(
                AWAITING_WORK, Math.max(0, job.start() - queryStart),
                COMPUTING, job.processor(),
                DISPLACED, job.onCore() - job.processor(),
                IN_LINE, job.inLine(),
                ON_DISK, job.onDisk(),
                AWAITING_MORE, job.idle() + job.shortOfMemory()));
    }
}
