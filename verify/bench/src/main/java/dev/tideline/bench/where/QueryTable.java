package dev.tideline.bench.where;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** For each group of queries, a row for the typical ones, which are the middle fifth, and one for the slowest 1%. Each has their means. */
final class QueryTable {
    private static final double MICROS_PER_MILLI = 1000;

    private final int machines;
    private final List<String> rows = new ArrayList<>();

    QueryTable(int machines) {
        this.machines = machines;
    }

    void add(String name, List<QueryRun> runs) {
        List<QueryRun> sorted = runs.stream()
                .sorted(Comparator.comparingLong(run -> run.query().elapsed()))
                .toList();
        int count = sorted.size();
        if (count > 0) {
            rows.add(row(
                    "%s (%d), typical".formatted(name, count),
                    sorted.subList(count * 2 / 5, Math.ceilDiv(count * 3, 5))));
            rows.add(row("slowest 1%", sorted.subList(count - Math.ceilDiv(count, 100), count)));
        }
    }

    String text() {
        String uses = Arrays.stream(Use.values()).map(use -> use.label).collect(Collectors.joining("; "));
        return ("| ms from the query's start | final | limit | planned; seated | machines | scan: half; 90%%; last | reduction: half; 90%%; last "
                        + "| up to the scan's 90%%, in %%: %s | why the scan's last was last | and the reduction's |%n|---|--:|--:|--:|--:|--:|--:|--:|---|---|%n%s%n")
                .formatted(uses, String.join("\n", rows));
    }

    private String row(String name, List<QueryRun> runs) {
        List<QueryPhase> scans = phases(runs, QueryRun::scan);
        List<QueryPhase> reductions = phases(runs, QueryRun::reduction);
        return "| %s | %.0f | %.1f | %.0f; %.0f | %.0f | %s | %s | %s | %s | %s |"
                .formatted(
                        name,
                        millis(runs, run -> run.query().elapsed()),
                        millis(runs, QueryRun::processor) / machines,
                        millis(runs, run -> run.query().planning()),
                        millis(runs, run -> run.query().seatedAt() - run.query().start()),
                        scans.stream().mapToInt(QueryPhase::machines).average().orElse(0),
                        finishes(scans),
                        reductions.isEmpty()
                                ? ""
                                : "%s, in %d%%".formatted(finishes(reductions), 100 * reductions.size() / runs.size()),
                        uses(scans),
                        reasons(scans),
                        reasons(reductions));
    }

    private static List<QueryPhase> phases(List<QueryRun> runs, Function<QueryRun, QueryPhase> phase) {
        return runs.stream().map(phase).filter(one -> one.machines() > 0).toList();
    }

    private static String finishes(List<QueryPhase> phases) {
        return Stream.of(0.5, 0.9, 1.0)
                .map(share -> "%.0f".formatted(millis(phases, phase -> phase.finished(share))))
                .collect(Collectors.joining("; "));
    }

    private static String uses(List<QueryPhase> phases) {
        List<Map<Use, Double>> each =
                phases.stream().map(QueryPhase::usesUpToMost).toList();
        double whole = millis(phases, phase -> phase.finished(0.9));
        return Arrays.stream(Use.values())
                .map(use -> "%.0f".formatted(100 * millis(each, uses -> uses.getOrDefault(use, 0.0)) / whole))
                .collect(Collectors.joining("; "));
    }

    /** The two commonest, and the machine that was most often last, if that was in a fifth of the queries. */
    private static String reasons(List<QueryPhase> phases) {
        List<String> parts = new ArrayList<>();
        commonest(phases, QueryPhase::whyLast)
                .limit(2)
                .forEach(reason ->
                        parts.add("%s %d%%".formatted(reason.getKey(), 100 * reason.getValue() / phases.size())));
        commonest(phases, QueryPhase::lastNode)
                .limit(1)
                .filter(node -> node.getValue() > 1 && 5 * node.getValue() >= phases.size())
                .forEach(node ->
                        parts.add("node %d %d%%".formatted(node.getKey(), 100 * node.getValue() / phases.size())));
        return String.join(", ", parts);
    }

    private static <T> Stream<Map.Entry<T, Long>> commonest(List<QueryPhase> phases, Function<QueryPhase, T> trait) {
        return phases.stream().collect(Collectors.groupingBy(trait, Collectors.counting())).entrySet().stream()
                .sorted(Map.Entry.<T, Long>comparingByValue().reversed());
    }

    private static <T> double millis(List<T> things, ToDoubleFunction<T> micros) {
        return things.stream().mapToDouble(micros).average().orElse(Double.NaN) / MICROS_PER_MILLI;
    }
}
