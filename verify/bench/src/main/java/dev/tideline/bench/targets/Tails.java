package dev.tideline.bench.targets;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.report.Plots;
import dev.tideline.bench.run.Timings;
import java.io.IOException;
import java.util.List;

/** The main job: a slow machine must not show in any kind's p99. */
record Tails(Study study) {
    /** The healthy run comes second, so that any warming up that is left counts against us. */
    void slowAndFailing() throws Exception {
        Timings hindered = study.slowAndFailing();
        compare("one node 20x slow, and tasks failing", study.healthy(), hindered, 1.25, 25);
    }

    void slowLeader() throws Exception {
        compare(
                "the same, for the catalog's leader",
                study.healthy(),
                study.mix("slow+failing+leader", study.effort().secondary()),
                1.25,
                25);
    }

    void moving() throws Exception {
        compare(
                "the slow node changes every two seconds",
                study.healthy(),
                study.mix("moving", study.effort().secondary()),
                1.5,
                50);
    }

    static List<Check> eachKind(Timings healthy, Timings hindered, double factor, int slackMillis) {
        return hindered.byKind().entrySet().stream()
                .map(kind -> Check.within(
                        kind.getKey(),
                        kind.getValue().p99(),
                        healthy.byKind().get(kind.getKey()).p99(),
                        factor,
                        slackMillis))
                .toList();
    }

    private void compare(String condition, Timings healthy, Timings hindered, double factor, int slackMillis)
            throws IOException {
        int kinds = healthy.byKind().size();
        study.scorecard()
                .target(
                        condition,
                        "each kind's p99 within %sx healthy + %d ms".formatted(factor, slackMillis),
                        "%d queries of each kind, against %d healthy. The geometric mean of the kinds' p99 is %.1f ms, against %.1f ms."
                                .formatted(
                                        hindered.count() / kinds,
                                        healthy.count() / kinds,
                                        hindered.tail(),
                                        healthy.tail()),
                        eachKind(healthy, hindered, factor, slackMillis));
        study.scorecard()
                .plot(
                        "p99-by-kind",
                        Plots.dots("p99 time to the final answer", study.mixRuns(), Timings::byKind, Timings::p99));
        study.scorecard().plot("tails", Plots.tails("Queries that are not yet final", study.mixRuns()));
    }
}
