package dev.tideline.bench.targets;

import dev.tideline.bench.report.ReportTable;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.Meters;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.TimedRun;
import dev.tideline.bench.run.Venue;
import dev.tideline.cli.client.StreamingClient;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;

/** What TLS and logins cost. The same nodes and data are restarted with them and without, and warmed up alike. */
record Security(Study study) {
    private static final int LOGINS = 101;

    void measure() throws Exception {
        Venue venue = study.venue();
        boolean usual = venue.cluster().passwordFile().isPresent();
        Map<Boolean, Map<String, Double>> figures = new LinkedHashMap<>();
        try {
            figures.put(!usual, figures(!usual));
        } finally {
            // The nodes end as they began.
            figures.put(usual, figures(usual));
        }
        ReportTable table = new ReportTable("", "open", "secured", "ratio");
        figures.get(false).forEach((label, open) -> {
            double secured = figures.get(true).get(label);
            table.add(label, open, secured, secured / open);
        });
        study.scorecard()
                .note(
                        "What security costs",
                        "TLS between nodes and to clients, and SCRAM logins. Each column follows a restart and %,d queries of warm-up; each run has %d queries of each kind."
                                .formatted(
                                        study.effort().warmUp(), study.effort().secondary()),
                        table);
    }

    private Map<String, Double> figures(boolean secure) throws Exception {
        String name = secure ? "secured: " : "open: ";
        Map<String, Double> figures = new LinkedHashMap<>();
        long start = System.nanoTime();
        study.venue().restart(secure);
        figures.put("restart, s", Runner.secondsSince(start));
        var queries = study.eachKind(study.workload(), study.effort().secondary());
        var first = study.shared(study.workload().drawRounds(1, new Random(study.seed())));
        figures.put(
                "each query once, cold, s",
                study.run(name + "cold", "healthy", first).seconds());
        study.warmUp(study.workload(), study.effort().warmUp());

        TimedRun healthy = study.run(name + "healthy", "healthy", queries);
        figures.put("healthy, typical ms", healthy.timings().typical());
        figures.put("healthy, p99 ms", healthy.timings().tail());
        figures.put("healthy, CPU ms a query", 1000 * healthy.cpuSeconds() / queries.size());
        figures.put(
                "slow and failing, p99 ms",
                study.run(name + "slow+failing", "slow+failing", queries)
                        .timings()
                        .tail());
        figures.put("a new connection, ms", medianLoginMillis());
        figures.put("loading until saved, s", loadSeconds());
        figures.put(
                "largest node's peak, MiB",
                study.venue().processes().stream()
                        .mapToDouble(Meters::peakMegabytes)
                        .max()
                        .orElseThrow());
        return figures;
    }

    private double medianLoginMillis() throws Exception {
        double[] millis = new double[LOGINS];
        for (int login = 0; login < LOGINS; login++) {
            long start = System.nanoTime();
            new StreamingClient(study.venue().urls().getLast()).close();
            millis[login] = 1000 * Runner.secondsSince(start);
        }
        Arrays.sort(millis);
        return millis[LOGINS / 2];
    }

    private double loadSeconds() throws Exception {
        Loading loading = new Loading(study.scratchTable(), study.venue().urls());
        loading.createTables();
        try (var _ = study.venue().clientCpus().occupy()) {
            long start = System.nanoTime();
            loading.load(0, 1);
            return Runner.secondsSince(start);
        } finally {
            loading.dropTables();
        }
    }
}
