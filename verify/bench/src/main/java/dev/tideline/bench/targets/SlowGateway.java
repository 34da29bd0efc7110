package dev.tideline.bench.targets;

import dev.tideline.bench.report.ReportTable;
import dev.tideline.bench.run.Slowdown;
import dev.tideline.bench.run.Timing;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.Template;
import dev.tideline.cli.client.RoamingClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** No replica can stand in for the client's own node, so the client has to move. */
record SlowGateway(Study study) {
    void measure() throws Exception {
        List<Template.Instance> queries =
                study.rounds(study.workload(), study.effort().rounds(100));
        Map<String, Timings> runs = new LinkedHashMap<>();
        runs.put("healthy", study.run("gateway: healthy", "healthy", queries).timings());
        runs.put(
                "slow, and the client stays",
                study.run("gateway: stays", "slow+gateway", queries).timings());
        runs.put("slow, and the client may move", roam(queries));
        ReportTable table = new ReportTable("gateway", "geometric mean", "first query", "worst");
        runs.forEach((name, run) ->
                table.add(name, run.typical(), run.all().getFirst().toFinal(), run.worst()));
        study.scorecard()
                .note(
                        "The gateway itself is slow",
                        "Milliseconds to final, over %d queries. The node that the client moves to has not been a gateway yet."
                                .formatted(queries.size()),
                        table);
    }

    private Timings roam(List<Template.Instance> queries) throws Exception {
        Venue venue = study.venue();
        List<ProcessHandle> gateway =
                List.of(venue.cluster().process(venue.urls().size() - 1).orElseThrow());
        List<Timing> timings = new ArrayList<>();
        try (var _ = venue.clientCpus().occupy();
                RoamingClient client = new RoamingClient(venue.urls().reversed());
                var _ = new Slowdown(() -> gateway)) {
            for (Template.Instance query : queries) {
                timings.add(Timing.of(query, client::run));
            }
        }
        study.runner().check("gateway: may move", new Timings(timings));
        return new Timings(timings);
    }
}
