package dev.tideline.bench.targets;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.run.Timing;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/** What streaming buys by itself. */
record Streaming(Study study) {
    void measure() throws Exception {
        firstRows();
        mostRowsWithoutHedging();
    }

    private void firstRows() throws Exception {
        Timings scans = study.healthy().only(query -> query.kind().equals("filter"));
        List<Check> checks = new ArrayList<>();
        scans.byQuery()
                .forEach((name, some) -> checks.add(new Check(
                        name,
                        some.median(),
                        some.percentile(Timing::firstRow, 0.5),
                        Math.max(20, some.median() / 5),
                        "ms",
                        false)));
        study.scorecard()
                .target(
                        "healthy",
                        "a scan's first row within 20 ms, or a fifth of its time to final",
                        "Medians of %d filters. The baseline is the time to final.".formatted(scans.count()),
                        checks);
    }

    private void mostRowsWithoutHedging() throws Exception {
        Workload early = study.workload()
                .only(query -> !query.waits().equals("barrier")
                        && study.workload().tables().stream()
                                        .filter(table -> query.reads(table.name()))
                                        .count()
                                == 1);
        int rounds = study.effort().rounds(9);
        Timings healthy = study.run("streaming: healthy", "healthy", study.rounds(early, rounds))
                .timings();
        Timings slow = study.run("streaming: slow+unhedged", "slow+unhedged", study.rounds(early, rounds))
                .timings();
        List<Check> checks = new ArrayList<>();
        slow.byQuery()
                .forEach((name, some) -> checks.add(Check.within(
                        name,
                        some.percentile(Timing::mostRows, 0.5),
                        healthy.byQuery().get(name).median(),
                        1.5,
                        0)));
        study.scorecard()
                .target(
                        "one node slow, hedging off",
                        "90% of the rows within 1.5x the healthy time to final",
                        "Medians of %d runs of each single-table query that streams or is sealed.".formatted(rounds),
                        checks);
    }
}
