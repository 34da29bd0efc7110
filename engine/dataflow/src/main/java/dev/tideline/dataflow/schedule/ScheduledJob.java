package dev.tideline.dataflow.schedule;

import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;

/** What the parts of one {@link Scheduler} have in common. */
record ScheduledJob(
        JobRegistry registry,
        JobId id,
        Job job,
        Attempts attempts,
        RangeAffinity affinity,
        Backlog backlog,
        AwakeClock clock,
        StageScheduler.Client client) {}
