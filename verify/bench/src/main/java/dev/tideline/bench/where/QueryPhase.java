package dev.tideline.bench.where;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** One phase of one query. A machine stands in it by the last job that it finished. Times are microseconds from the query's start. */
final class QueryPhase {
    private final long queryStart;
    private final List<JobLine> byEnd;

    QueryPhase(long queryStart, List<JobLine> jobs) {
        this.queryStart = queryStart;
        Comparator<JobLine> order = Comparator.comparingLong(JobLine::end);
        this.byEnd = jobs.stream()
                .filter(job -> !job.isCutShort())
                .collect(Collectors.toMap(JobLine::node, job -> job, BinaryOperator.maxBy(order)))
                .values()
                .stream()
                .sorted(order)
                .toList();
    }

    int machines() {
        return byEnd.size();
    }

    /** When this share of its machines had finished. NaN if it has none. */
    double finished(double share) {
        return byEnd.isEmpty()
                ? Double.NaN
                : byEnd.get((int) Math.ceil(share * byEnd.size()) - 1).end() - queryStart;
    }

    /** The mean machine's time until 90% had finished. One that was not finished by then counts in proportion. */
    Map<Use, Double> usesUpToMost() {
        double most = finished(0.9);
        Map<Use, Double> uses = new EnumMap<>(Use.class);
        for (JobLine job : byEnd) {
            double end = Math.max(1, job.end() - queryStart);
            double weight = Math.min(1, most / end) / byEnd.size();
            Use.of(job, queryStart).forEach((use, micros) -> uses.merge(use, micros * weight, Double::sum));
            uses.merge(Use.DONE, Math.max(0, most - end) / byEnd.size(), Double::sum);
        }
        return uses;
    }

    int lastNode() {
        return byEnd.getLast().node();
    }

    /** What the last machine had most of, beyond the median machine. */
    String whyLast() {
        JobLine last = byEnd.getLast();
        Map<Use, Long> own = Use.of(last, queryStart);
        Use most = own.keySet().stream()
                .max(Comparator.comparingDouble(use -> own.getOrDefault(use, 0L)
                        - median(job -> Use.of(job, queryStart).getOrDefault(use, 0L))))
                .orElseThrow();
        if (most != Use.COMPUTING) {
            return most.label;
        }
        double timesRows = last.rows() / Math.max(1, median(JobLine::rows));
        double timesProcessor = last.processor() / Math.max(1, median(JobLine::processor));
        return timesRows >= timesProcessor / timesRows ? "more rows" : "slower at each row";
    }

    private double median(ToDoubleFunction<JobLine> measure) {
        return byEnd.stream().mapToDouble(measure).sorted().toArray()[byEnd.size() / 2];
    }
}
