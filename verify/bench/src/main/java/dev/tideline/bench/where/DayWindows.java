package dev.tideline.bench.where;

import dev.tideline.bench.day.SentQuery;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The phases of a day in Unix time, and the class of each query by the hash of its text. */
record DayWindows(List<TimeWindow> windows, Map<Integer, String> kinds) {
    static final DayWindows NONE = new DayWindows(List.of(), Map.of());

    /** The driver's clock is set by the queries that a gateway saw only once. */
    static DayWindows of(List<SentQuery> sent, List<QueryLine> seen) {
        Map<Integer, List<QueryLine>> byHash = seen.stream().collect(Collectors.groupingBy(QueryLine::textHash));
        double[] leads = sent.stream()
                .flatMapToDouble(query -> {
                    List<QueryLine> same = byHash.getOrDefault(hash(query), List.of());
                    return same.stream()
                            .filter(_ -> same.size() == 1)
                            .mapToDouble(line -> line.start() / 1e6 - query.sentNanos() / 1e9);
                })
                .sorted()
                .toArray();
        if (leads.length == 0) {
            throw new IllegalArgumentException("No query of the record is in the logs.");
        }
        double lead = leads[leads.length / 2];
        Map<String, DoubleSummaryStatistics> times = sent.stream()
                .filter(query ->
                        !query.phase().endsWith("lead-in") && !query.phase().equals("audit"))
                .collect(Collectors.groupingBy(
                        SentQuery::phase,
                        LinkedHashMap::new,
                        Collectors.summarizingDouble(query -> query.sentNanos() / 1e9 + lead)));
        return new DayWindows(
                times.entrySet().stream()
                        .map(phase -> new TimeWindow(
                                phase.getKey(),
                                phase.getValue().getMin(),
                                phase.getValue().getMax()))
                        .toList(),
                sent.stream().collect(Collectors.toMap(DayWindows::hash, SentQuery::kind, (first, _) -> first)));
    }

    private static int hash(SentQuery query) {
        return query.sql().strip().hashCode();
    }
}
