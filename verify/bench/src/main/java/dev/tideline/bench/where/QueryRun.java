package dev.tideline.bench.where;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** A query and all its jobs. */
record QueryRun(QueryLine query, List<JobLine> jobs) {
    /** The scan that took most processor time. */
    QueryPhase scan() {
        return new QueryPhase(
                query.start(),
                jobs.stream()
                        .filter(job -> !job.isShuffled())
                        .collect(Collectors.groupingBy(JobLine::stage))
                        .values()
                        .stream()
                        .max(Comparator.comparingLong(QueryRun::processor))
                        .orElse(List.of()));
    }

    /** All that combines or reduces shuffled rows. */
    QueryPhase reduction() {
        return new QueryPhase(
                query.start(), jobs.stream().filter(JobLine::isShuffled).toList());
    }

    long processor() {
        return processor(jobs);
    }

    private static long processor(List<JobLine> jobs) {
        return jobs.stream().mapToLong(JobLine::processor).sum();
    }
}
