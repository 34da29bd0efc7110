package dev.tideline.bench.targets;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.check.Reference;
import dev.tideline.bench.peers.ParquetCopy;
import dev.tideline.bench.peers.Peer;
import dev.tideline.bench.peers.PeerCluster;
import dev.tideline.bench.peers.Spark;
import dev.tideline.bench.peers.Trino;
import dev.tideline.bench.report.Check;
import dev.tideline.bench.report.Plots;
import dev.tideline.bench.report.ReportTable;
import dev.tideline.bench.report.Scorecard;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.Slowdown;
import dev.tideline.bench.run.Timing;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import java.io.IOException;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The systems to beat, on the nodes' cores and with the same data and parameters. */
final class Rivals {
    private final Study study;
    /** A peer that was still getting faster was measured unfairly, and the reader should be able to tell. */
    private final StringBuilder warmth = new StringBuilder();

    Rivals(Study study) {
        this.study = study;
    }

    void duckDb() throws Exception {
        Timings ours = study.healthy();
        Timings theirs = sameQueries(
                onDuckDb(
                        "DuckDB",
                        study.workload(),
                        study.rounds(study.workload(), study.effort().rounds(7))),
                ours);
        Timings same = sameQueries(ours, theirs);
        List<Check> checks =
                new ArrayList<>(List.of(Check.within("geometric mean", same.typical(), theirs.typical(), 1, 0)));
        theirs.byQuery()
                .forEach((name, some) ->
                        checks.add(Check.within(name, same.byQuery().get(name).median(), some.median(), 2, 20)));
        study.scorecard()
                .target(
                        "healthy",
                        "no slower than DuckDB, and no query above 2x + 20 ms",
                        "Medians over the same %d queries. DuckDB reads its native tables, in the client's own process."
                                .formatted(theirs.count()),
                        checks);
        study.scorecard()
                .plot(
                        "duckdb",
                        Plots.dots(
                                "Median time to the final answer",
                                new TreeMap<>(Map.of("Tideline", same, "DuckDB", theirs)).reversed(),
                                Timings::byQuery,
                                Timings::median));
    }

    Timings onDuckDb(String name, Workload workload, List<Template.Instance> queries) throws Exception {
        Reference reference = study.reference();
        try (var _ = study.venue().nodeCpus().occupy();
                Connection connection = reference.connect()) {
            reference.execute("SET threads = " + study.venue().cores());
            Peer duckDb = Peer.over(connection);
            run("warm-up: DuckDB", duckDb, queries, workload.templates().size(), Duration.ZERO);
            return run(name, duckDb, queries, queries.size(), Duration.ZERO);
        } finally {
            reference.execute("RESET threads");
        }
    }

    void trinoAndSpark() throws Exception {
        Timings healthy = study.healthy().only(query -> !query.isRecursive());
        Timings slow = study.slowAndFailing().only(query -> !query.isRecursive());
        Venue venue = study.venue();
        venue.vacate();
        Workload workload = study.workload().only(query -> !query.isRecursive());
        Map<String, Timings> healthyRuns = new LinkedHashMap<>(Map.of("Tideline", healthy));
        Map<String, Timings> slowRuns = new LinkedHashMap<>(Map.of("Tideline", slow));
        try (ParquetCopy data = ParquetCopy.write(study.reference(), workload, venue.directory(), "snappy")) {
            for (PeerCluster.Starter starter : List.<PeerCluster.Starter>of(Trino::new, Spark::new)) {
                try (PeerCluster cluster = starter.start(venue, workload, data.folder());
                        var _ = venue.clientCpus().occupy()) {
                    measure(cluster, workload, healthyRuns, slowRuns);
                }
            }
        }
        report(healthyRuns, slowRuns);
    }

