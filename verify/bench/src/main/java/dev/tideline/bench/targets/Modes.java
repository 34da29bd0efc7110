package dev.tideline.bench.targets;

import dev.tideline.bench.report.Plots;
import dev.tideline.bench.report.ReportTable;
import dev.tideline.bench.run.Timing;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.workload.Template;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** All four combinations of barriers and hedging, so that it is plain what each buys. */
record Modes(Study study) {
    private enum Mode {
        BOTH("streaming and hedging", ""),
        HEDGING("hedging alone", "+barriers"),
        STREAMING("streaming alone", "+unhedged"),
        NEITHER("conventional", "+barriers+unhedged");

        final String label;
        final String suffix;

        Mode(String label, String suffix) {
            this.label = label;
            this.suffix = suffix;
        }
    }

    private static final List<String> CLUSTERS = List.of("healthy", "slow");

    void mix() throws Exception {
        int rounds = study.effort().rounds(33);
        ReportTable table = new ReportTable("cluster", "mode", "first row", "90% of rows", "final", "worst final");
        for (String cluster : CLUSTERS) {
            Map<String, Timings> runs = inEachMode(cluster, study.rounds(study.workload(), rounds));
            runs.forEach((mode, timings) -> table.add(
                    cluster,
                    mode,
                    timings.typical(Timing::firstRow),
                    timings.typical(Timing::mostRows),
                    timings.typical(),
                    timings.worst()));
            study.scorecard()
                    .plot(
                            "modes-" + cluster,
                            Plots.dots(
                                    "Median time to the final answer: " + cluster,
                                    runs,
                                    Timings::byQuery,
                                    Timings::median));
        }
        study.scorecard()
                .note(
                        "Barriers and hedging",
                        "Milliseconds: geometric means, over the queries, of the median of %d runs.".formatted(rounds),
                        table);
    }

    private Map<String, Timings> inEachMode(String cluster, List<Template.Instance> queries) throws Exception {
        Map<String, Timings> runs = new LinkedHashMap<>();
        for (Mode mode : Mode.values()) {
            runs.put(
                    mode.label,
                    study.run("modes: " + cluster + mode.suffix, cluster + mode.suffix, queries)
                            .timings());
        }
        return runs;
    }
}
