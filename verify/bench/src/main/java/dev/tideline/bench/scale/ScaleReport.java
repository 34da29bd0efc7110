package dev.tideline.bench.scale;

import dev.tideline.bench.report.Plots;
import dev.tideline.bench.report.ReportTable;
import dev.tideline.bench.report.Scorecard;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.scale.Attempt.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tables and curves over clusters of several sizes. */
final class ScaleReport {
    private static final List<Phase> CONDITIONS =
            List.of(Phase.HEALTHY, Phase.CPU, Phase.NETWORK, Phase.MOVING, Phase.KILLED);

    private static final List<List<String>> FIGURES = Stream.of(
                    "nodes_up: nodes that were up",
                    "rows: rows in each event table",
                    "bytes: bytes in one copy",
                    "segments: segments",
                    "forming_s: seconds to form",
                    "loading_s: seconds to load",
                    "settling_s: seconds more to settle",
                    "healthy_most_messages: messages for each query, at the busiest node",
                    "healthy_most_message_bytes: their bytes",
                    "healthy_most_process_ms: its CPU ms for each query",
                    "healthy_mean_process_ms: the average node's",
                    "crowd_before_per_hour: 40 clients while loading: queries an hour",
                    "crowd_before_p99_ms: their p99 ms",
                    "crowd_before_worst_ms: their worst ms",
                    "crowd_around_p99_ms: p99 ms within 10 s of the power loss being seen",
                    "crowd_around_worst_ms: worst ms then",
                    "crowd_after_per_hour: queries an hour afterwards",
                    "crowd_after_worst_ms: worst ms afterwards",
                    "crowd_repair_s: seconds from seen down to three copies",
                    "crowd_loaded_rows: rows loaded meanwhile",
                    "crowd_slowest_write_s: seconds for the slowest commit",
                    "crowd_failed_writes: commits that had to be repeated",
                    "throng_per_hour: 400 clients: queries an hour")
            .map(line -> List.of(line.split(": ", 2)))
            .toList();

    private final List<RunRecords> clusters;
    private final double diskCap;
    private final Scorecard scorecard;

    ScaleReport(List<RunRecords> clusters, double diskCap, Path folder) {
        this.clusters = clusters.stream()
                .sorted(Comparator.comparingDouble(cluster -> cluster.get("nodes")))
                .toList();
        this.diskCap = diskCap;
        this.scorecard = new Scorecard(folder, true);
    }

    /** Returns the number of targets missed. */
    int write() throws IOException {
        ReportTable figures = bySize("");
        FIGURES.forEach(figure -> figures.add(Stream.concat(
                        Stream.of(figure.getLast()), clusters.stream().map(cluster -> cluster.get(figure.getFirst())))
                .toArray()));
        scorecard.note("Figures", "Blank where nothing was measured.", figures);
        ReportTable medians = bySize("query");
        healthy(Timings::byQuery)
                .forEach((query, millis) -> medians.add(
                        Stream.concat(Stream.of(query), Arrays.stream(millis).boxed())
                                .toArray()));
        scorecard.note("Each query's median", "Healthy, in milliseconds.", medians);

        RunRecords smaller = null;
        for (RunRecords cluster : clusters) {
            listPhases(cluster);
            Verdicts verdicts = new Verdicts(cluster, scorecard);
            verdicts.judge(diskCap);
            if (smaller != null) {
                verdicts.growth(smaller);
            }
            smaller = cluster;
        }
        plot();
        return scorecard.finish(clusters.stream().map(Verdicts::size).collect(Collectors.joining(", "))
                + ". Times are in milliseconds.");
    }

    private void listPhases(RunRecords cluster) throws IOException {
        ReportTable table = new ReportTable(
                "phase",
                "runs",
                "queries",
                "wrong",
                "failed",
                "cut off",
                "lost their gateway",
                "median",
                "p99",
                "worst");
        for (String phase : cluster.phases()) {
            List<Attempt> all = cluster.ofAllRuns(phase);
            Timings last = cluster.timings(phase);
            table.add(
                    phase,
                    cluster.runs(phase),
                    all.size(),
                    Attempt.count(all, Outcome.WRONG),
                    Attempt.count(all, Outcome.FAILED),
                    Attempt.count(all, Outcome.CUT_OFF),
                    Attempt.count(all, Outcome.ORPHANED),
                    last.median(),
                    last.p99(),
                    last.worst());
        }
        scorecard.note(
                Verdicts.size(cluster) + ": every phase",
                "The counts are of all runs, and the times of the last.",
                table);
    }

    private void plot() throws IOException {
        if (clusters.stream().noneMatch(cluster -> cluster.runs("healthy") > 0)) {
            return;
        }
        List<String> sizes = clusters.stream().map(Verdicts::size).toList();
        scorecard.plot(
                "medians", Plots.curves("Median time to the final answer, healthy", sizes, healthy(Timings::byKind)));
        Map<String, double[]> tails = new LinkedHashMap<>();
        CONDITIONS.forEach(phase -> tails.put(phase.label(), across(phase, Timings::tail)));
        scorecard.plot("tails", Plots.curves("Geometric mean of the kinds' p99", sizes, tails));
        for (RunRecords cluster : clusters) {
            Map<String, Timings> runs = new LinkedHashMap<>();
            CONDITIONS.stream()
                    .map(Phase::label)
                    .filter(phase -> cluster.runs(phase) > 0)
                    .forEach(phase -> runs.put(phase, cluster.timings(phase)));
            if (!runs.isEmpty()) {
                scorecard.plot(
                        "p99-%.0f".formatted(cluster.get("nodes")),
                        Plots.dots("p99 on " + Verdicts.size(cluster), runs, Timings::byKind, Timings::p99));
            }
        }
    }

    /** Each group's healthy median on each cluster. */
    private Map<String, double[]> healthy(Function<Timings, SortedMap<String, Timings>> groups) {
        Map<String, double[]> medians = new TreeMap<>();
        clusters.stream()
                .flatMap(cluster -> groups.apply(cluster.timings("healthy")).keySet().stream())
                .distinct()
                .forEach(group -> medians.put(
                        group,
                        across(
                                Phase.HEALTHY,
                                timings -> groups.apply(timings).get(group) instanceof Timings some
                                        ? some.median()
                                        : Double.NaN)));
        return medians;
    }

    private double[] across(Phase phase, ToDoubleFunction<Timings> figure) {
        return clusters.stream()
                .map(cluster -> cluster.timings(phase.label()))
                .mapToDouble(timings -> timings.count() == 0 ? Double.NaN : figure.applyAsDouble(timings))
                .toArray();
    }

    private ReportTable bySize(String firstTitle) {
        return new ReportTable(
                Stream.concat(Stream.of(firstTitle), clusters.stream().map(Verdicts::size))
                        .toArray(String[]::new));
    }
}