    private void measure(
            PeerCluster cluster, Workload workload, Map<String, Timings> healthy, Map<String, Timings> slow)
            throws Exception {
        Duration limit = study.effort().peerTime();
        List<Template.Instance> queries = study.rounds(workload, 1000);
        int round = workload.templates().size();
        SequencedMap<String, Peer> modes = cluster.modes();
        String usual = modes.firstEntry().getKey();
        List<Timing> warmUp = run("warm-up: " + usual, modes.get(usual), queries, 3 * round, limit.multipliedBy(3))
                .all();
        // The usual mode goes last, when the processes are warmest.
        for (var mode : modes.reversed().entrySet()) {
            healthy.put(mode.getKey(), run(mode.getKey(), mode.getValue(), queries, round, limit));
        }
        warmth.append(
                " %s warmed up on %d queries; the geometric mean was %.0f ms in the last round of those, and %.0f ms when measured."
                        .formatted(
                                usual,
                                warmUp.size(),
                                new Timings(warmUp.subList(warmUp.size() - round, warmUp.size())).typical(),
                                healthy.get(usual).typical()));
        List<ProcessHandle> worker =
                cluster.worker(study.random().nextInt(study.venue().cores()));
        List<Template.Instance> mix = study.eachKind(workload, study.effort().perKind());
        try (var _ = new Slowdown(() -> worker)) {
            for (var mode : modes.entrySet()) {
                slow.put(mode.getKey(), run(mode.getKey() + ": slow", mode.getValue(), mix, 1, limit));
            }
        }
    }

    private void report(Map<String, Timings> healthy, Map<String, Timings> slow) throws IOException {
        Scorecard scorecard = study.scorecard();
        ReportTable table = new ReportTable("system", "condition", "queries", "p50", "p99", "worst");
        healthy.forEach(
                (system, run) -> table.add(system, "healthy", run.count(), run.median(), run.p99(), run.worst()));
        slow.forEach((system, run) ->
                table.add(system, "one worker slow", run.count(), run.median(), run.p99(), run.worst()));
        scorecard.note(
                "Trino and Spark",
                ("Milliseconds to final, without the recursive queries, which neither can run. They have a worker on each of the nodes'"
                                + " cores, and their coordinator has the client's cores besides. Each run had %d s, or if healthy the time to see every query once."
                                + " Their row counts are checked, but not their values, since their double sums vary.%s")
                        .formatted(study.effort().peerTime().toSeconds(), warmth),
                table);
        Timings trino = sameQueries(healthy.get("Trino"), healthy.get("Tideline"));
        scorecard.target(
                "healthy",
                "4x faster than Trino",
                "The geometric mean of the queries' medians, over Trino's %d queries.".formatted(trino.count()),
                List.of(Check.within(
                        "geometric mean",
                        sameQueries(healthy.get("Tideline"), trino).typical(),
                        trino.typical(),
                        0.25,
                        0)));
        scorecard.target(
                "one node slow",
                "p99 8x better than Trino's, with or without task retry, and Spark's",
                "Our tasks also fail. A peer's p99 over fewer than 100 queries is its worst, which probably flatters it.",
                slow.keySet().stream()
                        .skip(1)
                        .map(system -> Check.within(
                                "against " + system,
                                slow.get("Tideline").p99(),
                                slow.get(system).p99(),
                                0.125,
                                0))
                        .toList());
        scorecard.plot(
                "clusters-healthy",
                Plots.dots("Median time to the final answer: healthy", healthy, Timings::byQuery, Timings::median));
        scorecard.plot("clusters-slow", Plots.tails("Queries that are not yet final, with one worker slow", slow));
    }

    /** Runs at least so many queries, and begins no more after the time limit. */
    private Timings run(String name, Peer peer, List<Template.Instance> queries, int fewest, Duration limit)
            throws Exception {
        List<Timing> timings = new ArrayList<>();
        long deadline = System.nanoTime() + limit.toNanos();
        for (int next = 0; next < fewest || next < queries.size() && System.nanoTime() - deadline < 0; next++) {
            long start = System.nanoTime();
            long rows = peer.countRows(queries.get(next).sql());
            double millis = Runner.secondsSince(start) * 1e3;
            timings.add(new Timing(queries.get(next), millis, millis, millis, Digest.ofCount(rows)));
        }
        for (Timing timing : timings) {
            if (timing.digest().rows()
                    != study.reference().answer(timing.query().sql()).rows()) {
                throw new IllegalStateException("%s gave %d rows for %s"
                        .formatted(name, timing.digest().rows(), timing.query().sql()));
            }
        }
        study.runner().keep(name, new Timings(timings));
        System.out.printf("%s: %d queries%n", name, timings.size());
        return new Timings(timings);
    }

    /** The timings of those queries that the other run has too. */
    private static Timings sameQueries(Timings run, Timings other) {
        Set<Template.Instance> asked = other.all().stream().map(Timing::query).collect(Collectors.toSet());
        return new Timings(run.all().stream()
                .filter(timing -> asked.contains(timing.query()))
                .toList());
    }
}
