package dev.tideline.bench.scale;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.report.Scorecard;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.scale.Attempt.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One cluster's records, held against the targets. */
record Verdicts(RunRecords records, Scorecard scorecard) {
    static String size(RunRecords records) {
        return "%,.0f machines".formatted(records.get("nodes"));
    }

    void judge(double diskCap) throws IOException {
        answers();
        tail(Phase.CPU, "1% with a twentieth of a CPU");
        tail(Phase.NETWORK, "1% with a slow network");
        tail(Phase.MOVING, "1% paused, in turns");
        if (isMeasured("crowd")) {
            crowd();
        }
        if (records.runs("disk_every_column") > 0) {
            disks(diskCap);
        }
    }

    /** A median that may grow only so much from a smaller cluster's. */
    void growth(RunRecords smaller) {
        if (records.runs("healthy") > 0 && smaller.runs("healthy") > 0) {
            double factor = smaller.get("nodes") < 100 ? 2 : 1.5;
            target(
                    "healthy",
                    "the median within %sx that of %s".formatted(factor, size(smaller)),
                    "The same rows for each node.",
                    Check.within(
                            "median",
                            records.timings("healthy").median(),
                            smaller.timings("healthy").median(),
                            factor,
                            0));
        }
    }

    private void answers() throws IOException {
        List<Attempt> all = new ArrayList<>();
        records.phases().forEach(phase -> all.addAll(records.ofAllRuns(phase)));
        target(
                "all runs of all phases",
                "no wrong answer, and no failure on a live gateway",
                "%,d queries.".formatted(all.size()),
                Check.atMost("wrong", Attempt.count(all, Outcome.WRONG), 0, "queries"),
                Check.atMost("failed", Attempt.count(all, Outcome.FAILED), 0, "queries"),
                Check.atMost("cut off", Attempt.count(all, Outcome.CUT_OFF), 0, "queries"));
    }

    private void tail(Phase phase, String condition) {
        if (isMeasured(phase.label()) && isMeasured("healthy")) {
            Timings hindered = records.timings(phase.label());
            Timings healthy = records.timings("healthy");
            int fewest = Math.min(fewestOfAKind(hindered), fewestOfAKind(healthy));
            target(
                    condition,
                    "p99 within 1.25x + 25 (%d of each kind)".formatted(fewest),
                    "1% of tasks fail too.",
                    hindered.byKind().entrySet().stream()
                            .filter(kind -> healthy.byKind().containsKey(kind.getKey()))
                            .map(kind -> Check.within(
                                    kind.getKey(),
                                    kind.getValue().p99(),
                                    healthy.byKind().get(kind.getKey()).p99(),
                                    1.25,
                                    25))
                            .toArray(Check[]::new));
        }
    }

    private void crowd() {
        List<Attempt> attempts = records.ofAllRuns("crowd");
        target(
                "40 clients, loading, power loss",
                "nothing wrong, failed or lost",
                "%,d queries.".formatted(attempts.size()),
                new Check("machines lost", Double.NaN, records.get("crowd_lost_nodes"), 2, "machines", true),
                Check.atMost("wrong", Attempt.count(attempts, Outcome.WRONG), 0, "queries"),
                Check.atMost("failed on a live gateway", Attempt.count(attempts, Outcome.FAILED), 0, "queries"),
                Check.atMost("cut off", Attempt.count(attempts, Outcome.CUT_OFF), 0, "queries"),
                Check.atMost("commits read back wrong", records.get("crowd_lost_writes"), 0, "commits"));
    }

    private void disks(double cap) {
        target(
                "cold caches, capped disks",
                "scans reach 70% of the cap",
                "The table's bytes, over the nodes and the median time of a scan of every column.",
                new Check("each disk", cap, records.get("disk_scanned_mib_s"), 0.7 * cap, "MiB/s", true));
        if (isMeasured("slow_disk_sum_by_carrier")) {
            target(
                    "one disk 20x slower",
                    "at most 1.5x",
                    "Medians.",
                    List.of("every_column", "sum_by_carrier").stream()
                            .map(query -> Check.within(
                                    query,
                                    records.timings("slow_disk_" + query).median(),
                                    records.timings("disk_" + query).median(),
                                    1.5,
                                    0))
                            .toArray(Check[]::new));
        }
    }

    private boolean isMeasured(String phase) {
        if (records.runs(phase) == 0) {
            scorecard.notMeasured(size(records) + ": " + phase, "");
        }
        return records.runs(phase) > 0;
    }

    private void target(String condition, String target, String basis, Check... checks) {
        scorecard.target(size(records) + ": " + condition, target, basis, List.of(checks));
    }

    private static int fewestOfAKind(Timings timings) {
        return timings.byKind().values().stream().mapToInt(Timings::count).min().orElseThrow();
    }
}
